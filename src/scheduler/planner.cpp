#include "scheduler/planner.h"

#include "membership/site_profile.h"
#include "parameters/churn.h"
#include "parameters/scheduler.h"

namespace neap {
namespace {

constexpr Duration kMaxReplyTimeout = std::chrono::milliseconds(400);
/// A dilated site plans smaller regions, down to this fraction of Parameters::max_plan_site_count.
constexpr double kMaxRegionDivisor = 4;
constexpr double kMaxToleratedLoadRatio = 6;
constexpr int kReplyTimeoutRoundTripCount = 4;
constexpr size_t kFurtherCandidateCount = 2;
constexpr size_t kMinRegionAnchorCount = 128;

/// Sets the distances from the office with the most capacity. One that already has several parts counts twice, so that
/// a collection does not move between equal offices. The first participant is the planning site.
void add_distances(const View& view, std::span<const Participant> participants, placement::Snapshot& snapshot) {
  std::vector<const SiteInfo*> sites;
  for (const Participant& participant : participants) {
    sites.push_back(view.find_site(participant.id));
  }
  const auto get_distance_s = [&sites](size_t first, size_t second) {
    const bool is_known = first != second && sites[first] != nullptr && sites[second] != nullptr;
    const Duration round_trip = is_known ? estimate_round_trip(*sites[first], *sites[second]) : Duration();
    return round_trip >= kMinDistantRoundTrip ? convert_to_seconds(round_trip) : 0;
  };
  const auto indexes = std::views::iota(size_t{0}, sites.size());
  if (std::ranges::all_of(indexes, [&](size_t index) { return get_distance_s(0, index) == 0; })) {
    return;
  }
  const size_t center = std::ranges::max(indexes, {}, [&](size_t candidate) {
    double capacity = 0;
    int part_count = 0;
    for (const size_t index : indexes) {
      if (get_distance_s(candidate, index) == 0) {
        capacity += snapshot.sites[index].get_capacity();
        part_count += participants[index].part.anchors.empty() ? 0 : 1;
      }
    }
    return capacity * (part_count > 1 ? 2 : 1);
  });
  for (const size_t index : indexes) {
    snapshot.distances_s.push_back(get_distance_s(center, index));
  }
  // The planner's own samples include its distance.
  snapshot.round_trip_s = std::max(snapshot.round_trip_s - snapshot.distances_s.front(), 0.0);
}

}  // namespace

Planner::Planner(Platform& platform, const Membership& membership, Messenger& messenger, LocalParts& parts,
                 CandidateTable& candidates, Prefetcher& prefetcher, OrderHandler on_order)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      parts_(parts),
      candidates_(candidates),
      prefetcher_(prefetcher),
      on_order_(std::move(on_order)) {}

void Planner::record_round_trip(Duration sample) { round_trip_ = smooth_round_trip(round_trip_, sample); }

Participant Planner::describe_local_site() const {
  const SnapshotRequest& request = session_.request;
  Participant local{membership_.get_local_process().site,
                    parts_.describe_site(request.collection.attempt, request.deadline_unix_ms, request.group),
                    parts_.take_snapshot(request.collection, parameters_.max_plan_anchor_count)};
  // The part's shard may have moved away since the plan started.
  if (local.part.main_shard == kNoShard || !is_working_site(membership_.get_view(), local.id, session_.filter)) {
    local.site.core_count = 0;
  }
  return local;
}

bool Planner::may_start_part(SiteId id, const placement::Site& site) const {
  return is_working_site(membership_.get_view(), id, session_.filter) &&
         (session_.request.is_spanning || site.transfer_backlog_s <= parameters_.max_transfer_backlog_s);
}

std::vector<Participant> Planner::list_candidates(const LocalParts::Totals& totals) const {
  std::vector<CandidateTable::Candidate> known_sites = candidates_.list_candidates();
  std::ranges::stable_sort(known_sites, {}, [&](const CandidateTable::Candidate& candidate) {
    const placement::Site& site = candidate.site;
    return site.load_s + (totals.is_spanning ? site.spanning_load_s / parameters_.displaced_load_factor
                                             : totals.work_s / site.get_capacity());
  });
  std::vector<Participant> candidates;
  for (const CandidateTable::Candidate& candidate : known_sites) {
    if (!membership_.get_view().is_site_live(candidate.id)) {
      candidates_.remove_site(candidate.id);
    } else if (may_start_part(candidate.id, candidate.site) &&
               (candidates.size() < parameters::plan_candidate_count || candidate.site.load_s == 0)) {
      candidates.push_back({candidate.id, candidate.site});
    }
  }
  return candidates;
}

bool Planner::start_plan(uint64_t plan_id, const CollectionId& collection, const LocalParts::Totals& totals) {
  NEAP_ASSERT(!is_planning());
  if (membership_.get_view().sites.size() == 1) {
    return false;
  }
  AttemptLink& link = totals.runner->get_link();
  session_ = {.request = {plan_id, collection, link.get_shard().get_kind(), link.get_urgency().deadline_unix_ms,
                          totals.is_spanning},
              .filter = link.get_site_filter(),
              .start_time = platform_.loop.get_time(),
              .crash_rate = link.get_shard().get_crash_rate(),
              .last_drawn_site = platform_.loop.generate_random()};
  session_.request.group = link.get_share_group();
  session_.has_other_group = parts_.compute_group_fraction(session_.request.group) < 1;
  const Participant& local = session_.participants.emplace_back(describe_local_site());
  session_.request.is_evacuation = local.site.core_count == 0;
  session_.asked_sites = {local.id};
  session_.anchor_count = local.part.anchors.size();
  // The known loads say little if the anchors cost nothing to move yet, must move, or displace other programs.
  const bool is_exploring = totals.is_new() || local.site.core_count == 0 ||
                            session_.request.deadline_unix_ms != INT64_MAX || session_.has_other_group;
  std::vector<Participant> candidates = list_candidates(totals);
  if (!is_exploring) {
    std::erase_if(candidates, [&](const Participant& candidate) {
      const placement::Site& site = candidate.site;
      return (totals.is_spanning ? site.spanning_load_s : site.load_s) >= local.site.load_s;
    });
  }
  // The sites of a host lend each other their cores, so only a large imbalance is worth new cut edges.
  if (platform_.time_dilation > 1 && totals.is_spanning) {
    const double max_load_s = local.site.load_s / std::min(1 + platform_.time_dilation, kMaxToleratedLoadRatio);
    std::erase_if(candidates, [&](const Participant& candidate) { return candidate.site.load_s > max_load_s; });
    if (candidates.empty() && !session_.request.is_evacuation && totals.shard_count == 1) {
      return false;
    }
  }
  // A lone new anchor may be about to start a collection, whose tokens would all come back to its directory here.
  if (local.part.anchors.empty() || (totals.anchor_count == 1 && totals.is_new() && local.site.core_count > 0)) {
    return false;
  }
  if (!is_exploring && !totals.is_spanning) {
    if (candidates.empty() || !may_start_part(local.id, local.site)) {
      return false;
    }
    std::vector<Participant> participants{local};
    participants.insert(participants.end(), candidates.begin(), candidates.end());
    if (PlanBuilder builder(session_.request, participants, parameters_); !make_plan(builder).is_accepted()) {
      return false;
    }
  }
  timer_.start({}, [this] { finish_plan(); });
  ask_peers(local.part.peer_shards);
  for (const Participant& candidate : candidates) {
    ask_candidate(candidate.id);
  }
  ask_random_sites(is_exploring ? parameters::plan_candidate_count : kFurtherCandidateCount);
  return true;
}

bool Planner::send_request(SiteId site) {
  if (!membership_.get_view().is_site_live(site) || !session_.asked_sites.insert(site).second) {
    return false;
  }
  session_.awaited_sites.insert(site);
  send_scheduler_message(messenger_, site, session_.request);
  const Duration timeout = std::min(platform_.dilate_time(parameters::plan_reply_timeout), kMaxReplyTimeout);
  timer_.start(timeout + kReplyTimeoutRoundTripCount * round_trip_, [this] { finish_plan(); });
  return true;
}

void Planner::ask_peers(std::vector<ShardId> shards) {
  const auto max_count =
      static_cast<size_t>(parameters_.max_plan_site_count / std::min(platform_.time_dilation, kMaxRegionDivisor));
  const auto& configs = membership_.get_view().shards;
  for (size_t index = 0; index < shards.size(); ++index) {
    std::swap(shards[index], shards[index + platform_.loop.generate_random() % (shards.size() - index)]);
    const auto config = configs.find(shards[index]);
    if (config != configs.end() && session_.peer_sites.insert(config->second.primary.site).second &&
        session_.asked_peer_count < max_count && session_.anchor_count < parameters_.max_plan_anchor_count &&
        send_request(config->second.primary.site)) {
      ++session_.asked_peer_count;
    }
  }
}

void Planner::ask_candidate(SiteId site) {
  const size_t max_count = std::min(static_cast<size_t>(parameters_.max_plan_site_count / platform_.time_dilation),
                                    std::max(session_.anchor_count, parameters::plan_candidate_count));
  if (session_.asked_sites.size() - session_.asked_peer_count <= max_count &&
      is_working_site(membership_.get_view(), site, session_.filter) &&
      estimate_remaining_stay(membership_.get_view(), site, platform_.loop.get_unix_time_ms()) >=
          parameters::min_part_stay) {
    send_request(site);
  }
}

void Planner::ask_random_sites(size_t count) {
  if (platform_.time_dilation > 1 && session_.request.is_spanning) {
    return;  // They would get single anchors with no neighbour.
  }
  const auto& sites = membership_.get_view().sites;
  const size_t target_count = session_.asked_sites.size() + count;
  for (size_t step = 0; step < std::min(sites.size(), 2 * target_count) && session_.asked_sites.size() < target_count;
       ++step) {
    const auto next = sites.upper_bound(session_.last_drawn_site);
    session_.last_drawn_site = (next == sites.end() ? sites.begin() : next)->first;
    ask_candidate(session_.last_drawn_site);
  }
}

void Planner::handle_reply(SiteId sender, SnapshotReply reply) {
  if (!is_planning() || reply.plan_id != session_.request.plan_id || session_.awaited_sites.erase(sender) == 0) {
    return;
  }
  if (session_.participants.size() == 1) {
    record_round_trip(platform_.loop.get_time() - session_.start_time);
  }
  candidates_.record_site(sender, reply.site);
  if (reply.is_locked) {
    session_.peer_sites.insert(sender);
    session_.has_locked_part = true;
  }
  if (reply.part) {
    reply.site.core_count *= is_working_site(membership_.get_view(), sender, session_.filter) ? 1 : 0;
    session_.anchor_count += reply.part->anchors.size();
    ask_peers(reply.part->peer_shards);
    ask_random_sites(reply.site.load_s == 0 ? kFurtherCandidateCount : reply.part->anchors.empty() ? 0 : 1);
    session_.participants.push_back({sender, reply.site, std::move(*reply.part)});
  }
  if (session_.awaited_sites.empty()) {
    finish_plan();
  }
}

placement::Plan Planner::make_plan(PlanBuilder& builder) const {
  placement::Snapshot& snapshot = builder.get_snapshot();
  snapshot.round_trip_s = convert_to_seconds(round_trip_);
  add_distances(membership_.get_view(), builder.get_participants(), snapshot);
  snapshot.crash_rate = session_.crash_rate;
  // The measured work is dilated, so the CPU costs must be too. The sites on the same cores contend like collections.
  placement::Parameters parameters = parameters_;
  for (double* cost_s : {&parameters.token_cpu_s, &parameters.token_byte_cpu_s, &parameters.transfer_byte_cpu_s}) {
    *cost_s *= platform_.time_dilation;
  }
  parameters.min_relative_gain *= platform_.time_dilation;
  parameters.transfer_uncertainty *= platform_.time_dilation;
  snapshot.contention = std::max(snapshot.contention, 1 - 1 / platform_.time_dilation);
  snapshot.pool_load_s = candidates_.compute_mean_load_s();
  if (session_.has_other_group) {
    // The known loads include those of the other groups.
    snapshot.pool_load_s = 0;
    for (const Participant& participant : session_.participants) {
      snapshot.pool_load_s += participant.site.load_s / static_cast<double>(session_.participants.size());
    }
  }
  snapshot.missing_part_count = std::ranges::count_if(session_.peer_sites, [this](SiteId site) {
    return std::ranges::count(session_.participants, site, &Participant::id) == 0;
  });
  // Only a large collection is planned by regions: two plans would stall a small one twice, and contradict each other.
  const auto is_awaited = [this](SiteId site) { return session_.awaited_sites.contains(site); };
  const bool is_incomplete = (session_.has_locked_part || std::ranges::any_of(session_.peer_sites, is_awaited)) &&
                             session_.anchor_count < kMinRegionAnchorCount && snapshot.sites.front().core_count > 0;
  return snapshot.anchors.empty() || is_incomplete ? placement::Plan{placement::Reason::kIncomplete}
                                                   : placement::plan_moves(snapshot, parameters);
}

void Planner::await_prefetches(std::span<const TransferOrder> orders) {
  std::set<SiteId> receivers;
  std::vector<SiteId> participants;
  double timeout_s = 0;
  for (size_t index = 0; index < orders.size(); ++index) {
    if (orders[index].prefetch_timeout_s > 0) {
      timeout_s = orders[index].prefetch_timeout_s;
      participants.push_back(session_.participants[index].id);
      if (!orders[index].inputs.empty()) {
        receivers.insert(participants.back());
      }
    }
  }
  if (!receivers.empty()) {
    prefetcher_.await_receivers({session_.request.plan_id, session_.request.collection}, std::move(receivers),
                                std::move(participants), convert_to_duration(timeout_s));
  }
}

void Planner::finish_plan() {
  timer_.cancel();
  for (const SiteId site : session_.awaited_sites) {
    candidates_.remove_site(site);
    send_scheduler_message(messenger_, site, TransferOrder{session_.request.plan_id, session_.request.collection});
  }
  session_.participants.front() = describe_local_site();
  PlanBuilder builder(session_.request, session_.participants, parameters_);
  const placement::Plan plan = make_plan(builder);
  if (const auto level = plan.is_accepted() ? spdlog::level::debug : spdlog::level::trace;
      platform_.logger.should_log(level)) {
    const CollectionId& collection = session_.request.collection;
    platform_.logger.log(level, "plan for collection {:016x} of program {} attempt {} {}", collection.key,
                         format_uid(collection.attempt.program), collection.attempt.number,
                         describe_plan(builder.get_snapshot(), plan));
  }
  std::vector<TransferOrder> orders = builder.make_orders(plan);
  for (TransferOrder& order : orders) {
    order.delay_interval_count = orders.size() + builder.get_snapshot().missing_part_count;
  }
  if (const size_t count = plan.assignment.size(); count > 0) {
    const size_t anchor = platform_.loop.generate_random() % count;
    orders[plan.is_accepted() ? plan.assignment[anchor] : builder.get_snapshot().anchors[anchor].site]
        .delay_interval_count = 0;
  }
  for (size_t index = 1; index < orders.size(); ++index) {
    const Participant& participant = session_.participants[index];
    send_scheduler_message(messenger_, participant.id, orders[index]);
    if (plan.is_accepted()) {
      placement::Site site = participant.site;
      site.load_s += participant.part.anchors.empty() ? orders[index].load_s : 0;
      site.transfer_backlog_s += orders[index].transfer_time_s;
      candidates_.record_site(participant.id, site);
    }
  }
  if (plan.is_accepted()) {
    platform_.reach_fault_point(plan.reason == placement::Reason::kGain ? "plan.accepted" : "plan.evacuated");
  }
  await_prefetches(orders);
  on_order_(orders.front());
}

}  // namespace neap
