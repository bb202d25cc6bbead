#pragma once

#include <mutex>
#include <set>

#include "client/request_channel.h"

namespace neap {

/// Returns which half of the pool the first run of a verified program prefers.
inline bool starts_on_high_ids(const Uid& program) { return program.high % 2 == 0; }

/// Starts each verified program in the half of the pool that has fewer runs. One bit of a program's id selects the
/// half, since no catalog shard knows the programs of the others. It is thread-safe.
class HalfSelector {
 public:
  /// Returns `random_id` with that bit set. The program counts for its half until release_id().
  ProgramUid reserve_id(RequestChannel& channel, ProgramUid random_id);
  /// To be called once the submission has ended, so that the catalog lists the program if it runs.
  void release_id(const ProgramUid& program);

 private:
  std::mutex mutex_;
  std::set<ProgramUid> reserved_ids_;
};

}  // namespace neap
