#include "command/client/job_output.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <ranges>

#include "command/file_tree.h"

namespace neap::command {
namespace {

constexpr size_t kFingerprintLength = 64;
/// The files of further runs that await their outcome are kept in a temporary file.
constexpr uint64_t kMaxMemoryBytes = uint64_t{256} << 20U;

}  // namespace

void JobReader::reject_program() const {
  throw ClientError(ClientError::Code::kInvalid, fmt::format("program {} does not run commands", program_id_));
}

void JobReader::read_runs(Client& client, const ProgramInfo& program, JobOutputHandler& handler) {
  const auto on_output = [&](std::string_view key, std::string_view value) { add_value(key, value, program, handler); };
  const auto on_restart = [this] {
    pending_runs_.clear();
    memory_bytes_ = 0;
    file_ = {};
  };
  if (program.state == ProgramInfo::State::kSucceeded) {
    is_reading_in_order_ = cursor_.empty() || needs_key_order_;
    is_reading_in_order_ ? client.read_output(program_id_, on_output)
                         : client.read_early_output(program_id_, cursor_, on_output, on_restart);
    if (needs_key_order_ && !is_reading_in_order_) {
      return read_runs(client, program, handler);
    }
    if (!has_fingerprint_) {
      reject_program();
    }
  } else if (program.state == ProgramInfo::State::kRunning && !needs_key_order_) {
    try {
      client.read_early_output(program_id_, cursor_, on_output, on_restart);
    } catch (const ClientError&) {
      // The program may have failed meanwhile. Any lasting error recurs once it has succeeded.
    }
  }
}

void JobReader::add_value(std::string_view key, std::string_view value, const ProgramInfo& program,
                          JobOutputHandler& handler) {
  if (key.empty()) {
    if (value.size() != kFingerprintLength) {
      reject_program();
    }
    handler.handle_fingerprint(value);
    has_fingerprint_ = true;
    for (auto next = pending_runs_.begin(); next != pending_runs_.end();) {
      pass_run(next++->first, handler);
    }
    return;
  }
  if (key == "run_count") {
    run_count_ = decode_value<uint64_t>(value);
    return;
  }
  const std::vector<std::string> fields = absl::StrSplit(std::string(key), '/');
  std::array<uint64_t, 3> numbers{};
  if (!absl::SimpleAtoi(fields[0], numbers.data())) {
    reject_program();
  }
  const uint64_t index = numbers[0];
  run_count_ = std::max(run_count_, index + 1);
  if (passed_indexes_.contains(index)) {
    return;
  }
  if (fields.size() == 3 && absl::SimpleAtoi(fields[1], &numbers[1]) && absl::SimpleAtoi(fields[2], &numbers[2])) {
    Part& part = pending_runs_[index].parts[numbers[1]][numbers[2]] = {compute_digest(value), "", value.size()};
    if (memory_bytes_ + value.size() > kMaxMemoryBytes) {
      part.file_offset = file_.append_bytes(value);
    } else {
      memory_bytes_ += (part.bytes = value).size();
    }
  } else if (fields.back() == "outcome") {
    pending_runs_[index].outcome = decode_value<RunOutcome>(value);
  } else if (!is_reading_in_order_) {
    needs_key_order_ = true;
    return;
  } else if (has_fingerprint_ && fields.size() == 1) {  // This and the next are the keys of disk format 8.
    return handler.handle_part(index, value);
  } else if (has_fingerprint_ && fields.back() == "end") {
    return handler.handle_end(index, decode_value<RunEnd>(value), program.is_verified);
  } else {
    reject_program();
  }
  pass_run(index, handler);
}

void JobReader::pass_run(uint64_t index, JobOutputHandler& handler) {
  PendingRun& run = pending_runs_.at(index);
  if (!has_fingerprint_ || !run.outcome || run.parts[run.outcome->execution_index].size() < run.outcome->part_count) {
    return;
  }
  RunEnd end = run.outcome->end;
  if (end.missing_reason.empty()) {
    const auto parts = std::views::values(run.parts[run.outcome->execution_index]);
    TreeDigests digests;
    std::ranges::transform(parts, std::back_inserter(digests), &Part::digest);
    if (compute_result_digest(digests, end.exit_code) == run.outcome->digest) {
      for (const Part& part : parts) {
        handler.handle_part(index,
                            part.file_offset ? file_.read_bytes(*part.file_offset, part.byte_count) : part.bytes);
      }
    } else {
      end = {.missing_reason = "has files that do not match their digest"};
    }
  }
  handler.handle_end(index, end, run.outcome->is_verified);
  for (const auto& [execution_index, parts] : run.parts) {
    for (const auto& [part_index, part] : parts) {
      memory_bytes_ -= part.bytes.size();
    }
  }
  passed_indexes_.insert(index);
  pending_runs_.erase(index);
}

}  // namespace neap::command
