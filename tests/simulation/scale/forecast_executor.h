#pragma once

#include <optional>

#include "execution/lineage/lineage_records.h"
#include "platform/event_loop.h"
#include "task/forwarding_executor.h"

namespace neap {

/// Bodies filled with the byte 1. They overlap in one buffer, so that 40 GB of simulated state need little memory.
class ForecastBodies {
 public:
  ForecastBodies(size_t tile_bytes, size_t halo_bytes)
      : tile_bytes_(tile_bytes),
        halo_bytes_(halo_bytes),
        storage_(Buffer::copy_from(std::string(kOffsetCount + tile_bytes, 1))) {}

  Buffer make_tile(double wet_fraction) {
    return make_body(static_cast<size_t>(static_cast<double>(tile_bytes_) * wet_fraction));
  }
  Buffer make_halo() { return make_body(halo_bytes_); }
  bool is_halo(const Buffer& body) const { return body.size() == halo_bytes_; }

 private:
  /// A site replicates bodies that have the same address only once.
  static constexpr size_t kOffsetCount = size_t{16} << 20U;

  Buffer make_body(size_t size) { return storage_.get_slice(body_count_++ % kOffsetCount, size); }

  size_t tile_bytes_;
  size_t halo_bytes_;
  Buffer storage_;
  size_t body_count_ = 0;
};

/// Gives the tasks of the module storm_ensemble the durations and the data sizes of a flood forecast's. It wraps an
/// executor with one worker, whose tasks take no time.
class ForecastExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  ForecastExecutor(Executor& executor, EventLoop& loop, ForecastBodies& bodies, double slowdown)
      : ForwardingExecutor(executor), bodies_(bodies), slowdown_(slowdown), timer_(loop) {}

  void set_listener(ExecutorListener* listener) override {
    listener_ = listener;
    ForwardingExecutor::set_listener(this);
  }

  bool has_capacity() const override { return !result_ && ForwardingExecutor::has_capacity(); }

  void submit_task(Task task) override {
    for (Buffer& slot : task.slots) {
      slot = bodies_.is_halo(slot) ? slot.get_slice(0, 1) : slot;
    }
    for (ItemSnapshot& item : task.items) {
      item.body = item.exists ? item.body.get_slice(0, 1) : item.body;
    }
    ForwardingExecutor::submit_task(std::move(task));
  }

  /// The bodies differ only in their sizes.
  uint64_t compute_checksum(std::span<Buffer* const> outputs) const override { return count_body_bytes(outputs); }

  void cancel_task(TaskId task) override {
    if (result_ && result_->id == task) {
      result_.reset();
    }
    ForwardingExecutor::cancel_task(task);
  }

 private:
  static constexpr double kWetTileDurationUs = 12'000;

  void handle_task_result(TaskResult result) override {
    for (KeyedToken& token : result.keyed_tokens) {
      token.value = token.value.as_string_view() == "\1" ? bodies_.make_halo() : token.value;
    }
    for (ItemWrite& write : result.writes) {
      write.body = bodies_.make_tile(static_cast<double>(result.completed_units) / kWetTileDurationUs);
    }
    result.run_time_ns = static_cast<uint64_t>(static_cast<double>(result.completed_units) * 1000 * slowdown_);
    timer_.start(Duration(result.run_time_ns), [this] {
      if (std::optional<TaskResult> finished = std::exchange(result_, std::nullopt)) {
        listener_->handle_task_result(std::move(*finished));
      }
      listener_->handle_capacity_change();
    });
    result_ = std::move(result);
  }

  void handle_access_request(TaskId task, const abi::Access& access) override {
    listener_->handle_access_request(task, access);
  }

  void handle_capacity_change() override {
    if (!result_) {
      listener_->handle_capacity_change();
    }
  }

  ForecastBodies& bodies_;
  double slowdown_;
  ExecutorListener* listener_ = nullptr;
  std::optional<TaskResult> result_;
  Timer timer_;
};

}  // namespace neap
