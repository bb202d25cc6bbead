#include "worker/task_host.h"

#include <fpu_control.h>
#include <xmmintrin.h>

#include "worker/input_isolation.h"

namespace neap {
namespace {

constexpr size_t kMaxErrorBytes = 4096;
constexpr unsigned kDefaultMxcsr = 0x1f80;

std::string_view as_text(abi::Bytes bytes) { return {static_cast<const char*>(bytes.data), bytes.size}; }
abi::Bytes as_abi_bytes(const Buffer& buffer) { return {buffer.data(), buffer.size()}; }

/// The state behind an abi::Task. Its functions are those of abi::Host, and throw to end the task.
class TaskHost {
 public:
  TaskHost(const abi::Module& module, const Task& task, TaskItems::RequestFunction request_snapshot,
           EffectBudget& budget, ChunkHashes& hashes, bool are_bodies_private)
      : hashes_(hashes),
        module_(module),
        task_(task),
        request_snapshot_(request_snapshot),
        budget_(budget),
        items_(isolate_snapshots(task.items), budget, are_bodies_private) {
    items_.set_output_blocks(task.output_blocks);
  }

  void access_item(const abi::Access* access, abi::ItemView* view) {
    *view = record_view(items_.access_item(*access, [this](const abi::Access& request) {
      ItemSnapshot snapshot = request_snapshot_(request);
      isolate_snapshot(snapshot);
      return snapshot;
    }));
  }

  void create_item(ItemKind kind, ItemId* item) {
    const Uid id = derive_next_id();
    *item = {id.high, id.low, 0, kind, task_.shard};
    items_.create_item(*item);
  }

  void replace_item(const ItemId* item, size_t size, abi::ItemView* view) {
    hashes_.remove_bodies();
    *view = record_view(items_.replace_item(*item, size));
  }

  void allocate_item(const ItemId* item, size_t size, abi::ItemView* view) {
    *view = record_view(items_.allocate_item(*item, size));
  }
  void truncate_item(const ItemId* item, size_t size) { items_.truncate_item(*item, size); }

  void apply_delta(const ItemId* item, AccessMode mode, size_t offset, abi::Bytes data) {
    items_.apply_delta(*item, mode, offset, {static_cast<const std::byte*>(data.data), data.size});
  }

  void seal_item(const ItemId* item) { items_.seal_item(*item); }
  void free_item(const ItemId* item) {
    hashes_.remove_bodies();
    items_.free_item(*item);
  }

  void release_bytes(abi::Bytes bytes) {
    hashes_.release_bytes({static_cast<const std::byte*>(bytes.data), bytes.size});
  }

  void resolve_item(ItemKind kind, abi::Bytes name_bytes, ItemId* item) {
    const std::string_view name = as_text(name_bytes);
    check_item_name(name);
    if (kind == ItemKind::kInput) {
      *item = make_input_item_id(task_.program, name);
    } else if (kind == ItemKind::kNamed) {
      if (name.starts_with(kReservedNamePrefix)) {
        throw TaskError("item name '{}' has the reserved prefix '{}'", name, kReservedNamePrefix);
      }
      *item = make_named_item_id(name);
      if (resolved_items_.insert(*item).second) {
        budget_.add_effect(name.size());
        result_.resolved_names.emplace_back(name);
      }
    } else {
      throw TaskError("cannot resolve a name to an item of kind {}", static_cast<uint32_t>(kind));
    }
  }

  void create_frame(const abi::FrameSpec* spec, SlotId* first_slot) {
    const FrameId id = add_frame(*spec, false);
    *first_slot = {id.high, id.low, task_.shard, 0};
  }

  void create_update(const abi::FrameSpec* spec) { add_frame(*spec, true); }

  void send_token(const SlotId* slot, abi::Bytes value) {
    result_.tokens.push_back({*slot, copy_value("token size", value)});
    check_token(result_.tokens.back());
  }

  void send_keyed_token(const ItemId* anchor, uint64_t key, const abi::FrameSpec* spec, uint32_t slot_index,
                        abi::Bytes value) {
    result_.keyed_tokens.push_back({*anchor, key, copy_spec(*spec), slot_index, copy_value("token size", value)});
    check_keyed_token(result_.keyed_tokens.back(), module_.microthread_count);
  }

  void emit_output(abi::Bytes key, abi::Bytes value) {
    check_limit("output key size", key.size, abi::kMaxNameBytes);
    budget_.add_bytes(key.size);
    result_.outputs.push_back({std::string(as_text(key)), copy_value("output size", value)});
  }

  void add_progress(uint64_t completed_units, uint64_t total_units) {
    result_.completed_units += completed_units;
    result_.total_units += total_units;
  }

  void set_anchor_progress(double fraction) { result_.anchor.progress = static_cast<float>(fraction); }

