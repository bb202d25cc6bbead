#include "worker/keyed_fusion.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <queue>

#include "base/injected_defect.h"
#include "base/shared_arena.h"
#include "task/keyed_frames.h"
#include "task/task_checksums.h"
#include "worker/task_host.h"

namespace neap {
namespace {

constexpr size_t kMaxNewFrameCount = 256;
/// Of the effects apart from the anchors' values, consumed tokens included.
constexpr uint64_t kMaxEffectBytes = uint64_t{32} << 20U;
constexpr uint32_t kUnwritten = UINT32_MAX;

struct DamagedInput : std::exception {};

struct Anchor {
  ItemSnapshot snapshot;  ///< The current value. If it is private, it has no checksums.
  const OutputBlock* output_block = nullptr;
  bool is_private = false;  ///< A call has produced the body.
  uint32_t write_index = kUnwritten;
};

struct LocalFrame {
  uint32_t anchor_index = 0;
  uint64_t key = 0;
  uint32_t depth_offset = 0;
  FrameSpec spec;
  std::vector<std::optional<Buffer>> slots;
  size_t empty_slot_count = 0;
  size_t byte_count = 0;
  bool was_ready = false;  ///< In the plan.
  bool has_run = false;
};

struct SentToken {
  KeyedToken token;
  uint32_t call_index = 0;
  const LocalFrame* receiver = nullptr;  ///< Null if the frame is outside the task.
};

struct ReadRange {
  uint32_t min_depth_offset = 0;
  uint32_t max_depth_offset = 0;
  bool is_reused = false;
};

struct RunsLater {
  bool operator()(const LocalFrame* left, const LocalFrame* right) const {
    return std::tie(left->depth_offset, left->anchor_index, left->key) >
           std::tie(right->depth_offset, right->anchor_index, right->key);
  }
};

void require(bool condition, std::string_view reason) {
  if (!condition) {
    throw TaskError("{}", reason);
  }
}

void require_intact(bool is_intact) {
  if (!is_intact) {
    throw DamagedInput();
  }
}

template <class T>
uint32_t move_elements(std::vector<T>& source, std::vector<T>& target) {
  std::ranges::move(source, std::back_inserter(target));
  return source.size();
}

/// Its functions throw to fail the task.
class KeyedFusion {
 public:
  KeyedFusion(const abi::Module& module, const Task& task, const CallTimer& measure_call)
      : module_(module), task_(task), measure_call_(measure_call) {
    anchors_.reserve(task.items.size());
    for (const ItemSnapshot& item : task.items) {
      anchor_indexes_[item.access.item] = anchors_.size();
      anchors_.push_back({item});
    }
    for (const OutputBlock& block : task.output_blocks) {
      if (const auto index = anchor_indexes_.find(block.item); index != anchor_indexes_.end()) {
        anchors_[index->second].output_block = &block;
      }
    }
    for (uint32_t index = 0; index < task.fusion.items.size(); ++index) {
      read_indexes_[task.fusion.items[index].access.item] = index;
    }
  }

  TaskResult run_frames(uint32_t max_call_count) {
    std::ranges::for_each(task_.fusion.keyed_frames, std::bind_front(&KeyedFusion::add_planned_frame, this));
    while (!ready_frames_.empty() && get_call_count() < max_call_count && may_start_call(*ready_frames_.top())) {
      LocalFrame& frame = *ready_frames_.top();
      ready_frames_.pop();
      if (is_runnable(frame)) {
        run_call(frame);
      }
    }
    return take_result();
  }

  /// Counts the calls that have succeeded.
  uint32_t get_call_count() const { return result_.fusion.call_count; }

 private:
  LocalFrame& add_frame(uint32_t anchor_index, uint64_t key, const FrameSpec& spec) {
    return frames_[{anchor_index, key}] = {.anchor_index = anchor_index,
                                           .key = key,
                                           .spec = spec,
                                           .slots = std::vector<std::optional<Buffer>>(spec.slot_count),
                                           .empty_slot_count = spec.slot_count,
                                           .byte_count = spec.arguments.size()};
  }

