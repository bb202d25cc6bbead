// The program of a job: one frame for each run. See command/protocol.h.
#include <neap/neap.h>

#include <map>

#include "command/protocol.h"

/// neap-worker defines it. A site starts a runner for a module that imports it, and does not audit that module.
extern "C" [[gnu::weak, gnu::visibility("default")]] bool neap_has_command_runner();

namespace neap::command {
namespace {

/// A run that was stopped this often is missing.
constexpr uint32_t kMaxAttemptCount = 3;

/// Declares a read without making it. The task's accesses must not depend on whether the site has unpacked the image,
/// because a retry on another site must repeat them.
struct DeclaredPart {
  using Target = ItemRange<char>;
  static abi::Access get_access(const Target& target) { return Read<char>::get_access(target); }
  DeclaredPart(const internal::TaskHost& /*host*/, const Target& /*target*/) {}
};

struct RunResult {
  std::vector<std::string> parts;
  RunEnd end;
};

RunResult request_run(Context& context, const RunRequest& request) {
  if (neap_has_command_runner == nullptr || !neap_has_command_runner()) {
    throw std::runtime_error("this worker cannot run commands");
  }
  send_message(encode_value(request));
  for (RunResult result;;) {
    auto reply = decode_value<Reply>(receive_message());
    switch (reply.kind) {
      case Reply::Kind::kPartRequest:
        send_message(context.read(context.get_input(reply.data)));
        break;
      case Reply::Kind::kOutputPart:
        result.parts.push_back(std::move(reply.data));
        break;
      case Reply::Kind::kEnd:
        result.end = decode_value<RunEnd>(reply.data);
        return result;
      case Reply::Kind::kSiteError:
        throw std::runtime_error(reply.data);
    }
  }
}

std::map<std::string, std::string> list_contents(const RunResult& result) {
  std::map<std::string, std::string> contents{{"exit_code", std::to_string(result.end.exit_code)}};
  for (const std::string& part : result.parts) {
    for (const FilePart& file : decode_value<std::vector<FilePart>>(part)) {
      contents[file.path] += file.data;
    }
  }
  return contents;
}

void check_equal_results(uint64_t index, const RunResult& first, const RunResult& second) {
  std::vector<std::pair<std::string, std::string>> differences;
  std::ranges::set_symmetric_difference(list_contents(first), list_contents(second), std::back_inserter(differences));
  if (!differences.empty() && second.end.missing_reason.empty()) {
    internal::throw_error<std::runtime_error>("run ", index, " is not reproducible: its file '", differences[0].first,
                                              "' differs between two executions");
  }
}

void spawn_run(Context& context, const RunRequest& request, uint32_t attempt_number);

void run_command(Context& context, const RunRequest& request, uint32_t attempt_number,
                 const std::vector<DeclaredPart>& /*parts*/) {
  const RunResult result = request_run(context, request);
  if (!result.end.missing_reason.empty() && attempt_number < kMaxAttemptCount) {
    return spawn_run(context, request, attempt_number + 1);
  }
  if (result.end.missing_reason.empty()) {
    if (request.command.is_checked) {
      check_equal_results(request.run.index, result, request_run(context, request));
    }
    for (const std::string& part : result.parts) {
      context.emit_value(request.run.index, part);
    }
  }
  context.emit_value({request.run.index, "end"}, result.end);
  context.add_progress(1);
}

void spawn_run(Context& context, const RunRequest& request, uint32_t attempt_number) {
  std::vector<Item<char>> parts;
  for (const TreeDigests* tree : {&request.command.image, &request.command.files, &request.run.files}) {
    for (const std::string& digest : *tree) {
      parts.push_back(context.get_input(digest));
    }
  }
  context.spawn<run_command>(request, attempt_number, parts);
}

}  // namespace
}  // namespace neap::command

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  const auto job = context.read_input<neap::command::Job>(neap::command::kJobInputKey);
  context.print(job.fingerprint);
  context.add_progress(0, job.runs.size());
  for (const neap::command::Run& run : job.runs) {
    neap::command::spawn_run(context, {job.command, run}, 1);
  }
}
