#pragma once

#include <chrono>
#include <cstdint>

namespace neap {

/// Why a task runs again, in the order of precedence. The table in repetition_queue.h has the rules for each.
enum class RepetitionPurpose : uint8_t {
  kArbitration,    ///< Finds the cause of a mismatch.
  kRetry,          ///< The task has failed on its site, and has no other run.
  kAwaitedAudit,   ///< A required audit for which a program waits.
  kSecondRun,      ///< The task is overdue on its site.
  kReplay,         ///< Recomputes bodies after a failover.
  kBackup,         ///< Follows a primary's log.
  kRequiredAudit,  ///< The program will need it, but does not wait yet.
  kSample,         ///< An audit for which nothing waits.
};

inline constexpr size_t kRepetitionPurposeCount = static_cast<size_t>(RepetitionPurpose::kSample) + 1;

/// Returns whether the run is for a task that has not ended, whose origin answers its accesses and commits its result.
constexpr bool is_retry(RepetitionPurpose purpose) {
  return purpose == RepetitionPurpose::kRetry || purpose == RepetitionPurpose::kSecondRun;
}

/// Returns whether the run is for a replica of this site. If it fails or is overdue, it is retried like a frame's task.
constexpr bool is_for_replica(RepetitionPurpose purpose) {
  return purpose == RepetitionPurpose::kReplay || purpose == RepetitionPurpose::kBackup;
}

/// Returns whether the run has a worker process apart from its program's, in which no task has left anything.
constexpr bool is_audit(RepetitionPurpose purpose) { return !is_retry(purpose) && !is_for_replica(purpose); }

constexpr bool is_required_audit(RepetitionPurpose purpose) {
  return purpose == RepetitionPurpose::kAwaitedAudit || purpose == RepetitionPurpose::kRequiredAudit;
}

/// Returns whether it is worth messages to find the site that will end a task of `run_time` first.
constexpr bool is_long(std::chrono::nanoseconds run_time) { return run_time > std::chrono::milliseconds(200); }

/// Returns how long to wait for the audit of a task that took `run_time` on its origin.
constexpr std::chrono::nanoseconds compute_audit_timeout(std::chrono::nanoseconds run_time) {
  return std::chrono::seconds(10) + 20 * run_time;
}

/// Returns the time after which such an audit shows that its site is slow.
constexpr std::chrono::nanoseconds compute_overdue_time(std::chrono::nanoseconds run_time) {
  return std::chrono::seconds(1) + 4 * run_time;
}

}  // namespace neap
