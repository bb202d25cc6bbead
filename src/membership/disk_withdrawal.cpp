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
  return info != nullptr && info->state == SiteState::kActive &&
         std::ranges::count_if(view.sites, is_other_active_site) >= 2 &&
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

}  // namespace neap
