#pragma once

#include <string>
#include <vector>

#include "catalog/catalog_protocol.h"
#include "program/record_journal.h"
#include "program/shard_messages.h"

namespace neap {

/// The output of a program's current attempt, stored in its catalog shard.
class ProgramOutput {
 public:
  ProgramOutput(RecordJournal& journal, const ProgramUid& program, const RecordMap& records);

  static std::string make_key_prefix(const ProgramUid& program);

  void add_entry(AttemptOutput entry);
  /// Returns the entries that the checkpoint with `number` includes.
  std::vector<AttemptOutput> list_checkpoint_entries(uint64_t number) const;
  /// Erases all other entries.
  void keep_checkpoint_entries(uint64_t number);
  void clear();
  /// Returns an OutputPage, or a Failure for an invalid cursor. No entry may be added between two pages.
  catalog::Reply read_page(const std::string& cursor);
  /// Returns a hash of all that read_page() returns.
  Uid compute_digest();

 private:
  void sort_entries();

  RecordJournal& journal_;
  std::string key_prefix_;
  std::vector<AttemptOutput> entries_;
  bool is_sorted_ = false;
};

}  // namespace neap
