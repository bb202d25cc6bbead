#include "execution/frames/dataflow_ledger.h"

#include "execution/frames/frame_graph.h"
#include "memory/value_checksum.h"
#include "program/dataflow_checksum.h"
#include "program/run_role.h"
#include "task/frame_bundle.h"
#include "task/snapshot_bodies.h"

namespace neap {
namespace {

uint64_t compute_free_checksum(const ItemId& item) { return hash_words(item.high, item.low, item.index); }

uint64_t compute_grant_checksum(const ItemId& item, const ValueHeader& value) {
  return hash_words(item.high, item.low, item.index, value.version.high, value.version.low);
}

uint64_t compute_consumed_checksum(const Frame& frame) {
  const FrameHeader& header = frame.header;
  const bool is_keyed = header.kind == FrameKind::kKeyed;
  const uint64_t frame_checksum = compute_frame_checksum(header.id, header.spec, header.initial_depth);
  uint64_t checksum = is_keyed ? 0 : frame_checksum;
  for (uint32_t index = 0; index < frame.slots.size(); ++index) {
    if (const auto& [depth, value] = frame.slots[index]; depth > 0) {
      checksum += compute_token_checksum(header.id, is_keyed ? frame_checksum : 0, index, depth, value);
    }
  }
  return checksum;
}

/// Does not use Frame::depth, which orders the outputs and so needs a check too.
uint64_t compute_depth(const Frame& frame) {
  uint64_t depth = frame.header.initial_depth;
  for (const SlotValue& slot : frame.slots) {
    depth = std::max(depth, slot.depth);
  }
  return depth;
}

uint64_t compute_produced_checksum(const FrameId& frame, uint64_t depth, const TaskResult& result) {
  uint64_t checksum = 0;
  for (const NewFrame& created : result.frames) {
    checksum += compute_frame_checksum(created.id, created.spec,
                                       depth + created.origin.depth_offset + (is_bundle(created.spec) ? 0 : 1));
  }
  for (const Token& token : result.tokens) {
    checksum += compute_token_checksum({token.slot.frame_high, token.slot.frame_low}, 0, token.slot.index,
                                       depth + 1 + token.origin.depth_offset, token.value);
  }
  for (const KeyedToken& token : result.keyed_tokens) {
    const FrameId id = make_keyed_frame_id(token.anchor, token.spec.microthread, token.key);
    checksum +=
        compute_token_checksum(id, compute_frame_checksum(id, token.spec, 0), token.slot_index, depth + 1, token.value);
  }
  for (uint64_t index = 0; const TaskOutput& output : result.outputs) {
    checksum += compute_output_checksum({output.key, depth, frame, index++, output.value});
  }
  return checksum;
}

}  // namespace

DataflowLedger::DataflowLedger(AttemptLink& link) : link_(link), is_enabled_(has_active_backup(link.get_id())) {}

void DataflowLedger::record_frame(const Frame& frame, const TaskResult& result) {
  if (is_enabled_) {
    link_.add_to_balance(compute_produced_checksum(frame.header.id, compute_depth(frame), result) -
                         compute_consumed_checksum(frame));
  }
}

void DataflowLedger::record_fused_frame(const Frame& frame, uint64_t task_depth, uint32_t depth_offset) {
  if (is_enabled_) {
    const uint64_t depth = std::max(compute_depth(frame), frame.empty_slot_count > 0 ? task_depth : 0);
    link_.add_to_balance(depth - (task_depth + depth_offset) - compute_consumed_checksum(frame));
  }
}

void DataflowLedger::record_bundle(const Frame& bundle) {
  if (is_enabled_) {
    // No backup repeats the expansion, so the balance has a decoding of its own.
    record_frame(bundle, {.frames = unbundle_frames(bundle.header.spec).value_or(std::vector<NewFrame>())});
  }
}

void DataflowLedger::record_snapshots(uint64_t expected_checksum, std::span<const ItemSnapshot> declared_items,
                                      std::span<const ItemSnapshot> requested_items) {
  if (!is_enabled_) {
    return;
  }
  SnapshotBodies bodies;
  for (const std::span<const ItemSnapshot> snapshots : {declared_items, requested_items}) {
    for (ItemSnapshot snapshot : snapshots) {
      bodies.restore_body(snapshot);
      expected_checksum -= is_whole_snapshot(snapshot) ? compute_item_checksum(snapshot.access.item, snapshot.body) : 0;
    }
  }
  link_.add_to_balance(expected_checksum);
}

void DataflowLedger::record_changes(std::span<const ItemWrite> writes, std::span<const ItemDelta> deltas) {
  if (!is_enabled_) {
    return;
  }
  uint64_t checksum = 0;
  for (const ItemWrite& write : writes) {
    if (write.is_freed) {
      checksum += write.is_created ? 0 : compute_free_checksum(write.item);
    } else if (write.body) {
      checksum += compute_item_checksum(write.item, *write.body);
    }
  }
  for (const ItemDelta& delta : deltas) {
    if (!has_linear_checksum(delta.mode)) {
      return link_.fail_program("it writes ranges, or accumulates with an operator other than a 32-bit or 64-bit sum");
    }
    checksum += compute_linear_checksum(delta.item, delta.mode, delta.offset, delta.data);
  }
  link_.add_to_balance(checksum);
}

void DataflowLedger::record_item_message(const ItemMessage& message, ItemSpace& items) {
  if (!is_enabled_) {
    return;
  }
  if (const auto* grant = std::get_if<PermissionGrant>(&message)) {
    link_.add_to_balance(compute_grant_checksum(grant->item, grant->value));
  }
  const auto* release = std::get_if<PermissionRelease>(&message);
  if (const Item* item = release != nullptr ? items.find_item(release->item) : nullptr) {
    link_.add_to_balance(-compute_grant_checksum(item->id, item->state.value));
  }
}

void DataflowLedger::record_value_change(Item& item, const std::optional<Buffer>& previous_body) {
  if (!is_enabled_) {
    return;
  }
  uint64_t checksum = previous_body ? compute_item_checksum(item.id, *previous_body) : 0;
  if (item.state.value.exists) {
    item.state.value.version.low = compute_item_checksum(item.id, item.body);
  } else {
    checksum += compute_free_checksum(item.id);
  }
  link_.add_to_balance(-checksum);
}

void DataflowLedger::record_merge(const Item& item, const Buffer& merged_body, AccessMode mode) {
  if (is_enabled_ && has_linear_checksum(mode)) {
    link_.add_to_balance(compute_item_checksum(item.id, merged_body) +
                         compute_linear_checksum(item.id, mode, 0, item.body) -
                         compute_linear_checksum(item.id, mode, 0, merged_body));
  }
}

uint64_t DataflowLedger::compute_item_balance(const ItemSpace& items) const {
  uint64_t checksum = 0;
  if (!is_enabled_) {
    return checksum;
  }
  items.visit_items([&checksum](const Item& item) {
    const ItemState& state = item.state;
    checksum += state.is_owned && state.value.exists ? compute_item_checksum(item.id, item.body) : 0;
    checksum += (state.holders.size() + state.awaited_releases.size()) * compute_grant_checksum(item.id, state.value);
    if (!item.deltas.empty() && state.shared_permission && has_linear_checksum(*state.shared_permission)) {
      item.deltas.visit_operands([&](uint32_t offset, const Buffer& operand) {
        checksum += compute_linear_checksum(item.id, *state.shared_permission, offset, operand);
      });
    }
  });
  return checksum;
}

}  // namespace neap
