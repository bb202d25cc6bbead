// A seeded, race-free program that uses every access type. The module runs it as frames, and compute_expected_hash()
// as a plain loop. In each round every item has one role, which decides how the round's tasks may access it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace random_plan {

inline constexpr uint32_t kItemCount = 8;

struct Plan {
  uint64_t seed = 0;
  uint32_t round_count = 0;
  uint32_t task_count = 0;
};

enum class Role : uint8_t { kRead, kWrite, kReplace, kRanges, kSum, kMax, kCommutativeWrite, kUpdate, kRoleCount };

struct Operation {
  uint32_t item = 0;
  Role role = Role::kRead;
  bool is_declared = false;
  uint64_t random = 0;
};

constexpr uint64_t mix_hash(uint64_t hash, uint64_t value) {
  hash = (hash ^ value) * 0x9e3779b97f4a7c15 + 1;
  hash = (hash ^ (hash >> 32U)) * 0xd6e8feb86659fd93;
  return hash ^ (hash >> 29U);
}

/// Odd items are too large to travel inside a grant.
constexpr size_t get_item_size(const Plan& plan, uint32_t item) { return 2 * plan.task_count + (item % 2) * 600; }

inline uint64_t hash_values(uint64_t hash, std::span<const int64_t> values) {
  for (const int64_t value : values) {
    hash = mix_hash(hash, value);
  }
  return hash;
}

inline std::vector<Operation> list_operations(const Plan& plan, uint32_t round, uint32_t task) {
  std::vector<Operation> operations;
  for (uint32_t offset = 0; offset < kItemCount; ++offset) {
    const uint32_t item = (task + offset) % kItemCount;
    const uint64_t item_random = mix_hash(mix_hash(plan.seed, round), item);
    const auto role = static_cast<Role>(item_random % static_cast<uint64_t>(Role::kRoleCount));
    const uint64_t random = mix_hash(item_random, task);
    const bool is_exclusive = role == Role::kWrite || role == Role::kReplace;
    if (is_exclusive ? (item_random >> 8U) % plan.task_count == task : random % 3 == 0) {
      operations.push_back({item, role, (random >> 8U) % 2 == 0, random >> 24U});
    }
  }
  return operations;
}

/// Runs one task against `memory`, and returns a hash of all that it read.
template <class Memory>
uint64_t run_operations(const Plan& plan, uint32_t round, uint32_t task, Memory& memory) {
  uint64_t hash = task;
  for (const auto& [item, role, is_declared, random] : list_operations(plan, round, task)) {
    const size_t size = get_item_size(plan, item);
    const size_t index = random % size;
    const auto value = static_cast<int64_t>(mix_hash(hash, random) >> 24U);
    if (role == Role::kRead) {
      hash = hash_values(hash, memory.read_range(item, 0, size));
    } else if (role == Role::kWrite) {
      const std::span<int64_t> values = memory.write_item(item);
      hash = hash_values(hash, values);
      values[index] = value;
    } else if (role == Role::kReplace) {
      memory.replace_item(item, size)[index] = value;
    } else if (role == Role::kRanges) {
      // The halves alternate, so a range is also overwritten in a later round with no read in between.
      const size_t written_half = round / 2 % 2;
      hash = hash_values(hash, memory.read_range(item, (1 - written_half) * plan.task_count, random % 2));
      memory.apply_change(role, item, written_half * plan.task_count + task, value);
    } else {
      memory.apply_change(role, item, index, value);
    }
  }
  return hash;
}

struct PlainMemory {
  std::vector<std::vector<int64_t>> items;

  std::span<const int64_t> read_range(uint32_t item, size_t offset, size_t count) {
    return std::span(items[item]).subspan(offset, count);
  }
  std::span<int64_t> write_item(uint32_t item) { return items[item]; }
  std::span<int64_t> replace_item(uint32_t item, size_t size) { return items[item] = std::vector<int64_t>(size); }
  void apply_change(Role role, uint32_t item, size_t index, int64_t value) {
    int64_t& element = items[item][index];
    element = role == Role::kMax ? std::max(element, value) : value + (role == Role::kRanges ? 0 : element);
  }
};

inline uint64_t compute_expected_hash(const Plan& plan) {
  PlainMemory memory;
  for (uint32_t item = 0; item < kItemCount; ++item) {
    memory.items.emplace_back(get_item_size(plan, item));
  }
  uint64_t hash = 0;
  for (uint32_t round = 0; round < plan.round_count; ++round) {
    for (uint32_t task = 0; task < plan.task_count; ++task) {
      hash = mix_hash(hash, run_operations(plan, round, task, memory));
    }
  }
  for (const auto& values : memory.items) {
    hash = hash_values(hash, values);
  }
  return hash;
}

}  // namespace random_plan
