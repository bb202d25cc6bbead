#pragma once

#include <deque>

#include "faults/history_recorder.h"
#include "faults/random_source.h"
#include "simulation_support/simulated_cluster.h"

namespace neap::faults {

/// Concurrent clients that read, write and delete the items "key0", "key1" and so on, of which the first are the
/// busiest. Some clients fail over between sites, and some stay with one site however isolated it is.
class ItemWorkload {
 public:
  ItemWorkload(SimulatedCluster& cluster, HistoryRecorder& recorder, uint64_t seed, size_t client_count,
               size_t key_count);

  /// Lets each client start about `count` more operations in the background.
  void add_operations(size_t count);
  /// Drops the operations that have not started.
  void stop_operations();
  bool is_idle() const;

  /// Reads each key, and then deletes it, in the background.
  void start_final_operations(Duration timeout);
  /// Returns the error of a final operation that failed, or an empty string.
  const std::string& get_final_error() const { return final_error_; }

 private:
  /// A sequence of operations. Several share one session.
  struct Caller {
    SimulatedClient* client = nullptr;
    Duration max_delay{};
    size_t remaining_count = 0;
    bool is_active = false;
  };

  using Kind = history::Operation::Kind;
  using EndHandler = std::function<void(const client_protocol::Error* error)>;

  void run_caller(Caller& caller);
  void start_operation(SimulatedClient& client, Kind kind, size_t key, Duration timeout, EndHandler on_end);
  void start_final_operation(SimulatedClient& client, Kind kind, size_t key, Duration timeout);

  SimulatedCluster& cluster_;
  HistoryRecorder& recorder_;
  RandomSource random_;
  size_t key_count_;
  size_t total_key_count_;  ///< Includes the keys that are written once.
  std::deque<SimulatedClient> clients_;
  std::vector<Caller> callers_;
  uint64_t write_count_ = 0;
  size_t open_count_ = 0;
  std::string final_error_;
};

}  // namespace neap::faults
