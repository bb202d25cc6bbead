#include "catalog/program_suspender.h"

#include <fmt/core.h>

#include "catalog/checkpoints/program_checkpointer.h"
#include "membership/site_profile.h"
#include "membership/view_editing.h"
#include "parameters/churn.h"

namespace neap {
namespace {

constexpr Duration kTickInterval = std::chrono::seconds(1);

/// A smaller change is not worth a view.
bool differs_much(const ProgramDemand& published, const ProgramDemand& demand) {
  const auto [min_bytes, max_bytes] = std::minmax(published.byte_count, demand.byte_count);
  return published.is_waiting != demand.is_waiting || 8 * (max_bytes - min_bytes) > max_bytes;
}

bool must_wait(const MemoryBudget& budget) {
  return !budget.does_program_fit() && (budget.is_draining || !budget.are_earlier_programs_waiting);
}

}  // namespace

ProgramSuspender::ProgramSuspender(const CheckpointServices& services, const RunHost& host, const ProgramRecord& record,
                                   const ProgramCheckpointer& checkpointer, std::deque<RunCoordinator>& runs,
                                   Callback enqueue_program)
    : services_(services),
      host_(host),
      record_(record),
      checkpointer_(checkpointer),
      runs_(runs),
      enqueue_program_(std::move(enqueue_program)) {
  if (services.store != nullptr && !record.spec.is_durable) {
    tick_timer_.start(kTickInterval, [this] { handle_tick(); });
  }
}

MemoryBudget ProgramSuspender::compute_budget() const {
  return compute_memory_budget(services_.get_view(), record_.id, services_.platform.loop.get_unix_time_ms());
}

bool ProgramSuspender::is_suspended() const { return host_.is_queued() && must_wait(compute_budget()); }

std::string ProgramSuspender::describe_wait() const {
  if (!is_suspended()) {
    return "";
  }
  const MemoryBudget budget = compute_budget();
  return fmt::format(
      "the program is suspended at a checkpoint: it and the programs with earlier deadlines need {} MiB of memory, and "
      "the sites that stay have {} MiB for them; it resumes when sites join or other programs end",
      budget.needed_bytes >> 20U, budget.available_bytes >> 20U);
}

void ProgramSuspender::handle_tick() {
  if (record_.state < ProgramState::kEnded) {
    tick_timer_.start(kTickInterval, [this] { handle_tick(); });
  }
  if (record_.state != ProgramState::kRunning) {
    return;
  }
  queue_end_time_ = host_.is_queued() ? services_.get_time() : queue_end_time_;
  publish_demand();
  const MemoryBudget budget = compute_budget();
  // An unannounced drain can end before the final checkpoint does, or between two ticks.
  const bool has_lost_memory = budget.available_bytes < std::exchange(available_bytes_, budget.available_bytes);
  if (!host_.is_queued() && must_wait(budget) && (budget.is_draining || has_lost_memory || last_ordinary_cut_number_)) {
    advance_suspension();
  } else {
    last_ordinary_cut_number_.reset();
  }
}

void ProgramSuspender::publish_demand() {
  const View& view = services_.get_view();
  ProgramDemand demand{record_.spec.deadline_unix_ms, record_.submit_unix_ms};
  TimePoint progress_time = queue_end_time_;
  bool is_size_known = true;
  for (const RunCoordinator& run : runs_) {
    const RunCheckpointer& checkpointer = run.get_checkpointer();
    if (checkpointer.get_state().checkpoint && !run.has_finished()) {
      demand.byte_count += checkpointer.get_checkpoint_bytes();
      is_size_known = is_size_known && checkpointer.get_checkpoint_bytes() > 0;
    }
    progress_time = std::max(progress_time, run.get_checkpointer().get_progress_time());
  }
  demand.is_waiting = services_.get_time() - progress_time >= parameters::min_program_wait;
  const std::optional<ProgramDemand> published = find_program_demand(view, record_.id);
  demand.byte_count = published && !is_size_known ? published->byte_count : demand.byte_count;
  if ((published ? differs_much(*published, demand)
                 : demand.byte_count >= services_.platform.limits->min_large_shard_bytes) &&
      !(last_proposal_ && is_proposal_pending(view, *last_proposal_))) {
    last_proposal_ = {record_.id, published, demand};
    services_.membership.propose_change(*last_proposal_);
  }
}

bool ProgramSuspender::is_checkpoint_current(const RunCoordinator& run) const {
  const std::optional<Checkpoint>& checkpoint = run.get_checkpointer().get_state().checkpoint;
  return checkpoint && (checkpoint->number > last_ordinary_cut_number_ ||
                        checkpoint->totals.task_count >= run.get_totals().task_count);
}

bool ProgramSuspender::has_final_checkpoint(const RunCoordinator& run) const {
  const RunCheckpointState& state = run.get_checkpointer().get_state();
  const auto is_staying = [this](SiteId site) {
    return estimate_remaining_stay(services_.get_view(), site, services_.platform.loop.get_unix_time_ms()) >=
           parameters::drain_horizon;
  };
  const auto has_staying_holder = [&](const StoredObject& part) {
    return std::ranges::any_of(part.holders, is_staying);
  };
  return run.may_suspend_attempt() && is_checkpoint_current(run) &&
         std::ranges::all_of(std::views::values(state.checkpoint->parts), has_staying_holder);
}

void ProgramSuspender::advance_suspension() {
  if (!last_ordinary_cut_number_) {
    last_ordinary_cut_number_ = checkpointer_.get_state().last_cut_number;
    services_.platform.reach_fault_point("program.final_checkpoint_requested");
  }
  for (RunCoordinator& run : runs_) {
    if (run.may_suspend_attempt() && !is_checkpoint_current(run)) {
      run.get_checkpointer().get_schedule().request_checkpoint();
    }
  }
  const auto has_state = [](const RunCoordinator& run) { return !run.get_record().participants.empty(); };
  if (!std::ranges::all_of(runs_,
                           [&](const RunCoordinator& run) { return !has_state(run) || has_final_checkpoint(run); })) {
    return;
  }
  enqueue_program_();
  for (RunCoordinator& run : runs_) {
    if (has_state(run)) {
      run.suspend_attempt();
    }
  }
  services_.platform.logger.info("program {}: {}", format_uid(record_.id), describe_wait());
  services_.platform.reach_fault_point("program.suspended");
}

}  // namespace neap
