// One site's part in one shard: it maps the shard's entry in the view to a role.
//
// Invariant: each process that a configuration names holds, for as long as it lives, a copy that includes every saved
// batch. So either of them may become primary at any time, and a backup that sees its primary fail proposes the swap.
// An incomplete backup first fetches its missing values from the predecessor, and a new primary those of its
// placeholders. A candidate can be named by a proposal in flight, so it keeps its copy until the epoch of its stream
// has passed.
#pragma once

#include "replication/loan_fetcher.h"
#include "replication/log_receiver.h"
#include "replication/prefetcher.h"
#include "replication/primary.h"
#include "replication/recovery.h"
#include "replication/rollback.h"
#include "replication/value_fetcher.h"

namespace neap::replication {

/// Returns whether `site` has a replica of the shard, or is one of its targets or its standby.
bool is_site_assigned(const ShardConfig& config, SiteId site);

class Replica {
 public:
  Replica(SiteContext& site, ShardId shard, StateMachineFactory& factory);

  ReplicaStore& get_store() { return store_; }
  const ReplicaStore& get_store() const { return store_; }
  std::optional<LogPosition> get_saved_position() const {
    return primary_ ? primary_->get_saved_position() : std::nullopt;
  }
  bool has_state_machine() const { return primary_ && !primary_->is_stopped(); }
  std::vector<Buffer> list_staged_bodies() const {
    return receiver_ ? receiver_->list_staged_bodies() : std::vector<Buffer>();
  }

  /// Takes the role that the view assigns. It must precede all other events, and the view must have the shard.
  void handle_view_change(const ViewChange& change);
  /// Returns whether the site has no role, and no proposal in flight can give it one.
  bool is_obsolete() const;

  void handle_payload(const ProcessId& sender, const Payload& payload);
  void handle_interruption(SiteId peer);
  /// Ends every role and writes the copy to disk. The replica must be destroyed afterwards.
  void close();

 private:
  bool needs_reset() const { return store_.get_position() < LogPosition{context_.get_config().reset_epoch}; }
  /// Applies the batch of shard_reset.h to the copy.
  void reset_copy();
  void update_primary_role(const ViewChange& change, bool is_new_epoch);
  /// Proposes a failover or a recovery if one is due, or first fetches the values that it needs.
  void advance_failover();
  /// Returns whether other live sites hold both replicas, and this site is no target.
  bool is_surplus() const;
  /// A full site postpones a planned move until it has space, but always helps to repair a shard.
  bool should_postpone_snapshot();
  void handle_open_request(const ProcessId& sender, const OpenLog& request);
  void handle_log_segment(const ProcessId& sender, const LogSegment& segment);
  void handle_disk_synced();

  StateMachineFactory& factory_;
  ShardContext context_;
  ReplicaStore store_;
  Recovery recovery_;
  Prefetcher prefetcher_{context_};
  Rollback rollback_{context_, store_, [this] { primary_.reset(); }, [this] { update_primary_role({}, false); }};
  /// The last epoch in which a proposal may have named this process.
  std::optional<uint64_t> promised_epoch_;
  uint64_t reset_view_number_ = 0;
  bool has_logged_postponement_ = false;
  std::unique_ptr<LogReceiver> receiver_;
  std::optional<ValueFetcher> fetcher_;
  std::unique_ptr<LoanFetcher> loan_fetcher_;
  std::unique_ptr<Primary> primary_;
};

}  // namespace neap::replication
