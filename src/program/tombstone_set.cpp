#include "program/tombstone_set.h"

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

constexpr const char* kKeyPrefix = "t";
constexpr size_t kMaxTombstoneCount = 4096;

}  // namespace

TombstoneSet::TombstoneSet(RecordJournal& journal, const RecordMap& records) : journal_(journal) {
  for (const auto& [key, value] : select_records(records, kKeyPrefix)) {
    const auto attempt = decode<AttemptId>(value);
    attempts_by_age_[read_key_part<uint64_t>(key, 1)] = attempt;
    attempts_.insert(attempt);
    attempts_by_tag_.emplace(strip_attempt_bits(attempt.program.low), attempt);
  }
}

bool TombstoneSet::contains_program_tag(uint64_t program_tag) const {
  const uint64_t stripped_tag = strip_attempt_bits(program_tag);
  for (auto entry = attempts_by_tag_.lower_bound({stripped_tag, {}});
       entry != attempts_by_tag_.end() && entry->first == stripped_tag; ++entry) {
    if (const auto& [program, number] = entry->second;
        number == 0 || make_program_tag(program, number) == program_tag) {
      return true;
    }
  }
  return false;
}

void TombstoneSet::insert(const AttemptId& attempt) {
  if (!attempts_.insert(attempt).second) {
    return;
  }
  const uint64_t sequence_number = attempts_by_age_.empty() ? 0 : attempts_by_age_.rbegin()->first + 1;
  attempts_by_age_[sequence_number] = attempt;
  attempts_by_tag_.emplace(strip_attempt_bits(attempt.program.low), attempt);
  journal_.put_record(make_record_key(kKeyPrefix, sequence_number), encode(attempt));
  if (attempts_.size() > kMaxTombstoneCount) {
    const auto oldest = attempts_by_age_.extract(attempts_by_age_.begin());
    attempts_.erase(oldest.mapped());
    attempts_by_tag_.erase({strip_attempt_bits(oldest.mapped().program.low), oldest.mapped()});
    journal_.erase_prefix(make_record_key(kKeyPrefix, oldest.key()));
  }
}

}  // namespace neap
