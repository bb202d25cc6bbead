#include "client/half_selector.h"

#include "membership/working_sites.h"

namespace neap {
namespace {

constexpr Duration kListingTimeout = std::chrono::milliseconds(500);

/// Returns for each running verified program whether its run is on the high site ids. It omits unavailable shards.
std::map<ProgramUid, bool> list_run_halves(RequestChannel& channel) {
  std::vector<ReplyFuture> replies;
  for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
    replies.push_back(channel.start_timed_request(catalog::ListPrograms{shard}, kListingTimeout));
  }
  std::map<ProgramUid, bool> halves;
  for (ReplyFuture& reply : replies) {
    try {
      const auto list = await_result<catalog::ProgramList>(std::move(reply));
      for (const catalog::ProgramStatus& status : list.programs) {
        if (status.phase == catalog::ProgramPhase::kRunning && status.verification->run_count > 0) {
          const bool is_first_run = (status.attempt_number - status.checkpoint->rollback_count) % 2 == 1;
          halves[status.program] = starts_on_high_ids(status.program) == is_first_run;
        }
      }
    } catch (const ClientError&) {
      continue;  // The submission reports an error that affects it.
    }
  }
  return halves;
}

}  // namespace

ProgramUid HalfSelector::reserve_id(RequestChannel& channel, ProgramUid random_id) {
  const std::lock_guard lock(mutex_);
  std::map<ProgramUid, bool> halves = list_run_halves(channel);
  for (const ProgramUid& program : reserved_ids_) {
    halves.emplace(program, starts_on_high_ids(program));
  }
  if (2 * std::ranges::count(std::views::values(halves), starts_on_high_ids(random_id)) > std::ssize(halves)) {
    random_id.high ^= 1U;
  }
  reserved_ids_.insert(random_id);
  return random_id;
}

void HalfSelector::release_id(const ProgramUid& program) {
  const std::lock_guard lock(mutex_);
  reserved_ids_.erase(program);
}

}  // namespace neap
