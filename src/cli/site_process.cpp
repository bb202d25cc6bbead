#include "cli/site_process.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <fstream>
#include <map>

#include "base/process_group.h"

namespace neap::cli {
namespace {

using Clock = std::chrono::steady_clock;

/// Returns the data directory on the command line of `pid`, or an empty path if that process is no site.
std::filesystem::path read_data_directory(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(file, argument, '\0');) {
    arguments.push_back(argument);
  }
  const auto option = std::ranges::find(arguments, "--data-dir");
  return arguments.end() - option >= 2 && arguments[1] == "site" ? option[1] : "";
}

std::optional<std::pair<dev_t, ino_t>> read_file_id(const std::filesystem::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode)
             ? std::optional(std::pair(status.st_dev, status.st_ino))
             : std::nullopt;
}

/// Until its exec(), a new worker has the command line and the log of its site.
bool has_site_parent(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  std::string word;
  while (file >> word && word != "PPid:") {
  }
  pid_t parent_pid = 0;
  return file >> parent_pid && !read_data_directory(parent_pid).empty();
}

}  // namespace

// glibc 2.36 declares its pidfd functions without C linkage, so C++ cannot call them.
SiteProcess::SiteProcess(pid_t pid)
    : pid_(pid), pidfd_(std::make_shared<FileDescriptor>(syscall(SYS_pidfd_open, pid, 0))) {}

SiteProcess SiteProcess::start_site(const std::filesystem::path& data_directory, std::vector<std::string> arguments,
                                    const std::filesystem::path& log_path) {
  arguments.insert(arguments.begin(),
                   {std::filesystem::read_symlink("/proc/self/exe"), "site", "--data-dir", data_directory});
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& argument) { return argument.data(); });

  const FileDescriptor log_file(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644));
  if (!log_file.is_open()) {
    throw fmt::system_error(errno, "cannot start a site with log {}", log_path.string());
  }
  // A new process group keeps the terminal's signals away. A new session would also be a new scheduler autogroup, in
  // which the site's idle-priority workers would compete as equals with the other sites' daemons.
  const pid_t pid = fork_process_group();
  if (pid == 0) {
    dup2(log_file.get_number(), STDOUT_FILENO);
    dup2(STDOUT_FILENO, STDERR_FILENO);
    dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
    closefrom(STDERR_FILENO + 1);
    execv(argv[0], argv.data());
    std::perror(argv[0]);
    std::_Exit(EXIT_FAILURE);
  }
  SiteProcess site(pid);
  if (!site.pidfd_->is_open()) {
    const int open_error = errno;
    kill(pid, SIGKILL);
    throw fmt::system_error(open_error, "cannot open a pidfd for process {}", pid);
  }
  return site;
}

std::optional<SiteProcess> SiteProcess::find_site(pid_t pid, const std::filesystem::path& data_directory) {
  // The pidfd comes first: if the pid is recycled after the check, the pidfd still refers to the exited site.
  const SiteProcess site(pid);
  std::error_code error;
  return site.pidfd_->is_open() && std::filesystem::equivalent(read_data_directory(pid), data_directory, error)
             ? std::optional(site)
             : std::nullopt;
}

std::vector<std::optional<SiteProcess>> SiteProcess::find_sites_by_log(
    const std::vector<std::filesystem::path>& log_paths) {
  std::map<std::pair<dev_t, ino_t>, size_t> indexes;
  for (size_t index = 0; index < log_paths.size(); ++index) {
    if (const auto id = read_file_id(log_paths[index])) {
      indexes[*id] = index;
    }
  }
  std::vector<std::optional<SiteProcess>> sites(log_paths.size());
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid)) {
      continue;
    }
    const SiteProcess site(pid);
    const auto id = read_file_id(entry.path() / "fd" / std::to_string(STDOUT_FILENO));
    if (site.pidfd_->is_open() && id && indexes.contains(*id) && !read_data_directory(pid).empty() &&
        !has_site_parent(pid)) {
      sites[indexes.at(*id)] = site;
    }
  }
  return sites;
}

void SiteProcess::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, pidfd_->get_number(), signal_number, nullptr, 0) != 0 && errno != ESRCH) {
    throw fmt::system_error(errno, "cannot signal process {}", pid_);
  }
}

bool SiteProcess::wait_for_exit(Clock::time_point deadline) const {
  pollfd request = {.fd = pidfd_->get_number(), .events = POLLIN};
  do {
    const int64_t timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()).count();
    if (poll(&request, 1, std::clamp<int64_t>(timeout_ms, 0, INT_MAX)) > 0) {
      return true;
    }
  } while (Clock::now() < deadline);
  return false;
}

size_t stop_sites(const std::vector<SiteProcess>& sites, std::chrono::milliseconds timeout) {
  for (const SiteProcess& site : sites) {
    site.send_signal(SIGTERM);
    site.send_signal(SIGCONT);  // A paused site must run to leave.
  }
  const Clock::time_point deadline = Clock::now() + timeout;
  size_t killed_count = 0;
  for (const SiteProcess& site : sites) {
    if (!site.wait_for_exit(deadline)) {
      site.send_signal(SIGKILL);
      site.wait_for_exit(Clock::time_point::max());
      ++killed_count;
    }
  }
  return killed_count;
}

}  // namespace neap::cli
