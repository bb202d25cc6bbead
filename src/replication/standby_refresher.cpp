#include "replication/standby_refresher.h"

#include "parameters/replication.h"
#include "replication/shard_health.h"

namespace neap::replication {
namespace {

/// A refresh that falls this far behind the batches is abandoned, and tried again later.
constexpr size_t kMaxBacklogBytes = 2 * kWindowBytes;
/// The standby may differ by this fraction of SiteLimits::min_large_shard_bytes.
constexpr uint64_t kOutdatedDivisor = 4;

}  // namespace

void StandbyRefresher::advance_refresh(bool has_candidate) {
  const ShardConfig& config = context_.get_config();
  const std::optional<ProcessId> standby =
      config.standby == kNoSite || has_candidate || config.has_holder(config.standby)
          ? std::nullopt
          : find_live_process(context_.get_view(), config.standby);
  if (standby != standby_ || config.epoch != epoch_) {
    standby_ = standby;
    epoch_ = config.epoch;
    refreshed_generation_ = refreshed_bytes_ = checked_generation_ = 0;
    stream_.reset();
    timer_.cancel();
  } else if (stream_ && stream_->get_held_batch()) {
    stream_.reset();
    context_.get_platform().reach_fault_point("replication.standby_refreshed");
  } else if (stream_ && stream_->get_backlog_bytes() > kMaxBacklogBytes) {
    refreshed_generation_ = refreshed_bytes_ = checked_generation_ = 0;
    stream_.reset();
  }
  schedule_check();
}

uint64_t StandbyRefresher::count_bytes_before(uint64_t generation) const {
  uint64_t byte_count = 0;
  for (const auto& [key, record] : store_.get_records()) {
    byte_count +=
        record.generation < generation && !record.value.attachments.empty() ? record.value.get_byte_count() : 0;
  }
  return byte_count;
}

uint64_t StandbyRefresher::count_outdated_bytes() const {
  const uint64_t current_bytes = count_bytes_before(refreshed_generation_);
  return std::max(count_bytes_before(checked_generation_), refreshed_bytes_) - current_bytes;
}

void StandbyRefresher::schedule_check() {
  if (!standby_ || stream_ || timer_.is_pending() || checked_generation_ > store_.get_generation()) {
    return;
  }
  checked_generation_ = store_.get_generation() + 1;
  timer_.start(parameters::min_standby_record_age, [this, standby = *standby_] {
    if (count_outdated_bytes() >= context_.get_platform().limits->min_large_shard_bytes / kOutdatedDivisor) {
      refreshed_generation_ = checked_generation_;
      refreshed_bytes_ = count_bytes_before(refreshed_generation_);
      stream_ = std::make_unique<LogSender>(context_, store_, standby, 0);
      context_.get_platform().reach_fault_point("replication.standby_refresh_started");
    }
    schedule_check();
  });
}

}  // namespace neap::replication
