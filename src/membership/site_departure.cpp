#include "membership/site_departure.h"

#include "membership/program_homes.h"
#include "membership/voter_selection.h"
#include "parameters/membership.h"

namespace neap {
namespace {

constexpr Duration kQuorumCheckInterval = std::chrono::seconds(1);
/// Long enough for the election that follows the silent death of a leader.
constexpr uint32_t kMaxUnansweredChecks = 6;
/// While the voters run. It leaves three of the five minutes of packaging/neap.service to save the replicas.
constexpr uint32_t kMaxLeaderlessChecks = 120;
/// The backlog of overloaded voters grows with the pool, so they get one check for this many sites.
constexpr size_t kSitesPerCheck = 2;
/// In a large pool, a leaver probes each voter once in a check for this many sites, and only on its present path. The
/// searches for relays of hundreds of leavers would keep the voters overloaded.
constexpr size_t kSitesPerProbeInterval = 5;
constexpr uint32_t kMaxProbeIntervalChecks = 20;
/// Sites that were started together with the leave join within this time.
constexpr Duration kSuccessorTimeout = std::chrono::milliseconds(2500);
/// A successor that is paused or overloaded is awaited this long after it became suspect.
constexpr Duration kSilentSuccessorTimeout = std::chrono::seconds(20);
/// A replica that can resume alone has done so after this many checks.
constexpr uint32_t kResumeCheckCount = 2;
constexpr Duration kExitTimeout = std::chrono::seconds(2);
/// While the voters run, kExitTimeout starts again this many times.
constexpr uint32_t kMaxExitExtensionCount = 10;
constexpr Duration kAdmissionTimeout = std::chrono::seconds(1);

}  // namespace

SiteDeparture::SiteDeparture(Platform& platform, ViewReplica& replica, RequestSender& sender,
                             RoutingMessenger& messenger, const FailureDetector& detector)
    : platform_(platform),
      replica_(replica),
      view_(replica.get_view()),
      sender_(sender),
      messenger_(messenger),
      detector_(detector),
      release_timer_(platform.loop),
      quorum_timer_(platform.loop),
      exit_timer_(platform.loop) {}

void SiteDeparture::begin_leave(Callback on_left) {
  on_finished_ = std::move(on_left);
  initial_site_count_ = view_.sites.size();
  // A join that is under way cannot be recalled, and may bring a vote or a replica, so it completes first.
  is_join_pending_ = view_.number > 0 && !replica_.was_admitted() && !view_.sites.contains(replica_.get_process().site);
  if (!is_join_pending_) {
    sender_.announce_state(SiteState::kLeaving);
  }
  release_timer_.start(Duration::zero(), [this] { check_release(); });
  quorum_timer_.start(kQuorumCheckInterval, [this] { check_quorum(); });
  update_successor_deadline();
  platform_.reach_fault_point("membership.leave_begun");
}

void SiteDeparture::announce_offline() {
  is_saving_replicas_ = true;
  is_join_pending_ = false;
  sender_.announce_state(SiteState::kOffline);
}

void SiteDeparture::exit_as_offline(Callback on_finished) {
  on_finished_ = std::move(on_finished);
  announce_offline();
  is_saving_replicas_ = false;
  release_timer_.start(Duration::zero(), [this] { check_release(); });
  start_exit_timer();
}

bool SiteDeparture::is_leave_blocked() const {
  // With no active site, the whole pool is stopping.
  const bool is_successor_overdue =
      lacks_successors() && count_successors() + list_silent_sites().size() < 2 &&
      (count_successors() == 0 || (successor_deadline_ && platform_.loop.get_time() >= *successor_deadline_));
  return is_departing() && (lacks_quorum() || is_successor_overdue || awaits_absent_replica());
}

bool SiteDeparture::awaits_checkpoint_handover() const {
  const ProcessId& process = replica_.get_process();
  return view_.has_process(process) && view_.sites.at(process.site).state == SiteState::kLeaving &&
         needs_file_handover(view_) && count_replicas() == 0 &&
         (!view_.is_voter(process.site) || plan_voter_change(view_) == VoterChange{});
}

bool SiteDeparture::lacks_quorum() const {
  size_t max_check_count = kMaxUnansweredChecks;
  if (has_running_majority((kMaxUnansweredChecks + 2 * (get_probe_interval_checks() - 1)) * kQuorumCheckInterval)) {
    max_check_count = kMaxLeaderlessChecks;
  } else if (may_voters_be_overloaded()) {
    max_check_count =
        std::clamp<size_t>(initial_site_count_ / kSitesPerCheck, kMaxUnansweredChecks, kMaxLeaderlessChecks);
  }
  return unanswered_check_count_ >= max_check_count;
}

uint32_t SiteDeparture::get_probe_interval_checks() const {
  // The exit timer and a leaver that may be cut off need prompt answers.
  const bool is_rate_limited = initial_site_count_ > parameters::max_small_pool_site_count &&
                               !exit_timer_.is_pending() && may_voters_be_overloaded();
  return is_rate_limited ? std::clamp<size_t>(initial_site_count_ / kSitesPerProbeInterval, 1, kMaxProbeIntervalChecks)
                         : 1;
}

bool SiteDeparture::may_voters_be_overloaded() const {
  const auto is_recent_contact = [this](const auto& entry) {
    const SiteInfo* info = view_.find_site(entry.first);
    return info != nullptr && info->is_live() && check_count_ - entry.second < kMaxUnansweredChecks;
  };
  const auto may_be_running = [this](SiteId voter) {
    return view_.is_site_live(voter) && !stopped_processes_.contains(view_.sites.at(voter).process);
  };
  return replica_.was_admitted() && std::ranges::count_if(contact_check_counts_, is_recent_contact) >= 2 &&
         std::ranges::count_if(view_.voters, may_be_running) > std::ssize(view_.voters) / 2;
}

void SiteDeparture::record_contact(SiteId site) {
  if (is_departing() && site != replica_.get_process().site) {
    contact_check_counts_[site] = check_count_;
  }
}

void SiteDeparture::record_stopped_voter(SiteId site) {
  if (is_departing() && view_.is_voter(site)) {
    stopped_processes_.insert(view_.sites.at(site).process);
  }
}

bool SiteDeparture::lacks_successors() const {
  return count_successors() < 2 && (count_replicas() > 0 || awaits_checkpoint_handover());
}

size_t SiteDeparture::count_successors() const {
  return static_cast<size_t>(std::ranges::count_if(view_.sites, [this](const auto& entry) {
    return entry.second.state == SiteState::kActive && entry.first != replica_.get_process().site;
  }));
}

bool SiteDeparture::has_running_majority(Duration max_age) const {
  const auto is_running = [&](SiteId voter) {
    if (voter == replica_.get_process().site) {
      return replica_.was_admitted();
    }
    const auto reply_time = voter_reply_times_.find(voter);
    return reply_time != voter_reply_times_.end() && platform_.loop.get_time() - reply_time->second < max_age;
  };
  const auto is_majority_running = [&](const std::vector<SiteId>& voters) {
    return std::ranges::count_if(voters, is_running) > std::ssize(voters) / 2;
  };
  // A logged change of the voters applies before it is committed.
  return is_majority_running(view_.voters) && is_majority_running(replica_.get_raft().get_state().log.get_voters());
}

void SiteDeparture::handle_probe_reply(const ProcessId& process) {
  if (is_probing_voters() && view_.has_process(process)) {
    voter_reply_times_[process.site] = platform_.loop.get_time();
  } else if (!view_.has_process(process)) {
    record_stopped_voter(process.site);
  }
}

void SiteDeparture::handle_refusal(SiteId site) {
  record_stopped_voter(site);
  possible_successors_.erase(site);
  suspicion_times_.erase(site);
}

std::vector<SiteId> SiteDeparture::list_silent_sites() const {
  std::vector<SiteId> sites;
  for (const auto& [site, time] : suspicion_times_) {
    if (platform_.loop.get_time() < time + kSilentSuccessorTimeout) {
      sites.push_back(site);
    }
  }
  return sites;
}

void SiteDeparture::update_suspicions() {
  const auto is_suspect = [this](SiteId site) {
    const SiteInfo* info = view_.find_site(site);
    return info != nullptr && info->state == SiteState::kSuspect && !info->is_replaced;
  };
  std::erase_if(suspicion_times_, [&](const auto& entry) { return !is_suspect(entry.first); });
  for (const SiteId site : std::exchange(possible_successors_, {})) {
    if (is_suspect(site) && site != replica_.get_process().site) {
      suspicion_times_[site] = platform_.loop.get_time();
    }
  }
  // The last active sites are all voters.
  for (const SiteId voter : view_.voters) {
    if (replica_.was_admitted() && view_.sites.at(voter).state == SiteState::kActive) {
      possible_successors_.insert(voter);
    }
  }
}

void SiteDeparture::update_successor_deadline() {
  if (!is_departing() || !lacks_successors()) {
    successor_deadline_.reset();
  } else if (!successor_deadline_) {
    successor_deadline_ = platform_.loop.get_time() + kSuccessorTimeout;
  }
}

bool SiteDeparture::awaits_absent_replica() const {
  const ProcessId& process = replica_.get_process();
  const auto is_stalled = [&](const ProcessId& replica, const ProcessId& partner) {
    return replica.site == process.site && replica != process && !view_.is_site_live(partner.site);
  };
  const auto lacks_values = [&](const ShardConfig& config) {
    return config.is_backup_incomplete() && config.depends_on(process.site) &&
           !(view_.has_process(config.primary) && view_.is_site_live(config.primary.site)) &&
           !(!config.is_backup_abandoned && view_.is_site_live(config.backup.site) &&
             view_.is_site_live(config.predecessor));
  };
  const auto is_live = [&](const ProcessId& replica) {
    return view_.has_process(replica) && view_.is_site_live(replica.site);
  };
  const auto has_stalled_loans = [&](const ShardConfig& config) {
    return config.depends_on(process.site) &&
           (!config.lenders.awaited_sites.empty() ||
            (!config.has_holder(process.site) && !is_live(config.primary) && !is_live(config.backup)));
  };
  return check_count_ >= kResumeCheckCount && std::ranges::any_of(view_.shards, [&](const auto& entry) {
           return is_stalled(entry.second.primary, entry.second.backup) ||
                  is_stalled(entry.second.backup, entry.second.primary) || lacks_values(entry.second) ||
                  has_stalled_loans(entry.second);
         });
}

size_t SiteDeparture::count_replicas(SiteId site) const {
  return static_cast<size_t>(
      std::ranges::count_if(view_.shards, [site](const auto& entry) { return entry.second.depends_on(site); }));
}

void SiteDeparture::handle_view() {
  if (replica_.was_admitted() && std::exchange(is_join_pending_, false)) {
    sender_.announce_state(SiteState::kLeaving);
  }
  unanswered_check_count_ = 0;
  update_suspicions();
  update_successor_deadline();
  check_release();
}

bool SiteDeparture::is_released() const {
  const SiteInfo* info = view_.find_site(replica_.get_process().site);
  return info == nullptr || (info->process == replica_.get_process() && info->state == SiteState::kOffline);
}

bool SiteDeparture::is_vote_needed() const {
  if (!view_.is_voter(replica_.get_process().site)) {
    return false;
  }
  const View next_view = replica_.build_last_logged_view();
  return std::ranges::any_of(view_.sites,
                             [](const auto& entry) { return entry.second.state == SiteState::kLeaving; }) ||
         next_view.voters != view_.voters || plan_voter_change(next_view) != VoterChange{};
}

void SiteDeparture::check_release() {
  if (!is_departing() || is_join_pending_ || is_saving_replicas_ || !is_released()) {
    return;
  }
  if (!is_vote_needed()) {
    finish_departure();
  } else if (!exit_timer_.is_pending()) {
    start_exit_timer();
  }
}

void SiteDeparture::start_exit_timer() {
  exit_timer_.start(kExitTimeout, [this] { handle_exit_timeout(); });
}

void SiteDeparture::handle_exit_timeout() {
  if (has_running_majority(kExitTimeout) && ++exit_timeout_count_ <= kMaxExitExtensionCount) {
    start_exit_timer();
  } else if (replica_.was_admitted() || !view_.is_voter(replica_.get_process().site)) {
    finish_departure();
  } else {
    // An admission of which this process never learns would void the closure on its disk.
    sender_.stop_announcements();
    exit_timer_.start(kAdmissionTimeout, [this] { finish_departure(); });
  }
}

void SiteDeparture::check_quorum() {
  ++check_count_;
  if (++unanswered_check_count_ > get_probe_interval_checks() && !std::exchange(is_read_pending_, true)) {
    sender_.synchronize_view([this] {
      is_read_pending_ = false;
      unanswered_check_count_ = 0;
    });
  }
  std::set<SiteId> voters(view_.voters.begin(), view_.voters.end());
  const std::vector<SiteId>& logged_voters = replica_.get_raft().get_state().log.get_voters();
  voters.insert(logged_voters.begin(), logged_voters.end());
  for (const SiteId voter : voters) {
    if (!is_probing_voters() || voter == replica_.get_process().site) {
      continue;
    }
    if (const uint32_t interval = get_probe_interval_checks(); interval == 1) {
      messenger_.probe_peer(voter);
    } else if ((check_count_ + voter + replica_.get_process().site) % interval == 0) {
      messenger_.send_membership_message(voter, Probe{});
    }
  }
  for (const SiteId site : lacks_successors() ? list_silent_sites() : std::vector<SiteId>()) {
    messenger_.probe_peer(site);  // A refusal ends the wait.
  }
  quorum_timer_.start(kQuorumCheckInterval, [this] { check_quorum(); });
}

SiteId SiteDeparture::select_witness() const {
  std::vector<SiteId> voters = view_.voters;
  std::erase(voters, replica_.get_process().site);
  const std::vector<FailureReport> reports = detector_.get_reports();
  const auto compute_rank = [&](SiteId voter) {
    const SiteInfo& info = view_.sites.at(voter);
    const bool has_failed =
        info.state == SiteState::kSuspect || std::ranges::count(reports, info.process, &FailureReport::process) != 0;
    // If there was no quorum to release this site, a voter that is listed as active has probably failed since.
    return std::tuple(!has_failed, count_replicas(voter) > 0, (info.state == SiteState::kActive) == is_released(),
                      voter == view_.leader);
  };
  return voters.empty() ? kNoSite : std::ranges::max(voters, {}, compute_rank);
}

void SiteDeparture::finish_departure() {
  exit_timer_.cancel();
  if (std::exchange(is_finishing_, true)) {
    return;
  }
  platform_.reach_fault_point("membership.departure_finishing");
  if (view_.is_voter(replica_.get_process().site)) {
    replica_.close_voter(select_witness());
  }
  // The next start looks for the members of this view.
  replica_.persist_state([this] {
    is_finishing_ = false;
    quorum_timer_.cancel();
    exit_timer_.cancel();
    std::exchange(on_finished_, nullptr)();
  });
}

}  // namespace neap
