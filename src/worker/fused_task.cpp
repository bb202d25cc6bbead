#include "worker/fused_task.h"

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory_resource>
#include <set>

#include "worker/input_isolation.h"
#include "worker/task_host.h"

namespace neap {
namespace {

/// Tokens for other tasks, and frames that thieves could take, wait this many times FusionPlan::max_call_ns.
constexpr uint64_t kMaxRunTimeRatio = 8;
constexpr size_t kMaxPendingFrameCount = 256;
constexpr size_t kMaxCopiedBytes = size_t{2} << 20U;
/// A larger value is not copied again if it becomes part of the result.
constexpr size_t kMaxArenaValueBytes = 1024;

struct LocalFrame {
  FrameId id;
  uint32_t microthread = 0;
  Buffer arguments;
  std::span<const abi::Access> accesses;
  CallOrigin creator;
  uint32_t depth_offset = 0;
  bool is_update = false;
  bool has_run = false;
  std::vector<Token> slots;  ///< An empty slot has no shard.
  size_t empty_slot_count = 0;
  size_t byte_count = 0;
};

/// The state behind the abi::Task of all calls. Its functions are those of abi::Host, and throw to fail the task.
class FusedHost {
 public:
  FusedHost(const abi::Module& module, const Task& task, const CallTimer& measure_call)
      : module_(module), task_(task), measure_call_(measure_call) {
    for (uint32_t index = 0; index < task.fusion.items.size(); ++index) {
      item_indexes_[task.fusion.items[index].access.item] = index;
    }
  }

  TaskResult run_frames() {
    for (const Buffer& slot : task_.slots) {
      slot_values_.push_back({slot.data(), slot.size()});
    }
    run_subtree({task_.frame, task_.microthread, task_.arguments});
    for (const NewFrame& sibling : task_.fusion.siblings) {
      if (!may_continue()) {
        break;
      }
      slot_values_.clear();
      run_subtree({sibling.id, sibling.spec.microthread, sibling.spec.arguments, sibling.spec.accesses});
      ++result_.fusion.sibling_count;
    }
    return take_result();
  }

  void access_item(const abi::Access* access, abi::ItemView* view) {
    check_direct_access(*access);
    const uint32_t index = record_read(*access);
    const auto [entry, is_first_read] = call_bodies_.try_emplace(index);
    Buffer& body = entry->second;
    if (is_first_read) {
      body = isolate_input(task_.fusion.items[index].body);
    }
    *view = {const_cast<std::byte*>(body.data()), body.size(), true};
  }

  void apply_delta(const ItemId* item, AccessMode mode, size_t offset, abi::Bytes data) {
    check_delta(*item, mode, offset, data.size);
    TaskDeltas& deltas = deltas_.try_emplace({*item, origin_}, mode).first->second;
    require(is_fusible_access({*item, mode}) && deltas.get_mode() == mode);
    deltas.add_delta(offset, {static_cast<const std::byte*>(data.data), data.size}, budget_);
  }

  void resolve_item(ItemKind kind, abi::Bytes name_bytes, ItemId* item) const {
    const std::string_view name(static_cast<const char*>(name_bytes.data), name_bytes.size);
    check_item_name(name);
    require(kind == ItemKind::kInput);
    *item = make_input_item_id(task_.program, name);
  }

  void create_frame(const abi::FrameSpec* spec, SlotId* first_slot) {
    const FrameId id = add_frame(*spec, false);
    *first_slot = {id.high, id.low, task_.shard, 0};
  }

  void create_update(const abi::FrameSpec* spec) { add_frame(*spec, true); }

  void send_token(const SlotId* slot, abi::Bytes value) {
    Token token{*slot, copy_value(value), origin_};
    check_token(token);
    const auto receiver = waiting_frames_.find(FrameId{slot->frame_high, slot->frame_low});
    if (receiver == waiting_frames_.end() || slot->shard != task_.shard) {
      emit_token(std::move(token));
      return;
    }
    LocalFrame& frame = *receiver->second;
    frame.byte_count += value.size;
    require(frame.slots.at(slot->index).slot.shard == kNoShard && frame.byte_count <= abi::kMaxValueBytes);
    frame.slots[slot->index] = std::move(token);
    frame.depth_offset = std::max(frame.depth_offset, origin_.depth_offset + 1);
    if (--frame.empty_slot_count == 0) {
      waiting_frames_.erase(receiver);
      ready_frames_.push_back(&frame);
    }
  }

