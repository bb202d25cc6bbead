#include "execution/checking/race_checking_executor.h"

#include "execution/checking/race_detector.h"
#include "execution/frames/frame_graph.h"
#include "task/forwarding_executor.h"
#include "task/frame_bundle.h"

namespace neap {
namespace {

/// Returns the successors in a TaskResult or a FollowerResult, and tells `detector` what they await.
template <class Effects>
std::vector<FrameId> register_successors(const Effects& effects, RaceDetector& detector) {
  std::vector<FrameId> successors;
  const auto add_successor = [&](const FrameId& frame, std::span<const abi::Access> declared_accesses) {
    successors.push_back(frame);
    for (const abi::Access& access : declared_accesses) {
      if (access.mode == AccessMode::kAwait) {
        detector.add_await(frame, access.item);
      }
    }
  };
  for (const NewFrame& frame : effects.frames) {
    if (!is_bundle(frame.spec)) {
      add_successor(frame.id, frame.spec.accesses);
    } else if (const auto contents = unbundle_frames(frame.spec)) {
      for (const NewFrame& content : *contents) {
        add_successor(content.id, content.spec.accesses);
      }
    }
  }
  for (const Token& token : effects.tokens) {
    add_successor({token.slot.frame_high, token.slot.frame_low}, {});
  }
  for (const KeyedToken& token : effects.keyed_tokens) {
    add_successor(make_keyed_frame_id(token.anchor, token.spec.microthread, token.key), token.spec.accesses);
  }
  return successors;
}

/// A task that is taken back, cancelled or run again never reaches check_commit(), so its accesses do not count.
class RaceCheckingExecutor final : public ForwardingExecutor {
 public:
  explicit RaceCheckingExecutor(std::unique_ptr<Executor> executor)
      : ForwardingExecutor(*executor), owned_executor_(std::move(executor)) {}

  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) override {
    const bool is_open = ForwardingExecutor::open_program(program, module_digest);
    if (is_open) {
      detectors_.try_emplace(program);
    }
    return is_open;
  }

  void close_program(const ProgramUid& program) override {
    detectors_.erase(program);
    absl::erase_if(tasks_, [&program](const auto& entry) { return entry.second.program == program; });
    ForwardingExecutor::close_program(program);
  }

  void submit_task(Task task) override {
    UncommittedTask& uncommitted = tasks_[task.id] = {task.program, task.frame, task.microthread};
    for (const ItemSnapshot& snapshot : task.items) {
      uncommitted.record_read(snapshot.access);
    }
    for (const FollowerCall& follower : task.followers) {
      uncommitted.followers.push_back(follower.frame);
    }
    ForwardingExecutor::submit_task(std::move(task));
  }

  void resume_task(TaskId task, ItemSnapshot snapshot) override {
    tasks_.at(task).record_read(snapshot.access);
    ForwardingExecutor::resume_task(task, std::move(snapshot));
  }

  void cancel_task(TaskId task) override {
    tasks_.erase(task);
    ForwardingExecutor::cancel_task(task);
  }

  bool can_fuse_tasks() const override { return false; }

  std::optional<std::string> check_commit(const TaskResult& result) override {
    UncommittedTask task = std::move(tasks_.at(result.id));
    tasks_.erase(result.id);
    const auto entry = detectors_.find(task.program);
    if (entry == detectors_.end()) {
      return std::nullopt;  // The program has already failed the check.
    }
    RaceDetector& detector = entry->second;
    if (!result.microthread_names.empty()) {
      detector.set_microthread_names(result.microthread_names);
    }
    for (const ItemWrite& write : result.writes) {
      task.accesses.push_back({write.item, write.mode});
    }
    for (const ItemDelta& delta : result.deltas) {
      task.accesses.push_back(
          {delta.item, delta.mode, delta.offset, static_cast<uint32_t>(delta.offset + delta.data.size())});
    }
    auto error = detector.add_frame(task.frame, task.microthread, task.accesses, register_successors(result, detector));
    for (size_t index = 0; index < task.followers.size() && !error; ++index) {
      const abi::Access write{result.writes.at(0).item, AccessMode::kCommutativeWrite};
      error = detector.add_frame(task.followers[index], task.microthread, std::span(&write, 1),
                                 register_successors(result.followers.at(index), detector));
    }
    for (const ItemWrite& write : result.writes) {
      if (write.is_freed) {
        detector.mark_freed(write.item);
      }
    }
    if (error) {
      detectors_.erase(entry);
    }
    return error;
  }

 private:
  struct UncommittedTask {
    ProgramUid program;
    FrameId frame;
    uint32_t microthread = 0;
    std::vector<FrameId> followers;
    std::vector<abi::Access> accesses;

    /// Ignores writes, which the result lists, and inputs, which no task can write.
    void record_read(const abi::Access& access) {
      if (!is_write(access.mode) && access.item.kind != ItemKind::kInput) {
        accesses.push_back(access);
      }
    }
  };

  std::unique_ptr<Executor> owned_executor_;
  absl::flat_hash_map<ProgramUid, RaceDetector> detectors_;
  absl::flat_hash_map<TaskId, UncommittedTask> tasks_;
};

}  // namespace

std::unique_ptr<Executor> create_race_checking_executor(std::unique_ptr<Executor> executor) {
  return std::make_unique<RaceCheckingExecutor>(std::move(executor));
}

}  // namespace neap
