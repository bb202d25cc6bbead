#include "replication/scrubber.h"

namespace neap::replication {
namespace {

/// One event loop callback stops verifying after the record that reaches this size.
constexpr size_t kStepBytes = size_t{1} << 20U;
/// Visiting a record takes about as long as hashing this much.
constexpr size_t kRecordOverheadBytes = 256;

}  // namespace

Scrubber::Scrubber(ShardContext& context, const ReplicaStore& store, RecordRepairer& repairer,
                   Callback on_pass_finished)
    : context_(context), store_(store), repairer_(repairer), on_pass_finished_(std::move(on_pass_finished)) {
  schedule_pass();
}

void Scrubber::schedule_pass() {
  timer_.start(context_.reserve_scrub_time(0) + context_.get_platform().limits->scrub_pause,
               [this] { verify_next_records(); });
}

void Scrubber::start_urgent_pass() {
  is_urgent_ = true;
  next_key_.clear();
  timer_.start({}, [this] { verify_next_records(); });
}

void Scrubber::verify_next_records() {
  const VersionedRecords& records = store_.get_records();
  auto entry = records.lower_bound(next_key_);
  size_t step_bytes = 0;
  for (; entry != records.end() && step_bytes < kStepBytes; ++entry) {
    const auto& [key, record] = *entry;
    step_bytes += kRecordOverheadBytes + record.value.get_byte_count();
    context_.get_counters().scrubbed_bytes += record.value.get_byte_count();
    if (!record.value.is_intact()) {
      repairer_.add_damaged_record(key, record.version);
    }
  }
  const Duration delay = is_urgent_ ? Duration() : context_.reserve_scrub_time(step_bytes);
  if (entry != records.end()) {
    next_key_ = entry->first;
    timer_.start(delay, [this] { verify_next_records(); });
    return;
  }
  next_key_.clear();
  is_urgent_ = false;
  schedule_pass();
  on_pass_finished_();
}

}  // namespace neap::replication