  void add_planned_frame(const FusedFrame& planned) {
    LocalFrame& frame = add_frame(anchor_indexes_.at(planned.anchor), planned.key, planned.spec);
    for (uint32_t index = 0; index < planned.slots.size(); ++index) {
      if (planned.slots[index]) {
        fill_slot(frame, index, *planned.slots[index], planned.depth_offset);
      }
    }
    frame.was_ready = frame.empty_slot_count == 0;
  }

  void fill_slot(LocalFrame& frame, uint32_t slot_index, const Buffer& value, uint32_t depth_offset) {
    frame.byte_count += value.size();
    require(!frame.slots.at(slot_index) && frame.byte_count <= abi::kMaxValueBytes, "a token does not fit its slot");
    frame.slots[slot_index] = value;
    frame.depth_offset = std::max(frame.depth_offset, depth_offset);
    if (--frame.empty_slot_count == 0) {
      ready_frames_.push(&frame);
    }
  }

  bool may_start_call(const LocalFrame& frame) const {
    const uint64_t max_time_ns = task_.fusion.max_call_ns;
    if (max_time_ns == kRepeatedFusionTimeNs || get_call_count() == 0) {
      return true;
    }
    // A task that ends between two steps leaves all of its anchors ready for the next task.
    const bool starts_step = !frame.was_ready && frame.depth_offset > result_.fusion.calls.back().depth_offset;
    return run_time_ns_ < (starts_step ? max_time_ns / 2 : 2 * max_time_ns) &&
           result_.frames.size() < kMaxNewFrameCount && budget_.get_used_bytes() < kMaxEffectBytes;
  }

  bool is_runnable(const LocalFrame& frame) const {
    if (const uint32_t index = anchors_[frame.anchor_index].write_index; index != kUnwritten) {
      // The site applies the depth rule only to the first call on an anchor.
      const ItemWrite& write = result_.writes[index];
      if (write.is_freed || write.is_sealed || frame.depth_offset <= result_.fusion.anchors[index].last_depth_offset) {
        return false;
      }
    }
    return std::ranges::all_of(frame.spec.accesses, [this](const abi::Access& access) {
      return access.mode != AccessMode::kRead || read_indexes_.contains(access.item);
    });
  }

  /// Returns the snapshot for `access`. A large body has no checksums if this range has been verified before.
  ItemSnapshot record_read(const abi::Access& access, uint32_t depth_offset) {
    const uint32_t index = read_indexes_.at(access.item);
    const Buffer& body = task_.fusion.items[index].body;
    const auto [entry, is_new] =
        reads_.try_emplace({index, access.begin, access.end}, ReadRange{depth_offset, depth_offset});
    ReadRange& range = entry->second;
    range = {range.min_depth_offset, depth_offset, !is_new};
    return {access, true, is_new || body.size() < kMinArenaBufferBytes ? body : Buffer::borrow_from(body.as_span())};
  }

  bool are_reused_reads_intact() const {
    std::vector<FusedRead> reads;
    for (const auto& [key, range] : reads_) {
      if (const auto [index, begin, end] = key; range.is_reused) {
        reads.push_back({index, begin, end});
      }
    }
    return are_fused_reads_intact(task_.fusion, reads);
  }

  /// Makes `call_` the task that would run `frame` separately.
  void prepare_call(LocalFrame& frame) {
    const Anchor& anchor = anchors_[frame.anchor_index];
    call_.frame = make_keyed_frame_id(anchor.snapshot.access.item, task_.microthread, frame.key);
    call_.arguments = std::move(frame.spec.arguments);
    call_.slots.clear();
    for (std::optional<Buffer>& slot : std::exchange(frame.slots, {})) {
      call_.slots.push_back(std::move(slot).value());
    }
    call_.items.assign(1, anchor.snapshot);
    for (const abi::Access& access : std::exchange(frame.spec.accesses, {})) {
      if (access.mode == AccessMode::kRead) {
        call_.items.push_back(record_read(access, frame.depth_offset));
      }
    }
    call_.output_blocks.clear();
    if (anchor.output_block != nullptr && anchor.output_block->storage.data() != anchor.snapshot.body.data()) {
      call_.output_blocks.push_back(*anchor.output_block);
    }
    frame.has_run = true;
  }

