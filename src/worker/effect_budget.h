#pragma once

#include "worker/effect_checks.h"

namespace neap {

/// Counts the bytes of one task's buffered effects.
class EffectBudget {
 public:
  /// Throws TaskError if the total exceeds kMaxTaskEffectBytes.
  void add_bytes(uint64_t byte_count) {
    used_bytes_ += byte_count;
    check_limit("the task's total effect size", used_bytes_, kMaxTaskEffectBytes);
  }

  void add_effect(uint64_t data_bytes) { add_bytes(data_bytes + kEffectOverheadBytes); }
  void remove_effect(uint64_t data_bytes) { used_bytes_ -= data_bytes + kEffectOverheadBytes; }
  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  uint64_t used_bytes_ = 0;
};

}  // namespace neap
