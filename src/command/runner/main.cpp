// neap-runner: runs the commands of one worker. Only that worker starts it (see command/protocol.h).
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/hash.h"
#include "command/file_tree.h"
#include "command/runner/environment.h"
#include "command/runner/image_cache.h"
#include "command/runner/site_identity.h"
#include "worker/pool/command_support.h"
#include "worker/ring/worker_protocol.h"

namespace neap::command {
namespace {

namespace fs = std::filesystem;

static_assert(kRunnerDescriptor == kCommandRunnerDescriptor);

/// A task's effects may total 1 GiB.
constexpr uint64_t kMaxOutputBytes = uint64_t{512} << 20;
/// Below this, a command is stopped, so that it does not take the space that the site needs. Twice as much lets one
/// start.
constexpr uint64_t kMinFreeDiskBytes = uint64_t{256} << 20;
constexpr std::chrono::milliseconds kDeclineDelay(50);

void send_reply(Reply::Kind kind, std::string data) { send_message(encode_value(Reply{kind, std::move(data)})); }

/// Returns the size of the parts.
uint64_t unpack_trees(std::initializer_list<const TreeDigests*> trees, const fs::path& directory) {
  TreeWriter writer(directory);
  uint64_t byte_count = 0;
  for (const TreeDigests* tree : trees) {
    for (const std::string& digest : *tree) {
      send_reply(Reply::Kind::kPartRequest, digest);
      const std::string part = receive_message();
      if (compute_digest(part) != digest) {
        throw std::runtime_error(fmt::format("the input {} does not match its digest", digest));
      }
      writer.write_part(part);
      byte_count += part.size();
    }
  }
  writer.finish_tree();
  return byte_count;
}

/// Returns regular files only: through a link, the command could obtain a file that it may not read.
std::set<std::string> list_output_files(const fs::path& directory, const std::vector<std::string>& patterns) {
  std::set<std::string> paths;
  for (const auto& entry : fs::recursive_directory_iterator(directory, fs::directory_options::skip_permission_denied)) {
    const std::string path = entry.path().lexically_relative(directory);
    const auto matches_path = [&path](const std::string& pattern) { return matches_pattern(pattern, path); };
    if (fs::is_regular_file(entry.symlink_status()) && std::ranges::any_of(patterns, matches_path)) {
      paths.insert(path);
    }
  }
  return paths;
}

void add_file_hashes(std::string_view part, std::vector<std::pair<std::string, uint64_t>>& file_hashes) {
  for (const FilePart& file : decode_value<std::vector<FilePart>>(part)) {
    if (file_hashes.empty() || file_hashes.back().first != file.path) {
      if (file_hashes.size() == Execution::kMaxFileCount) {
        return;
      }
      file_hashes.emplace_back(file.path, static_cast<uint64_t>(file.kind));
    }
    file_hashes.back().second = extend_checksum(file_hashes.back().second, std::as_bytes(std::span(file.data)));
  }
}

class Runner {
 public:
  Runner(const fs::path& directory, uint64_t memory_cap_bytes, std::atomic<uint64_t>& published_memory_bytes)
      : directory_(directory), memory_cap_bytes_(memory_cap_bytes), published_memory_bytes_(published_memory_bytes) {}

  /// Returns nothing if `request` avoids this site.
  std::optional<Execution> serve_request(const RunRequest& request) {
    if (request.checksum != compute_run_checksum(compute_digest(encode_value(request.command)), request.run)) {
      throw std::runtime_error(fmt::format("run {} does not match its checksum", request.run.index));
    }
    if (!identity_) {
      identity_ = load_site_identity(directory_);
    }
    if (std::ranges::count(request.avoided_sites, identity_->site) > 0 ||
        request.avoided_cpu_model == identity_->cpu_model) {
      if (request.delays_decline) {
        std::this_thread::sleep_for(kDeclineDelay);
      }
      return std::nullopt;
    }
    Execution execution{*identity_};
    execution.end = run_command(request, execution);
    return execution;
  }

 private:
  RunEnd run_command(const RunRequest& request, Execution& execution) {
    prepare_directories(request.command);
    const absl::Cleanup remove_files = [this] {
      published_memory_bytes_ = 0;
      try {
        remove_tree(run_directory_);
      } catch (const fs::filesystem_error&) {
        // The next run in this slot tries again, and reports the error.
      }
    };
    remove_tree(run_directory_);
    unpack_trees({&request.command.files, &request.run.files}, run_directory_ / "work");
    const Launch launch = prepare_launch(request, image_->get_tree(), run_directory_);
    const auto start_time = std::chrono::steady_clock::now();
    RunEnd end = launch_command(launch, [&](uint64_t memory_bytes) -> std::string {
      published_memory_bytes_ = std::min(memory_bytes, memory_cap_bytes_);
      const uint64_t elapsed_ms = (std::chrono::steady_clock::now() - start_time) / std::chrono::milliseconds(1);
      if (request.command.timeout_ms != 0 && elapsed_ms >= request.command.timeout_ms) {
        return "exceeded its timeout";
      }
      return memory_bytes > memory_cap_bytes_ ? "exceeded the memory cap (--worker-memory)" : check_disk_space();
    });
    if (std::string reason = end.missing_reason.empty() ? check_disk_space() : end.missing_reason; !reason.empty()) {
      return {.missing_reason = std::move(reason)};
    }
    try {
      const TreeDigests digests = send_outputs(launch, request.command, execution.file_hashes);
      execution.part_count = digests.size();
      execution.digest = compute_result_digest(digests, end.exit_code);
    } catch (const std::length_error&) {
      return {.missing_reason = fmt::format("wrote more than {} MiB of output", kMaxOutputBytes >> 20U)};
    }
    return end;
  }