  void run_call(LocalFrame& frame) {
    Anchor& anchor = anchors_[frame.anchor_index];
    prepare_call(frame);
    require_intact(are_inputs_intact(call_, InputSize::kSmall));
    ChunkHashes hashes;
    TaskResult effects = run_microthread(
        module_, call_,
        [](const abi::Access& /*access*/) -> ItemSnapshot { throw TaskError("a fused call has an undeclared access"); },
        hashes, anchor.is_private);
    require_intact(are_inputs_intact(call_, InputSize::kLarge, hashes) &&
                   (effects.error.empty() || are_reused_reads_intact()));
    require(effects.error.empty(), effects.error);
    require(has_fusible_keyed_effects(anchor.snapshot.access.item, effects), "a call has effects that cannot be fused");
    FusedAnchor& report = record_write(anchor, frame, std::move(effects.writes.front()), hashes);
    report.progress = effects.anchor.progress;
    report.keyed_tokens.clear();
    for (const KeyedToken& token : effects.keyed_tokens) {
      report.keyed_tokens.push_back({token.anchor, token.value.size()});
    }
    record_effects(frame, effects);
    const uint64_t call_time_ns = measure_call_(task_.microthread);
    report.run_time_ns += call_time_ns;
    run_time_ns_ += call_time_ns;
    ++result_.fusion.call_count;
  }

  FusedAnchor& record_write(Anchor& anchor, const LocalFrame& frame, ItemWrite write, const ChunkHashes& hashes) {
    if (anchor.write_index == kUnwritten) {
      anchor.write_index = result_.writes.size();
      result_.writes.push_back({write.item});
      result_.fusion.anchors.push_back({.first_depth_offset = frame.depth_offset});
    }
    FusedAnchor& report = result_.fusion.anchors[anchor.write_index];
    report.last_depth_offset = frame.depth_offset;
    ++report.call_count;
    if (write.body) {
      anchor.snapshot = {anchor.snapshot.access, true, *write.body};
      if (!std::exchange(anchor.is_private, true)) {
        hashes.add_checksums(*write.body);
      }
    } else if (!write.is_freed) {
      write.body = std::move(result_.writes[anchor.write_index].body);
    }
    if (report.call_count == 1 || !NEAP_HAS_DEFECT("lost_fused_write")) {
      result_.writes[anchor.write_index] = std::move(write);
    }
    return report;
  }

  void record_effects(const LocalFrame& frame, TaskResult& effects) {
    const auto count_values = [this](const auto& list) {
      for (const auto& effect : list) {
        budget_.add_effect(effect.value.size());
      }
    };
    count_values(effects.tokens);
    count_values(effects.keyed_tokens);
    count_values(effects.outputs);
    for (const NewFrame& created : effects.frames) {
      budget_.add_effect(created.spec.arguments.size());
    }
    result_.fusion.calls.push_back({.write_index = anchors_[frame.anchor_index].write_index,
                                    .depth_offset = frame.depth_offset,
                                    .key = frame.key,
                                    .frame_count = move_elements(effects.frames, result_.frames),
                                    .token_count = move_elements(effects.tokens, result_.tokens),
                                    .output_count = move_elements(effects.outputs, result_.outputs)});
    for (KeyedToken& token : effects.keyed_tokens) {
      const LocalFrame* receiver = deliver_token(token, frame.depth_offset + 1);
      sent_tokens_.push_back({std::move(token), get_call_count(), receiver});
    }
    for (const ItemDelta& delta : effects.deltas) {
      const CallOrigin origin{frame.depth_offset, task_.microthread};
      TaskDeltas& deltas = deltas_.try_emplace({delta.item, origin}, delta.mode).first->second;
      require(deltas.get_mode() == delta.mode, "fused calls apply deltas of two modes to one item");
      deltas.add_delta(delta.offset, delta.data.as_span(), budget_);
    }
    for (std::string& name : effects.resolved_names) {
      if (std::ranges::count(result_.resolved_names, name) == 0) {
        result_.resolved_names.push_back(std::move(name));
      }
    }
    result_.log.add_tail(effects.log);
    result_.completed_units += effects.completed_units;
    result_.total_units += effects.total_units;
  }

