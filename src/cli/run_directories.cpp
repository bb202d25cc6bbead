#include "cli/run_directories.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <iterator>
#include <sstream>

#include "cli/exit_code.h"
#include "cli/files.h"

namespace neap::cli {

namespace fs = std::filesystem;

void RunDirectories::handle_fingerprint(std::string_view fingerprint) {
  if (!lock_.is_open()) {
    fs::create_directories(directory_);
    lock_ = FileDescriptor(::open(directory_.c_str(), O_RDONLY | O_CLOEXEC), directory_.c_str());
    // Other errors mean that the file system, such as NFS, cannot lock a directory.
    if (::flock(lock_.get_number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      throw CommandError(ExitCode::kUsage,
                         fmt::format("another command is writing to --output-dir {}", directory_.string()));
    }
    if (fs::is_empty(directory_)) {
      fingerprint_ = fingerprint;
      write_job_file();
    } else if (fs::exists(directory_ / ".job")) {
      std::istringstream text(read_file(directory_ / ".job"));
      text >> fingerprint_;
      unverified_indexes_.insert(std::istream_iterator<uint64_t>(text), {});
    }
  }
  if (fingerprint != fingerprint_) {
    throw CommandError(ExitCode::kUsage, fmt::format("--output-dir {} is not empty, and its files are not from this "
                                                     "command with these inputs",
                                                     directory_.string()));
  }
}

void RunDirectories::handle_part(uint64_t index, std::string_view part) {
  if (!writer_) {
    writer_.emplace(get_staging_path() / std::to_string(index));
  }
  writer_->write_part(part);
}

void RunDirectories::handle_end(uint64_t index, const command::RunEnd& end, bool is_verified) {
  missing_reasons_[index] = end.missing_reason;
  if (end.missing_reason.empty()) {
    handle_part(index, encode_value(std::vector<command::FilePart>{
                           {.path = "exit_code", .data = fmt::format("{}\n", end.exit_code)}}));
    std::exchange(writer_, std::nullopt)->finish_tree();
    staged_runs_[index] = is_verified;
  }
}

void RunDirectories::publish_runs() {
  if (staged_runs_.empty()) {
    return;
  }
  const size_t unverified_count = unverified_indexes_.size();
  for (const auto& [index, is_verified] : staged_runs_) {
    if (!is_verified) {
      unverified_indexes_.insert(index);
    }
  }
  if (unverified_indexes_.size() > unverified_count) {
    write_job_file();
  }
  // One call for all runs, since each has at least three files.
  check_system_call(::syncfs(lock_.get_number()), directory_.c_str());
  for (const auto& [index, is_verified] : std::exchange(staged_runs_, {})) {
    if (fs::exists(get_path(index))) {
      // A partly deleted run must not look complete.
      command::remove_tree(get_staging_path() / "replaced");
      fs::rename(get_path(index), get_staging_path() / "replaced");
    }
    fs::rename(get_staging_path() / std::to_string(index), get_path(index));
    if (is_verified) {
      unverified_indexes_.erase(index);
    }
  }
  command::remove_tree(get_staging_path());
  write_job_file();  // This syncs the directory too.
}

bool RunDirectories::has_matching_file(uint64_t index, const std::string& pattern) const {
  return std::ranges::any_of(fs::recursive_directory_iterator(get_path(index)), [&](const fs::directory_entry& entry) {
    const std::string path = entry.path().lexically_relative(get_path(index));
    const size_t prefix_length =
        path.starts_with(command::kRenamedOutputPrefix) ? command::kRenamedOutputPrefix.size() : 0;
    return command::matches_pattern(pattern, path.substr(prefix_length));
  });
}

void RunDirectories::write_job_file() const {
  replace_file(directory_ / ".job", fmt::format("{}\n{}", fingerprint_, fmt::join(unverified_indexes_, "\n")));
}

}  // namespace neap::cli
