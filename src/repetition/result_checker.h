#pragma once

#include "program/shard_messages.h"
#include "repetition/task_inputs.h"

namespace neap {

/// A result that one site has computed, and that no second site has reproduced.
struct ClaimedResult {
  AttemptId attempt;
  std::string microthread_name;
  RepeatableTask task;  ///< Its inputs have no references.
  SiteId origin = kNoSite;
  uint64_t result_digest = kNoDigest;
};

/// Hands a task to further sites. Its state is soft: after a failover the caller asks again. A handler never runs
/// inside the call, and not at all once the returned handle is destroyed.
class ResultChecker {
 public:
  using Handle = std::shared_ptr<void>;

  virtual ~ResultChecker() = default;

  /// Offers the task to the working sites other than its origin in turn, and waits while there is none. `digest` is
  /// what one of them has computed. If it differs, the program's coordinator has saved their dispute. It is kNoDigest
  /// if the task has failed on three sites.
  virtual Handle confirm_result(ClaimedResult claim, std::function<void(uint64_t digest)> on_done) = 0;
  /// Opens a dispute, since this site has computed `local_digest` instead (see audit/arbiter.h). The coordinator
  /// publishes nothing from `on_saved` until the verdict, and restarts the attempt unless `is_origin_right`. The
  /// verdict counts against the wrong site.
  virtual Handle dispute_result(ClaimedResult claim, uint64_t local_digest, std::function<void()> on_saved,
                                std::function<void(bool is_origin_right)> on_verdict) = 0;
};

}  // namespace neap
