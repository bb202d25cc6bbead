#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>
#include <optional>

#include "execution/damage_handler.h"
#include "execution/frames/contention_policy.h"
#include "execution/frames/fan_out_budget.h"
#include "execution/frames/frame_graph.h"
#include "execution/frames/fusion_planner.h"
#include "execution/frames/join_token_batcher.h"
#include "execution/frames/keyed_fusion_planner.h"
#include "execution/frames/name_registrar.h"
#include "execution/frames/program_opener.h"
#include "execution/frames/speculator.h"
#include "execution/frames/token_prefetcher.h"
#include "execution/lineage/lineage_log.h"
#include "execution/sampling/audit_sampler.h"
#include "execution/sampling/required_audits.h"

namespace neap {

class TaskDispatcher;

/// Runs the ready frames of one attempt in one shard. A run acquires the frame's declared accesses, executes as a task,
/// acquires what the task asks for on the way, and commits. Runs are soft state: the frame stays in the graph until it
/// commits, so after a failover it simply runs again.
class FrameRunner {
 public:
  /// `on_frame_removed` is called when a frame has committed or left the shard.
  FrameRunner(TaskDispatcher& dispatcher, AttemptLink& link, FrameGraph& graph, LineageLog& lineage,
              RequiredAudits& required_audits, ItemSpace& shared_items, std::function<void()> on_frame_removed);
  FrameRunner(const FrameRunner&) = delete;
  FrameRunner& operator=(const FrameRunner&) = delete;
  ~FrameRunner();

  /// Submits one task, starting to fetch for the frames before it that cannot run yet. Returns false if there is none.
  bool submit_next_task();
  /// Submits the task of a frame whose last tokens are only previews, and returns false if there is none.
  bool submit_speculative_task();
  /// Starts the runs of the ready frames that have a speculative task. They need no further worker.
  void confirm_speculations();
  /// Submits a task to an executor without capacity, if Executor::get_interrupting_microthreads() allows one.
  void submit_interrupting_task();
  /// Returns whether submit_next_task() waits for tasks that keep all workers busy; see FanOutBudget.
  bool is_fan_out_exhausted() const;
  /// Starts the ready frames of kind kFree.
  void start_frees();
  /// Notes that the result of `task`, which follows, has taken `run_time` on another site.
  void set_result_site(TaskId task, SiteId site, Duration run_time);
  /// Notes that the access request of `task`, which follows, comes from `site`.
  void set_request_site(TaskId task, SiteId site);
  void handle_task_result(TaskResult result);
  void handle_access_request(TaskId task, const abi::Access& access);
  /// Returns to the ready queue the frame of a task that the executor has dropped.
  void take_back_task(TaskId task);
  TaskDescription describe_task(TaskId task) const;
  /// Returns null if `task` is speculative.
  const FrameHeader* find_frame_header(TaskId task) const;
  /// Notes that the executor has no worker for `task` now. After a timeout, the task loses its contended pins.
  void record_queued_task(TaskId task);
  /// Returns to the ready queue the runs whose contended pins have waited too long for a worker.
  void expire_runnable_runs();

  /// Returns all runs to the ready queue.
  void cancel_runs();
  /// Returns to the ready queue the runs that have their items but no worker, so that they can be stolen.
  void cancel_runnable_runs();
  /// Likewise, but keeps those that will start sooner than a thief could fetch their items again.
  void release_runnable_runs();
  /// Moves frames that were taken from the ready queue to `receiver`.
  void give_frames(ShardId receiver, std::span<Frame* const> frames);
  /// See FrameGraph::take_update_share().
  std::vector<Frame*> take_update_share() { return graph_.take_update_share(memory_.shared_items); }
  void give_anchors(ShardId receiver, std::span<const ItemId> anchors);
  /// Starts to fetch the module and `inputs`. Returns whether they, and those of earlier calls, have arrived.
  bool prefetch_inputs(std::span<const ItemId> inputs);
  /// See ItemEvictor::offload_cold_items().
  size_t give_cold_items(ShardId receiver, size_t max_bytes);
  /// Returns the anchors that cannot move now, because a frame of theirs is fetching or running.
  absl::flat_hash_set<ItemId> list_running_anchors() const;

  AttemptLink& get_link() const { return link_; }
  FrameGraph& get_graph() const { return graph_; }
  const LineageLog& get_lineage() const { return lineage_; }
  /// Returns how much longer the attempt's messages should wait for the tokens of further siblings.
  Duration compute_join_delay() const;
  void record_batch() { join_tokens_ = {}; }
  TimePoint get_last_give_time() const { return last_give_time_; }
  size_t get_run_count() const { return runs_.size(); }
  /// Returns the number of runs that wait for other shards.
  size_t get_fetching_count() const { return fetching_count_; }
  /// Returns the number of runs that have their items and wait for a worker.
  size_t get_runnable_count() const { return runnable_runs_.size(); }
  /// Returns the number of frames that wait for a worker.
  size_t get_backlog_count() const;
  /// Returns a moving average, or nullopt before the first task has ended.
  std::optional<Duration> get_mean_run_time() const { return mean_run_time_; }
  /// Returns a maximum that decays, or 0 before the first task of `microthread` has ended here.
  Duration get_peak_run_time(uint32_t microthread) const {
    return microthread < peak_run_times_.size() ? peak_run_times_[microthread] : Duration();
  }
  /// Returns the backlog time below which the ready frames finish sooner here than if some moved to other sites.
  Duration get_sharing_cost(TimePoint now) const {
    return contention_.retains_continuations() ? std::chrono::hours(1) : fusion_.get_sharing_cost(now);
  }
  const ContentionPolicy& get_contention_policy() const { return contention_; }
  void describe_runs(std::vector<std::string>& lines) const;

