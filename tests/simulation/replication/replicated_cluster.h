#pragma once

#include <deque>

#include "checking_state_machine.h"
#include "membership/membership_service.h"
#include "platform/simulation/simulator.h"
#include "replication/replica_manager.h"

namespace neap {

/// Simulated sites that run the membership and replication layers with a CheckingStateMachine in every shard. It fails
/// the test if a write is shown to be saved before two sites hold it, on disk for a durable shard.
class ReplicatedCluster {
 public:
  struct Site final : StateMachineFactory {
    explicit Site(ReplicatedCluster& owner) : cluster(owner) {}
    std::unique_ptr<StateMachine> restore_state_machine(Shard& shard, const RecordMap& records) override;
    const View& get_view() const { return membership->get_membership().get_view(); }

    ReplicatedCluster& cluster;
    SimulatedHost* host = nullptr;
    ProcessId process;
    // These are valid while the host is running.
    Platform* platform = nullptr;
    MembershipService* membership = nullptr;
    ReplicaManager* replicas = nullptr;
    CheckingStateMachine::Registry state_machines;
    bool is_leaving = false;
    bool is_closing = false;
    /// The states that the site held when a process or a disk ended: their acknowledgements may still be in flight.
    std::multimap<ShardId, WriteId> final_states;
  };

  static constexpr Duration kTimeout = std::chrono::seconds(120);

  ReplicatedCluster(uint64_t seed, size_t site_count, const HostOptions& options = {});

  Simulator& get_simulator() { return simulator_; }
  std::deque<Site>& get_sites() { return sites_; }
  /// Returns the newest view that any site has had.
  const View& get_view() const { return view_; }
  Site& get_site(SiteId id);
  ShardId get_first_shard(ShardKind kind) const;
  /// Returns the state machine on the primary in get_view(), or nullptr.
  CheckingStateMachine* find_state_machine(ShardId shard);
  uint64_t sum_counter(uint64_t ReplicationCounters::*counter) const;

  Site& add_site(const HostOptions& options = {});
  void start_site(Site& site);
  void crash_site(Site& site);
  void cut_power(Site& site);
  /// Leaves gracefully, and closes the site if the leave is blocked.
  void begin_leave(Site& site);
  /// Closes the replicas and exits.
  void close_site(Site& site);
  void start_stopped_sites();

  /// Evaluates `predicate` every few simulated milliseconds. Returns false at `timeout` or once the test has failed.
  [[nodiscard]] bool wait_until(const std::function<bool()>& predicate, Duration timeout = kTimeout);
  /// Waits until every shard has two live replicas on its targets, and no site holds any other copy.
  [[nodiscard]] bool wait_until_replicated(Duration timeout = kTimeout);
  /// Waits until the primary of `shard` confirms its state, asking again after a failover.
  [[nodiscard]] bool wait_until_confirmed(ShardId shard, Duration timeout = kTimeout);
  /// Returns whether every message between shards that are not lost has been delivered.
  bool are_channels_drained();
  /// Returns whether there are at least three voters, and all are running sites.
  bool are_voters_complete() const;
  std::string describe_state() const;

 private:
  bool is_replicated() const;
  std::optional<WriteId> find_held_state(const Site& site, ShardId shard) const;
  void record_final_states(Site& site);
  void check_holders(ShardId shard, WriteId write) const;
  void poll_leave(Site& site);

  WriteLineage history_;
  View view_;
  std::deque<Site> sites_;
  /// Last, so that the processes end first.
  Simulator simulator_;
};

}  // namespace neap
