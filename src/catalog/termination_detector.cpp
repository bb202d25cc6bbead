#include "catalog/termination_detector.h"

namespace neap {

bool TerminationDetector::add_participant(ShardId shard) {
  const bool is_new = reports_.try_emplace(shard).second;
  if (is_new) {
    ++active_count_;
    probe_id_ = 0;
  }
  return is_new;
}

void TerminationDetector::add_report(ShardId sender, AttemptReport report) {
  AttemptReport& previous = reports_.at(sender);
  if (report.activity != previous.activity) {
    probe_id_ = 0;
  } else if (report.probe_id == probe_id_) {
    ++answer_count_;
  }
  active_count_ += report.activity.is_passive ? 0 : 1;
  active_count_ -= previous.activity.is_passive ? 0 : 1;
  core_share_ += static_cast<double>(report.local_core_share) - previous.local_core_share;
  in_flight_count_ += report.activity.sent_count - report.activity.received_count;
  in_flight_count_ -= previous.activity.sent_count - previous.activity.received_count;
  for (const auto count : kAttemptCounts) {
    totals_.*count += report.totals.*count - previous.totals.*count;
  }
  totals_.balance += report.totals.balance - previous.totals.balance;
  totals_.has_read_named_item |= report.totals.has_read_named_item;
  report.item_balance = report.probe_id == 0 ? previous.item_balance : report.item_balance;
  previous = std::move(report);
}

bool TerminationDetector::is_probe_due() const { return is_balanced() && probe_id_ == 0; }

void TerminationDetector::start_probe(uint64_t probe_id) {
  probe_id_ = probe_id;
  answer_count_ = 0;
}

bool TerminationDetector::is_terminated() const {
  // A single report is a consistent snapshot. A deadlock is probed all the same, for its description, and so is a shard
  // that names an outstanding audit, which the probe makes urgent.
  const bool is_alone =
      reports_.size() == 1 && reports_.begin()->second.frame_count == 0 && reports_.begin()->second.details.empty();
  return is_balanced() && ((is_alone && !always_probes_) || (probe_id_ != 0 && answer_count_ == reports_.size()));
}

}  // namespace neap
