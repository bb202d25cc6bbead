#include "faults/program_workload.h"

#include "faults/check_failure.h"

namespace neap::faults {
namespace {

using catalog::ProgramPhase;

constexpr Duration kRequestTimeout = std::chrono::seconds(30);
constexpr uint32_t kStatusWaitMs = 10'000;

std::string_view get_phase_name(ProgramPhase phase) {
  return std::array{"uploading", "running", "succeeded", "failed", "cancelled"}.at(static_cast<size_t>(phase));
}

std::string describe_result(const ProgramResult& result) {
  const catalog::ProgramStatus& status = result.status;
  return fmt::format("{} in attempt {} after {} tasks with \"{}{:.200}\"", get_phase_name(status.phase),
                     status.attempt_number, status.task_count, status.error, result.format_output());
}

}  // namespace

void ProgramWorkload::start_program(ProgramCase program) {
  continue_submission(runs_.emplace_back(Run{std::move(program)}), 0);
}

void ProgramWorkload::send_request(const Run& run, const catalog::Request& request, const ReplyHandler& on_reply) {
  ++open_count_;
  client_.get_session().send_request(request, kRequestTimeout, [=, this, &run](const client_protocol::Reply& reply) {
    --open_count_;
    const auto* error = std::get_if<client_protocol::Error>(&reply);
    if (error == nullptr) {
      on_reply(std::get<catalog::Reply>(reply));
    } else if (error->code == ClientError::Code::kUnavailable || error->code == ClientError::Code::kOutcomeUnknown) {
      send_request(run, request, on_reply);
    } else if (!std::holds_alternative<catalog::GetOutput>(request) ||
               !accept_refusal(run, error->code, error->message)) {
      fail_check("client_reply", fmt::format("a request for {} got \"{}\"", run.program.description, error->message));
    }
  });
}

void ProgramWorkload::continue_submission(Run& run, size_t step) {
  const size_t step_count = run.program.submission.size();
  if (run.program.late_request && step == (run.program.is_delay_from_creation ? 1 : step_count)) {
    ++open_count_;
    simulator_.schedule_timer(run.program.late_request_delay, [this, &run] {
      send_request(run, *run.program.late_request, [this](const catalog::Reply& /*reply*/) { --open_count_; });
    });
  }
  if (step == step_count) {
    poll_status(run);
  } else {
    send_request(run, run.program.submission[step],
                 [this, &run, step](const catalog::Reply& /*reply*/) { continue_submission(run, step + 1); });
  }
}

void ProgramWorkload::poll_status(Run& run) {
  send_request(run, catalog::GetProgram{run.program.id, kStatusWaitMs}, [this, &run](const catalog::Reply& reply) {
    const auto& status = std::get<catalog::ProgramStatus>(reply);
    if (status.phase == ProgramPhase::kRunning) {
      poll_status(run);
    } else if (status.phase != ProgramPhase::kSucceeded) {
      finish_run(run, {status});
    } else {
      run.has_unverified_output = !status.verification->is_confirmed;
      send_request(run, catalog::GetOutput{run.program.id}, [this, &run, status](const catalog::Reply& page) {
        fetch_blocks(run, status, std::get<catalog::OutputPage>(page));
      });
    }
  });
}

void ProgramWorkload::fetch_blocks(Run& run, const catalog::ProgramStatus& status, const catalog::OutputPage& page) {
  if (page.blocks.empty()) {
    return finish_run(run, {status, page.entries});
  }
  send_request(
      run, catalog::GetResultBlock{run.program.id, page.blocks.back().object, 1},
      [this, &run, status, page](const catalog::Reply& reply) {
        catalog::OutputPage rest = page;
        rest.blocks.pop_back();
        for (const auto& [entry_index, block_index, range, hash] : page.stored_values) {
          if (block_index == rest.blocks.size()) {
            rest.entries.at(entry_index).value =
                std::get<ResultBlock>(reply).parts.at(range.part_index).get_slice(range.offset, range.byte_count);
          }
        }
        fetch_blocks(run, status, rest);
      });
}

void ProgramWorkload::finish_run(Run& run, ProgramResult result) {
  const ProgramCase& program = run.program;
  const bool is_cancelled = result.status.phase == ProgramPhase::kCancelled && program.late_request &&
                            std::holds_alternative<catalog::CancelProgram>(*program.late_request);
  if (const std::string expected = is_cancelled ? "" : program.check_result(result); !expected.empty()) {
    fail_check("program_result",
               fmt::format("{} {}; expected {}", program.description, describe_result(result), expected));
  }
  ++counters_[fmt::format("program.{}.{}", result.status.name, get_phase_name(result.status.phase))];
  run.result = std::move(result);
}

std::string ProgramWorkload::explain_unfinished_programs() {
  std::string text;
  for (const Run& run : runs_) {
    if (!run.result) {
      text +=
          fmt::format("\n  {}: {}", run.program.description, fmt::join(explain_program(client_, run.program.id), "; "));
    }
  }
  return text;
}

bool ProgramWorkload::accept_refusal(const Run& run, ClientError::Code code, std::string_view message) {
  const std::string prefix =
      fmt::format("the output of program {} may be wrong, so run it again: ", format_uid(run.program.id));
  if (code != ClientError::Code::kLost || !run.has_unverified_output || !message.starts_with(prefix) ||
      !may_refuse_output_(run.program.id, message.substr(prefix.size()))) {
    return false;
  }
  ++counters_["program.refused_output"];
  return true;
}

void ProgramWorkload::check_stable_result(const Run& run) {
  ProgramResult result;
  try {
    result = read_result(client_, run.program.id);
  } catch (const ClientError& error) {
    if (!accept_refusal(run, error.get_code(), error.what())) {
      throw;
    }
    result.status = client_.run_request<catalog::ProgramStatus>(catalog::GetProgram{run.program.id});
    if (!run.result) {
      return;
    }
    result.output = run.result->output;  // The status must still be the same.
  }
  if (!run.result) {
    fail_check("stable_result",
               fmt::format("the output of {} was first refused, and later served", run.program.description));
  }
  if (describe_result(result) != describe_result(*run.result) ||
      result.format_output() != run.result->format_output()) {
    fail_check("stable_result", fmt::format("{} first {}, and later {}", run.program.description,
                                            describe_result(*run.result), describe_result(result)));
  }
}

void ProgramWorkload::verify_and_remove_programs() {
  for (const Run& run : runs_) {
    const ProgramCase& program = run.program;
    check_stable_result(run);
    remove_program(client_, program.id);
    if (const auto* put = program.late_request ? std::get_if<catalog::PutItem>(&*program.late_request) : nullptr) {
      delete_item(client_, put->name);
    }
    for (const std::string& name : program.created_names) {
      delete_item(client_, name);
    }
  }
  delete_item(client_, kSharedArrayName);
}

}  // namespace neap::faults
