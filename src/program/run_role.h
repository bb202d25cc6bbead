// A verified program has two runs at a time, or one with active backups (see catalog/run_verifier.h). Two bits of an
// attempt's number tell which.
#pragma once

#include "membership/program_homes.h"
#include "program/shard_messages.h"

namespace neap {

enum class RunRole : uint8_t {
  kUnverified,    ///< The only run of a program that is not verified.
  kOutput,        ///< The run of a verified program whose output is stored.
  kDigest,        ///< The other run, which sends only the hash of each output value.
  kActiveBackup,  ///< The only run of a verified program. The backup of each shard repeats its tasks.
};

inline constexpr unsigned kRunRoleShift = kRelocationShift - 2;

inline uint64_t make_attempt_number(uint64_t relocation_count, RunRole role, uint32_t attempt_count) {
  return (relocation_count << kRelocationShift) + (uint64_t{static_cast<uint8_t>(role)} << kRunRoleShift) +
         attempt_count;
}

inline RunRole get_run_role(uint64_t attempt_number) {
  return static_cast<RunRole>(attempt_number >> kRunRoleShift & 3U);
}

inline bool has_active_backup(const AttemptId& attempt) {
  return get_run_role(attempt.number) == RunRole::kActiveBackup;
}

/// Returns whether `attempt` is the first of its run, and so needs few required audits. Unless a run on other sites
/// confirms it, its output is published only if one site has computed all of it.
inline bool is_verified_run(const AttemptId& attempt) {
  const RunRole role = get_run_role(attempt.number);
  return (role == RunRole::kOutput || role == RunRole::kDigest) && attempt.number % (1U << kRunRoleShift) == 1;
}

}  // namespace neap
