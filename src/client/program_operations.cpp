#include "client/program_operations.h"

#include <fmt/format.h>
#include <neap/stop_scope.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "client/data_set_operations.h"
#include "client/input_upload.h"
#include "client/output_reader.h"
#include "client/shard_listing.h"
#include "worker/inspection/module_inspection.h"

namespace neap {
namespace {

using Code = ClientError::Code;
using std::chrono::milliseconds;

/// The interval of progress updates grows by an eighth with each, since a client may watch many programs for hours.
constexpr Duration kFirstProgressInterval = milliseconds(250);
constexpr Duration kMaxProgressInterval = std::chrono::seconds(2);
constexpr Duration kLongPollInterval = std::chrono::seconds(5);
/// The time that the last poll of a wait gets for its answer, beyond the wait's timeout.
constexpr Duration kFinalPollTimeout = std::chrono::seconds(1);
/// Half the rate of a link of 1 Gbit/s.
constexpr Duration kCopyTimePerByte = std::chrono::nanoseconds(16);

static_assert(WorkDeclaration::kMaxPartCount == catalog::kMaxDeclaredPartCount);

void check_submission(const Submission& submission) {
  check_size("the program name", submission.name.size(), abi::kMaxNameBytes);
  size_t argument_bytes = 0;
  for (const std::string& argument : submission.arguments) {
    if (argument.find('\0') != std::string::npos) {
      throw ClientError(Code::kInvalid, "a program argument contains a NUL byte");
    }
    argument_bytes += argument.size() + 1;
  }
  check_size("the argument list", argument_bytes, catalog::kMaxArgumentBytes);
  std::set<std::string_view> keys;
  for (const SubmissionInput& input : submission.inputs) {
    check_name_length("input key", input.key);
    if (!keys.insert(input.key).second) {
      throw ClientError(Code::kInvalid, fmt::format("input key '{}' occurs twice", input.key));
    }
  }
  std::set<std::string_view> names;
  for (const DataSetBinding& data_set : submission.data_sets) {
    check_data_set_name(data_set.name);
    if (!names.insert(data_set.name).second) {
      throw ClientError(Code::kInvalid, fmt::format("data set '{}' occurs twice", data_set.name));
    }
  }
}

catalog::ProgramSpec make_program_spec(const Buffer& module_code, const Submission& submission) {
  return {.name = submission.name.empty() ? submission.module_path.stem().string() : submission.name,
          .module_digest = compute_sha256(module_code.as_span()),
          .arguments = submission.arguments,
          .is_durable = submission.is_durable,
          .deadline_unix_ms = submission.deadline ? submission.deadline->time_since_epoch() / milliseconds(1) : 0};
}

/// Ignores errors: a program that was never started does not run.
void discard_submission(RequestChannel& channel, const ProgramUid& program) {
  const client_protocol::Reply reply =
      channel.start_timed_request(catalog::CancelProgram{program}, RequestChannel::kCleanupTimeout)();
  if (!std::holds_alternative<client_protocol::Error>(reply)) {
    channel.start_timed_request(catalog::RemoveProgram{program}, RequestChannel::kCleanupTimeout)();
  }
}

}  // namespace

ProgramInfo make_program_info(const catalog::ProgramStatus& status) {
  static_assert(static_cast<int>(ProgramInfo::State::kCancelled) ==
                static_cast<int>(catalog::ProgramPhase::kCancelled));
  return {.id = format_uid(status.program),
          .name = status.name,
          .state = static_cast<ProgramInfo::State>(status.phase),
          .error = status.error,
          .attempt_number = status.attempt_number,
          .deadline_unix_ms = status.deadline_unix_ms,
          .submit_unix_ms = status.submit_unix_ms,
          .end_unix_ms = status.end_unix_ms,
          .task_count = status.task_count,
          .run_time_ns = status.run_time_ns,
          .completed_units = status.completed_units,
          .total_units = status.total_units,
          .shard_count = status.shard_count,
          .dropped_log_line_count = status.log.dropped_line_count,
          .log_lines = status.log.lines,
          .checkpoint_unix_ms = status.checkpoint->unix_ms,
          .checkpoint_task_count = status.checkpoint->task_count,
          .rollback_count = status.checkpoint->rollback_count,
          .verification_run_count = status.verification->run_count,
          .is_verified = status.verification->is_confirmed,
          .is_suspended = *status.is_suspended};
}

Buffer read_module_file(const std::filesystem::path& path) {
  const std::string subject = fmt::format("module {}", path.string());
  std::error_code error;
  const size_t byte_count = std::filesystem::file_size(path, error);
  if (error) {
    throw ClientError(Code::kInvalid, fmt::format("cannot read {}: {}", subject, error.message()));
  }
  check_size(subject, byte_count, abi::kMaxItemBytes);
  Buffer code = Buffer::allocate(byte_count);
  std::ifstream file(path, std::ios::binary);
  if (!file.read(reinterpret_cast<char*>(code.get_mutable_data()), static_cast<std::streamsize>(byte_count))) {
    throw ClientError(Code::kInvalid,
                      fmt::format("cannot read {}: {}", subject, std::generic_category().message(errno)));
  }
  if (const std::optional<std::string> defect = inspect_module(code.as_span())) {
    throw ClientError(Code::kInvalid, fmt::format("{}: {}", path.string(), *defect));
  }
  return code;
}

void submit_program(RequestChannel& channel, const ProgramUid& program, const Buffer& module_code,
                    const Submission& submission, const std::function<WorkDeclaration()>& declare_work) {
  check_submission(submission);
  UploadPipeline creation(channel);
  creation.start_upload(catalog::CreateProgram{program, make_program_spec(module_code, submission),
                                               submission.is_verified, submission.is_verification_optional},
                        0);
  creation.finish_uploads();
  catalog::StartProgram start{program};
  UploadedInputs inputs;
  const TimePoint upload_start_time = channel.get_time();
  try {
    inputs = upload_inputs(channel, program, module_code, submission);
    WorkDeclaration work = declare_work ? declare_work() : WorkDeclaration{};
    if (work.round_counts.size() > WorkDeclaration::kMaxPartCount) {
      throw ClientError(Code::kInvalid, fmt::format("round_counts has {} elements, but the limit is {}",
                                                    work.round_counts.size(), WorkDeclaration::kMaxPartCount));
    }
    start = {program, work.total_units, std::move(work.round_counts), inputs.shards};
    start.supersedes_earlier = submission.supersedes_earlier;
  } catch (...) {
    discard_submission(channel, program);
    throw;
  }
  // The third copy of the inputs takes about as long as the first, or as that would have if the cluster had lacked
  // them.
  const Duration copy_time = std::max(channel.get_time() - upload_start_time,
                                      kCopyTimePerByte * static_cast<int64_t>(inputs.archived_byte_count));
  start.max_wait_ms = std::min<int64_t>((channel.get_default_timeout() / 2 + copy_time) / milliseconds(1), INT32_MAX);
  catalog::ProgramStatus status;
  try {
    status = await_result<catalog::ProgramStatus>(
        channel.start_timed_request(start, channel.get_default_timeout() + copy_time));
  } catch (const CallStopped&) {
    discard_submission(channel, program);
    throw;
  } catch (const ClientError& error) {
    // The request may have been repeated after the program had run, and its record was removed or lost.
    const bool is_record_gone = error.get_code() == Code::kNotFound || error.get_code() == Code::kLost;
    throw ClientError(is_record_gone ? Code::kOutcomeUnknown : error.get_code(),
                      fmt::format("starting program {}: {}", format_uid(program), error.what()));
  }
  // A recovery, which may have lost inputs, or a cancellation has ended it during the upload.
  if (status.attempt_number == 0) {
    discard_submission(channel, program);
    throw ClientError(Code::kUnavailable,
                      fmt::format("program {} was not started, so submit it again: {}", format_uid(program),
                                  status.error.empty() ? "its upload was cancelled" : status.error));
  }
}

ProgramInfo get_program(RequestChannel& channel, const ProgramUid& program) {
  return make_program_info(channel.run_request<catalog::ProgramStatus>(catalog::GetProgram{program}));
}

ProgramInfo wait_for_program(RequestChannel& channel, const ProgramUid& program,
                             const Client::ProgressHandler& on_progress, std::optional<Duration> timeout) {
  const TimePoint start_time = channel.get_time();
  Duration progress_interval = kFirstProgressInterval;
  while (true) {
    Duration poll_duration = on_progress ? progress_interval : kLongPollInterval;
    progress_interval = std::min(progress_interval * 9 / 8, kMaxProgressInterval);
    Duration request_timeout = channel.get_default_timeout();
    if (timeout) {
      const Duration remaining = std::max(*timeout - (channel.get_time() - start_time), Duration::zero());
      poll_duration = std::min(poll_duration, remaining);
      request_timeout = std::max(remaining, poll_duration + kFinalPollTimeout);
    } else {
      poll_duration = std::min(poll_duration, request_timeout / 2);
    }
    const catalog::GetProgram poll{program,
                                   static_cast<uint32_t>(std::chrono::ceil<milliseconds>(poll_duration).count())};
    ProgramInfo info;
    try {
      info =
          make_program_info(await_result<catalog::ProgramStatus>(channel.start_timed_request(poll, request_timeout)));
    } catch (const ClientError& error) {
      // An address at which no site has ever answered is more likely a mistake than an outage.
      if (timeout || error.get_code() != Code::kUnavailable || !channel.has_reached_site()) {
        throw;
      }
      continue;
    }
    if (on_progress) {
      on_progress(info);
    }
    if (info.has_ended()) {
      return info;
    }
    if (timeout && channel.get_time() - start_time >= *timeout) {
      throw ClientError(Code::kUnavailable, fmt::format("timed out after {:g} s: program {} has not ended",
                                                        std::chrono::duration<double>(*timeout).count(), info.id));
    }
  }
}

void read_output(RequestChannel& channel, const ProgramUid& program, const Client::OutputHandler& on_output) {
  OutputReader reader(channel, program);
  ReplyFuture next_page = channel.start_request(catalog::GetOutput{program});
  while (next_page) {
    const auto page = await_result<catalog::OutputPage>(std::exchange(next_page, nullptr));
    if (!page.next_cursor.empty()) {
      next_page = channel.start_request(catalog::GetOutput{program, page.next_cursor});
    }
    reader.read_page(page, on_output);
  }
}

void read_early_output(RequestChannel& channel, const ProgramUid& program, std::string& cursor,
                       const Client::OutputHandler& on_output, const std::function<void()>& on_restart) {
  // A failure within a page must not make the next call pass its first values twice.
  constexpr const char* kVoidCursor = "void";
  for (bool has_more = true; has_more;) {
    const auto page = channel.run_request<catalog::OutputPage>(catalog::GetOutput{program, cursor, true});
    cursor = kVoidCursor;
    if (page.is_restart) {
      on_restart();
    }
    OutputReader(channel, program).read_page(page, on_output);
    cursor = page.next_cursor;
    has_more = page.has_more;
  }
}

std::vector<ProgramOutput> get_output(RequestChannel& channel, const ProgramUid& program) {
  std::vector<ProgramOutput> output;
  read_output(channel, program, [&output](std::string_view key, std::string_view value) {
    output.push_back({std::string(key), std::string(value)});
  });
  return output;
}

ProgramInfo cancel_program(RequestChannel& channel, const ProgramUid& program) {
  return make_program_info(channel.run_request<catalog::ProgramStatus>(catalog::CancelProgram{program}));
}

void remove_program(RequestChannel& channel, const ProgramUid& program) {
  channel.run_request<catalog::Done>(catalog::RemoveProgram{program});
}

std::vector<ProgramInfo> list_programs(RequestChannel& channel) {
  const TimePoint start_time = channel.get_time();
  std::map<ShardId, catalog::ProgramList> lists;
  do {
    if (channel.get_time() - start_time > channel.get_default_timeout()) {
      throw ClientError(Code::kUnavailable, "timed out: some catalog shards have not learned of a relocated program");
    }
    std::map<ShardId, ReplyFuture> replies;
    for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
      if (!lists.contains(shard)) {
        replies[shard] = channel.start_request(catalog::ListPrograms{shard});
      }
    }
    for (auto& [shard, reply] : replies) {
      catalog::ProgramList& list = lists[shard] = await_result<catalog::ProgramList>(std::move(reply));
      while (const std::optional<ProgramUid> next_program = *list.next_program) {
        auto page =
            channel.run_request<catalog::ProgramList>(catalog::ListPrograms{shard, AppendedField(*next_program)});
        if (page.relocations->counts == list.relocations->counts) {
          std::ranges::move(page.programs, std::back_inserter(list.programs));
          list.next_program = page.next_program;
        } else {
          list = channel.run_request<catalog::ProgramList>(catalog::ListPrograms{shard});
        }
      }
    }
  } while (erase_outdated_replies(lists));
  std::vector<ProgramInfo> programs;
  for (const auto& [shard, list] : lists) {
    std::ranges::transform(list.programs, std::back_inserter(programs), make_program_info);
  }
  std::ranges::sort(programs, {}, [](const ProgramInfo& info) { return std::tie(info.submit_unix_ms, info.id); });
  return programs;
}

std::vector<std::string> explain_program(RequestChannel& channel, const ProgramUid& program) {
  return channel.run_request<catalog::Explanation>(catalog::ExplainProgram{program}).lines;
}

}  // namespace neap
