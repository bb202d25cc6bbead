#include "client/program_operations.h"

#include <fmt/format.h>
#include <neap/stop_scope.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <set>

#include "client/shard_listing.h"
#include "memory/input_packing.h"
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
/// Smaller inputs overlap each other well enough.
constexpr size_t kMinPartedInputBytes = size_t{8} << 20;
/// One thread packs about as fast as a link of 1 Gbit/s sends.
constexpr size_t kPackingThreadCount = 4;

static_assert(WorkDeclaration::kMaxPartCount == catalog::kMaxDeclaredPartCount);

void check_size(std::string_view subject, size_t byte_count, size_t max_byte_count) {
  if (byte_count > max_byte_count) {
    throw ClientError(Code::kInvalid,
                      fmt::format("{} has {} bytes, more than the limit of {}", subject, byte_count, max_byte_count));
  }
}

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
}

catalog::ProgramSpec make_program_spec(const Buffer& module_code, const Submission& submission) {
  return {.name = submission.name.empty() ? submission.module_path.stem().string() : submission.name,
          .module_digest = compute_sha256(module_code.as_span()),
          .arguments = submission.arguments,
          .is_durable = submission.is_durable,
          .deadline_unix_ms = submission.deadline ? submission.deadline->time_since_epoch() / milliseconds(1) : 0};
}

/// Returns false if the parts have expired, so that the input must be sent whole.
bool upload_parted_input(RequestChannel& channel, const ProgramUid& program, const std::string& key,
                         std::string_view value) {
  const Uid value_id = derive_uid(program, hash_text(key).low);
  const PartedValue parts = upload_parts(channel, make_input_item_id(program, key), value, value_id);
  UploadPipeline pipeline(channel);
  pipeline.start_upload(catalog::PutInput{.program = program, .key = key, .parted_value = parts}, 0);
  const auto finish_upload = [&pipeline]() -> client_protocol::Reply {
    pipeline.finish_uploads();
    return catalog::Done{};
  };
  return await_optional_result<catalog::Done>(finish_upload).has_value();
}

std::set<ShardId> list_input_shards(const ProgramUid& program, const std::vector<SubmissionInput>& inputs) {
  std::set<ShardId> shards{make_input_item_id(program, "").directory_shard};
  for (const SubmissionInput& input : inputs) {
    shards.insert(make_input_item_id(program, input.key).directory_shard);
  }
  return shards;
}

void upload_inputs(RequestChannel& channel, const ProgramUid& program, const Buffer& module_code,
                   const std::vector<SubmissionInput>& inputs) {
  UploadPipeline pipeline(channel);
  pipeline.start_upload(catalog::PutInput{program, "", module_code}, module_code.size());
  std::deque<std::pair<std::string, std::future<std::string>>> pending_bodies;
  const auto upload_pending_bodies = [&](size_t remaining_count) {
    for (; pending_bodies.size() > remaining_count; pending_bodies.pop_front()) {
      const std::string& key = pending_bodies.front().first;
      const std::string body = pending_bodies.front().second.get();
      if (body.size() < kMinPartedInputBytes || !upload_parted_input(channel, program, key, body)) {
        pipeline.start_upload(catalog::PutInput{program, key, Buffer::copy_from(body)}, body.size());
      }
    }
  };
  for (const SubmissionInput& input : inputs) {
    std::string value = input.produce_value ? input.produce_value() : input.value;
    check_size(fmt::format("input '{}'", input.key), value.size(), abi::kMaxItemBytes);
    auto make_body = [id = make_input_item_id(program, input.key), &input, value = std::move(value)]() mutable {
      const std::optional<Buffer> packed = pack_input(id, value, input.row_length);
      return packed ? std::string(packed->as_string_view()) : std::move(value);
    };
    const bool is_raster = input.row_length > 0;
    pending_bodies.emplace_back(
        input.key, std::async(is_raster ? std::launch::async : std::launch::deferred, std::move(make_body)));
    upload_pending_bodies(is_raster ? kPackingThreadCount - 1 : 0);
  }
  upload_pending_bodies(0);
  pipeline.finish_uploads();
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
          .is_verified = status.verification->is_confirmed};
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
  const TimePoint upload_start_time = channel.get_time();
  try {
    upload_inputs(channel, program, module_code, submission.inputs);
    WorkDeclaration work = declare_work ? declare_work() : WorkDeclaration{};
    if (work.round_counts.size() > WorkDeclaration::kMaxPartCount) {
      throw ClientError(Code::kInvalid, fmt::format("round_counts has {} elements, but the limit is {}",
                                                    work.round_counts.size(), WorkDeclaration::kMaxPartCount));
    }
    start = {program, work.total_units, std::move(work.round_counts), list_input_shards(program, submission.inputs)};
  } catch (...) {
    discard_submission(channel, program);
    throw;
  }
  // The third copy of the inputs takes about as long as the first.
  const Duration copy_time = channel.get_time() - upload_start_time;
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
  ReplyFuture next_page = channel.start_request(catalog::GetOutput{program});
  while (next_page) {
    const auto page = await_result<catalog::OutputPage>(std::exchange(next_page, nullptr));
    if (!page.next_cursor.empty()) {
      next_page = channel.start_request(catalog::GetOutput{program, page.next_cursor});
    }
    for (const catalog::OutputEntry& entry : page.entries) {
      on_output(entry.key, entry.value.as_string_view());
    }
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
