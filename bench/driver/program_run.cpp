#include "driver/program_run.h"

#include <fmt/format.h>

#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr auto kWaitSlice = std::chrono::seconds(3);
constexpr double kProgressIntervalS = 10;
constexpr size_t kMaxExplanationLines = 10;

}  // namespace

void ProgramRun::submit_program(Client& client) { program_.id = client.submit_program(job_.submission); }

void ProgramRun::wait_for_progress(Client& client, double deadline_s) {
  while (program_.total_units == 0 || program_.completed_units < program_.total_units) {
    sleep_interruptibly(0.1);
    program_ = client.get_program(program_.id);
    check_program(client, deadline_s);
  }
}

void ProgramRun::wait_for_checkpoint(Client& client, double deadline_s) {
  while (program_.checkpoint_task_count < program_.task_count) {
    sleep_interruptibly(0.5);
    program_ = client.get_program(program_.id);
    check_program(client, deadline_s);
  }
}

void ProgramRun::wait_for_output(Client& client, double deadline_s) {
  for (double progress_s = get_time_s(); !program_.has_ended(); check_program(client, deadline_s)) {
    try {
      client.wait_for_program(
          std::string(program_.id), [this](const ProgramInfo& program) { program_ = program; }, kWaitSlice);
    } catch (const ClientError& error) {
      if (error.get_code() != ClientError::Code::kUnavailable) {
        throw;
      }
      sleep_interruptibly(0);
    }
    if (get_time_s() > progress_s + kProgressIntervalS) {
      progress_s = get_time_s();
      print_progress(fmt::format("{} tasks in attempt {}", program_.task_count, program_.attempt_number));
    }
  }
  output_ = client.get_output(program_.id);
}

void ProgramRun::check_program(Client& client, double deadline_s) const {
  if (program_.state > ProgramInfo::State::kSucceeded) {
    throw std::runtime_error(fmt::format("the program {}: {}", get_state_name(program_.state), program_.error));
  }
  if (!program_.has_ended() && get_time_s() > deadline_s) {
    std::vector<std::string> lines = client.explain_program(program_.id);
    lines.resize(std::min(lines.size(), kMaxExplanationLines));
    throw std::runtime_error(
        fmt::format("the program timed out after {} tasks: {}", program_.task_count, fmt::join(lines, "; ")));
  }
}

}  // namespace neap::bench
