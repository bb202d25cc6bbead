#pragma once

#include "worker/pool/run_dispatcher.h"

namespace neap::pool {

/// How often a task is run again after its worker is killed from outside, for example for lack of memory.
inline constexpr uint32_t kMaxRetryCount = 4;

struct HashedBody {
  Buffer body;
  uint64_t checksum = 0;
};

struct TaskEvent {
  std::shared_ptr<TaskState> task;
  RunOutcome outcome;
  std::vector<HashedBody> hashed_bodies;
};

/// Turns the untrusted reports and the deaths of workers into validated events.
class ReportCollector {
 public:
  explicit ReportCollector(RunDispatcher& dispatcher) : dispatcher_(dispatcher) {}

  /// Reads at most `max_count` reports, and returns whether more may be waiting. Destroys `worker` if one is invalid.
  bool collect_reports(Worker& worker, size_t max_count);
  /// Reads the last reports of a `worker` whose process has ended, and destroys it.
  void collect_exit(Worker& worker);
  void fail_task(std::shared_ptr<TaskState> task, std::string_view reason);

  /// The caller removes the events that it delivers. An event's task may have been cancelled since.
  std::vector<TaskEvent>& get_events() { return events_; }

 private:
  void accept_outcome(Worker& worker, const Message& report);
  void fail_worker(Worker& worker, const WorkerExit& worker_exit);

  RunDispatcher& dispatcher_;
  std::vector<TaskEvent> events_;
};

}  // namespace neap::pool
