#pragma once

#include <map>
#include <set>
#include <string>

#include "program/record_journal.h"
#include "program/shard_messages.h"

namespace neap {

/// The most recent attempts that have ended in a shard, so that their late messages recreate no state.
class TombstoneSet {
 public:
  TombstoneSet(RecordJournal& journal, const RecordMap& records);

  bool contains(const AttemptId& attempt) const { return attempts_.contains(attempt); }
  /// Returns whether `program_tag` is that of a contained attempt. The number 0 stands for all attempts.
  bool contains_program_tag(uint64_t program_tag) const;
  void insert(const AttemptId& attempt);

 private:
  RecordJournal& journal_;
  std::set<AttemptId> attempts_;
  std::set<std::pair<uint64_t, AttemptId>> attempts_by_tag_;  ///< See strip_attempt_bits().
  std::map<uint64_t, AttemptId> attempts_by_age_;
};

}  // namespace neap