 private:
  enum class Stage : uint8_t { kAcquiring, kRunnable, kRunning, kSuspended, kCommitting };

  struct Run {
    Run(FrameRunner& runner, Frame& ready_frame, TaskId task_id);

    bool has_keyed_fusion() const { return !fusion.keyed_frames.empty(); }

    Frame& frame;
    TaskId id;
    Stage stage = Stage::kAcquiring;
    TimePoint runnable_time;
    bool is_fetching = false;
    bool has_fetched = false;
    bool has_requested_access = false;
    bool is_fused = false;
    SiteId remote_site = kNoSite;  ///< Set if the result is from another site.
    Duration remote_run_time{};
    SiteId request_site = kNoSite;  ///< Of `last_request`, unless the task has run only here.
    abi::Access last_request;
    size_t last_request_index = 0;
    TimePoint resume_time;
    Duration executor_time{};  ///< Until `last_request`, without the waits for items.
    bool has_required_audit = false;
    bool blocks_splits = false;     ///< It is fusible, and waits for an item together with other runs.
    uint32_t expected_fan_out = 0;  ///< While the task is in a worker.
    std::vector<Frame*> followers;  ///< See update_queue.h and the fusion planners.
    std::vector<ItemId> remote_frees;
    std::vector<ItemWrite> original_writes;  ///< Set if `result` may have lost writes to `remote_frees`.
    std::vector<ItemSnapshot> declared_items;
    std::vector<ItemSnapshot> requested_items;
    FusionPlan fusion;  ///< Without its siblings, which are the followers.
    TaskResult result;
    TokenPrefetcher token_prefetcher;
    Transaction transaction;
    std::shared_ptr<NameRegistrar::Wait> name_wait;
    std::unique_ptr<Timer> name_wait_timer;
  };

  static Accessor get_accessor(const Frame& frame);
  static std::vector<Buffer> list_slot_values(const Frame& frame);
  size_t get_fetch_limit() const;
  int64_t count_declared_bytes(const Frame& frame) const;
  /// Omits the fusion plan, unless it has keyed frames.
  Task make_task(const Run& run) const;
  /// Returns false, and queues `bundle` again, if it is damaged or invalid.
  bool expand_bundle(Frame& bundle);
  void start_run(Frame& frame);
  void submit_task(Run& run, bool may_fuse);
  void plan_fusion(Run& run, Task& task);
  void plan_keyed_fusion(Run& run);
  void record_fusion_failure(const Run& run);
  /// Returns the followers of `run` after the first `kept_count` to the ready queue.
  void return_followers(Run& run, size_t kept_count);
  void advance_run(Run& run, Transaction::Status status);
  bool should_move_to_owner(const Run& run, const abi::Access& access) const;
  void move_to_owner(Run& run, abi::Access access);
  void move_suspended_runs();
  /// Ends `run` with no effect, and returns its followers to the ready queue, but not its frame.
  void discard_run(Run& run);
  /// If the task of `spec` is likely to be logged, spares the backup the copies that it reads.
  void request_loans(const FrameSpec& spec);
  void cancel_run(Run& run);
  std::vector<TaskId> list_run_ids() const;

  // frame_referral.cpp
  void follow_referral(Run& run);

  // frame_commit.cpp
  /// Limits how long `run` keeps contended pins while it waits for the NameRegistrar.
  void poll_name_wait(Run& run);
  void start_commit(Run& run);
  /// Takes out of the result the frees for which the commit would wait for other shards.
  void defer_remote_frees(Run& run);
  void record_run_time(const Run& run);
  void commit_run(Run& run);
  void commit_keyed_fusion(Run& run);
  SiteId get_result_site(const Run& run) const;
  TaskInputs copy_task_inputs(const Run& run) const;
  void log_lineage(Run& run);
  void sample_for_audit(Run& run);
  /// Makes the failure that `run` is about to cause wait for an audit: of its result if `has_result`, and otherwise of
  /// its requests, which each retry has had to repeat.
  void audit_failed_run(const Run& run, bool has_result);
  /// Applies the depth rule to the followers of a batch. After a race, it fails the program and returns the rest.
  void record_follower_writes(Run& run);
  void commit_follower(Frame& frame, FollowerResult effects);
  void commit_frame(Frame& frame, TaskResult& result, bool has_read_named_item);

  TaskDispatcher& dispatcher_;
  AttemptLink& link_;
  FrameGraph& graph_;
  LineageLog& lineage_;
  RequiredAudits& required_audits_;
  std::function<void()> on_frame_removed_;
  ProgramMemory memory_;
  ProgramOpener opener_{dispatcher_, link_, memory_};
  std::list<Transaction> prefetches_;
  AuditSampler audit_sampler_;
  Speculator speculator_{dispatcher_, link_, graph_, memory_};
  NameRegistrar name_registrar_{link_};
  absl::node_hash_map<TaskId, Run> runs_;
  std::deque<Run*> runnable_runs_;
  size_t fetching_count_ = 0;
  std::optional<uint32_t> fetching_microthread_;  ///< Of the last run that waited, if it is a continuation frame.
  size_t split_blocker_count_ = 0;
  std::optional<Duration> mean_run_time_;
  std::vector<Duration> peak_run_times_;
  DamageHandler damage_handler_{link_};
  TimePoint last_give_time_ = TimePoint::min();  ///< Of give_frames().
  JoinTokenBatcher join_tokens_;
  BatchSizer batch_sizer_;
  ContentionPolicy contention_{graph_, memory_};
  FanOutBudget fan_out_budget_;
  FusionPlanner fusion_{link_.get_platform().limits->max_fused_call_time};
  KeyedFusionPlanner keyed_fusion_{link_.get_platform(), graph_};
};

}  // namespace neap
