// The server's side of retries (see protocol.h): it runs tasks of other sites ahead of the site's own.
#pragma once

#include "audit/repeating_executor.h"
#include "platform/platform.h"
#include "retry/protocol.h"
#include "retry/task_source.h"

namespace neap::retry {

class ServingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  /// The ids of served tasks are above this one.
  static constexpr TaskId kFirstTaskId = TaskId{1} << 61U;

  ServingExecutor(Executor& executor, Platform& platform, Messenger& messenger, CatalogRequester send_request);

  void set_source(TaskSource& source) { source_ = &source; }
  void handle_message(const ProcessId& origin, Envelope envelope);
  /// Runs no more tasks, because the site leaves.
  void stop_serving();
  /// Returns whether an accepted task waits for a worker.
  bool has_waiting_run() const;

  void set_listener(ExecutorListener* listener) override;
  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) override;
  void close_program(const ProgramUid& program) override;
  bool has_capacity() const override { return !reservation_timer_.is_pending() && ForwardingExecutor::has_capacity(); }

 private:
  using Key = std::pair<ProcessId, TaskId>;

  struct StoredOffer {
    Offer offer;
    TimePoint arrival_time;
  };

  struct Run {
    Channel channel;
    TimePoint heartbeat_time;
    Duration timeout;
    PayloadAssembler assembler;
    std::optional<Task> task;  ///< With this site's id. Set by Start.
    Sha256Digest module_digest{};
    bool is_required = false;  ///< The task has no other run.
    bool is_open = false;
    std::optional<TimePoint> start_time;  ///< Set once the task is submitted.
    bool has_ended = false;
    uint64_t request_count = 0;
    uint64_t answer_count = 0;
  };
  using Runs = std::map<Key, Run>;

  void handle_task_result(TaskResult result) override;
  void handle_access_request(TaskId task, const abi::Access& access) override;
  bool take_back_task(TaskId task) override { return task < kFirstTaskId && listener_->take_back_task(task); }
  void handle_capacity_change() override;

  /// Returns 0 if it is unknown.
  Duration estimate_run_time(const ProgramUid& program, uint32_t microthread) const;
  void record_served_time(const Run& run);
  bool is_due(const StoredOffer& stored, bool is_idle) const;
  void accept_offer(bool is_idle);
  void handle_run_message(Runs::iterator entry, Content content);
  void start_run(Runs::iterator entry, Start start);
  void fetch_module(const Task& task);
  void submit_runs();
  /// Returns whether `run` keeps its worker even if frames of this site wait for one.
  bool has_precedence(const Run& run) const;
  Runs::iterator find_run(TaskId task);
  void abandon_run(Runs::iterator entry);
  void erase_run(Runs::iterator entry);
  void end_reservation();
  void update_state();
  void poll_runs();

  Platform& platform_;
  Messenger& messenger_;
  CatalogRequester send_request_;
  TaskSource* source_ = nullptr;
  ExecutorListener* listener_ = nullptr;
  std::map<Key, StoredOffer> offers_;
  Runs runs_;
  std::map<ProgramUid, uint32_t> open_counts_;
  /// For how long served tasks have run, to their end or not, by program and microthread.
  std::map<std::pair<ProgramUid, uint32_t>, Duration> served_times_;
  TaskId last_task_id_ = kFirstTaskId;
  bool was_busy_ = false;  ///< When an offer was last considered.
  TimePoint last_busy_time_ = TimePoint::min();
  bool is_stopped_ = false;
  Key accepted_key_;
  Timer reservation_timer_{platform_.loop};  ///< Keeps a worker free for the Start of `accepted_key_`.
  Timer poll_timer_{platform_.loop};
};

}  // namespace neap::retry
