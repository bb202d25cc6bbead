// Unordered accesses to one integer, each at a depth of its own choice. A run either fails with a race or has the
// output of compute_ordered_output().
#pragma once

#include <optional>
#include <string>

#include "random_plan.h"

namespace racy_plan {

enum class Mode : uint32_t { kRead, kWrite, kAccumulate, kWriteRange };

struct Access {
  Mode mode;
  uint32_t delay_depth;  ///< The number of frames that precede the access in its chain.
  uint64_t operand;
};

inline std::vector<Access> list_accesses(uint64_t seed) {
  std::vector<Access> accesses;
  for (uint64_t index = 0; index < 2 + seed % 3; ++index) {
    const uint64_t random = random_plan::mix_hash(seed, index);
    accesses.push_back({static_cast<Mode>(random % 4), static_cast<uint32_t>((random >> 8U) % 6 * 3), random});
  }
  return accesses;
}

/// Returns what each access reads and then the final value, if the accesses take effect in depth order. Returns nothing
/// if two conflicting accesses have the same depth, so that every run must fail.
inline std::optional<std::string> compute_ordered_output(uint64_t seed) {
  const std::vector<Access> accesses = list_accesses(seed);
  std::vector<uint64_t> results(accesses.size());
  uint64_t value = 0;
  for (uint32_t depth = 0; depth <= std::ranges::max(accesses, {}, &Access::delay_depth).delay_depth; ++depth) {
    std::optional<Mode> previous_mode;
    for (size_t index = 0; index < accesses.size(); ++index) {
      const auto [mode, delay_depth, operand] = accesses[index];
      if (delay_depth != depth) {
        continue;
      }
      if (previous_mode && (previous_mode != mode || mode == Mode::kWrite || mode == Mode::kWriteRange)) {
        return std::nullopt;
      }
      previous_mode = mode;
      results[index] = mode == Mode::kRead || mode == Mode::kWrite ? value : 0;
      value = mode == Mode::kRead ? value : operand + (mode == Mode::kAccumulate ? value : 0);
    }
  }
  std::string output;
  for (const uint64_t result : results) {
    output += std::to_string(result) + ' ';
  }
  return output + std::to_string(value);
}

}  // namespace racy_plan
