// Decides when the programs of one catalog shard start. Shards exchange nothing for this: ids spread the programs
// evenly, so each shard fills its own share of the pool.
//
// A running program holds a *slot* while it has ready frames that wait for a worker, which is evidence that the pool is
// busy. So one that awaits a named item, or that cannot use more cores, holds none. Each project has its own slots, in
// proportion to the pool's workers. The first of its queued programs, by deadline and then by submission, starts
//   - if a slot is free or held by a program with a later deadline,
//   - if the project has only a few open programs in the shard, or
//   - if the project has started none for a long time, so that endless programs cannot block it.
//
// A queued program has its three copies and its entry in the view, but no attempt. The queue is soft state: after a
// failover, it has the programs whose runs are all waiting.
#pragma once

#include <map>
#include <string>

#include "catalog/program_record.h"
#include "membership/membership.h"

namespace neap {

/// Returns the part of `program_name` before its last slash, or an empty string if it has none.
std::string_view get_project_name(std::string_view program_name);

class ProgramQueue {
 public:
  /// A program, from its start until its outcome is decided.
  class Member {
   public:
    virtual ~Member() = default;

    virtual bool holds_slot() const = 0;
    /// A queued program for which this is false stays queued, and delays no other.
    virtual bool may_start() const = 0;
    virtual void start_runs() = 0;
  };

  /// Keeps `member` in the queue, or among the running programs, for its lifetime.
  class Entry {
   public:
    Entry(ProgramQueue& queue, Member& member, const ProgramRecord& record, bool is_queued);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    bool is_queued() const { return is_queued_; }
    /// Starts the project's programs that are due, which may destroy the entry.
    void admit_programs() const { queue_.admit_programs(std::string(project_name_)); }
    /// As admit_programs(), but in a later step of the event loop, and for all projects.
    void schedule_admission() const;
    /// Returns what the program waits for, or an empty string if that is not a slot.
    std::string describe_wait() const;

   private:
    friend ProgramQueue;

    ProgramQueue& queue_;
    Member& member_;
    std::string project_name_;
    /// The deadline, the time of the submission and the id.
    std::tuple<int64_t, int64_t, ProgramUid> rank_;
    bool is_queued_;
  };

  ProgramQueue(EventLoop& loop, const Membership& membership) : loop_(loop), membership_(membership) {}

 private:
  using Entries = std::map<decltype(Entry::rank_), Entry*>;

  struct Project {
    Entries queued;
    Entries running;
    TimePoint admission_time;  ///< When a program last started, or when the first one was added.
  };

  /// Returns 0 if no site works.
  size_t count_slots();
  bool is_due(const Project& project, const Entry& entry);
  void admit_programs(const std::string& project_name);
  void schedule_admission(Duration delay);

  EventLoop& loop_;
  const Membership& membership_;
  std::map<std::string, Project> projects_;  ///< Each has an entry.
  size_t queued_count_ = 0;
  uint64_t counted_view_number_ = UINT64_MAX;
  size_t slot_count_ = 0;  ///< In that view.
  TimePoint timer_time_;
  Timer timer_{loop_};
};

}  // namespace neap
