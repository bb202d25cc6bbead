#include "execution/frames/frame_graph.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "base/injected_defect.h"
#include "base/overloaded.h"
#include "execution/damage_handler.h"
#include "task/frame_bundle.h"

namespace neap {
namespace {

constexpr size_t kFrameMessageBytes = size_t{4} << 20U;
/// Above this sum of the copies of its spec, a waiting keyed frame moves whole, instead of as one token for each slot.
constexpr size_t kMaxRepeatedSpecBytes = size_t{64} << 10U;
constexpr size_t kMaxTokensPerMessage = 1024;
constexpr size_t kMaxDescribedFrameCount = 3;

size_t estimate_message_bytes(const Frame& frame) {
  return sizeof frame + frame.byte_count + frame.slots.size() * sizeof(SlotValue) +
         frame.header.spec.accesses.size() * sizeof(abi::Access);
}

/// Returns the item at whose owner a new frame runs, if there is one.
std::optional<ItemId> select_anchor(const FrameSpec& spec, bool is_update, const TradeOffs& trade_offs) {
  if (is_update) {
    return spec.accesses.front().item;
  }
  if (!trade_offs.moves_frames_to_items) {
    return find_commutative_target(spec);
  }
  const auto write = std::ranges::find_if(
      spec.accesses, [](const abi::Access& access) { return is_write(access.mode) && !is_shared_item(access.item); });
  return write == spec.accesses.end() ? std::nullopt : std::optional(write->item);
}

void export_keyed_frame(const Frame& frame, std::vector<Message>& payloads) {
  const FrameSpec& spec = frame.header.spec;
  const size_t spec_bytes = spec.arguments.size() + spec.accesses.size() * sizeof(abi::Access);
  if (const size_t token_count = frame.slots.size() - frame.empty_slot_count;
      token_count > 1 && token_count * spec_bytes > kMaxRepeatedSpecBytes) {
    payloads.push_back(encode(AnchorPayload(ReadyFrame{frame.header, {frame.slots.begin(), frame.slots.end()}})));
    return;
  }
  for (uint32_t index = 0; index < frame.slots.size(); ++index) {
    if (frame.slots[index].depth > 0) {
      payloads.push_back(encode(AnchorPayload(KeyedSlotToken{frame.header.key, spec, index, frame.slots[index]})));
    }
  }
}

}  // namespace

FrameGraph::FrameGraph(MemoryServices& services, AttemptLink& link, const std::string& key_prefix,
                       const RecordMap& records, std::function<void()> on_ready)
    : platform_(services.platform),
      link_(link),
      on_ready_(std::move(on_ready)),
      frames_(link.get_shard(), key_prefix + 'f', records),
      anchors_(link.get_shard(), key_prefix + 'a', records),
      items_(services, link.get_shard(), *this, key_prefix + kItemKeyByte, records),
      reclaimer_(platform_, items_, anchors_, ElementRanges(link.get_shard(), key_prefix + 'r', records)),
      read_router_(services.membership, link) {
  for (Frame* frame : frames_.list_frames()) {
    if (frame->header.kind == FrameKind::kKeyed) {
      anchors_.add_live_frame(frame->header.anchor);
    }
    if (frame->empty_slot_count == 0) {
      frame->ready_time = frame->header.kind == FrameKind::kKeyed ? last_ready_time_ : TimePoint();
      ready_queue_.push_frame(*frame);
      count_ready_frame(*frame, 1);
    } else if (frame->header.kind == FrameKind::kKeyed) {
      anchors_.add_waiting_frame(frame->header.anchor, frame->header.id);
    }
  }
}

void FrameGraph::handle_message(ShardId sender, AttemptMessage message) {
  std::visit(
      Overloaded{[&](ItemMessage& content) { handle_item_message(sender, std::move(content)); },
                 [&](ProducerPause& pause) { link_.get_backlog_throttle().start_pause(Duration(pause.duration_ns)); },
                 [&](std::vector<ItemUse>& uses) { affinity_.record_uses(sender, uses); },
                 [&](SlotToken& token) { accept_token(std::move(token)); },
                 [&](std::vector<SlotToken>& tokens) {
                   for (SlotToken& token : tokens) {
                     accept_token(std::move(token));
                   }
                 },
                 [&](std::vector<ReadyFrame>& frames) {
                   for (ReadyFrame& frame : frames) {
                     if (frame.header.kind == FrameKind::kKeyed) {
                       link_.get_backlog_throttle().exempt_frame(frame.header.id);
                     }
                     add_frame(std::move(frame.header), std::move(frame.slots));
                   }
                 }},
      message);
  place_homed_frames();
}

void FrameGraph::handle_preview(const AttemptMessage& message) {
  const auto* addressed = std::get_if<OwnerMessage>(std::get_if<ItemMessage>(&message));
  const auto* encoded = addressed != nullptr ? std::get_if<Message>(&addressed->content) : nullptr;
  if (encoded == nullptr || !items_.is_owned(addressed->item)) {
    return;
  }
  auto payload = decode<AnchorPayload>(*encoded);
  if (auto* token = std::get_if<KeyedSlotToken>(&payload)) {
    add_preview(addressed->item, std::move(*token));
  }
}

bool FrameGraph::add_preview(const ItemId& anchor, KeyedSlotToken token) {
  const FrameId id = make_keyed_frame_id(anchor, token.spec.microthread, token.key);
  const Frame* frame = frames_.find_frame(id);
  const uint32_t empty_slot_count = frame != nullptr ? frame->empty_slot_count : token.spec.slot_count;
  // A token can have two previews, and the saved token can overtake one that has not used its channel.
  const bool is_late = frame != nullptr
                           ? token.slot_index >= frame->slots.size() || frame->slots[token.slot_index].depth > 0
                           : anchors_.has_fired(anchor, token.spec.microthread, token.key);
  if (is_late ||
      !previews_.add_token({id, std::move(token.spec), 0, FrameKind::kKeyed, anchor, token.key}, empty_slot_count,
                           token.slot_index, std::move(token.slot.value), platform_.loop.get_time())) {
    return false;
  }
  on_ready_();
  return true;
}

void FrameGraph::preview_tokens(const ItemId& anchor, std::span<const KeyedToken> tokens) {
  if (ready_frame_count_ > 0) {
    return;
  }
  bool has_local_receiver = false;
  bool is_awaited = false;
  for (const KeyedToken& token : tokens) {
    if (items_.is_owned(token.anchor)) {
      has_local_receiver = has_local_receiver || token.anchor != anchor;
      is_awaited = add_preview(token.anchor, {token.key, token.spec, token.slot_index, {1, token.value}}) || is_awaited;
    }
  }
  // If the receivers here lack other tokens too, so do those of other shards.
  if (has_local_receiver && !is_awaited) {
    return;
  }
  std::map<ShardId, std::vector<Message>> messages;
  for (const KeyedToken& token : tokens) {
    if (token.anchor.directory_shard > kCatalogShardCount && !items_.is_owned(token.anchor)) {
      const AnchorPayload payload = KeyedSlotToken{token.key, token.spec, token.slot_index, {1, token.value}};
      const OwnerMessage message{
          .item = token.anchor, .origin = link_.get_shard().get_id(), .content = encode(payload)};
      messages[items_.get_probable_owner(token.anchor)].push_back(
          encode_shard_message(AttemptEnvelope{link_.get_id(), std::nullopt, ItemMessage(message)}));
    }
  }
  for (const auto& [receiver, previews] : messages) {
    link_.get_shard().send_previews(receiver, previews);
    platform_.reach_fault_point("speculation.tokens_previewed");
  }
}

const FrameHeader* FrameGraph::find_previewed_header(const FrameId& id) {
  const FrameHeader* header = previews_.find_header(id);
  return header != nullptr && items_.is_owned(header->anchor) &&
                 !anchors_.has_fired(header->anchor, header->spec.microthread, header->key)
             ? header
             : nullptr;
}

void FrameGraph::handle_item_message(ShardId sender, ItemMessage message) {
  const auto limit = static_cast<int64_t>(platform_.limits->max_backlog_frame_count);
  const auto* payload = std::get_if<OwnerMessage>(&message);
  // With no ready frame here, the backlog may be waiting for the producer. But a site that may not run frames passes
  // its ready ones on at once.
  if (std::ssize(frames_) > limit && (ready_frame_count_ > 0 || !link_.may_run_locally()) && payload != nullptr &&
      std::holds_alternative<Message>(payload->content) && payload->origin != link_.get_shard().get_id()) {
    const int64_t excess_count =
        std::max<int64_t>(ready_update_count_, anchors_.get_frame_count(payload->item)) - limit;
    if (const auto pause =
            excess_count > 0 ? link_.get_backlog_throttle().plan_pause(payload->origin, excess_count) : std::nullopt) {
      link_.send_to_peer(payload->origin, ProducerPause{pause->count()});
      platform_.reach_fault_point("attempt.producer_paused");
    }
  }
  ledger_.record_item_message(message, items_);
  items_.handle_message(sender, std::move(message));
}

Frame* FrameGraph::insert_frame(FrameHeader header) {
  Frame* frame = frames_.insert_frame(std::move(header));
  if (frame != nullptr && frame->header.kind == FrameKind::kKeyed) {
    anchors_.add_live_frame(frame->header.anchor);
  }
  return frame;
}

void FrameGraph::erase_frame(Frame& frame) {
  link_.get_backlog_throttle().record_frame_removal(frame.header.id);
  if (frame.header.kind == FrameKind::kKeyed) {
    anchors_.remove_live_frame(frame.header.anchor);
    reclaimer_.add_candidate(frame.header.anchor);
  }
  if (frame.empty_slot_count == 0) {
    count_ready_frame(frame, -1);
  }
  frames_.erase_frame(frame);
}

void FrameGraph::count_ready_frame(const Frame& frame, int64_t sign) {
  ready_frame_count_ += sign;
  token_batcher_.count_ready_frame(frame, sign);
  items_.set_idle(ready_frame_count_ == 0);
  ready_update_count_ += frame.header.kind == FrameKind::kUpdate ? sign : 0;
}

void FrameGraph::record_anchor_run(const ItemId& anchor, const AnchorRun& run) {
  ++frames_since_remote_token_;
  placement_.record_run(anchor, run, is_coupled());
}

void FrameGraph::record_keyed_task(const Frame& frame, const TaskResult& result) {
  const uint64_t call_count = result.get_call_count();
  platform_.trace.add_count("keyed_frame_count", call_count);
  platform_.trace.add_time("keyed_frame_latency_ns", (platform_.loop.get_time() - frame.ready_time) * call_count);
  affinity_.forget_writes(result.writes);
}

FrameGraph::Sender FrameGraph::describe_sender(const Frame& frame) const {
  const FrameHeader& header = frame.header;
  const bool is_resident = header.kind == FrameKind::kKeyed && placement_.is_resident(header.anchor);
  return {frame.depth, header.spec.microthread, header.pool_interval,
          is_resident ? std::optional(header.anchor.low) : std::nullopt};
}

void FrameGraph::complete_frame(Frame& frame, TaskResult& result) {
  const Sender sender = describe_sender(frame);
  if (frame.header.kind == FrameKind::kKeyed) {
    absl::InlinedVector<KeyedTokenSize, 16> token_sizes;
    for (const KeyedToken& token : result.keyed_tokens) {
      token_sizes.push_back({token.anchor, token.value.size()});
    }
    record_keyed_task(frame, result);
    record_anchor_run(frame.header.anchor,
                      {1, Duration(result.run_time_ns), result.anchor, result.useful_thread_count, token_sizes});
  }
  if (ready_frame_count_ == 1 && frame.header.kind == FrameKind::kContinuation && !frame.slots.empty() &&
      !result.frames.empty()) {
    last_round_ = {last_round_.end_time, platform_.loop.get_time(), std::exchange(fused_time_, {})};
  }
  fused_time_ += Duration(result.is_fused() ? result.run_time_ns : 0);
  ready_queue_.record_task(sender.microthread, result);
  link_.get_backlog_throttle().record_run_time(Duration(result.run_time_ns));
  erase_frame(frame);
  add_effects(sender, result);
}

void FrameGraph::add_effects(const Sender& sender, TaskResult& result) {
  const auto& [sender_depth, microthread, pool_interval, resident_collection] = sender;
  const uint64_t depth = sender_depth + 1;
  IntervalDivider intervals(pool_interval, result.frames);
  // Spawned frames run newest first, so reversing them makes one site run them in program order.
  for (auto created = result.frames.rbegin(); created != result.frames.rend(); ++created) {
    FrameHeader header{created->id, std::move(created->spec), depth + created->origin.depth_offset};
    NEAP_DEFECT_FALSIFIES("wrong_arguments", header.spec.arguments);
    header.initial_depth -= is_bundle(header.spec) ? 1 : 0;  // Its contents are one deeper.
    header.pool_interval = header.spec.slot_count == 0 ? intervals.take_last_interval() : PoolInterval();
    const std::optional<ItemId> anchor = select_anchor(header.spec, created->is_update, platform_.trade_offs);
    if (anchor) {
      header.kind = FrameKind::kUpdate;
      header.anchor = *anchor;
    }
    if (anchor && !is_shared_item(*anchor) && header.spec.slot_count == 0) {
      send_to_anchor(*anchor, ReadyFrame{std::move(header)});
    } else {
      add_frame(std::move(header), {});
    }
  }
  // Consecutive small tokens for one shard share a message.
  ShardId receiver = kNoShard;
  std::vector<SlotToken> pending_tokens;
  const auto send_pending_tokens = [&] {
    if (!pending_tokens.empty()) {
      link_.send_to_peer(receiver, std::exchange(pending_tokens, {}));
    }
  };
  for (Token& token : result.tokens) {
    const SlotId& slot = token.slot;
    SlotToken message{{slot.frame_high, slot.frame_low},
                      slot.index,
                      {depth + token.origin.depth_offset, std::move(token.value)},
                      result.is_fused() ? token.origin.microthread : microthread};
    if (const ShardId shard = link_.resolve_shard(slot.shard);
        shard == link_.get_shard().get_id() || shard <= kCatalogShardCount) {
      accept_token(std::move(message));
    } else if (result.tokens.size() == 1 || message.slot.value.size() >= kMinAttachmentBytes) {
      link_.send_to_peer(shard, std::move(message));
    } else {
      if (shard != receiver || pending_tokens.size() == kMaxTokensPerMessage) {
        send_pending_tokens();
      }
      receiver = shard;
      pending_tokens.push_back(std::move(message));
    }
  }
  send_pending_tokens();
  for (KeyedToken& token : result.keyed_tokens) {
    const ShardId neighbour_shard = token.anchor.low == resident_collection ? link_.get_shard().get_id() : kNoShard;
    const uint64_t message_count = link_.get_uncollected_message_count();
    const bool is_for_other_microthread = token.spec.microthread != microthread;
    send_to_anchor(
        token.anchor,
        KeyedSlotToken{
            token.key, std::move(token.spec), token.slot_index, {depth, std::move(token.value)}, neighbour_shard});
    if (link_.get_uncollected_message_count() > message_count) {
      token_batcher_.add_token(sender_depth, platform_.loop.get_time());
      if (is_for_other_microthread) {
        token_batcher_.mark_reduction();
      }
    }
  }
  place_homed_frames();
}

void FrameGraph::report_item_uses(const Frame& frame, std::vector<ItemUse> uses) {
  home_transfer_time_ = {};
  for (const ItemUse& use : uses) {
    home_transfer_time_ +=
        platform_.estimate_transfer_time(frame.is_at_home && !is_shared_item(use.item) ? use.byte_count : 0);
  }
  if (uses.empty()) {
    return;
  }
  const ShardId local_shard = link_.get_shard().get_id();
  affinity_.record_uses(local_shard, uses);
  if (const ShardId creator = link_.resolve_shard(static_cast<ShardId>(frame.header.key));
      creator != local_shard && link_.may_run_in(creator)) {
    link_.send_to_peer(creator, std::move(uses));
  }
}

bool FrameGraph::find_home(Frame& frame) {
  const FrameHeader& header = frame.header;
  if (header.kind != FrameKind::kContinuation || header.key != 0 || header.spec.accesses.empty() ||
      is_bundle(header.spec)) {
    return false;
  }
  const ShardId home = affinity_.take_home(header.spec.accesses);
  if (home == kNoShard || !link_.may_run_in(home)) {
    return false;
  }
  homed_frames_[home].push_back(&frame);
  return true;
}

void FrameGraph::place_homed_frames() {
  if (homed_frames_.empty()) {
    return;
  }
  const auto shares = std::exchange(homed_frames_, {});
  last_homing_time_ = shares.size() > 1 ? platform_.loop.get_time() : last_homing_time_;
  for (const auto& [home, frames] : shares) {
    if (home != link_.get_shard().get_id()) {
      for (Frame* frame : frames) {
        frame->header.pool_interval = {.is_placed = true};
      }
      send_frames(home, frames);
      platform_.reach_fault_point("affinity.frames_sent");
      continue;
    }
    for (Frame* frame : frames) {
      // If all of the items are here, the frames have yet to spread like any others.
      frame->is_at_home = shares.size() > 1;
      frame->header.pool_interval = frame->is_at_home ? PoolInterval() : frame->header.pool_interval;
      ready_queue_.push_frame(*frame);
    }
    on_ready_();
  }
}

Duration FrameGraph::compute_token_delay(Duration frame_time, uint32_t worker_count) const {
  return link_.get_uncollected_message_count() == token_batcher_.get_token_count()
             ? token_batcher_.compute_delay(platform_.loop.get_time(), ready_frame_count_, frame_time, worker_count)
             : Duration();
}

void FrameGraph::send_to_anchor(const ItemId& anchor, AnchorPayload payload) {
  if (anchor.directory_shard <= kCatalogShardCount) {
    handle_undeliverable_payload(anchor, encode(payload));
  } else if (items_.is_owned(anchor)) {
    accept_payload(anchor, std::move(payload));
  } else {
    frames_since_remote_token_ = 0;
    items_.send_to_owner(anchor, encode(payload));
  }
}

void FrameGraph::handle_payload(const ItemId& item, const Message& payload) {
  accept_payload(item, decode<AnchorPayload>(payload));
}

void FrameGraph::accept_payload(const ItemId& anchor, AnchorPayload payload) {
  std::visit(Overloaded{[&](KeyedSlotToken& token) { accept_keyed_token(anchor, std::move(token)); },
                        [&](ReadyFrame& frame) {
                          frame.header.kind == FrameKind::kKeyed
                              ? merge_keyed_frame(anchor, std::move(frame))
                              : add_frame(std::move(frame.header), std::move(frame.slots));
                        }},
             payload);
}

void FrameGraph::merge_keyed_frame(const ItemId& anchor, ReadyFrame moved) {
  bool is_spec_checked = false;
  for (uint32_t index = 0; index < moved.slots.size() && !link_.has_failed(); ++index) {
    SlotValue& slot = moved.slots[index];
    if (slot.depth == 0) {
      continue;
    }
    Frame* frame = frames_.find_frame(moved.header.id);
    is_spec_checked = frame != nullptr && (is_spec_checked || frame->header.spec == moved.header.spec);
    is_spec_checked ? fill_slot(*frame, index, std::move(slot))
                    : accept_keyed_token(anchor, {moved.header.key, moved.header.spec, index, std::move(slot)});
  }
}

void FrameGraph::handle_undeliverable_payload(const ItemId& item, const Message& payload) {
  const auto content = decode<AnchorPayload>(payload);
  const auto* frame = std::get_if<ReadyFrame>(&content);
  const FrameSpec& spec = frame != nullptr ? frame->header.spec : std::get<KeyedSlotToken>(content).spec;
  link_.fail_program(fmt::format(
      "a frame of {} {} {}, which has been freed or was never created", link_.get_microthread_name(spec.microthread),
      frame != nullptr && frame->header.kind == FrameKind::kFree ? "frees" : "is anchored on", describe_item(item)));
}

void FrameGraph::add_frame(FrameHeader header, std::vector<SlotValue> slots) {
  Frame* frame = insert_frame(std::move(header));
  if (frame == nullptr) {
    link_.fail_program("two frames have the same id: a microthread has overwritten its worker's memory");
    return;
  }
  for (uint32_t index = 0; index < slots.size(); ++index) {
    frames_.fill_slot(*frame, index, std::move(slots[index]));
  }
  if (frame->empty_slot_count == 0) {
    mark_ready(*frame);
  }
}

void FrameGraph::accept_token(SlotToken token) {
  Frame* frame = frames_.find_frame(token.frame);
  if (frame == nullptr || token.slot_index >= frame->slots.size()) {
    link_.fail_program(fmt::format("{} sends to a slot that is already filled or does not exist",
                                   link_.get_microthread_name(token.sender_microthread)));
  } else {
    fill_slot(*frame, token.slot_index, std::move(token.slot));
  }
}

void FrameGraph::accept_keyed_token(const ItemId& anchor, KeyedSlotToken token) {
  const FrameId id = make_keyed_frame_id(anchor, token.spec.microthread, token.key);
  Frame* frame = frames_.find_frame(id);
  if (frame == nullptr) {
    if (reclaimer_.is_reclaimed(anchor)) {
      items_.get_item(anchor);  // Restores the fired keys.
    }
    FrameHeader header{id, std::move(token.spec), 0, FrameKind::kKeyed, anchor, token.key};
    if (anchors_.has_fired(anchor, header.spec.microthread, token.key)) {
      link_.fail_program(fmt::format("{} gets a token after it has fired", describe_frame(header)));
      return;
    }
    if (anchors_.count_key_ranges(anchor) >= platform_.limits->max_key_range_count) {
      link_.fail_program(fmt::format("{} exceeds the limit of {} runs of consecutive keys on one anchor",
                                     describe_frame(header), platform_.limits->max_key_range_count));
      return;
    }
    frame = insert_frame(std::move(header));
    anchors_.add_waiting_frame(anchor, id);
  } else if (frame->header.spec != token.spec) {
    if (!frame->header.spec.arguments.is_intact() || !token.spec.arguments.is_intact()) {
      return repair_value(link_, "the arguments of " + link_.get_microthread_name(token.spec.microthread));
    }
    link_.fail_program(fmt::format("the tokens for {} disagree on its slot count, arguments or accesses",
                                   describe_frame(frame->header)));
    return;
  }
  AnchorPlacement::record_received_token(*frame, token);
  fill_slot(*frame, token.slot_index, std::move(token.slot));
}

void FrameGraph::fill_slot(Frame& frame, uint32_t slot_index, SlotValue slot) {
  const FrameHeader& header = frame.header;
  if (frame.slots[slot_index].depth > 0) {
    link_.fail_program(fmt::format("slot {} of {} is already filled", slot_index, describe_frame(header)));
    return;
  }
  if (frame.byte_count + slot.value.size() > abi::kMaxValueBytes) {
    link_.fail_program(fmt::format("the arguments and tokens of {} exceed {} bytes: pass items instead",
                                   describe_frame(header), abi::kMaxValueBytes));
    return;
  }
  if (NEAP_HAS_DEFECT("lost_token")) {
    return;
  }
  NEAP_DEFECT_FALSIFIES("wrong_token", slot.value);
  frames_.fill_slot(frame, slot_index, std::move(slot));
  if (frame.empty_slot_count == 0 && frame.slots.size() > 1 && NEAP_HAS_DEFECT("swapped_slots")) {
    std::swap(frame.slots[0], frame.slots[1]);
  }
  if (header.kind == FrameKind::kKeyed) {
    previews_.remove_token(frame, slot_index);
    if (previews_.queue_if_complete(header.id, frame.empty_slot_count)) {
      on_ready_();
    }
  }
  if (frame.empty_slot_count == 0) {
    if (header.kind == FrameKind::kKeyed) {
      anchors_.mark_fired(header.anchor, header.id, header.spec.microthread, header.key);
    }
    mark_ready(frame);
  }
}

void FrameGraph::mark_ready(Frame& frame) {
  if (frame.header.kind == FrameKind::kKeyed) {
    placement_.place_frame(frame);
  }
  frame.ready_time = last_ready_time_ = platform_.loop.get_time();
  count_ready_frame(frame, 1);
  PoolInterval& interval = frame.header.pool_interval;
  frame.is_at_home = interval.length == 0 && std::exchange(interval.is_placed, false);
  last_homing_time_ = frame.is_at_home ? frame.ready_time : last_homing_time_;
  if (frame.header.kind == FrameKind::kKeyed && is_anchor_held(frame.header.anchor)) {
    held_frames_.at(frame.header.anchor).push_back(&frame);
  } else if (!find_home(frame)) {
    ready_queue_.push_frame(frame);
    on_ready_();
  }
}

void FrameGraph::send_free(const Frame& frame, const ItemId& item) {
  const FrameHeader& parent = frame.header;
  // The depth rule identifies a frame by the low word of its id, and `frame` may have read the item.
  const FrameId id{make_keyed_frame_id(item, 0, parent.id.high).high, parent.id.low};
  send_to_anchor(item, ReadyFrame{{id, {.microthread = parent.spec.microthread}, frame.depth, FrameKind::kFree, item}});
  platform_.reach_fault_point("free.sent");
}

bool FrameGraph::forward_update(Frame& frame) {
  const ItemId anchor = frame.header.anchor;
  if (frame.header.kind != FrameKind::kUpdate || is_shared_item(anchor) || items_.is_owned(anchor)) {
    return false;
  }
  ReadyFrame update{frame.header, std::move(frame.slots)};
  erase_frame(frame);
  send_to_anchor(anchor, std::move(update));
  return true;
}

bool FrameGraph::forward_reader(Frame& frame) {
  const ShardId home = frame.header.kind == FrameKind::kContinuation && !frame.is_at_home
                           ? read_router_.route_frame(frame.header.spec)
                           : kNoShard;
  if (home != kNoShard) {
    frame.is_at_home = true;
    send_frames(home, std::array{&frame});
    platform_.reach_fault_point("read.routed");
  }
  return home != kNoShard;
}

void FrameGraph::prefetch_reads(const ItemId& anchor, size_t frame_count) {
  if (platform_.is_under_memory_pressure()) {
    return;
  }
  ready_queue_.visit_keyed_frames(anchor.low, [&](const Frame& frame) {
    if (frame_count-- == 0) {
      return false;
    }
    for (const abi::Access& access : frame.header.spec.accesses) {
      if (access == abi::Access{access.item} && !is_shared_item(access.item) &&
          access.item.directory_shard > kCatalogShardCount && !items_.is_owned(access.item)) {
        items_.request_permission(items_.get_item(access.item), Permission::kRead);
      }
    }
    return true;
  });
}

void FrameGraph::convert_to_update(Frame& frame, const abi::Access& write) {
  ReadyFrame update{frame.header, std::move(frame.slots)};
  erase_frame(frame);
  update.header.kind = FrameKind::kUpdate;
  update.header.anchor = write.item;
  update.header.spec.accesses.push_back(write);
  send_to_anchor(write.item, std::move(update));
  platform_.reach_fault_point("update.converted");
}

std::vector<Frame*> FrameGraph::take_update_share(ItemSpace& shared_items) {
  return ready_queue_.get_updates().take_share(platform_, [&](const ItemId& id) {
    if (is_shared_item(id)) {
      return !shared_items.is_owned(id) || !shared_items.get_contention().is_contended(id, 0);
    }
    const Item* item = items_.find_item(id);
    return items_.is_owned(id) && (item == nullptr || (!item->is_write_pinned && item->waits.empty()));
  });
}

void FrameGraph::send_frames(ShardId receiver, std::span<Frame* const> frames) {
  std::vector<ReadyFrame> batch;
  size_t byte_count = 0;
  for (Frame* frame : frames) {
    if (byte_count >= kFrameMessageBytes) {
      link_.send_to_peer(receiver, std::exchange(batch, {}));
      byte_count = 0;
    }
    byte_count += estimate_message_bytes(*frame);
    if (frame->is_at_home && hash_shared_reads(frame->header.spec) != 0) {
      frame->header.pool_interval = {.is_placed = true};  // A thief would otherwise send it back.
    }
    FrameHeader& header = batch.emplace_back(ReadyFrame{frame->header, std::move(frame->slots)}).header;
    erase_frame(*frame);
    for (const abi::Access& access : header.spec.accesses) {
      if (is_write(access.mode) && !is_shared_item(access.item)) {
        items_.offer_ownership(access.item, receiver);
      } else if (access == abi::Access{access.item} && header.kind == FrameKind::kContinuation &&
                 header.pool_interval.is_placed && !is_bundle(header.spec)) {
        items_.offer_copy(access.item, receiver);
      }
    }
    if (header.kind == FrameKind::kUpdate && items_.is_owned(header.anchor)) {
      header.kind = FrameKind::kContinuation;  // Its item cannot move yet, so an update would come straight back.
    }
    if (header.kind == FrameKind::kContinuation && header.key == 0) {
      header.key = link_.get_shard().get_id();
    }
  }
  link_.send_to_peer(receiver, std::move(batch));
  platform_.reach_fault_point("steal.sent");
}

void FrameGraph::send_anchors(ShardId receiver, std::span<const ItemId> anchors) {
  // Each ready frame follows its own anchor, so the thief starts while the other anchors are still in transit.
  for (Frame* frame : ready_queue_.take_keyed_frames(anchors)) {
    items_.offer_ownership(frame->header.anchor, receiver);
    send_frames(receiver, std::span(&frame, 1));
  }
  for (const ItemId& anchor : anchors) {
    items_.offer_ownership(anchor, receiver);
  }
}

void FrameGraph::release_anchor(const ItemId& anchor) {
  if (const auto held = held_frames_.extract(anchor)) {
    for (Frame* frame : held.mapped()) {
      ready_queue_.push_frame(*frame);
    }
    on_ready_();
  }
}

void FrameGraph::send_item_message(ShardId receiver, ItemMessage message) {
  link_.send_to_peer(receiver, std::move(message));
}

Message FrameGraph::export_attachment(const ItemId& item, std::vector<Message>& payloads) {
  AnchorTable::Anchor anchor = anchors_.take_anchor(item);
  for (const FrameId& id : anchor.waiting_frames) {
    Frame& frame = *frames_.find_frame(id);
    export_keyed_frame(frame, payloads);
    erase_frame(frame);
  }
  if (frames_.size() <= platform_.limits->max_backlog_frame_count) {
    link_.get_backlog_throttle().end_exemption();
  }
  return encode(placement_.export_anchor(item, std::move(anchor)));
}

void FrameGraph::import_attachment(const ItemId& item, const Message& attachment) {
  placement_.import_anchor(item, decode<MovedAnchor>(attachment));
}

void FrameGraph::handle_race(const ItemId& item, const Race& race) {
  link_.fail_program(describe_race(race, item, link_.get_info().microthread_names));
}

void FrameGraph::handle_delta_overflow(const ItemId& item) {
  link_.fail_program(describe_item(item) + " has too many separate range writes since its last read");
}

std::string FrameGraph::describe_frame(const FrameHeader& header) const {
  const std::string name = link_.get_microthread_name(header.spec.microthread);
  return header.kind == FrameKind::kKeyed
             ? fmt::format("the frame of {} with key {} on {}", name, header.key, describe_item(header.anchor))
             : fmt::format("a frame of {}", name);
}

void FrameGraph::describe_waiting_frames(std::vector<std::string>& lines) {
  size_t described_count = 0;
  for (const Frame* frame : frames_.list_frames()) {
    if (frame->empty_slot_count > 0 && described_count++ < kMaxDescribedFrameCount) {
      const auto first_empty = std::ranges::find(frame->slots, 0U, &SlotValue::depth) - frame->slots.begin();
      lines.push_back(fmt::format("{} waits for slot {} ({} of {} slots are empty)", describe_frame(frame->header),
                                  first_empty, frame->empty_slot_count, frame->slots.size()));
    }
  }
}

void FrameGraph::collect_changes(std::vector<Mutation>& mutations) {
  token_batcher_.clear_tokens();
  frames_.collect_changes(mutations);
  anchors_.collect_changes(mutations);
  items_.collect_changes(mutations);
  reclaimer_.collect_changes(mutations);
}

}  // namespace neap
