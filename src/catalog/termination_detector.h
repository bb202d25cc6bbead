// Detects that an attempt has ended, from the reports of its shards (the four-counter method).
//
// A passive shard becomes active only by receiving a message. When the latest reports are all passive and count as many
// messages received as sent, the attempt may have ended; but the reports are from different times. So every participant
// is probed. If each answers with the counts that it had reported, all were passive with no message in flight at the
// moment of the probe, and nothing can ever run again. Frames that are left then are a deadlock.
#pragma once

#include <array>
#include <map>
#include <set>

#include "program/shard_messages.h"

namespace neap {

class TerminationDetector {
 public:
  /// `base_counts` are those that no participant reports. With `always_probes`, the reports of a terminated attempt
  /// have their `item_balance`.
  explicit TerminationDetector(const ShardCounts& base_counts = {}, bool always_probes = false)
      : totals_(base_counts.totals),
        in_flight_count_(base_counts.count_messages_in_flight()),
        always_probes_(always_probes) {}

  /// Returns whether `shard` is new. It counts as active until it reports.
  bool add_participant(ShardId shard);
  /// `sender` and the peers in `report` have been added.
  void add_report(ShardId sender, AttemptReport report);

  /// Whether the caller should now call start_probe() and probe all participants.
  bool is_probe_due() const;
  void start_probe(uint64_t probe_id);
  bool is_terminated() const;

  const std::map<ShardId, AttemptReport>& get_reports() const { return reports_; }
  const AttemptTotals& get_totals() const { return totals_; }
  double get_core_share() const { return core_share_; }

 private:
  bool is_balanced() const { return active_count_ == 0 && in_flight_count_ == 0; }

  std::map<ShardId, AttemptReport> reports_;
  AttemptTotals totals_;  ///< Of `reports_`.
  size_t active_count_ = 0;
  double core_share_ = 0;
  uint64_t in_flight_count_;
  bool always_probes_;
  uint64_t probe_id_ = 0;
  size_t answer_count_ = 0;
};

}  // namespace neap
