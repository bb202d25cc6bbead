#include "worker/effect_checks.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "task/frame_bundle.h"

namespace neap {
namespace {

void check_item(const ItemId& item) {
  check_limit("item kind", static_cast<uint32_t>(item.kind), static_cast<uint32_t>(ItemKind::kInput));
  if (!is_shared_item(item) && item.high == 0 && item.low == 0) {
    throw TaskError("the item id is null: its handle was never assigned");
  }
}

void check_access(const abi::Access& access) {
  check_limit("access mode", static_cast<uint32_t>(access.mode), static_cast<uint32_t>(AccessMode::kMaxFloat64));
  if (abi::is_write(access.mode) || abi::is_delta(access.mode)) {
    check_writable_item(access.item);
  } else {
    check_item(access.item);
  }
  if (access.mode == AccessMode::kAwait && access.item.kind != ItemKind::kNamed) {
    throw TaskError("cannot await {}: only a named item can be awaited", describe_item(access.item));
  }
  if (access.begin > access.end) {
    throw TaskError("range [{}, {}) of {} ends before it begins", access.begin, access.end, describe_item(access.item));
  }
}

abi::FrameSpec as_abi_spec(const FrameSpec& spec) {
  check_limit("access count", spec.accesses.size(), abi::kMaxAccessCount);
  return {spec.microthread, spec.slot_count, abi::Bytes{spec.arguments.data(), spec.arguments.size()},
          spec.accesses.data(), static_cast<uint32_t>(spec.accesses.size())};
}

void check_frame_spec(const abi::FrameSpec& spec, size_t microthread_count) {
  if (spec.microthread >= microthread_count) {
    throw TaskError("microthread index {} is out of range: the module has {}", spec.microthread, microthread_count);
  }
  check_limit("slot count", spec.slot_count, abi::kMaxSlotCount);
  check_limit("argument size", spec.arguments.size, abi::kMaxValueBytes);
  check_limit("access count", spec.access_count, abi::kMaxAccessCount);
  std::for_each_n(spec.accesses, spec.access_count, check_access);
}

void check_write(const ItemWrite& write) {
  check_writable_item(write.item);
  check_limit("item size", write.body ? write.body->size() : 0, abi::kMaxItemBytes);
  if (!abi::is_write(write.mode) || (write.is_created && write.item.kind != ItemKind::kSingle)) {
    throw TaskError("the write of {} has an invalid mode or creation flag", describe_item(write.item));
  }
}

void check_item_changes(const TaskResult& result) {
  absl::InlinedVector<std::pair<ItemId, AccessMode>, 8> changes;
  for (const ItemWrite& write : result.writes) {
    check_write(write);
    changes.emplace_back(write.item, write.mode);
  }
  for (const ItemDelta& delta : result.deltas) {
    check_delta(delta.item, delta.mode, delta.offset, delta.data.size());
    if (delta.data.empty()) {
      throw TaskError("a delta of {} is empty", describe_item(delta.item));
    }
    changes.emplace_back(delta.item, delta.mode);
  }
  std::ranges::sort(changes);
  const auto conflict = std::ranges::adjacent_find(changes, [](const auto& left, const auto& right) {
    return left.first == right.first && (left.second != right.second || abi::is_write(left.second));
  });
  if (conflict != changes.end()) {
    throw TaskError("{} has conflicting changes", describe_item(conflict->first));
  }
}

void check_bundle(const NewFrame& bundle, size_t microthread_count) {
  abi::FrameSpec spec = as_abi_spec(bundle.spec);
  spec.microthread = abi::kEntryMicrothread;
  check_frame_spec(spec, microthread_count);
  if (spec.slot_count != 0 || bundle.is_update ||
      std::ranges::any_of(bundle.spec.accesses, abi::is_write, &abi::Access::mode)) {
    throw TaskError("a bundle of frames has slots or writes");
  }
  if (!bundle.spec.arguments.is_intact()) {
    return;  // It is repaired like any damaged value, and never decoded.
  }
  const std::optional<std::vector<NewFrame>> frames = unbundle_frames(bundle.spec);
  if (!frames) {
    throw TaskError("a bundle of frames is malformed");
  }
  for (const NewFrame& frame : *frames) {
    check_new_frame(frame, microthread_count);
  }
}

/// Returns whether the calls of `result` account for exactly its effects, and agree with the report on each anchor.
bool are_fused_calls_valid(const Task& task, const TaskResult& result) {
  const FusionReport& report = result.fusion;
  absl::flat_hash_set<ItemId> anchors;
  for (const ItemSnapshot& item : task.items) {
    anchors.insert(item.access.item);
  }
  const auto is_anchor_write = [&anchors](const ItemWrite& write) {
    return anchors.contains(write.item) && write.mode == AccessMode::kWrite && !write.is_created;
  };
  if (report.calls.size() != report.call_count || report.anchors.size() != result.writes.size() ||
      !std::ranges::all_of(result.writes, is_anchor_write)) {
    return false;
  }
  std::array<uint64_t, 4> counts{};
  std::vector<FusedAnchor> expected(report.anchors.size());
  absl::flat_hash_set<std::pair<uint32_t, uint64_t>> keys;
  for (const FusedCall& call : report.calls) {
    if (call.write_index >= expected.size() || !keys.emplace(call.write_index, call.key).second) {
      return false;
    }
    FusedAnchor& anchor = expected[call.write_index];
    anchor.first_depth_offset = anchor.call_count++ == 0 ? call.depth_offset : anchor.first_depth_offset;
    anchor.last_depth_offset = call.depth_offset;
    counts = {counts[0] + call.frame_count, counts[1] + call.token_count, counts[2] + call.keyed_token_count,
              counts[3] + call.output_count};
  }
  const auto is_expected = [](const FusedAnchor& left, const FusedAnchor& right) {
    return left.call_count > 0 && std::tie(left.call_count, left.first_depth_offset, left.last_depth_offset) ==
                                      std::tie(right.call_count, right.first_depth_offset, right.last_depth_offset);
  };
  const FusedFrame& leader = task.fusion.keyed_frames.front();
  const FusedCall& first = report.calls.front();
  return counts == std::array{result.frames.size(), result.tokens.size(), result.keyed_tokens.size(),
                              result.outputs.size()} &&
         std::ranges::equal(report.anchors, expected, is_expected) &&
         result.writes[first.write_index].item == leader.anchor && first.key == leader.key &&
         std::ranges::none_of(result.frames, is_bundle, &NewFrame::spec);
}

}  // namespace

void check_limit(std::string_view quantity, uint64_t value, uint64_t limit) {
  if (value > limit) {
    throw TaskError("{} {} exceeds the limit of {}", quantity, value, limit);
  }
}

void check_item_name(std::string_view name) {
  check_limit("name size", name.size(), abi::kMaxNameBytes);
  if (name.empty()) {
    throw TaskError("an item name or input key must not be empty");
  }
}

void check_writable_item(const ItemId& item) {
  check_item(item);
  if (item.kind == ItemKind::kInput) {
    throw TaskError("cannot change {}: inputs are read-only", describe_item(item));
  }
}

void check_direct_access(const abi::Access& access) {
  check_access(access);
  if (access.mode != AccessMode::kRead && !abi::is_write(access.mode)) {
    throw TaskError("access mode {} is neither a read nor a write", static_cast<uint32_t>(access.mode));
  }
}

void check_delta(const ItemId& item, AccessMode mode, uint64_t offset, uint64_t size) {
  check_access({item, mode});
  if (!abi::is_delta(mode)) {
    throw TaskError("access mode {} is not a delta mode", static_cast<uint32_t>(mode));
  }
  check_limit("delta offset", offset, abi::kMaxItemBytes);
  check_limit("delta size", size, abi::kMaxItemBytes - offset);
  const uint32_t element_size = get_element_size(mode);
  if (offset % element_size != 0 || size % element_size != 0) {
    throw TaskError("delta offset {} and size {} must be multiples of the element size {}", offset, size, element_size);
  }
}

void check_new_frame(const NewFrame& frame, size_t microthread_count) {
  check_new_frame(as_abi_spec(frame.spec), frame.is_update, microthread_count);
}

void check_new_frame(const abi::FrameSpec& spec, bool is_update, size_t microthread_count) {
  check_frame_spec(spec, microthread_count);
  if (is_update && (spec.slot_count != 0 || spec.access_count == 0 || !abi::is_write(spec.accesses[0].mode))) {
    throw TaskError("an update must have no slots, and a write as its first access");
  }
}

void check_token(const Token& token) {
  if (token.slot.frame_high == 0 && token.slot.frame_low == 0) {
    throw TaskError("the slot id is null: its handle was never assigned");
  }
  check_limit("slot index", token.slot.index, abi::kMaxSlotCount - 1);
  check_limit("token size", token.value.size(), abi::kMaxValueBytes);
}

void check_keyed_token(const KeyedToken& token, size_t microthread_count) {
  check_item(token.anchor);
  if (is_shared_item(token.anchor)) {
    throw TaskError("{} cannot be an anchor: only a private item can", describe_item(token.anchor));
  }
  check_frame_spec(as_abi_spec(token.spec), microthread_count);
  if (token.slot_index >= token.spec.slot_count) {
    throw TaskError("slot index {} is out of range: the keyed frame has {}", token.slot_index, token.spec.slot_count);
  }
  check_limit("argument and token size", token.spec.arguments.size() + token.value.size(), abi::kMaxValueBytes);
}

void check_fusion_report(const Task& task, const TaskResult& result) {
  const FusionReport& report = result.fusion;
  check_limit("sibling count", report.sibling_count, task.fusion.siblings.size());
  check_limit("fused call count", report.call_count, std::max(task.fusion.max_call_count, 1U));
  absl::flat_hash_set<ItemId> changed_ids;
  for (size_t index = 0; !report.reads.empty() && index < result.deltas.size(); ++index) {
    changed_ids.insert(result.deltas[index].item);
  }
  const auto is_valid_read = [&](const FusedRead& read) {
    return read.item_index < task.fusion.items.size() && read.begin <= read.end &&
           !changed_ids.contains(task.fusion.items[read.item_index].access.item);
  };
  const auto is_valid_delta = [](const ItemDelta& delta) { return is_fusible_access({delta.item, delta.mode}); };
  if (result.is_fused() != task.is_fused() || !std::ranges::all_of(report.reads, is_valid_read) ||
      result.has_keyed_fusion() != task.has_keyed_fusion() ||
      (task.is_fused() && (report.call_count <= report.sibling_count ||
                           !(task.has_keyed_fusion() ? are_fused_calls_valid(task, result) : result.writes.empty()) ||
                           !std::ranges::all_of(result.deltas, is_valid_delta)))) {
    throw TaskError("the effects do not match the fusion plan");
  }
}

void check_task_result(const TaskResult& result, size_t microthread_count) {
  const auto check_call_effects = [microthread_count](const auto& effects) {
    for (const NewFrame& frame : effects.frames) {
      is_bundle(frame.spec) ? check_bundle(frame, microthread_count) : check_new_frame(frame, microthread_count);
    }
    std::ranges::for_each(effects.tokens, check_token);
    for (const KeyedToken& token : effects.keyed_tokens) {
      check_keyed_token(token, microthread_count);
    }
    for (const TaskOutput& output : effects.outputs) {
      check_limit("output key size", output.key.size(), abi::kMaxNameBytes);
      check_limit("output size", output.value.size(), abi::kMaxValueBytes);
    }
  };
  check_call_effects(result);
  std::ranges::for_each(result.followers, check_call_effects);
  check_item_changes(result);
  std::ranges::for_each(result.resolved_names, check_item_name);
}

}  // namespace neap
