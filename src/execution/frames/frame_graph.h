#pragma once

#include <functional>

#include "execution/attempt_link.h"
#include "execution/frames/anchor_placement.h"
#include "execution/frames/anchor_table.h"
#include "execution/frames/dataflow_ledger.h"
#include "execution/frames/element_reclaimer.h"
#include "execution/frames/frame_table.h"
#include "execution/frames/item_affinity.h"
#include "execution/frames/read_router.h"
#include "execution/frames/ready_queue.h"
#include "execution/frames/token_batcher.h"
#include "execution/frames/token_previews.h"
#include "memory/item_space.h"

namespace neap {

/// The replicated state of one attempt in one shard: frames, the tokens that fill them, and private items.
///
/// A token for a continuation frame goes straight to the shard in its slot id, since such a frame moves only once it is
/// ready. A token for a keyed frame goes to the owner of the anchor. When an anchor moves, its fired keys go with it,
/// and its waiting frames follow as tokens.
class FrameGraph : private ItemSpaceHost {
 public:
  /// Follows the attempt's key prefix.
  static constexpr char kItemKeyByte = 'i';

  /// The time between two barriers: joins that run as the only ready frame here, and create frames.
  struct Round {
    TimePoint begin_time = TimePoint::min();
    TimePoint end_time = TimePoint::min();
    Duration fused_time{};  ///< The run time of the fused tasks here.
  };

  /// `on_ready` is called whenever a frame enters the ready queue or becomes fit for speculation, except during
  /// construction.
  FrameGraph(MemoryServices& services, AttemptLink& link, const std::string& key_prefix, const RecordMap& records,
             std::function<void()> on_ready);

  void handle_message(ShardId sender, AttemptMessage message);
  /// Notes a message that its sender has not saved yet; see speculator.h.
  void handle_preview(const AttemptMessage& message);
  /// Previews the tokens of a speculative task on `anchor`, if nothing else of the attempt can run here without them.
  void preview_tokens(const ItemId& anchor, std::span<const KeyedToken> tokens);
  /// Returns the header of a keyed frame that only previews have reached, or null.
  const FrameHeader* find_previewed_header(const FrameId& id);
  /// Replaces `frame`, which has run, by the frames and tokens of its result.
  void complete_frame(Frame& frame, TaskResult& result);
  // The parts of complete_frame() for a task that fuses keyed frames; see keyed_fusion_commit.h.
  void record_anchor_run(const ItemId& anchor, const AnchorRun& run);
  void record_keyed_task(const Frame& frame, const TaskResult& result);
  /// `frame` need not be in the graph.
  void add_effects(const Frame& frame, TaskResult& result) { add_effects(describe_sender(frame), result); }
  /// Tells the creator of `frame`, a continuation frame that is about to complete, that `uses` are here.
  void report_item_uses(const Frame& frame, std::vector<ItemUse> uses);
  /// Removes `frame` with no effects.
  void erase_frame(Frame& frame);
  /// Has the owner of `item` free it as an access of `frame`. A deeper access that comes first fails the depth rule.
  void send_free(const Frame& frame, const ItemId& item);
  /// Sends an update on if its item has moved away, and returns whether it did.
  bool forward_update(Frame& frame);
  /// Sends a frame that was taken from the ready queue to the home of its large read, and returns whether it did.
  bool forward_reader(Frame& frame);
  /// Requests the copies of private items that the next `frame_count` ready frames of the collection of `anchor` lack.
  void prefetch_reads(const ItemId& anchor, size_t frame_count);
  /// Turns a continuation frame into an update that declares `write`, and sends it to the owner of that item.
  void convert_to_update(Frame& frame, const abi::Access& write);
  /// Takes from the ready queue the updates of up to half of the items that have any, for send_frames(). Those of
  /// a contended item of `shared_items` stay.
  std::vector<Frame*> take_update_share(ItemSpace& shared_items);
  /// Moves frames that were taken from the ready queue to `receiver`, after the items that they write.
  void send_frames(ShardId receiver, std::span<Frame* const> frames);
  /// Moves anchors to `receiver`, with their waiting and their ready frames.
  void send_anchors(ShardId receiver, std::span<const ItemId> anchors);
  /// Keeps the frames of `anchor`, of which none runs, out of the ready queue until release_anchor().
  void hold_anchor(const ItemId& anchor) {
    held_frames_[anchor] = ready_queue_.take_keyed_frames(std::span(&anchor, 1));
  }
  void release_anchor(const ItemId& anchor);
  bool is_anchor_held(const ItemId& anchor) const { return held_frames_.contains(anchor); }
  bool has_held_frames() const {
    return std::ranges::any_of(held_frames_, [](const auto& entry) { return !entry.second.empty(); });
  }

