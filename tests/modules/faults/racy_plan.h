// Unordered accesses to one integer, each at a depth of its own choice. A run either fails with a race or has the
// output of compute_ordered_output().
#pragma once

#include <numeric>
#include <optional>
#include <set>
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

/// Returns what each access reads, and then the final value.
inline std::string compute_output(const std::vector<Access>& accesses, const std::vector<size_t>& order) {
  std::vector<uint64_t> results(accesses.size());
  uint64_t value = 0;
  for (const size_t index : order) {
    const auto [mode, delay_depth, operand] = accesses[index];
    results[index] = mode == Mode::kRead || mode == Mode::kWrite ? value : 0;
    value = mode == Mode::kRead ? value : operand + (mode == Mode::kAccumulate ? value : 0);
  }
  std::string output;
  for (const uint64_t result : results) {
    output += std::to_string(result) + ' ';
  }
  return output + std::to_string(value);
}

/// Returns whether two accesses of equal depth conflict in a way that every schedule detects. Two range writes do not,
/// since a deeper one may supersede either before they meet.
inline bool has_certain_race(const std::vector<Access>& accesses) {
  for (auto first = accesses.begin(); first != accesses.end(); ++first) {
    if (std::any_of(first + 1, accesses.end(), [first](const Access& second) {
          return first->delay_depth == second.delay_depth &&
                 (first->mode != second.mode || second.mode == Mode::kWrite);
        })) {
      return true;
    }
  }
  return false;
}

/// Returns the output if the accesses take effect in depth order. Returns nothing if every run must fail: there is a
/// certain race, or the output depends on the order of accesses of equal depth.
inline std::optional<std::string> compute_ordered_output(uint64_t seed) {
  const std::vector<Access> accesses = list_accesses(seed);
  std::vector<size_t> order(accesses.size());
  std::iota(order.begin(), order.end(), 0);
  std::set<std::string> outputs;
  do {
    if (std::ranges::is_sorted(order, {}, [&accesses](size_t index) { return accesses[index].delay_depth; })) {
      outputs.insert(compute_output(accesses, order));
    }
  } while (std::ranges::next_permutation(order).found);
  return outputs.size() == 1 && !has_certain_race(accesses) ? std::optional(*outputs.begin()) : std::nullopt;
}

}  // namespace racy_plan
