#include "membership/view_coordinator.h"

#include "base/codec.h"
#include "membership/evacuation.h"
#include "membership/shard_placement.h"
#include "membership/site_profile.h"
#include "membership/view_delta.h"
#include "membership/view_disseminator.h"
#include "membership/view_editing.h"
#include "membership/view_history.h"
#include "parameters/verification.h"

namespace neap {
namespace {

/// Senders repeat the requests that are dropped beyond this.
constexpr size_t kMaxQueuedRequests = 4 * kMaxSiteCount;
/// A view costs a message for each site, so a token bucket limits their rate. The burst covers a whole failover.
constexpr Duration kViewIntervalPerSite = std::chrono::microseconds(100);
constexpr int kViewBurstCount = 8;
/// A slower bucket applies while no shard is stalled by a failure, a leave or a change of its primary.
constexpr Duration kRoutineViewIntervalPerSite = std::chrono::microseconds(400);
/// Each catalog shard visits all program entries in each view, and each program changes its entry twice.
constexpr Duration kRoutineViewIntervalPerProgram = std::chrono::microseconds(200);
constexpr ptrdiff_t kUnpacedProgramCount = 64;
constexpr Duration kMaxRoutineViewInterval = std::chrono::milliseconds(200);
/// A new entry would make the successor's log too short to win, so proposals pause for this long after a transfer.
constexpr Duration kTransferPause = std::chrono::milliseconds(300);
constexpr Duration kTransferRetryInterval = std::chrono::seconds(1);
constexpr Duration kExpiryCheckInterval = std::chrono::seconds(10);
constexpr Duration kDrainCheckInterval = std::chrono::seconds(1);

/// A shard commits nothing between such a proposal and its view.
bool changes_primary(const View& view, const ViewProposal& proposal) {
  const auto* reconfiguration = std::get_if<ReconfigureShard>(&proposal);
  return reconfiguration != nullptr && is_proposal_pending(view, proposal) &&
         reconfiguration->primary != view.shards.at(reconfiguration->shard).primary;
}

}  // namespace

ViewCoordinator::ViewCoordinator(Platform& platform, ViewReplica& replica, RoutingMessenger& messenger,
                                 FailureDetector& detector)
    : platform_(platform),
      replica_(replica),
      raft_(replica.get_raft()),
      messenger_(messenger),
      detector_(detector),
      site_(replica.get_process().site),
      step_timer_(platform.loop),
      pacing_timer_(platform.loop),
      expiry_timer_(platform.loop) {
  platform_.logger.info("elected as the leader of the voters in term {}", raft_.get_state().term);
  platform_.reach_fault_point("membership.elected");
  // The reports about the previous leader were sent to that leader.
  const View& view = replica_.get_view();
  if (const SiteInfo* previous_leader = view.find_site(view.leader)) {
    handle_failure_report({.process = previous_leader->process});
    if (previous_leader->state == SiteState::kLeaving) {
      // Leadership moves often in a drain, and must not refill the token buckets each time.
      next_view_time_ = next_routine_view_time_ = platform_.loop.get_time();
    }
  }
  for (const SiteId voter : view.voters) {
    if (view.is_site_live(voter)) {
      verify_voters_on_departure(view.sites.at(voter));
    }
  }
}

void ViewCoordinator::handle_change_request(uint64_t sender_view_number, ChangeRequest request) {
  for (const FailureReport& report : request.failures) {
    handle_failure_report(report);
  }
  if (request.announcement && request.announcement->state == SiteState::kSuspect &&
      !withdrawal_filter_.confirm_stall()) {
    request.announcement.reset();
  }
  if (request.announcement) {
    verify_voters_on_departure(*request.announcement);
  }
  if ((request.announcement || !request.proposals.empty()) && requests_.size() < kMaxQueuedRequests) {
    // The workers of a leaving site have stopped already.
    const bool is_urgent = (request.announcement && request.announcement->state != SiteState::kActive) ||
                           std::ranges::any_of(request.proposals, [this](const ViewProposal& proposal) {
                             return changes_primary(replica_.get_view(), proposal);
                           });
    requests_.push_back(
        {.sender_view_number = sender_view_number, .request = std::move(request), .is_urgent = is_urgent});
    request_plan();
  }
}

void ViewCoordinator::handle_read_request(SiteId sender, const ReadRequest& request) {
  queued_reads_[sender] = request.read_id;
  schedule_step();
}

void ViewCoordinator::handle_verified_failure(const ProcessId& process) {
  failures_.insert(process);
  request_plan();
}

void ViewCoordinator::handle_refuted_failure() {
  if (are_departures_deferred_ && !has_unverified_voter(replica_.get_view())) {
    request_plan();
  }
}

void ViewCoordinator::handle_recovery_order(RecoveryOrder order) {
  recovery_order_ = std::move(order);
  request_plan();
}

void ViewCoordinator::schedule_step() {
  if (!step_timer_.is_pending()) {
    step_timer_.start(Duration::zero(), [this] { run_step(); });
  }
}

void ViewCoordinator::handle_failure_report(const FailureReport& report) {
  const View& view = replica_.get_view();
  if (report.process.site == site_ || !view.has_process(report.process) || !view.is_site_live(report.process.site)) {
    return;
  }
  if (report.is_refused && refused_processes_.insert(report.process).second) {
    handle_verified_failure(report.process);
  } else {
    detector_.verify_failure(report.process);
  }
}

void ViewCoordinator::verify_voters_on_departure(const SiteInfo& info) {
  const View& view = replica_.get_view();
  if (info.state == SiteState::kActive || !view.is_voter(info.process.site) ||
      !voter_departures_.emplace(info.process, info.state).second) {
    return;
  }
  for (const SiteId voter : view.voters) {
    if (voter != site_ && voter != info.process.site && view.is_site_live(voter)) {
      detector_.verify_failure(view.sites.at(voter).process);
    }
  }
}

bool ViewCoordinator::has_unverified_voter(const View& view) const {
  return std::ranges::any_of(view.voters, [&](SiteId voter) {
    return view.is_site_live(voter) && detector_.is_verifying(view.sites.at(voter).process);
  });
}

void ViewCoordinator::request_plan() {
  planned_view_number_ = 0;
  schedule_step();
}

void ViewCoordinator::run_step() {
  serve_reads();
  if (!raft_.can_propose()) {
    return;
  }
  const TimePoint now = platform_.loop.get_time();
  if (now >= next_transfer_time_ && transfer_leadership()) {
    next_view_time_ = now + kTransferPause;
    next_transfer_time_ = now + kTransferRetryInterval;
  }
  const View& view = replica_.get_view();
  if (planned_view_number_ == view.number && !(voter_change_.added != kNoSite && raft_.can_promote_learner()) &&
      find_removable_voter(view) == kNoSite) {
    return;
  }
  if (const TimePoint view_time = get_next_view_time(); now < view_time) {
    pacing_timer_.start(view_time - now, [this] { run_step(); });
    return;
  }
  if (await_removal_round()) {
    return;
  }
  propose_view();
  replica_.process_raft_output();
}

bool ViewCoordinator::is_failover() const { return !failures_.empty() || has_recent_failure(replica_.get_view()); }

TimePoint ViewCoordinator::get_next_view_time() const {
  const bool is_urgent = is_failover() || std::ranges::any_of(requests_, &QueuedRequest::is_urgent);
  return is_urgent ? next_view_time_ : std::max(next_view_time_, next_routine_view_time_);
}

void ViewCoordinator::serve_reads() {
  if (!started_reads_.empty() && raft_.is_read_confirmed(read_round_)) {
    for (const auto& [reader, read_id] : std::exchange(started_reads_, {})) {
      messenger_.send_membership_message(reader, ReadReply{.read_id = read_id});
    }
  }
  if (started_reads_.empty() && !queued_reads_.empty()) {
    started_reads_.swap(queued_reads_);
    read_round_ = raft_.begin_read();
    replica_.process_raft_output();
  }
}

bool ViewCoordinator::transfer_leadership() {
  const View& view = replica_.get_view();
  const bool is_departing =
      view.has_process(replica_.get_process()) &&
      (view.sites.at(site_).state == SiteState::kLeaving || view.sites.at(site_).state == SiteState::kOffline);
  if (!is_departing && view.is_voter(site_) && voter_change_.removed != site_) {
    return false;
  }
  const bool has_transferred = std::ranges::any_of(view.voters, [&](SiteId voter) {
    return voter != site_ && view.sites.at(voter).state == SiteState::kActive && raft_.transfer_leadership(voter);
  });
  if (has_transferred) {
    platform_.reach_fault_point("membership.leadership_transferred");
    replica_.process_raft_output();
  }
  return has_transferred;
}

std::vector<SiteId> ViewCoordinator::list_failed_voters(const View& view) const {
  std::vector<SiteId> voters;
  for (const SiteId voter : view.voters) {
    const SiteInfo& info = view.sites.at(voter);
    if (view.voters.size() > kMinVoterCount && voter != site_ &&
        (info.state == SiteState::kSuspect || (info.is_live() && failures_.contains(info.process)))) {
      voters.push_back(voter);
    }
  }
  return voters;
}

SiteId ViewCoordinator::find_removable_voter(const View& view) const {
  SiteId removable_voter = kNoSite;
  for (const SiteId voter : list_failed_voters(view)) {
    if (removal_round_ && raft_.can_remove_voter(voter, *removal_round_)) {
      removable_voter = voter;
    }
  }
  return removable_voter;
}

bool ViewCoordinator::await_removal_round() {
  const View& view = replica_.get_view();
  if (list_failed_voters(view).empty()) {
    removal_round_.reset();
    return false;
  }
  if (!removal_round_) {
    removal_round_ = raft_.begin_read();
    replica_.process_raft_output();
  }
  return !raft_.is_read_confirmed(*removal_round_) && find_removable_voter(view) == kNoSite;
}

void ViewCoordinator::propose_view() {
  const View& view = replica_.get_view();
  planned_view_number_ = view.number;
  View draft = view;
  ++draft.number;
  apply_requests(draft);
  track_suspicions(draft);
  remove_lost_shards(draft, find_expired_sites(kShardLossGracePeriod));
  plan_targets(draft);
  voter_change_ = plan_voter_change(draft);
  const bool are_voters_final = !are_departures_deferred_ && voter_change_ == VoterChange{};
  if (are_departures_deferred_ && draft.is_site_live(voter_change_.removed)) {
    voter_change_ = {};
  }
  if (std::ranges::count(list_failed_voters(draft), voter_change_.removed) > 0) {
    voter_change_.removed = find_removable_voter(draft);
  }
  // Sites are removed before the voters change, so a voter stays a member until its removal is committed.
  remove_unused_sites(draft, find_expired_sites(kSiteRemovalGracePeriod), are_voters_final);
  apply_voter_change(draft);
  if (const ProcessId& process = replica_.get_process(); view.history_id != 0 && !view.has_process(process)) {
    begin_branch(draft, process.incarnation, draft.number);
  }

  const ViewDelta delta = compute_delta(view, draft);
  if (delta.is_empty() && draft.voters == view.voters) {
    return;
  }
  platform_.reach_fault_point(draft.voters == view.voters ? "membership.view_proposed" : "membership.voters_proposed");
  if (draft.voters != view.voters) {
    removal_round_.reset();
  }
  raft_.propose_entry(std::move(draft.voters), encode(delta));
  const auto take_token = [now = platform_.loop.get_time()](TimePoint& next_time, Duration interval) {
    next_time = std::max(next_time, now - kViewBurstCount * interval) + interval;
  };
  take_token(next_view_time_, kViewIntervalPerSite * std::ssize(draft.sites));
  if (platform_.loop.get_time() >= next_routine_view_time_) {
    const Duration interval =
        std::max(kRoutineViewIntervalPerSite * std::ssize(draft.sites),
                 kRoutineViewIntervalPerProgram * (std::ssize(*draft.program_homes) - kUnpacedProgramCount));
    take_token(next_routine_view_time_, std::min(interval, kMaxRoutineViewInterval));
  }
}

void ViewCoordinator::apply_requests(View& draft) {
  if (const auto order = std::exchange(recovery_order_, {}); order && order->view_number + 1 == draft.number) {
    apply_recovery_order(draft, *order);
  }
  for (const ProcessId& process : std::exchange(failures_, {})) {
    apply_failure(draft, process);
  }
  are_departures_deferred_ = has_unverified_voter(draft);
  for (const auto& [sender_view_number, request, is_urgent] : std::exchange(requests_, {})) {
    if (are_departures_deferred_ && request.announcement && request.announcement->state == SiteState::kOffline &&
        draft.is_voter(request.announcement->process.site)) {
      requests_.push_back({.sender_view_number = sender_view_number,
                           .request = {.announcement = request.announcement},
                           .is_urgent = is_urgent});
    } else if (request.announcement) {
      apply_announcement(draft, *request.announcement, sender_view_number);
    }
    for (const ViewProposal& proposal : request.proposals) {
      apply_proposal(draft, proposal, sender_view_number);
    }
  }
  std::erase_if(voter_departures_, [&](const auto& departure) { return !draft.is_voter(departure.first.site); });
  std::erase_if(refused_processes_, [&](const ProcessId& process) { return !draft.has_process(process); });
}

void ViewCoordinator::plan_targets(View& draft) {
  const int64_t now_unix_ms = platform_.loop.get_unix_time_ms();
  drain_detector_.update_draft(replica_.get_view(), draft, now_unix_ms);
  plan_evacuations(draft, now_unix_ms);
  plan_placement(draft, {.now_unix_ms = now_unix_ms, .has_active_backups = parameters::use_active_backups != 0});
  const auto is_scheduled = [now_unix_ms](const auto& entry) { return has_scheduled_leave(entry.second, now_unix_ms); };
  if (*draft.drain_end_unix_ms != 0 || std::ranges::any_of(draft.sites, is_scheduled)) {
    drain_timer_.start(kDrainCheckInterval, [this] { request_plan(); });
  }
}

void ViewCoordinator::track_suspicions(const View& draft) {
  std::erase_if(suspicions_, [&](const auto& entry) {
    const SiteInfo* info = draft.find_site(entry.first);
    return info == nullptr || info->state_view_number != entry.second.view_number;
  });
  for (const auto& [site, info] : draft.sites) {
    if (info.state == SiteState::kSuspect && !suspicions_.contains(site)) {
      suspicions_[site] = {.view_number = info.state_view_number, .start_time = platform_.loop.get_time()};
      platform_.logger.info("site {} is suspect since view {}", info.address, info.state_view_number);
    }
  }
  if (!suspicions_.empty()) {
    expiry_timer_.start(kExpiryCheckInterval, [this] { request_plan(); });
  }
}

std::set<SiteId> ViewCoordinator::find_expired_sites(Duration grace_period) const {
  const TimePoint now = platform_.loop.get_time();
  std::set<SiteId> sites;
  for (const auto& [site, suspicion] : suspicions_) {
    if (now - suspicion.start_time >= grace_period) {
      sites.insert(site);
    }
  }
  return sites;
}

void ViewCoordinator::apply_voter_change(View& draft) {
  raft_.set_learner(voter_change_.added);
  if (voter_change_.added != kNoSite) {
    if (raft_.can_promote_learner()) {
      draft.voters.push_back(std::exchange(voter_change_.added, kNoSite));
      if (draft.history_id == 0) {
        draft.history_id = std::max<uint64_t>(replica_.get_process().incarnation, 1);
      }
    } else {
      messenger_.probe_peer(voter_change_.added);
      platform_.reach_fault_point("membership.learner_awaited");
    }
  } else if (voter_change_.removed != site_) {  // The leader is removed by its successor.
    std::erase(draft.voters, voter_change_.removed);
  }
}

}  // namespace neap
