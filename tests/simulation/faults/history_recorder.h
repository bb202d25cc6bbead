#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "catalog/catalog_protocol.h"
#include "history/history.h"
#include "platform/event_loop.h"
#include "task/executor.h"

namespace neap::faults {

/// Collects the operations of clients and tasks on named items.
///
/// A frame may run several times, and only the run that commits counts. So each run of a watched program gets an extra
/// output with its number, and the program's published output tells which runs committed.
class HistoryRecorder {
 public:
  explicit HistoryRecorder(std::function<TimePoint()> get_time) : get_time_(std::move(get_time)) {}

  /// Returns the time in nanoseconds, or slightly more, so that the results increase strictly.
  int64_t take_timestamp();
  void add_operation(history::Operation operation) { operations_.push_back(std::move(operation)); }
  const std::vector<history::Operation>& get_operations() const { return operations_; }

  /// Returns an executor that forwards to `executor` and records the runs of watched programs.
  std::unique_ptr<Executor> wrap_executor(Executor& executor);
  /// `program` runs the module named_operations.
  void watch_program(const ProgramUid& program) {
    runs_[program];
    watched_programs_.insert(program);
  }
  /// Adds the operations of a program that succeeded with `output`.
  void add_committed_operations(const ProgramUid& program, const std::vector<catalog::OutputEntry>& output);
  /// Adds the writes of all other watched programs, with unknown outcomes.
  void add_unconfirmed_operations();

 private:
  class RecordingExecutor;

  struct StartedTask {
    ProgramUid program;
    int64_t start = 0;
    std::map<ItemId, int64_t> request_times;
  };

  struct TaskRun {
    int64_t start = 0;
    uint32_t round = 0;
    std::vector<history::Operation> operations;
  };

  std::function<TimePoint()> get_time_;
  int64_t last_timestamp_ = 0;
  std::vector<history::Operation> operations_;
  std::map<ProgramUid, std::vector<TaskRun>> runs_;
  /// Also those that have ended: a shard behind a partition may yet commit one of their recorded runs.
  std::set<ProgramUid> watched_programs_;
  /// The most recent task of each frame. Its retries get the answers to its requests, so they share its times.
  std::map<std::pair<ProgramUid, FrameId>, std::shared_ptr<StartedTask>> last_tasks_;
};

}  // namespace neap::faults
