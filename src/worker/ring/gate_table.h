#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace neap {

using GateIndex = uint16_t;
inline constexpr GateIndex kNoGate = 0;

/// Futexes in memory that a site shares with all of its workers (see worker_protocol.h). All zeros is the initial
/// state, with every gate open. A stray write can only make a worker start early, or wait for the site.
class GateTable {
 public:
  void close_gate(GateIndex index) { gates_[index] = kClosed; }
  void open_gate(GateIndex index);
  /// Blocks until the gate that `index` names is open, or `index` is kNoGate.
  void wait_for_gate(const std::atomic<GateIndex>& index);

 private:
  static constexpr uint32_t kClosed = 0x9e3779b9;

  std::array<std::atomic<uint32_t>, UINT16_MAX + 1> gates_;
};

}  // namespace neap
