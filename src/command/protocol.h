// Commands as tasks. Four parts take a job from a client to a process and back:
//
//   client/    packs the image and the files into parts, and submits them with the Job as inputs of the module.
//   module/    is an ordinary program, which spawns one frame for each run. So stealing, retries and exactly-once
//              commits apply unchanged. It executes a run on further sites until the run has an outcome.
//   runner/    is neap-runner. A worker that loads such a module starts one before it enters its own sandbox. It
//              unpacks the files, runs the command in a sandbox, and packs its outputs. It exits when its worker does.
//   pinning/   is preloaded into the command, and replaces its clock and its random source.
//
// A task sends one RunRequest on kRunnerDescriptor. The runner then sends Replies until a kEnd, kDeclined or
// kSiteError, and the task answers each kPartRequest with that part. Each message is a 32-bit size and that many bytes.
//
// The program's output has these keys:
//
//   ""                          The job's fingerprint.
//   "run_count"                 The number of the job's runs, of which the program may have only some.
//   {index, execution, part}    The files of a run. An execution that only confirms another emits none.
//   {index, "outcome"}          Its RunOutcome.
//
// In disk format 8, a run had the key {index} for each of its parts, and {index, "end"} with its RunEnd.
#pragma once

#include <neap/value.h>
#include <unistd.h>

#include <cerrno>

namespace neap::command {

/// As in worker_protocol.h, which a module cannot include.
inline constexpr int kRunnerDescriptor = 10;
inline constexpr std::string_view kJobInputKey = "job";
/// In Command::arguments and `environment`, it stands for the image's directory on the site.
inline constexpr std::string_view kImagePlaceholder = "{image}";
/// Directories of an image for the executables and libraries that the client adds to it.
inline constexpr std::string_view kAddedProgramDirectory = ".neap/bin";
inline constexpr std::string_view kAddedLibraryDirectory = ".neap/lib";
/// Precedes the path of an output file that has the name of a stream or of the exit code.
inline constexpr std::string_view kRenamedOutputPrefix = ".renamed/";
/// These come from the site, since they must match its dynamic loader.
inline constexpr std::array<std::string_view, 9> kSiteLibraries{
    "ld-linux-x86-64.so.2", "libc.so.6",      "libdl.so.2", "libm.so.6",   "libmvec.so.1",
    "libpthread.so.0",      "libresolv.so.2", "librt.so.1", "libutil.so.1"};

/// The hexadecimal SHA-256 digests of parts, which are also their input keys. A part is an encoded vector<FilePart>.
using TreeDigests = std::vector<std::string>;

struct Command {
  std::vector<std::string> arguments;        ///< The executable's path, and what precedes each run's arguments.
  std::vector<std::string> environment;      ///< NAME=VALUE
  std::vector<std::string> output_patterns;  ///< Globs, relative to the working directory.
  TreeDigests image;
  TreeDigests files;         ///< The initial content of each working directory.
  uint64_t timeout_ms = 0;   ///< 0 means none.
  bool is_checked = false;   ///< Each run happens twice, and the program fails if a file differs.
  bool is_verified = false;  ///< A run's files count only if two sites have computed them.
};

struct Run {
  uint64_t index = 0;
  std::vector<std::string> arguments;
  TreeDigests files;  ///< Added to Command::files.
};

struct Job {
  std::string fingerprint;
  uint64_t run_count = 0;
  Command command;
  std::vector<Run> runs;
  std::vector<std::string> run_checksums;  ///< See compute_run_checksum().
};

/// Where a command runs. Both are hashes.
struct SiteIdentity {
  uint64_t site = 0;
  uint64_t cpu_model = 0;
};

struct RunRequest {
  Command command;
  Run run;
  /// All executions of a run get their request from one task, so only this would reveal a fault of that task.
  std::string checksum;
  std::vector<uint64_t> avoided_sites;
  uint64_t avoided_cpu_model = 0;
  bool delays_decline = false;
};

struct RunEnd {
  int32_t exit_code = 0;  ///< 128 + N after signal N.
  /// If not empty, the run has no files or exit code, because it was stopped for a reason that may not repeat.
  std::string missing_reason;
};

struct Execution {
  /// More would not fit in the arguments of a frame.
  static constexpr size_t kMaxFileCount = 256;

  SiteIdentity identity;
  RunEnd end;
  uint32_t part_count = 0;
  std::string digest;  ///< See compute_result_digest().
  /// The paths and hashes of the first files, if the command is verified or checked.
  std::vector<std::pair<std::string, uint64_t>> file_hashes;
};

struct RunOutcome {
  RunEnd end;
  uint32_t execution_index = 0;  ///< Of the execution that has emitted the files.
  uint32_t part_count = 0;
  std::string digest;  ///< If the run is verified, it comes from the other site.
  bool is_verified = false;
};

struct FilePart {
  enum class Kind : uint8_t { kFile, kExecutable, kDirectory, kLink };

  std::string path;  ///< Consecutive parts with one path are one file.
  Kind kind = Kind::kFile;
  int64_t modification_unix_s = 0;
  std::string data;  ///< For a link, its target.

  bool operator==(const FilePart&) const = default;
};

struct Reply {
  enum class Kind : uint8_t {
    kPartRequest,  ///< `data` is a digest.
    kOutputPart,
    kEnd,        ///< `data` is an encoded Execution.
    kSiteError,  ///< This site cannot run the command. `data` says why.
    kDeclined,   ///< The request avoids this site.
  };

  Kind kind = Kind::kEnd;
  std::string data;
};

/// Calls `transfer`, which is read or write, until it has moved `size` bytes. The worker's socket has timeouts, so that
/// the site sees it use CPU time while it waits.
template <class Transfer, class Byte>
void transfer_bytes(Transfer transfer, Byte* data, size_t size) {
  while (size > 0) {
    const ssize_t count = transfer(kRunnerDescriptor, data, size);
    if (count > 0) {
      data += count;
      size -= count;
    } else if (count == 0 || (errno != EAGAIN && errno != EINTR)) {
      throw std::runtime_error("the connection between the worker and neap-runner is closed");
    }
  }
}

inline void send_message(std::span<const char> message) {
  const auto size = static_cast<uint32_t>(message.size());
  transfer_bytes(::write, reinterpret_cast<const char*>(&size), sizeof size);
  transfer_bytes(::write, message.data(), size);
}

inline std::string receive_message() {
  uint32_t size = 0;
  transfer_bytes(::read, reinterpret_cast<char*>(&size), sizeof size);
  std::string message(size, '\0');
  transfer_bytes(::read, message.data(), size);
  return message;
}

}  // namespace neap::command
