#include "task/task_checksums.h"

#include <algorithm>

#include "base/shared_arena.h"

namespace neap {
namespace {

InputSize get_input_size(const Buffer& value) {
  return value.size() < kMinArenaBufferBytes ? InputSize::kSmall : InputSize::kLarge;
}

void visit_outputs(TaskResult& result, const auto& visit_value) {
  const auto visit_call_effects = [&](auto& effects) {
    for (NewFrame& frame : effects.frames) {
      visit_value(frame.spec.arguments);
    }
    std::ranges::for_each(effects.tokens, visit_value, &Token::value);
    for (KeyedToken& token : effects.keyed_tokens) {
      visit_value(token.spec.arguments);
      visit_value(token.value);
    }
    std::ranges::for_each(effects.outputs, visit_value, &TaskOutput::value);
  };
  visit_call_effects(result);
  std::ranges::for_each(result.followers, visit_call_effects);
  std::ranges::for_each(result.deltas, visit_value, &ItemDelta::data);
  for (ItemWrite& write : result.writes) {
    if (write.body) {
      visit_value(*write.body);
    }
  }
}

}  // namespace

bool is_snapshot_intact(const ItemSnapshot& snapshot, InputSize selected, const ChunkHashes& hashes) {
  const auto& [access, exists, body, offset, omitted_tail_bytes] = snapshot;
  return get_input_size(body) != selected ||
         (is_write(access.mode)
              ? hashes.is_range_intact(body, 0, body.size())
              : hashes.is_range_intact(body, access.begin - offset, std::max(access.end, offset) - offset));
}

bool are_inputs_intact(const Task& task, InputSize selected, const ChunkHashes& hashes) {
  const auto is_value_intact = [selected](const Buffer& value) {
    return get_input_size(value) != selected || value.is_intact();
  };
  const auto is_call_intact = [&](const auto& call) {
    return is_value_intact(call.arguments) && std::ranges::all_of(call.slots, is_value_intact);
  };
  const auto is_sibling_intact = [&](const NewFrame& frame) { return is_value_intact(frame.spec.arguments); };
  const auto is_item_intact = [&](const ItemSnapshot& item) { return is_snapshot_intact(item, selected, hashes); };
  return is_call_intact(task) && std::ranges::all_of(task.items, is_item_intact) &&
         std::ranges::all_of(task.followers, is_call_intact) &&
         std::ranges::all_of(task.fusion.siblings, is_sibling_intact) &&
         (selected == InputSize::kLarge || std::ranges::all_of(task.fusion.items, is_item_intact));
}

bool are_fused_reads_intact(const FusionPlan& plan, std::span<const FusedRead> reads) {
  uint32_t item_index = 0;
  size_t verified_end = 0;
  for (const FusedRead& read : reads) {
    verified_end = std::exchange(item_index, read.item_index) == read.item_index ? verified_end : 0;
    const Buffer& body = plan.items.at(item_index).body;
    if (const size_t begin = std::max<size_t>(read.begin, verified_end);
        get_input_size(body) == InputSize::kLarge && begin < read.end) {
      if (!body.is_range_intact(begin, read.end)) {
        return false;
      }
      verified_end = count_checksum_chunks(read.end) * kChecksumChunkBytes;
    }
  }
  return true;
}

void add_output_checksums(TaskResult& result, const ChunkHashes& hashes) {
  for (ItemWrite& write : result.writes) {
    if (write.body) {
      hashes.add_checksums(*write.body);
    }
  }
  visit_outputs(result, [](Buffer& value) { value.add_checksums(); });
}

bool are_outputs_intact(TaskResult& result) {
  bool is_intact = true;
  visit_outputs(result, [&is_intact](const Buffer& value) { is_intact = is_intact && value.is_intact(); });
  return is_intact;
}

}  // namespace neap