  void prepare_directories(const Command& command) {
    for (size_t slot = 0; !slot_lock_.is_open(); ++slot) {
      const fs::path slot_directory = directory_ / "runs" / std::to_string(slot);
      slot_lock_ = lock_directory(slot_directory, LOCK_EX | LOCK_NB);
      run_directory_ = fs::canonical(slot_directory) / "run";
    }
    fs::permissions(directory_, fs::perms::owner_all);
    if (fs::space(directory_).available < 2 * kMinFreeDiskBytes) {
      throw std::runtime_error(fmt::format("{} has under {} MiB free", directory_.string(), kMinFreeDiskBytes >> 19U));
    }
    if (const std::string obstacle = find_command_obstacle(directory_); !obstacle.empty()) {
      throw std::runtime_error(obstacle);
    }
    if (!image_ || image_digests_ != command.image) {
      image_.emplace(fs::canonical(directory_) / "images", compute_digest(encode_value(command.image)),
                     [&](const fs::path& tree) { return unpack_trees({&command.image}, tree); });
      image_digests_ = command.image;
    }
  }

  std::string check_disk_space() const {
    return fs::space(directory_).available < kMinFreeDiskBytes ? "found the disk full" : "";
  }

  TreeDigests send_outputs(const Launch& launch, const Command& command,
                           std::vector<std::pair<std::string, uint64_t>>& file_hashes) const {
    TreeDigests digests;
    TreePacker packer(kMaxOutputBytes, [&](std::string part) {
      digests.push_back(compute_digest(part));
      if (command.is_verified || command.is_checked) {
        add_file_hashes(part, file_hashes);
      }
      send_reply(Reply::Kind::kOutputPart, std::move(part));
    });
    packer.add_file(launch.output_file, "stdout", /*keeps_time=*/false);
    if (fs::file_size(launch.error_file) > kMaxOutputBytes) {
      throw std::length_error("stderr");
    }
    // A traceback names files by their absolute paths, which differ between sites.
    std::ifstream error_file(launch.error_file, std::ios::binary);
    packer.add_entry({.path = "stderr",
                      .data = absl::StrReplaceAll(
                          std::string(std::istreambuf_iterator<char>(error_file), {}),
                          {{run_directory_.string(), "/neap"}, {image_->get_tree().string(), "/neap/image"}})});
    for (const std::string& path : list_output_files(launch.working_directory, command.output_patterns)) {
      std::string stored_path = path;
      const std::string top_name = path.substr(0, path.find('/'));
      if (top_name == "stdout" || top_name == "stderr" || top_name == "exit_code") {
        stored_path = std::string(kRenamedOutputPrefix) + path;
      }
      fs::permissions(launch.working_directory / path, fs::perms::owner_read, fs::perm_options::add);
      packer.add_file(launch.working_directory / path, stored_path, /*keeps_time=*/false);
    }
    packer.finish_tree();
    return digests;
  }

  fs::path directory_;
  uint64_t memory_cap_bytes_;
  std::atomic<uint64_t>& published_memory_bytes_;
  std::optional<SiteIdentity> identity_;
  FileDescriptor slot_lock_;
  fs::path run_directory_;
  TreeDigests image_digests_;
  std::optional<CachedImage> image_;
};

/// An upgrade restarts an unfinished job with the module of its submission, which has shorter messages.
std::optional<RunRequest> decode_format8_request(std::string_view message) try {
  RunRequest request;
  Command& command = request.command;
  using Strings = std::vector<std::string>;
  std::tie(command.arguments, command.environment, command.output_patterns, command.image, command.files,
           command.timeout_ms, command.is_checked, request.run) =
      decode_value<std::tuple<Strings, Strings, Strings, TreeDigests, TreeDigests, uint64_t, bool, Run>>(message);
  request.checksum = compute_run_checksum(compute_digest(encode_value(command)), request.run);
  return request;
} catch (const std::logic_error&) {
  return std::nullopt;
}

/// Throws once the worker has ended.
[[noreturn]] void serve_requests(Runner& runner) {
  while (true) {
    const std::string message = receive_message();
    try {
      if (const std::optional<RunRequest> old_request = decode_format8_request(message)) {
        send_reply(Reply::Kind::kEnd, encode_value(runner.serve_request(*old_request).value().end));
        continue;
      }
      const auto request = decode_value<RunRequest>(message);
      const std::optional<Execution> execution = runner.serve_request(request);
      execution ? send_reply(Reply::Kind::kEnd, encode_value(*execution)) : send_reply(Reply::Kind::kDeclined, "");
    } catch (const std::runtime_error& error) {
      send_reply(Reply::Kind::kSiteError, error.what());
    }
  }
}

}  // namespace
}  // namespace neap::command

int main(int argument_count, char** arguments) {
  if (argument_count != 4 || arguments[1] != neap::kWorkerProtocolArgument) {
    fmt::print(stderr, "neap-runner is an internal program: only a worker of the same Neap version can start it\n");
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  try {
    const neap::MemoryMapping mapping(sizeof(neap::SharedWorkerState), PROT_READ | PROT_WRITE, MAP_SHARED,
                                      neap::kSharedStateDescriptor);
    auto& state = *reinterpret_cast<neap::SharedWorkerState*>(mapping.get_bytes().data());
    neap::command::Runner runner(arguments[2], std::stoull(arguments[3]), state.command_memory_bytes);
    neap::command::serve_requests(runner);
  } catch (const std::runtime_error&) {
    return 0;
  }
}
