#pragma once

#include "simulation_support/modelled_executor.h"

namespace neap {

class ForecastBodies {
 public:
  ForecastBodies(size_t tile_bytes, size_t halo_bytes)
      : tile_bytes_(tile_bytes), halo_bytes_(halo_bytes), bodies_(tile_bytes) {}

  Buffer make_tile(double wet_fraction) {
    return bodies_.make_body(static_cast<size_t>(static_cast<double>(tile_bytes_) * wet_fraction));
  }
  Buffer make_halo() { return bodies_.make_body(halo_bytes_); }
  bool is_halo(const Buffer& body) const { return body.size() == halo_bytes_; }

 private:
  size_t tile_bytes_;
  size_t halo_bytes_;
  ModelledBodies bodies_;
};

/// Gives the tasks of the module storm_ensemble the durations and the data sizes of a flood forecast's.
class ForecastExecutor final : public ModelledExecutor {
 public:
  ForecastExecutor(Executor& executor, EventLoop& loop, ForecastBodies& bodies, double slowdown)
      : ModelledExecutor(executor, loop, {.slowdown = slowdown}), bodies_(bodies) {}

 private:
  static constexpr double kWetTileDurationUs = 12'000;

  void shrink_inputs(Task& task) override {
    for (Buffer& slot : task.slots) {
      slot = bodies_.is_halo(slot) ? Buffer::copy_from("\1") : slot;
    }
    for (ItemSnapshot& item : task.items) {
      item.body = item.exists ? Buffer::copy_from("\1") : item.body;
    }
  }

  Duration expand_result(TaskResult& result) override {
    for (KeyedToken& token : result.keyed_tokens) {
      token.value = token.value.as_string_view() == "\1" ? bodies_.make_halo() : token.value;
    }
    for (ItemWrite& write : result.writes) {
      write.body = bodies_.make_tile(static_cast<double>(result.completed_units) / kWetTileDurationUs);
    }
    return std::chrono::microseconds(result.completed_units);
  }

  ForecastBodies& bodies_;
};

}  // namespace neap
