#pragma once

#include "scheduler/candidate_table.h"
#include "scheduler/local_parts.h"
#include "scheduler/plan_builder.h"
#include "scheduler/prefetcher.h"

namespace neap {

/// Makes one plan at a time, for a collection of which this site has a part; see plan_messages.h.
class Planner {
 public:
  /// Receives the local site's order, when a plan has ended.
  using OrderHandler = std::function<void(const TransferOrder& order)>;

  Planner(Platform& platform, const Membership& membership, Messenger& messenger, LocalParts& parts,
          CandidateTable& candidates, Prefetcher& prefetcher, OrderHandler on_order);

  bool is_planning() const { return timer_.is_pending(); }
  /// Returns false if no known site could change the placement of the collection, which then takes no message.
  bool start_plan(uint64_t plan_id, const CollectionId& collection, const LocalParts::Totals& totals);
  void handle_reply(SiteId sender, SnapshotReply reply);
  Duration get_round_trip() const { return round_trip_; }
  void record_round_trip(Duration sample);

 private:
  struct Session {
    SnapshotRequest request;
    SiteFilter filter;
    TimePoint start_time;
    double crash_rate = 0;
    std::vector<Participant> participants = {};  ///< The local site is first.
    std::set<SiteId> asked_sites = {};
    std::set<SiteId> awaited_sites = {};
    std::set<SiteId> peer_sites = {};  ///< Those that are said to have a part.
    size_t asked_peer_count = 0;
    size_t anchor_count = 0;
    bool has_locked_part = false;
    bool has_other_group = false;  ///< On the local site.
    SiteId last_drawn_site = kNoSite;
  };

  Participant describe_local_site() const;
  bool may_start_part(SiteId id, const placement::Site& site) const;
  /// The most promising is first.
  std::vector<Participant> list_candidates(const LocalParts::Totals& totals) const;
  bool send_request(SiteId site);
  void ask_peers(std::vector<ShardId> shards);
  void ask_candidate(SiteId site);
  /// Asks the next sites on the ring of ids, which starts at a random one.
  void ask_random_sites(size_t count);
  placement::Plan make_plan(PlanBuilder& builder) const;
  void await_prefetches(std::span<const TransferOrder> orders);
  void finish_plan();

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  LocalParts& parts_;
  CandidateTable& candidates_;
  Prefetcher& prefetcher_;
  OrderHandler on_order_;
  const placement::Parameters& parameters_ = get_placement_parameters(platform_);
  Session session_;
  Duration round_trip_{};
  Timer timer_{platform_.loop};
};

}  // namespace neap
