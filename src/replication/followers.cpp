#include "replication/followers.h"

#include <algorithm>

#include "base/injected_defect.h"
#include "parameters/replication.h"
#include "replication/shard_health.h"

namespace neap::replication {

void Followers::update_streams() {
  const ShardConfig& config = context_.get_config();
  if (std::exchange(epoch_, config.epoch) != config.epoch) {
    if (candidate_ && candidate_->get_follower() == config.backup) {
      backup_ = std::move(candidate_);
    }
    if (backup_ && backup_->get_follower() == config.backup) {
      backup_->handle_epoch_change();
    } else if (config.backup.site != kNoSite) {
      backup_ = std::make_unique<LogSender>(context_, store_, config.backup, last_batch_);
    }
    // A candidate promises to keep its copy only for the epoch in which its stream was opened.
    replace_candidate(std::nullopt);
  }
  // In epoch 0 nothing is saved, so a proposed candidate need not stay required.
  if (candidate_state_ != CandidateState::kProposed || config.epoch == 0) {
    const std::optional<ProcessId> selected = select_candidate();
    if (!candidate_ || candidate_->get_follower() != selected) {
      replace_candidate(selected);
    }
  }
  if (candidate_ && candidate_state_ == CandidateState::kCatchingUp && may_candidate_be_incomplete()) {
    candidate_->allow_incomplete_copy();
  }
  standby_.advance_refresh(candidate_ != nullptr);
}

bool Followers::may_candidate_be_incomplete() const {
  const ShardConfig& config = context_.get_config();
  // An incomplete copy must not replace one on which the shard depends.
  return config.kind == ShardKind::kRecomputable && config.epoch > 0 &&
         !is_process_live(context_.get_view(), config.backup) && !config.has_holder(candidate_->get_follower().site);
}

void Followers::replace_candidate(const std::optional<ProcessId>& process) {
  candidate_ = process ? std::make_unique<LogSender>(context_, store_, *process, last_batch_) : nullptr;
  candidate_state_ = CandidateState::kCatchingUp;
}

bool Followers::is_backup_next_primary() const {
  const ShardConfig& config = context_.get_config();
  // Handing over to the target backup lets it replace this site with the target primary, which takes one copy, not two.
  // But each swap stops a recomputable shard until its derived bodies are sent, so that is only for a site that leaves.
  const SiteInfo* local = context_.get_view().find_site(config.primary.site);
  const bool may_swap_twice =
      config.kind != ShardKind::kRecomputable || local == nullptr || local->state != SiteState::kActive;
  return config.primary.site != config.target_primary &&
         (config.backup.site == config.target_primary ||
          (config.backup.site == config.target_backup && may_swap_twice)) &&
         is_process_live(context_.get_view(), config.backup);
}

std::optional<ProcessId> Followers::select_candidate() const {
  const ShardConfig& config = context_.get_config();
  // A repair is finished before a move begins.
  if (is_backup_next_primary() ||
      (config.is_backup_incomplete() && is_process_live(context_.get_view(), config.backup))) {
    return std::nullopt;
  }
  // The standby ends a stall soonest, even if the shard then moves on to other targets.
  const SiteId standby = context_.get_view().is_site_live(config.backup.site) ? kNoSite : config.standby;
  for (const SiteId site : {standby, config.target_primary, config.target_backup}) {
    const std::optional<ProcessId> process = find_live_process(context_.get_view(), site);
    if (process && site != config.primary.site) {
      return process == config.backup ? std::nullopt : process;
    }
  }
  return std::nullopt;
}

uint64_t Followers::send_batch(std::span<const Change> changes, const LogPosition& position,
                               const LoansByAddress& returnable_loans) {
  ++last_batch_;
  for (LogSender* stream : get_streams()) {
    if (stream != nullptr) {
      stream->send_batch(last_batch_, changes, position, returnable_loans);
    }
  }
  return last_batch_;
}

uint64_t Followers::get_held_batch() const {
  if (NEAP_HAS_DEFECT("early_acknowledgement")) {
    return last_batch_;
  }
  uint64_t held_batch = backup_ ? backup_->get_applied_batch().value_or(0) : 0;
  if (candidate_state_ != CandidateState::kCatchingUp && !NEAP_HAS_DEFECT("ignored_candidate")) {
    held_batch = std::min(held_batch, candidate_->get_held_batch().value_or(0));
  }
  return held_batch;
}

bool Followers::can_accept_batch() const {
  return backup_ && backup_->get_backlog_bytes() < kWindowBytes &&
         (!candidate_ || !candidate_->is_open() ||
          candidate_->get_backlog_bytes() < parameters::max_candidate_backlog_bytes);
}

bool Followers::stage_buffers(uint64_t staging_id, std::span<const Buffer> buffers, BodyPriority priority) {
  bool is_staged = backup_ != nullptr;
  for (LogSender* stream : {backup_.get(), candidate_.get()}) {
    // A candidate that is full may stay unopened for a long time.
    if (stream != nullptr && (stream == backup_.get() || stream->is_open())) {
      is_staged &= stream->stage_buffers(staging_id, buffers, priority);
    }
  }
  return is_staged;
}

void Followers::release_buffers(uint64_t staging_id) {
  for (LogSender* stream : get_streams()) {
    if (stream != nullptr) {
      stream->release_buffers(staging_id);
    }
  }
}

void Followers::advance_candidate(uint64_t saved_batch) {
  standby_.advance_refresh(candidate_ != nullptr);
  if (!candidate_ && context_.get_config().is_backup_incomplete() && backup_->get_held_batch() >= saved_batch) {
    context_.propose_backup(backup_->get_follower(), false, "replication.completion_proposed");
  }
  if (!candidate_ || candidate_state_ == CandidateState::kProposed) {
    return;
  }
  if (!candidate_->get_held_batch()) {
    if (candidate_->get_applied_batch() == last_batch_ && may_candidate_be_incomplete()) {
      candidate_state_ = CandidateState::kProposed;
      backup_.reset();
      context_.propose_backup(candidate_->get_follower(), !NEAP_HAS_DEFECT("unmarked_incomplete_backup"),
                              "replication.incomplete_candidate_proposed");
    }
    return;
  }
  candidate_state_ = CandidateState::kRequired;
  context_.get_platform().reach_fault_point("replication.candidate_required");
  if (candidate_->get_held_batch() >= saved_batch) {
    candidate_state_ = CandidateState::kProposed;
    context_.propose_backup(candidate_->get_follower(), false, "replication.candidate_proposed");
  }
}

bool Followers::is_swap_due() const {
  return !candidate_ && backup_ && backup_->get_held_batch() && !context_.get_config().is_backup_incomplete() &&
         is_backup_next_primary();
}

std::optional<std::vector<FollowerReport>> Followers::take_reports() {
  // A candidate that is full may stay unopened for a long time.
  const std::array streams{backup_.get(), candidate_ && candidate_->is_open() ? candidate_.get() : nullptr};
  decltype(reported_streams_) states;
  std::ranges::transform(streams, states.begin(), [](const LogSender* stream) {
    return std::pair(stream != nullptr ? stream->get_stream_id() : 0, stream != nullptr && stream->get_held_batch());
  });
  bool is_changed = std::exchange(reported_streams_, states) != states;
  for (LogSender* stream : streams) {
    is_changed |= stream != nullptr && stream->take_confirmation_change();
  }
  if (!is_changed) {
    return std::nullopt;
  }
  std::vector<FollowerReport> reports;
  for (const LogSender* stream : streams) {
    if (stream != nullptr) {
      reports.push_back(
          {stream->get_follower().site, stream->get_held_batch().has_value(), stream->get_confirmation()});
    }
  }
  return reports;
}

LogSender* Followers::find_stream(const ProcessId& follower, uint64_t stream_id) const {
  for (LogSender* stream : get_streams()) {
    if (stream != nullptr && stream->get_follower() == follower && stream->get_stream_id() == stream_id) {
      return stream;
    }
  }
  return nullptr;
}

void Followers::handle_interruption(SiteId peer) {
  for (LogSender* stream : get_streams()) {
    if (stream != nullptr && stream->get_follower().site == peer) {
      stream->handle_interruption();
    }
  }
}

}  // namespace neap::replication
