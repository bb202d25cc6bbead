#include "membership/site_departure.h"

#include "membership/voter_selection.h"

namespace neap {
namespace {

constexpr Duration kQuorumCheckInterval = std::chrono::seconds(1);
/// Long enough for the election that follows the silent death of a leader.
constexpr uint32_t kMaxUnansweredChecks = 6;
/// A replica that can resume alone has done so after this many checks.
constexpr uint32_t kResumeCheckCount = 2;
constexpr Duration kExitTimeout = std::chrono::seconds(2);
constexpr Duration kAdmissionTimeout = std::chrono::seconds(1);

}  // namespace

SiteDeparture::SiteDeparture(Platform& platform, ViewReplica& replica, RequestSender& sender,
                             const FailureDetector& detector)
    : platform_(platform),
      replica_(replica),
      view_(replica.get_view()),
      sender_(sender),
      detector_(detector),
      release_timer_(platform.loop),
      quorum_timer_(platform.loop),
      exit_timer_(platform.loop) {}

void SiteDeparture::begin_leave(Callback on_left) {
  on_finished_ = std::move(on_left);
  // A join that is under way cannot be recalled, and may bring a vote or a replica, so it completes first.
  is_join_pending_ = view_.number > 0 && !replica_.was_admitted() && !view_.sites.contains(replica_.get_process().site);
  if (!is_join_pending_) {
    sender_.announce_state(SiteState::kLeaving);
  }
  release_timer_.start(Duration::zero(), [this] { check_release(); });
  quorum_timer_.start(kQuorumCheckInterval, [this] { check_quorum(); });
  platform_.reach_fault_point("membership.leave_begun");
}

void SiteDeparture::exit_as_offline(Callback on_finished) {
  on_finished_ = std::move(on_finished);
  is_join_pending_ = false;
  sender_.announce_state(SiteState::kOffline);
  release_timer_.start(Duration::zero(), [this] { check_release(); });
  exit_timer_.start(kExitTimeout, [this] {
    if (replica_.was_admitted() || !view_.is_voter(replica_.get_process().site)) {
      return finish_departure();
    }
    // An admission of which this process never learns would void the closure on its disk.
    sender_.stop_announcements();
    exit_timer_.start(kAdmissionTimeout, [this] { finish_departure(); });
  });
}

bool SiteDeparture::lacks_quorum() const { return unanswered_check_count_ >= kMaxUnansweredChecks; }

bool SiteDeparture::lacks_successors() const {
  const auto successor_count = std::ranges::count_if(view_.sites, [this](const auto& entry) {
    return entry.second.state == SiteState::kActive && entry.first != replica_.get_process().site;
  });
  return successor_count < 2 && count_replicas() > 0;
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

size_t SiteDeparture::count_replicas() const {
  const SiteId site = replica_.get_process().site;
  return static_cast<size_t>(
      std::ranges::count_if(view_.shards, [site](const auto& entry) { return entry.second.depends_on(site); }));
}

void SiteDeparture::handle_view() {
  if (replica_.was_admitted() && std::exchange(is_join_pending_, false)) {
    sender_.announce_state(SiteState::kLeaving);
  }
  unanswered_check_count_ = 0;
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
  const auto is_suspect = [&](SiteId voter) { return next_view.sites.at(voter).state == SiteState::kSuspect; };
  return std::ranges::any_of(view_.sites,
                             [](const auto& entry) { return entry.second.state == SiteState::kLeaving; }) ||
         (std::ranges::any_of(view_.voters, is_suspect) &&
          (next_view.voters != view_.voters || plan_voter_change(next_view) != VoterChange{}));
}

void SiteDeparture::check_release() {
  if (!is_departing() || is_join_pending_ || !is_released()) {
    return;
  }
  if (!is_vote_needed()) {
    finish_departure();
  } else if (!exit_timer_.is_pending()) {
    exit_timer_.start(kExitTimeout, [this] { finish_departure(); });
  }
}

void SiteDeparture::check_quorum() {
  ++check_count_;
  if (++unanswered_check_count_ > 1 && !std::exchange(is_read_pending_, true)) {
    sender_.synchronize_view([this] {
      is_read_pending_ = false;
      unanswered_check_count_ = 0;
    });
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
    return std::tuple(!has_failed, (info.state == SiteState::kActive) == is_released(), voter == view_.leader);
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