  void add_log_line(abi::Bytes line) {
    result_.log.add_line(fmt::format("[{}] {}", module_.microthread_names[task_.microthread],
                                     as_text(line).substr(0, LogTail::kMaxLineBytes)));
  }

  bool has_failed() const { return error_.has_value(); }

  /// Keeps only the first error, since later ones are its consequences.
  void record_error(std::string_view message) {
    if (!error_) {
      error_ = message.substr(0, kMaxErrorBytes);
    }
  }

  TaskResult take_result() {
    if (error_) {
      TaskResult failure = make_failed_result(task_, get_microthread_names(module_), *error_);
      failure.log = std::move(result_.log);
      return failure;
    }
    result_.id = task_.id;
    items_.move_changes(result_);
    if (task_.microthread == abi::kEntryMicrothread) {
      result_.microthread_names = get_microthread_names(module_);
    }
    return std::move(result_);
  }

 private:
  /// A write access copies the body anyway.
  void isolate_snapshot(ItemSnapshot& snapshot) {
    if (!is_write(snapshot.access.mode) && snapshot.body.size() < kMinArenaBufferBytes) {
      Buffer& copy = body_copies_[{snapshot.body.data(), snapshot.body.size()}];
      if (copy.empty()) {
        copy = isolate_input(snapshot.body);
      }
      snapshot.body = copy;
    }
  }

  std::vector<ItemSnapshot> isolate_snapshots(std::vector<ItemSnapshot> snapshots) {
    for (ItemSnapshot& snapshot : snapshots) {
      isolate_snapshot(snapshot);
    }
    return snapshots;
  }

  abi::ItemView record_view(const abi::ItemView& view) {
    hashes_.add_body({static_cast<const std::byte*>(view.data), view.size});
    return view;
  }

  Uid derive_next_id() { return derive_uid(task_.frame, created_count_++); }

  Buffer copy_value(std::string_view quantity, abi::Bytes value) {
    check_limit(quantity, value.size, abi::kMaxValueBytes);
    budget_.add_effect(value.size);
    return Buffer::copy_from(as_text(value));
  }

  FrameSpec copy_spec(const abi::FrameSpec& spec) {
    check_limit("access count", spec.access_count, abi::kMaxAccessCount);
    budget_.add_bytes(spec.access_count * sizeof(abi::Access));
    return {spec.microthread, spec.slot_count, copy_value("argument size", spec.arguments),
            std::vector(spec.accesses, spec.accesses + spec.access_count)};
  }

  FrameId add_frame(const abi::FrameSpec& spec, bool is_update) {
    result_.frames.push_back({derive_next_id(), copy_spec(spec), is_update});
    check_new_frame(result_.frames.back(), module_.microthread_count);
    return result_.frames.back().id;
  }

