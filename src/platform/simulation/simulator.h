// A deterministic discrete-event simulation of hosts, their disks and the network between them.
//
//   Simulator simulator(seed);
//   SimulatedHost& host = simulator.add_host("site0:7000");
//   Platform& platform = host.start_process();
//   Layer& layer = host.emplace_object<Layer>(platform, options);  // Destroyed when the process ends.
//   ASSERT_TRUE(simulator.run_until([&] { return layer.is_ready(); }, 10s));
//   host.crash_process();
//
// NEAP_SIMULATION_LOG=debug (or another spdlog level) prints the hosts' logs and the injected faults to stderr.
// Simulators share no state, so several may run at once, each on one thread.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <random>
#include <vector>

#include "platform/simulation/simulated_host.h"
#include "platform/timer_queue.h"

namespace neap {

/// As an EventLoop it has the true time, starting at 0, and timers that no fault affects: use them to drive a test.
class Simulator final : public EventLoop {
 public:
  using FaultPointHook = std::function<void(SimulatedHost& host, std::string_view name)>;
  using FaultPointCounts = std::map<std::string, uint64_t, std::less<>>;

  explicit Simulator(uint64_t seed);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator() override;

  /// Adds a powered host with an empty disk and no process. The reference is valid as long as the simulator.
  SimulatedHost& add_host(const Address& address, const HostOptions& options = {});
  /// Hosts are indexed in the order in which they were added.
  SimulatedHost& get_host(size_t index) { return *hosts_.at(index); }
  size_t get_host_count() const { return hosts_.size(); }
  /// Returns nullptr if no host has `address`.
  SimulatedHost* find_host(const Address& address);

  void run_for(Duration duration);
  /// Evaluates `predicate` first and after each event. Returns false if `timeout` passes before it holds.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout);

  TimePoint get_time() const override { return now_; }
  int64_t get_unix_time_ms() const override;
  uint64_t generate_random() override { return random_(); }
  /// Returns a uniformly distributed duration from 0 to `maximum`.
  Duration generate_duration(Duration maximum);
  TimerId schedule_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId id) override { timers_.cancel_timer(id); }

  /// Blocks one direction. Its messages are delayed, and arrive if the link is unblocked within the sender's
  /// HostOptions::connection_timeout; otherwise they are lost and the connection breaks.
  void block_link(const SimulatedHost& sender, const SimulatedHost& receiver);
  void unblock_link(const SimulatedHost& sender, const SimulatedHost& receiver);
  bool is_link_blocked(const SimulatedHost& sender, const SimulatedHost& receiver) const;
  /// Blocks both directions between the hosts of `side` and all other existing hosts.
  void partition_hosts(const std::vector<SimulatedHost*>& side);
  void isolate_host(SimulatedHost& host) { partition_hosts({&host}); }
  /// Unblocks all links.
  void heal_network();

  /// `hook` runs once for each fault point reached, after the callback that reached it. It may inject any fault.
  void set_fault_point_hook(FaultPointHook hook);
  const FaultPointCounts& get_fault_point_counts() const { return fault_point_counts_; }
  uint64_t get_fault_point_count(std::string_view name) const;

  /// A hash of the time and host of each callback, each fault point, and the header and size of each message.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value);

 private:
  friend class SimulatedHost;

  void record_fault_point(SimulatedHost& host, std::string_view name);
  void run_fault_point_hook();
  bool run_next_event(TimePoint deadline);

  TimePoint now_;
  std::mt19937_64 random_;
  TimerQueue timers_;
  uint64_t trace_hash_ = 0;
  absl::btree_set<std::pair<size_t, size_t>> blocked_links_;
  std::shared_ptr<FaultPointHook> fault_point_hook_;
  FaultPointCounts fault_point_counts_;
  std::vector<std::pair<SimulatedHost*, std::string_view>> reached_fault_points_;
  absl::flat_hash_map<Address, SimulatedHost*> hosts_by_address_;
  std::vector<std::unique_ptr<SimulatedHost>> hosts_;
};

}  // namespace neap
