#pragma once

#include <deque>

#include "platform/simulation/simulated_file_store.h"
#include "platform/simulation/simulated_host.h"

namespace neap {

/// One process's access to its host's disk. Batches that are written during an fsync share the next one.
class SimulatedStorage final : public Storage {
 public:
  SimulatedStorage(Simulator& simulator, SimulatedHost& host, EventLoop& loop);

  void scan_prefix(std::string_view prefix, const Visitor& visitor) override;
  void write_batch(std::vector<Mutation> mutations, Callback on_synced) override;
  void read_record(std::string key, ReadHandler on_read) override;
  uint64_t get_file_id() const override { return host_.get_disk().file_id; }
  FileStore& get_file_store() override { return files_; }
  /// Applies a random prefix of the unsynced batches, as the end of the process does.
  void apply_random_prefix();

 private:
  struct Batch {
    std::vector<Mutation> mutations;
    Callback on_synced;
  };

  /// Gives the values of `batch` storage of their own if the host has private memory. Returns false if one is damaged.
  bool copy_values(Batch& batch) const;
  void start_sync();
  void finish_sync(size_t batch_count);

  Simulator& simulator_;
  SimulatedHost& host_;
  EventLoop& loop_;
  std::deque<Batch> unsynced_;
  Timer sync_timer_;
  SimulatedFileStore files_{host_, loop_};
};

}  // namespace neap