  ItemSpace& get_items() { return items_; }
  ReadRouter& get_read_router() { return read_router_; }
  DataflowLedger& get_ledger() { return ledger_; }
  ReadyQueue& get_ready_queue() { return ready_queue_; }
  TokenPreviews& get_previews() { return previews_; }
  Frame* find_frame(const FrameId& id) { return frames_.find_frame(id); }
  AnchorTable& get_anchors() { return anchors_; }
  const AnchorTable& get_anchors() const { return anchors_; }
  AnchorPlacement& get_placement() { return placement_; }
  /// Returns whether keyed frames have sent tokens to other shards in the last two rounds.
  bool is_coupled() const { return frames_since_remote_token_ < 2 * anchors_.get_live_count(); }
  /// Returns how much longer the attempt's messages should wait for a batch: 0 unless all are keyed tokens.
  Duration compute_token_delay(Duration frame_time, uint32_t worker_count) const;
  /// See TokenBatcher::are_tokens_urgent().
  bool has_urgent_tokens(Duration frame_time, uint32_t worker_count, Duration save_time) const {
    return token_batcher_.are_tokens_urgent(ready_frame_count_, anchors_.get_live_count(), frame_time, worker_count,
                                            save_time);
  }
  TimePoint get_last_ready_time() const { return last_ready_time_; }
  /// Returns when a frame was last placed here for its items.
  TimePoint get_last_homing_time() const { return last_homing_time_; }
  /// If the last continuation frame that ran here was such a frame, returns how long its items take to cross a link.
  Duration get_home_transfer_time() const { return home_transfer_time_; }
  const Round& get_last_round() const { return last_round_; }
  size_t get_frame_count() const { return frames_.size(); }
  /// Appends a line for each of the shallowest frames with an empty slot.
  void describe_waiting_frames(std::vector<std::string>& lines);

  void collect_changes(std::vector<Mutation>& mutations);

 private:
  /// What the effects of a frame inherit from it.
  struct Sender {
    uint64_t depth = 0;
    uint32_t microthread = 0;
    PoolInterval pool_interval;
    std::optional<uint64_t> resident_collection;
  };

  void send_item_message(ShardId receiver, ItemMessage message) override;
  ShardId find_directory(const ItemId& item) const override {
    return link_.resolve_shard(link_.get_info().directory.find_shard(item));
  }
  void handle_payload(const ItemId& item, const Message& payload) override;
  void handle_undeliverable_payload(const ItemId& item, const Message& payload) override;
  Message export_attachment(const ItemId& item, std::vector<Message>& payloads) override;
  void import_attachment(const ItemId& item, const Message& attachment) override;
  bool has_frames(const ItemId& item) const override { return anchors_.get_frame_count(item) > 0; }
  void handle_absent_element(const ItemId& element) override { reclaimer_.add_candidate(element); }
  std::optional<AbsentElement> restore_element(const ItemId& element) override {
    return reclaimer_.restore_element(element);
  }
  void handle_value_change(Item& item, const std::optional<Buffer>& previous_body) override {
    ledger_.record_value_change(item, previous_body);
  }
  void handle_merge(const Item& item, const Buffer& merged_body, AccessMode mode) override {
    ledger_.record_merge(item, merged_body, mode);
  }
  void handle_service_end() override { reclaimer_.reclaim_candidates(); }
  void handle_race(const ItemId& item, const Race& race) override;
  void handle_delta_overflow(const ItemId& item) override;

  Sender describe_sender(const Frame& frame) const;
  void add_effects(const Sender& sender, TaskResult& result);
  Frame* insert_frame(FrameHeader header);
  void send_to_anchor(const ItemId& anchor, AnchorPayload payload);
  void accept_payload(const ItemId& anchor, AnchorPayload payload);
  /// Returns whether the frame has become fit for speculation.
  bool add_preview(const ItemId& anchor, KeyedSlotToken token);
  void add_frame(FrameHeader header, std::vector<SlotValue> slots);
  void accept_token(SlotToken token);
  void accept_keyed_token(const ItemId& anchor, KeyedSlotToken token);
  /// Accepts the filled slots of a waiting frame. Other tokens for it may have arrived first.
  void merge_keyed_frame(const ItemId& anchor, ReadyFrame moved);
  void fill_slot(Frame& frame, uint32_t slot_index, SlotValue slot);
  void mark_ready(Frame& frame);
  /// Returns whether `frame`, which has just become ready, is left to place_homed_frames().
  bool find_home(Frame& frame);
  void place_homed_frames();
  void count_ready_frame(const Frame& frame, int64_t sign);
  void handle_item_message(ShardId sender, ItemMessage message);
  std::string describe_frame(const FrameHeader& header) const;

  Platform& platform_;
  AttemptLink& link_;
  std::function<void()> on_ready_;
  DataflowLedger ledger_{link_};
  FrameTable frames_;
  AnchorTable anchors_;
  ReadyQueue ready_queue_{platform_.limits->max_backlog_frame_count};
  ItemSpace items_;
  ElementReclaimer reclaimer_;
  AnchorPlacement placement_{platform_, link_.get_shard(), anchors_, items_};
  TokenBatcher token_batcher_;
  std::map<ItemId, std::vector<Frame*>> held_frames_;
  ItemAffinity affinity_;
  ReadRouter read_router_;
  std::map<ShardId, std::vector<Frame*>> homed_frames_;  ///< Empty outside the public functions.
  TokenPreviews previews_;
  int64_t ready_frame_count_ = 0;  ///< Includes running frames, as does the next count.
  int64_t ready_update_count_ = 0;
  TimePoint last_ready_time_ = platform_.loop.get_time();
  TimePoint last_homing_time_ = TimePoint::min();
  Duration home_transfer_time_{};
  Round last_round_;
  Duration fused_time_{};  ///< Since `last_round_`.
  uint64_t frames_since_remote_token_ = UINT32_MAX;
};

}  // namespace neap
