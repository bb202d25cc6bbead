#pragma once

#include "replication/record_repairer.h"

namespace neap::replication {

/// Verifies the checksums of a replica's records in key order, again and again, so that damage in a value that nothing
/// uses is repaired before the other copy fails too. The scrubbers of a site share SiteLimits::scrub_time_per_byte.
class Scrubber {
 public:
  /// `on_pass_finished` must not destroy the scrubber.
  Scrubber(ShardContext& context, const ReplicaStore& store, RecordRepairer& repairer, Callback on_pass_finished);

  /// Starts a pass from the first record, with no rate limit.
  void start_urgent_pass();
  bool is_in_urgent_pass() const { return is_urgent_; }

 private:
  void schedule_pass();
  void verify_next_records();

  ShardContext& context_;
  const ReplicaStore& store_;
  RecordRepairer& repairer_;
  Callback on_pass_finished_;
  Timer timer_{context_.get_platform().loop};
  std::string next_key_;
  bool is_urgent_ = false;
};

}  // namespace neap::replication
