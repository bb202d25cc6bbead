#pragma once

#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"
#include "replication/crash_rate_estimator.h"
#include "replication/protocol.h"
#include "replication/replication_counters.h"

namespace neap::replication {

class LoanTable;

/// What all replicas of a site share.
struct SiteContext {
  Platform& platform;
  Membership& membership;
  Messenger& messenger;
  ReplicationCounters counters;
  uint64_t last_stream_id = 0;
  TimePoint next_scrub_time = TimePoint::min();
  LoanTable* loan_table = nullptr;
  CrashRateEstimator crash_rate_estimator;

  /// Sends `payload` to the replica of `shard` on `receiver`. The caller has verified its values.
  void send_payload(SiteId receiver, ShardId shard, Priority priority, Payload payload) const;
};

/// What the components of one replica share: its shard's configuration, and the ways to reach peers and voters.
class ShardContext {
 public:
  ShardContext(SiteContext& site, ShardId id) : site_(site), id_(id) {}

  ShardId get_id() const { return id_; }
  Platform& get_platform() const { return site_.platform; }
  ReplicationCounters& get_counters() const { return site_.counters; }
  const View& get_view() const { return site_.membership.get_view(); }
  const Membership& get_membership() const { return site_.membership; }
  ProcessId get_local_process() const { return site_.membership.get_local_process(); }
  Messenger& get_messenger() const { return site_.messenger; }
  LoanTable& get_loan_table() const { return *site_.loan_table; }
  double get_crash_rate() const { return site_.crash_rate_estimator.get_rate(site_.platform.loop.get_time()); }
  CrashHistory get_crash_history() const {
    return site_.crash_rate_estimator.get_history(site_.platform.loop.get_time());
  }
  void merge_crash_history(const CrashHistory& history) {
    site_.crash_rate_estimator.merge_history(history, site_.platform.loop.get_time());
  }
  uint64_t allocate_stream_id() { return ++site_.last_stream_id; }

  const ShardConfig& get_config() const { return config_; }
  void set_config(const ShardConfig& config) { config_ = config; }

  /// `handler` receives the description of each report_damage(). It must not destroy the caller.
  void set_damage_handler(std::function<void(std::string_view)> handler) { damage_handler_ = std::move(handler); }
  void report_damage(std::string_view description) const { damage_handler_(description); }
  /// See rollback.h.
  bool is_rolling_back() const { return is_rolling_back_; }
  void set_rolling_back(bool is_rolling_back) {
    is_rolling_back_ = is_rolling_back;
    recent_rollback_end_time_ = site_.platform.loop.get_time() + kRecentRollbackPeriod;
  }
  bool has_recent_rollback() const { return site_.platform.loop.get_time() < recent_rollback_end_time_; }
  /// Charges `byte_count` to the site's scrub rate, and returns the delay until more may be verified.
  Duration reserve_scrub_time(size_t byte_count) {
    const TimePoint now = site_.platform.loop.get_time();
    site_.next_scrub_time = std::max(site_.next_scrub_time, now) +
                            site_.platform.limits->scrub_time_per_byte * static_cast<int64_t>(byte_count);
    return site_.next_scrub_time - now;
  }

  void send_payload(SiteId receiver, ShardId shard, Priority priority, Payload payload) const {
    site_.send_payload(receiver, shard, priority, std::move(payload));
  }

  /// Proposes the next configuration and reaches `fault_point`. A replica makes at most one proposal in an epoch, so
  /// further calls do nothing until the epoch changes. Epoch 0 is exempt, because the voters may drop its proposals.
  void propose_replicas(const ProcessId& primary, const ProcessId& backup, std::string_view fault_point);
  /// As propose_replicas(), with the same primary. Only this function changes whether the backup is incomplete, besides
  /// the promotion of one that has completed its copy.
  void propose_backup(const ProcessId& backup, bool is_incomplete, std::string_view fault_point);
  /// Proposes a new epoch with the same replicas, which voids every other proposal in flight.
  void propose_same_replicas() { propose_replicas(config_.primary, config_.backup, "replication.epoch_proposed"); }
  void propose_abandonment(const ProcessId& replica);
  /// Abandons both replicas of a recomputable shard, whatever has been proposed in this epoch.
  void propose_shard_loss() {
    site_.membership.propose_change(AbandonReplica{id_, config_.epoch, config_.primary});
    site_.membership.propose_change(AbandonReplica{id_, config_.epoch, config_.backup});
  }
  void propose_lenders(ShardLenders lenders);
  /// Updates ShardConfig::byte_count if it is far from `byte_count`. Call it after each change of either.
  void report_size(uint64_t byte_count);

 private:
  static constexpr Duration kRecentRollbackPeriod = std::chrono::minutes(10);

  void propose_once(ViewProposal proposal, std::string_view fault_point);

  SiteContext& site_;
  ShardId id_;
  ShardConfig config_;
  uint64_t proposal_epoch_ = 0;
  ReportShardSize size_report_;
  std::function<void(std::string_view)> damage_handler_;
  bool is_rolling_back_ = false;
  TimePoint recent_rollback_end_time_ = TimePoint::min();
};

}  // namespace neap::replication
