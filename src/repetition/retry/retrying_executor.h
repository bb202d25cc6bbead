// Retries a site's failed and overdue tasks on other sites. Its listener sees each task as one run, which fails only if
// the program is at fault.
#pragma once

#include "repetition/repetition_placer.h"
#include "repetition/retry/failure_record.h"
#include "repetition/retry/site_health.h"
#include "repetition/task_source.h"
#include "task/forwarding_executor.h"

namespace neap {

/// The caller cancels a program's tasks before it closes the program.
class RetryingExecutor final : public ForwardingExecutor, private ExecutorListener {
 public:
  using RunTimeHandler = std::function<void(const ProgramUid& program, uint32_t microthread, Duration run_time)>;

  /// `on_overdue_run` gets the age of each local run that another site has overtaken.
  RetryingExecutor(Executor& executor, Membership& membership, RepetitionPlacer& placer, SiteHealth& health,
                   RunTimeHandler on_overdue_run);

  void set_source(TaskSource& source) { source_ = &source; }
  /// `observer` sees the result of each retriable task before the listener does.
  void set_result_observer(std::function<void(const TaskResult& result)> observer) { on_result_ = std::move(observer); }

  void set_listener(ExecutorListener* listener) override;
  bool has_capacity() const override;
  void submit_task(Task task) override;
  void resume_task(TaskId task, ItemSnapshot snapshot) override;
  void cancel_task(TaskId task) override;
  bool is_task_queued(TaskId task) const override;
  std::string explain_task(TaskId task) const override;

 private:
  /// All durations count polls, so a pause of the process makes no task overdue.
  struct Run {
    Duration age{};         ///< Without the waits for items.
    Duration queue_time{};  ///< The part of a local run's `age` in which it waited for a worker.
    uint64_t request_count = 0;
    uint64_t answer_count = 0;
    Duration expected_time{};  ///< See Acceptance.
  };

  /// A task that has failed or may be overdue.
  struct Retry final : RemoteRepetition::Listener {
    Retry(RetryingExecutor& executor, TaskDescription task, TimePoint time)
        : owner(executor), description(std::move(task)), start_time(time) {}

    void handle_acceptance(SiteId server, Duration run_time) override { owner.start_run(*this, server, run_time); }
    void handle_item_request(SiteId server, const abi::Access& access) override {
      owner.handle_request(*this, server, access);
    }
    void handle_completion(SiteId server, std::vector<uint64_t> /*digests*/, std::optional<Message> result) override {
      owner.handle_result(*this, server, decode<TaskResult>(result.value()));
    }
    void handle_loss(SiteId server) override { runs.erase(server); }
    TaskId get_id() const { return description.inputs.task.id; }

    RetryingExecutor& owner;
    TaskDescription description;
    TimePoint start_time;
    Duration transfer_time{};    ///< Of its inputs, at a small share of a link.
    std::map<SiteId, Run> runs;  ///< At most two.
    /// The listener has yet to answer it. Each run gets the same answers, in `description`.
    std::optional<abi::Access> pending_request;
    FailureRecord failures;
    std::string local_error;
    Duration local_run_time{};
    RemoteRepetition remote{owner.placer_, *this, /*is_audit=*/false};
    uint32_t round_count = 0;
    uint32_t divergence_count = 0;  ///< Of the runs that did not make the requests in `description`.
    /// Set while the task has failed too often on the only site with workers, and waits for another to join.
    std::optional<Duration> site_wait_time;
    /// The local result, while the origin waits for the server's instead: see should_await_server().
    std::optional<TaskResult> deferred_result;
    Duration round_delay{};  ///< Until the next offers.
  };

  void handle_task_result(TaskResult result) override;
  void handle_access_request(TaskId task, const abi::Access& access) override;
  bool take_back_task(TaskId task) override;
  void handle_capacity_change() override;

  SiteId get_local_site() const { return membership_.get_local_process().site; }
  Retry* find_retry(TaskId task);
  Retry& add_retry(TaskId task, bool has_local_run);
  void erase_retry(Retry& retry);

  void schedule_poll();
  void poll_tasks();
  void poll_retry(Retry& retry);
  /// Offers the task to further sites, runs it here, or fails it.
  void start_round(Retry& retry);
  std::vector<SiteId> list_candidates(const Retry& retry) const;
  std::vector<SiteId> choose_servers(const Retry& retry, std::vector<SiteId> sites) const;
  void start_run(Retry& retry, SiteId server, Duration expected_time);
  /// The first result of a microthread on a site requires an audit. If the site is slow and the task long, it takes
  /// less time to wait for the run that a server has begun.
  bool should_await_server(const Retry& retry, const TaskResult& local_result) const;
  void handle_request(Retry& retry, SiteId site, const abi::Access& access);
  void answer_requests(Retry& retry);
  void handle_result(Retry& retry, SiteId site, TaskResult result);
  void record_wasted_run(const Retry& retry, SiteId server, TaskResult& result);
  void stop_run(Retry& retry, SiteId site);
  void deliver_result(Retry& retry, TaskResult result);
  void forward_result(TaskResult result);

  Membership& membership_;
  RepetitionPlacer& placer_;
  Platform& platform_ = placer_.get_platform();
  SiteHealth& health_;
  RunTimeHandler on_overdue_run_;
  std::function<void(const TaskResult& result)> on_result_;
  TaskSource* source_ = nullptr;
  ExecutorListener* listener_ = nullptr;
  bool may_run_locally_ = true;
  std::map<TaskId, Duration> ages_;  ///< Of the tasks that ran at the last poll.
  std::map<TaskId, Retry> retries_;
  TimePoint backoff_end_time_;
  Timer poll_timer_{platform_.loop};
  Timer capacity_timer_{platform_.loop};
};

}  // namespace neap