  void add_progress(uint64_t completed_units, uint64_t total_units) {
    result_.completed_units += completed_units;
    result_.total_units += total_units;
  }

  bool has_failed() const { return has_failed_; }
  void record_error(std::string_view /*message*/) { has_failed_ = true; }

 private:
  static void require(bool condition) {
    if (!condition) {
      throw TaskError("a call of a fused task has failed, or cannot be fused");
    }
  }

  bool may_continue() const {
    return run_time_ns_ < kMaxRunTimeRatio * task_.fusion.max_call_ns &&
           result_.fusion.call_count < task_.fusion.max_call_count && pending_frame_count_ < kMaxPendingFrameCount &&
           budget_.get_used_bytes() < kMaxCopiedBytes;
  }

  bool is_runnable(const LocalFrame& frame) const {
    const auto is_available = [this](const abi::Access& access) {
      return is_fusible_access(access) && (access.mode != AccessMode::kRead || item_indexes_.contains(access.item));
    };
    return !frame.is_update && (task_.fusion.microthreads & get_microthread_bit(frame.microthread)) != 0 &&
           std::ranges::all_of(frame.accesses, is_available);
  }

  void run_subtree(const LocalFrame& root) {
    run_call(root);
    while (!ready_frames_.empty() && may_continue()) {
      LocalFrame& frame = *ready_frames_.back();
      ready_frames_.pop_back();
      if (is_runnable(frame)) {
        slot_values_.clear();
        for (const Token& slot : frame.slots) {
          slot_values_.push_back({slot.value.data(), slot.value.size()});
        }
        run_call(frame);
        frame.has_run = true;
        frame.slots = std::vector<Token>();
        --pending_frame_count_;
      }
    }
  }

  /// The frame's slots are in `slot_values_`.
  void run_call(const LocalFrame& frame);

  /// Returns the index of the item.
  uint32_t record_read(const abi::Access& access) {
    const uint32_t index = item_indexes_.at(access.item);
    require(access.mode == AccessMode::kRead);
    reads_.insert({index, access.begin, access.end, origin_});
    return index;
  }

  Buffer copy_value(abi::Bytes value) {
    check_limit("value size", value.size, abi::kMaxValueBytes);
    budget_.add_effect(value.size);
    const std::span bytes(static_cast<const std::byte*>(value.data), value.size);
    return value.size > kMaxArenaValueBytes ? Buffer::copy_from(bytes) : Buffer::borrow_from(copy_to_arena(bytes));
  }

  template <class T>
  std::span<const T> copy_to_arena(std::span<const T> values) {
    if (values.empty()) {
      return {};
    }
    T* copy = static_cast<T*>(arena_.allocate(values.size_bytes()));
    std::uninitialized_copy(values.begin(), values.end(), copy);
    return {copy, values.size()};
  }

  static Buffer copy_from_arena(const Buffer& value) {
    return value.size() > kMaxArenaValueBytes ? value : Buffer::copy_from(value.as_span());
  }

  FrameId add_frame(const abi::FrameSpec& spec, bool is_update) {
    check_new_frame(spec, is_update, module_.microthread_count);
    budget_.add_bytes(spec.access_count * sizeof(abi::Access) + spec.slot_count * sizeof(Token));
    LocalFrame& frame = frames_.emplace_back(
        LocalFrame{derive_uid(running_frame_, created_count_++), spec.microthread, copy_value(spec.arguments),
                   copy_to_arena(std::span(spec.accesses, spec.access_count)), origin_, origin_.depth_offset + 1,
                   is_update, false, std::vector<Token>(spec.slot_count), spec.slot_count, spec.arguments.size});
    ++pending_frame_count_;
    if (spec.slot_count == 0) {
      ready_frames_.push_back(&frame);
    } else {
      waiting_frames_[frame.id] = &frame;
    }
    return frame.id;
  }

  void emit_token(Token token) {
    token.value = copy_from_arena(token.value);
    result_.tokens.push_back(std::move(token));
  }

