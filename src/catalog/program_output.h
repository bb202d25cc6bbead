#pragma once

#include <string>
#include <vector>

#include "catalog/catalog_protocol.h"
#include "program/record_journal.h"
#include "program/run_role.h"

namespace neap {

/// The output of a run's current attempt, stored in its catalog shard. That of a digest run has the hashes of the
/// values.
class ProgramOutput {
 public:
  ProgramOutput(RecordJournal& journal, const ProgramUid& program, RunRole role, const RecordMap& records);

  static std::string make_key_prefix(const ProgramUid& program);

  void add_entry(AttemptOutput entry);
  /// Returns the entries that the checkpoint with `number` includes.
  std::vector<AttemptOutput> list_checkpoint_entries(uint64_t number) const;
  /// Erases all other entries.
  void keep_checkpoint_entries(uint64_t number);
  void clear();
  /// Returns an OutputPage, or a Failure for an invalid cursor. No entry may be added between two pages.
  catalog::Reply read_page(const std::string& cursor);
  /// Returns a hash of all that read_page() returns. A digest run with the same output has the same one.
  Uid compute_digest();

 private:
  void sort_entries();

  RecordJournal& journal_;
  bool has_hashed_values_;
  std::string key_prefix_;
  std::vector<AttemptOutput> entries_;
  bool is_sorted_ = false;
};

}  // namespace neap
