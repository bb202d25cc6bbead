#include "cli/cluster_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "cli/files.h"

namespace neap::cli {
namespace {

/// Returns the lines that are not empty; a missing file has none.
std::vector<std::string> read_lines(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) {
    return {};
  }
  return absl::StrSplit(read_file(path, SIZE_MAX), '\n', absl::SkipEmpty());
}

}  // namespace

ClusterDirectory::ClusterDirectory(const std::filesystem::path& path)
    : path_(std::filesystem::weakly_canonical(path)), lock_(path_, O_RDONLY | O_DIRECTORY) {
  if (!lock_.is_open() || flock(lock_.get_number(), LOCK_EX) != 0) {
    throw fmt::system_error(errno, "cannot open cluster directory {}", path.string());
  }
}

std::filesystem::path ClusterDirectory::get_data_directory(size_t site_index) const {
  return path_ / fmt::format("site-{}", site_index);
}

std::filesystem::path ClusterDirectory::get_log_path(size_t site_index) const {
  return get_data_directory(site_index).concat(".log");
}

std::vector<std::string> ClusterDirectory::read_addresses() const { return read_lines(path_ / "addresses"); }

void ClusterDirectory::write_addresses(const std::vector<std::string>& addresses) const {
  replace_file(path_ / "addresses", absl::StrJoin(addresses, "\n") + '\n');
}

OptionValues ClusterDirectory::read_site_options() const {
  OptionValues options;
  for (const std::string& line : read_lines(path_ / "options")) {
    const std::pair<std::string, std::string> option = absl::StrSplit(line, absl::MaxSplits('=', 1));
    options.insert(option);
  }
  return options;
}

void ClusterDirectory::write_site_options(const OptionValues& options) const {
  replace_file(path_ / "options", absl::StrJoin(options, "\n", absl::PairFormatter("=")) + '\n');
}

std::vector<std::optional<SiteProcess>> ClusterDirectory::find_processes() const {
  std::vector<std::filesystem::path> log_paths(read_addresses().size());
  for (size_t index = 0; index < log_paths.size(); ++index) {
    log_paths[index] = get_log_path(index);
  }
  // The directory may have been renamed, and either the logs or the pids removed.
  std::vector<std::optional<SiteProcess>> processes = SiteProcess::find_sites_by_log(log_paths);
  const std::vector<std::string> pids = read_lines(path_ / "pids");
  for (size_t index = 0; index < std::min(pids.size(), processes.size()); ++index) {
    if (pid_t pid = 0; !processes[index] && absl::SimpleAtoi(pids[index], &pid)) {
      processes[index] = SiteProcess::find_site(pid, get_data_directory(index));
    }
  }
  return processes;
}

void ClusterDirectory::write_pids(const std::vector<SiteProcess>& sites) const {
  std::string content;
  for (const SiteProcess& site : sites) {
    content += fmt::format("{}\n", site.get_pid());
  }
  replace_file(path_ / "pids", content);
}

std::string ClusterDirectory::read_last_log_line(size_t site_index) const {
  const std::vector<std::string> lines = read_lines(get_log_path(site_index));
  return lines.empty() ? "" : lines.back();
}

}  // namespace neap::cli