  TaskResult take_result() {
    for (LocalFrame& frame : frames_) {
      if (frame.has_run) {
        continue;
      }
      FrameSpec spec{frame.microthread, static_cast<uint32_t>(frame.slots.size()), copy_from_arena(frame.arguments),
                     std::vector(frame.accesses.begin(), frame.accesses.end())};
      result_.frames.push_back({frame.id, std::move(spec), frame.is_update, frame.creator});
      for (Token& token : frame.slots) {
        if (token.slot.shard != kNoShard) {
          emit_token(std::move(token));
        }
      }
    }
    // The site runs them in this order, which continues the depth-first traversal.
    std::ranges::stable_sort(result_.frames, std::greater(),
                             [](const NewFrame& frame) { return frame.origin.depth_offset; });
    for (const auto& [key, deltas] : deltas_) {
      deltas.append_deltas(key.first, result_.deltas, key.second);
    }
    result_.fusion.reads.assign(reads_.begin(), reads_.end());
    result_.id = task_.id;
    check_fusion_report(task_, result_);
    check_task_result(result_, module_.microthread_count);  // The deltas of different calls may conflict.
    return std::move(result_);
  }

  const abi::Module& module_;
  const Task& task_;
  const CallTimer& measure_call_;
  absl::flat_hash_map<ItemId, uint32_t> item_indexes_;
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::deque<LocalFrame> frames_{&arena_};
  absl::flat_hash_map<FrameId, LocalFrame*> waiting_frames_;
  std::vector<LocalFrame*> ready_frames_;
  std::set<FusedRead> reads_;
  std::map<std::pair<ItemId, CallOrigin>, TaskDeltas> deltas_;
  EffectBudget budget_;
  TaskResult result_;
  size_t pending_frame_count_ = 0;
  uint64_t run_time_ns_ = 0;
  bool has_failed_ = false;

  // Of the running call.
  FrameId running_frame_;
  CallOrigin origin_;
  uint64_t created_count_ = 0;
  std::vector<abi::Bytes> slot_values_;
  absl::flat_hash_map<uint32_t, Buffer> call_bodies_;  ///< By item index.
};

template <class Result, class... Arguments>
Result refuse_call(abi::Task* task, Arguments... /*arguments*/) {
  reinterpret_cast<FusedHost*>(task)->record_error({});
  return Result();
}

constexpr abi::Host kHost{
    .access_item = call_host<FusedHost, &FusedHost::access_item>,
    .create_item = refuse_call,
    .replace_item = refuse_call,
    .apply_delta = call_host<FusedHost, &FusedHost::apply_delta>,
    .seal_item = refuse_call,
    .free_item = refuse_call,
    .resolve_item = call_host<FusedHost, &FusedHost::resolve_item>,
    .create_frame = call_host<FusedHost, &FusedHost::create_frame>,
    .create_update = call_host<FusedHost, &FusedHost::create_update>,
    .send_token = call_host<FusedHost, &FusedHost::send_token>,
    .send_keyed_token = refuse_call,
    .emit_output = refuse_call,
    .add_progress = call_host<FusedHost, &FusedHost::add_progress>,
    .set_anchor_progress = refuse_call,
    .fail_task = refuse_call,
    .add_log_line = refuse_call,
    .allocate_item = refuse_call,
    .truncate_item = refuse_call,
    .run_parallel_loop = run_parallel_loop,
    .release_bytes = [](abi::Task* /*task*/, abi::Bytes /*bytes*/) {},
};

void FusedHost::run_call(const LocalFrame& frame) {
  running_frame_ = frame.id;
  origin_ = {frame.depth_offset, frame.microthread};
  created_count_ = 0;
  call_bodies_.clear();
  for (const abi::Access& access : frame.accesses) {
    if (access.mode == AccessMode::kRead) {
      record_read(access);
    }
  }
  const ptrdiff_t older_count = std::ssize(ready_frames_);
  invoke_microthread(module_, frame.microthread, kHost, *this, frame.arguments, slot_values_);
  require(!has_failed_);
  std::reverse(ready_frames_.begin() + older_count, ready_frames_.end());
  const uint64_t call_time_ns = measure_call_(frame.microthread);
  run_time_ns_ += call_time_ns;
  ++result_.fusion.call_count;
  result_.fusion.slow_microthreads |=
      call_time_ns > task_.fusion.max_call_ns ? get_microthread_bit(frame.microthread) : 0;
}

}  // namespace

TaskResult run_fused_task(const abi::Module& module, const Task& task, const CallTimer& measure_call) {
  try {
    return FusedHost(module, task, measure_call).run_frames();
  } catch (const std::exception& error) {
    return make_failed_result(task, get_microthread_names(module), error.what());
  }
}

}  // namespace neap