  ChunkHashes& hashes_;
  const abi::Module& module_;
  const Task& task_;
  TaskItems::RequestFunction request_snapshot_;
  EffectBudget& budget_;
  /// By the address and size of the original, which outlives the call and may be shared by many snapshots.
  absl::flat_hash_map<std::pair<const std::byte*, size_t>, Buffer> body_copies_;
  TaskItems items_;
  absl::flat_hash_set<ItemId> resolved_items_;
  uint64_t created_count_ = 0;
  TaskResult result_;
  std::optional<std::string> error_;
};

constexpr abi::Host kHost{
    .access_item = call_host<TaskHost, &TaskHost::access_item>,
    .create_item = call_host<TaskHost, &TaskHost::create_item>,
    .replace_item = call_host<TaskHost, &TaskHost::replace_item>,
    .apply_delta = call_host<TaskHost, &TaskHost::apply_delta>,
    .seal_item = call_host<TaskHost, &TaskHost::seal_item>,
    .free_item = call_host<TaskHost, &TaskHost::free_item>,
    .resolve_item = call_host<TaskHost, &TaskHost::resolve_item>,
    .create_frame = call_host<TaskHost, &TaskHost::create_frame>,
    .create_update = call_host<TaskHost, &TaskHost::create_update>,
    .send_token = call_host<TaskHost, &TaskHost::send_token>,
    .send_keyed_token = call_host<TaskHost, &TaskHost::send_keyed_token>,
    .emit_output = call_host<TaskHost, &TaskHost::emit_output>,
    .add_progress = call_host<TaskHost, &TaskHost::add_progress>,
    .set_anchor_progress = call_host<TaskHost, &TaskHost::set_anchor_progress>,
    .fail_task = [](abi::Task* task,
                    abi::Bytes message) { reinterpret_cast<TaskHost*>(task)->record_error(as_text(message)); },
    .add_log_line = call_host<TaskHost, &TaskHost::add_log_line>,
    .allocate_item = call_host<TaskHost, &TaskHost::allocate_item>,
    .truncate_item = call_host<TaskHost, &TaskHost::truncate_item>,
    .run_parallel_loop = run_parallel_loop,
    .release_bytes = [](abi::Task* task, abi::Bytes bytes) { reinterpret_cast<TaskHost*>(task)->release_bytes(bytes); },
};

TaskResult run_call(const abi::Module& module, const Task& task, TaskItems::RequestFunction request_snapshot,
                    EffectBudget& budget, ChunkHashes& hashes, bool are_bodies_private) {
  TaskHost host(module, task, request_snapshot, budget, hashes, are_bodies_private);
  absl::InlinedVector<abi::Bytes, 16> slots;
  absl::InlinedVector<Buffer, 4> slot_values;
  slot_values.reserve(task.slots.size());
  for (const Buffer& slot : task.slots) {
    slots.push_back(as_abi_bytes(slot_values.emplace_back(isolate_input(slot))));
  }
  invoke_microthread(module, task.microthread, kHost, host, isolate_input(task.arguments), slots);
  return host.take_result();
}

constexpr std::string_view kBatchError = "a call uses an item in a way that its batch does not permit";

/// Runs one call of a batch, and moves the body that an update wrote from the result into the snapshot of `call`.
TaskResult run_batched_call(const abi::Module& module, Task& call, EffectBudget& budget) {
  ChunkHashes hashes;  // The next call changes the body, so they are not used.
  TaskResult result = run_call(
      module, call, [](const abi::Access& /*access*/) -> ItemSnapshot { throw TaskError("{}", kBatchError); }, budget,
      hashes, true);
  const auto is_batch_write = [&](const ItemWrite& write) {
    return write.item == call.items.front().access.item && write.mode == AccessMode::kCommutativeWrite;
  };
  if (!result.deltas.empty() || !std::ranges::all_of(result.writes, is_batch_write)) {
    return make_failed_result(call, get_microthread_names(module), kBatchError);
  }
  if (!result.writes.empty() && result.writes.front().body) {
    ItemSnapshot& snapshot = call.items.front();
    snapshot.exists = true;
    snapshot.body = std::move(*result.writes.front().body);
    budget.remove_effect(snapshot.body.size());
  }
  return result;
}

TaskResult run_batch(const abi::Module& module, const Task& task) {
  Task call{task.id, task.program, task.frame, task.shard, task.microthread, task.arguments, task.slots, task.items};
  EffectBudget budget;
  call.items.front().body = Buffer::copy_from(call.items.front().body.as_span());
  TaskResult batch = run_batched_call(module, call, budget);
  if (!batch.error.empty()) {
    return batch;
  }
  batch.followers.reserve(task.followers.size());
  for (const FollowerCall& follower : task.followers) {
    call.frame = follower.frame;
    call.arguments = follower.arguments;
    call.slots = follower.slots;
    TaskResult result = run_batched_call(module, call, budget);
    if (!result.error.empty()) {
      return result;
    }
    batch.followers.push_back({std::move(result.frames), std::move(result.tokens), std::move(result.keyed_tokens),
                               std::move(result.outputs)});
    std::ranges::move(result.resolved_names, std::back_inserter(batch.resolved_names));
    batch.log.add_tail(result.log);
    batch.completed_units += result.completed_units;
    batch.total_units += result.total_units;
  }
  const ItemSnapshot& snapshot = call.items.front();
  batch.writes = {{.item = snapshot.access.item,
                   .mode = AccessMode::kCommutativeWrite,
                   .body = snapshot.exists ? std::optional(snapshot.body) : std::nullopt}};
  return batch;
}

}  // namespace

void reset_floating_point_state() {
  _mm_setcsr(kDefaultMxcsr);
  const fpu_control_t control_word = _FPU_DEFAULT;
  _FPU_SETCW(control_word);
}

TaskResult run_microthread(const abi::Module& module, const Task& task, TaskItems::RequestFunction request_snapshot,
                           ChunkHashes& hashes, bool are_bodies_private) {
  if (task.microthread >= module.microthread_count) {
    return make_failed_result(task, {}, fmt::format("the module has only {} microthreads", module.microthread_count));
  }
  EffectBudget budget;
  return task.followers.empty() ? run_call(module, task, request_snapshot, budget, hashes, are_bodies_private)
                                : run_batch(module, task);
}

std::vector<std::string> get_microthread_names(const abi::Module& module) {
  return {module.microthread_names, module.microthread_names + module.microthread_count};
}

TaskResult make_failed_result(const Task& task, std::span<const std::string> names, std::string_view reason) {
  const std::string name =
      task.microthread < names.size() ? fmt::format("'{}'", names[task.microthread]) : std::to_string(task.microthread);
  return {.id = task.id, .error = fmt::format("microthread {}: {}", name, reason)};
}

TaskResult make_damaged_result(const abi::Module& module, const Task& task) {
  TaskResult result = make_failed_result(task, get_microthread_names(module),
                                         "checksum mismatch: a stray write or faulty memory changed an input");
  result.error_kind = TaskErrorKind::kDamage;
  return result;
}

}  // namespace neap
