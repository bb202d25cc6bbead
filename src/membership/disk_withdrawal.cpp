#include "membership/disk_withdrawal.h"

#include <algorithm>

namespace neap {
namespace {

/// Sites that share the leader's disk have noticed the end of a stall by then.
constexpr Duration kMinSyncAge = std::chrono::milliseconds(700);
/// A site announces only a stall that has lasted longer, so the sync fell within it.
constexpr Duration kMaxSyncAge = std::chrono::seconds(4);
constexpr Duration kLeaderPollInterval = std::chrono::milliseconds(100);
/// Voters whose disks commit within this time also finish an election.
constexpr Duration kMaxCommitTime = std::chrono::seconds(1);
/// After the second stall that ends in a withdrawal, and twice as long after each further one.
constexpr Duration kMinReturnDelay = std::chrono::seconds(15);
constexpr Duration kMaxReturnDelay = std::chrono::minutes(2);
/// A site that has been back for this long starts again with no delay.
constexpr Duration kBackoffResetTime = std::chrono::minutes(10);
constexpr Duration kReturnPollInterval = std::chrono::milliseconds(250);

bool is_process_live(const View& view, const ProcessId& process) {
  return view.has_process(process) && view.is_site_live(process.site);
}

bool has_spare_copy(const View& view, const ShardConfig& config) {
  const auto is_live = [&view](const ProcessId& process) { return is_process_live(view, process); };
  // A shard in epoch 0 is empty.
  return config.epoch == 0 || (is_live(config.primary) && is_live(config.backup) && !config.is_backup_incomplete() &&
                               std::ranges::all_of(config.lenders.processes, is_live));
}

}  // namespace

bool may_withdraw(const View& view, SiteId site) {
  const auto is_other_active_site = [site](const auto& entry) {
    return entry.first != site && entry.second.state == SiteState::kActive;
  };
  const auto is_other_live_voter = [&](SiteId voter) { return voter != site && view.is_site_live(voter); };
  const auto is_safe = [&](const auto& entry) {
    return !entry.second.depends_on(site) || has_spare_copy(view, entry.second);
  };
  const SiteInfo* info = view.find_site(site);
  return info != nullptr && info->is_live() && std::ranges::count_if(view.sites, is_other_active_site) >= 2 &&
         std::ranges::count_if(view.voters, is_other_live_voter) > std::ssize(view.voters) / 2 &&
         std::ranges::all_of(view.shards, is_safe);
}

bool has_withdrawn(const View& view, SiteId site) {
  const SiteInfo* info = view.find_site(site);
  const auto entry = view.withdrawal_view_numbers->find(site);
  return info != nullptr && info->state == SiteState::kSuspect && entry != view.withdrawal_view_numbers->end() &&
         entry->second == info->state_view_number;
}

void StalledLeaderGuard::set_disk_stalled(bool is_stalled) {
  if (!is_stalled) {
    poll_timer_.cancel();
    probe_.reset();
  } else if (!poll_timer_.is_pending()) {
    poll_voters();
  }
}

void StalledLeaderGuard::poll_voters() {
  poll_timer_.start(kLeaderPollInterval, [this] { poll_voters(); });
  RaftNode& raft = replica_.get_raft();
  const View& view = replica_.get_view();
  const TimePoint now = loop_.get_time();
  if (!raft.is_leader() || !may_withdraw(view, replica_.get_process().site)) {
    probe_.reset();
  } else if (probe_ && now <= probe_->deadline) {
    if (view.number >= probe_->view_number) {
      raft.step_down(now);
      replica_.process_raft_output();
    }
  } else if (raft.can_propose()) {
    probe_ = {view.number + 1, now + kMaxCommitTime};
    raft.propose_entry(view.voters, {});
    replica_.process_raft_output();
  }
}

bool WithdrawalFilter::confirm_stall() {
  if (sync_time_ && !*sync_time_) {
    return false;
  }
  if (sync_time_ && loop_.get_time() - **sync_time_ <= kMaxSyncAge) {
    return loop_.get_time() - **sync_time_ >= kMinSyncAge;
  }
  sync_time_ = std::make_shared<std::optional<TimePoint>>();
  replica_.persist_state([&loop = loop_, sync_time = sync_time_, start_time = loop_.get_time()] {
    // A sync that took about as long as a stall proves nothing. Its start is too old to confirm one.
    *sync_time = loop.get_time() - start_time <= kMaxSyncAge ? loop.get_time() : start_time;
  });
  return false;
}

bool WithdrawalBackoff::may_stay_withdrawn() const {
  const View& view = replica_.get_view();
  const SiteId site = replica_.get_process().site;
  const auto is_active = [](const auto& entry) { return entry.second.state == SiteState::kActive; };
  const auto needs_site = [&](const auto& entry) {
    return entry.second.depends_on(site) && !is_process_live(view, entry.second.primary);
  };
  return has_withdrawn(view, site) && std::ranges::count_if(view.sites, is_active) >= 3 &&
         std::ranges::none_of(view.shards, needs_site);
}

void WithdrawalBackoff::set_disk_stalled(bool is_stalled) {
  if (std::exchange(is_stalled_, is_stalled) == is_stalled) {
    return;
  }
  if (is_stalled) {
    poll_timer_.cancel();
    return on_result_(true);
  }
  if (has_withdrawn(replica_.get_view(), replica_.get_process().site)) {
    const TimePoint now = loop_.get_time();
    const Duration delay = now > return_time_ + kBackoffResetTime ? Duration() : next_delay_;
    return_time_ = now + delay;
    next_delay_ = std::clamp(2 * delay, kMinReturnDelay, kMaxReturnDelay);
  }
  poll_return();
}

void WithdrawalBackoff::poll_return() {
  if (loop_.get_time() < return_time_ && may_stay_withdrawn()) {
    poll_timer_.start(kReturnPollInterval, [this] { poll_return(); });
  } else {
    on_result_(false);
  }
}

}  // namespace neap
