#pragma once

#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"
#include "replication/protocol.h"
#include "replication/replication_counters.h"

namespace neap::replication {

/// What all replicas of a site share.
struct SiteContext {
  Platform& platform;
  Membership& membership;
  Messenger& messenger;
  ReplicationCounters counters;
  uint64_t last_stream_id = 0;
};

/// What the components of one replica share: its shard's configuration, and the ways to reach peers and voters.
class ShardContext {
 public:
  ShardContext(SiteContext& site, ShardId id) : site_(site), id_(id) {}

  ShardId get_id() const { return id_; }
  Platform& get_platform() const { return site_.platform; }
  ReplicationCounters& get_counters() const { return site_.counters; }
  const View& get_view() const { return site_.membership.get_view(); }
  ProcessId get_local_process() const { return site_.membership.get_local_process(); }
  uint64_t allocate_stream_id() { return ++site_.last_stream_id; }

  const ShardConfig& get_config() const { return config_; }
  void set_config(const ShardConfig& config) { config_ = config; }

  /// Sends `payload` to the replica of `shard` on `receiver`.
  void send_payload(SiteId receiver, ShardId shard, Priority priority, Payload payload) const;

  /// Proposes the next configuration and reaches `fault_point`. A replica makes at most one proposal in an epoch, so
  /// further calls do nothing until the epoch changes. Epoch 0 is exempt, because the voters may drop its proposals.
  void propose_replicas(const ProcessId& primary, const ProcessId& backup, std::string_view fault_point);
  /// As propose_replicas(), with the same primary. Only this function changes whether the backup is incomplete, besides
  /// the promotion of one that has completed its copy.
  void propose_backup(const ProcessId& backup, bool is_incomplete, std::string_view fault_point);
  /// Proposes a new epoch with the same replicas, which voids every other proposal in flight.
  void propose_same_replicas() { propose_replicas(config_.primary, config_.backup, "replication.epoch_proposed"); }
  void propose_abandonment(const ProcessId& replica);
  /// Updates ShardConfig::byte_count if it is far from `byte_count`. Call it after each change of either.
  void report_size(uint64_t byte_count);

 private:
  void propose_once(ViewProposal proposal, std::string_view fault_point);

  SiteContext& site_;
  ShardId id_;
  ShardConfig config_;
  uint64_t proposal_epoch_ = 0;
  ReportShardSize size_report_;
};

}  // namespace neap::replication