  /// Returns the frame that has got a copy of `token`, or null if that frame cannot run in this task.
  const LocalFrame* deliver_token(const KeyedToken& token, uint32_t depth_offset) {
    const auto index = anchor_indexes_.find(token.anchor);
    if (index == anchor_indexes_.end() || token.spec.microthread != task_.microthread) {
      return nullptr;
    }
    const auto found = frames_.find({index->second, token.key});
    if (found == frames_.end() && !is_fusible_keyed_spec(token.anchor, token.spec)) {
      return nullptr;
    }
    LocalFrame& frame = found != frames_.end() ? found->second : add_frame(index->second, token.key, token.spec);
    require(found == frames_.end() || (!frame.has_run && frame.spec == token.spec), "a token does not fit its frame");
    fill_slot(frame, token.slot_index, token.value, depth_offset);
    return &frame;
  }

  TaskResult take_result() {
    require_intact(are_reused_reads_intact());
    FusionReport& report = result_.fusion;
    for (auto& [token, call_index, receiver] : sent_tokens_) {
      if (receiver == nullptr || !receiver->has_run) {
        result_.keyed_tokens.push_back(std::move(token));
        ++report.calls[call_index].keyed_token_count;
      }
    }
    for (const auto& [key, deltas] : deltas_) {
      deltas.append_deltas(key.first, result_.deltas, key.second);
    }
    // The shallowest read must follow the last write, and the deepest must precede the next.
    for (const auto& [key, range] : reads_) {
      const auto [index, begin, end] = key;
      report.reads.push_back({index, begin, end, {range.min_depth_offset, task_.microthread}});
      if (range.max_depth_offset > range.min_depth_offset) {
        report.reads.push_back({index, begin, end, {range.max_depth_offset, task_.microthread}});
      }
    }
    result_.id = task_.id;
    if (!result_.deltas.empty()) {
      check_fusion_report(task_, result_);  // The deltas may conflict with the accesses of other calls.
      check_task_result(result_, module_.microthread_count);
    }
    add_output_checksums(result_, {});
    return std::move(result_);
  }

  const abi::Module& module_;
  const Task& task_;
  const CallTimer& measure_call_;
  std::vector<Anchor> anchors_;
  absl::flat_hash_map<ItemId, uint32_t> anchor_indexes_;
  absl::flat_hash_map<ItemId, uint32_t> read_indexes_;                     ///< In FusionPlan::items.
  absl::node_hash_map<std::pair<uint32_t, uint64_t>, LocalFrame> frames_;  ///< By anchor index and key.
  std::priority_queue<LocalFrame*, std::vector<LocalFrame*>, RunsLater> ready_frames_;
  std::deque<SentToken> sent_tokens_;
  std::map<std::tuple<uint32_t, uint32_t, uint32_t>, ReadRange> reads_;  ///< By item index, begin and end.
  std::map<std::pair<ItemId, CallOrigin>, TaskDeltas> deltas_;
  EffectBudget budget_;
  Task call_{task_.id, task_.program, task_.frame, task_.shard, task_.microthread};
  TaskResult result_;
  uint64_t run_time_ns_ = 0;
};

}  // namespace

TaskResult run_keyed_fusion(const abi::Module& module, const Task& task, const CallTimer& measure_call) {
  for (uint32_t max_call_count = task.fusion.max_call_count;;) {
    KeyedFusion fusion(module, task, measure_call);
    try {
      TaskResult result = fusion.run_frames(max_call_count);
      result.fusion.has_omitted_call = max_call_count < task.fusion.max_call_count;
      return result;
    } catch (const DamagedInput&) {
      return make_damaged_result(module, task);
    } catch (const std::exception& error) {
      if (fusion.get_call_count() == 0 || max_call_count < task.fusion.max_call_count ||
          fusion.get_call_count() == max_call_count || task.fusion.max_call_ns == kRepeatedFusionTimeNs) {
        return make_failed_result(task, get_microthread_names(module), error.what());
      }
      max_call_count = fusion.get_call_count();
    }
  }
}

}  // namespace neap
