#pragma once

#include "placement/plan.h"
#include "scheduler/plan_messages.h"

namespace neap {

struct Participant {
  SiteId id = kNoSite;
  placement::Site site;
  PartSnapshot part;
};

/// Translates between the messages of one plan and the types of plan_moves().
class PlanBuilder {
 public:
  /// `participants` must outlive the builder.
  PlanBuilder(const SnapshotRequest& request, std::span<const Participant> participants,
              const placement::Parameters& parameters);

  placement::Snapshot& get_snapshot() { return snapshot_; }
  std::span<const Participant> get_participants() const { return participants_; }
  /// Returns an order for each participant.
  std::vector<TransferOrder> make_orders(const placement::Plan& plan) const;

 private:
  void add_anchors();
  void add_edges();
  /// Adds the edges for the private items that several anchors use.
  void add_read_edges();
  /// Makes the loads of the sites those of their other anchors.
  void subtract_part_loads(double default_work_s);

  SnapshotRequest request_;
  std::span<const Participant> participants_;
  placement::Snapshot snapshot_;
  float collection_work_s_ = 0;
  std::vector<const AnchorLoad*> loads_;  ///< For each anchor of the snapshot.
};

}  // namespace neap
