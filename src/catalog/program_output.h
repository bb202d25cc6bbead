#pragma once

#include <ranges>
#include <string>
#include <vector>

#include "catalog/catalog_protocol.h"
#include "program/record_journal.h"
#include "program/run_role.h"

namespace neap {

/// The output of a run's current attempt, as its catalog shard stores it: the short values, and the index of those in
/// blocks (see program/result_block.h). That of a digest run has only the hashes of the values.
class ProgramOutput {
 public:
  ProgramOutput(RecordJournal& journal, const ProgramUid& program, RunRole role, const RecordMap& records);

  static std::string make_key_prefix(const ProgramUid& program);

  void add_batch(OutputBatch batch);
  /// Adds a value that a release up to disk format 8 has sent or stored.
  void add_entry(AttemptOutput entry);
  /// They are in no particular order.
  const std::vector<OutputBatch>& get_batches() const { return batches_; }
  /// Returns the batches that the checkpoint with `number` includes.
  std::vector<OutputBatch> list_checkpoint_batches(uint64_t number) const;
  /// Erases all other batches.
  void keep_checkpoint_entries(uint64_t number);
  void clear();

  /// Returns the blocks by their roots.
  auto list_blocks() const {
    return block_indexes_ | std::views::transform([this](const auto& entry) -> const StoredObject& {
             return batches_[entry.second].block.value();
           });
  }
  const StoredObject* find_block(const BlockId& root) const;
  void set_block_holders(const BlockId& root, std::vector<SiteId> holders);
  /// Returns whether every block has as many live holders as it would get now.
  bool has_all_copies(const View& view) const;

  /// Returns an OutputPage, or a Failure for an invalid cursor. No batch may be added between two pages.
  catalog::Reply read_page(const std::string& cursor);
  /// As read_page(), for GetOutput::is_early. Batches may be added and erased between two pages.
  catalog::OutputPage read_early_page(const std::string& cursor) const;
  /// Returns a hash of all that read_page() returns. A digest run with the same output has the same one.
  Uid compute_digest();

 private:
  struct ValueIndex {
    uint32_t batch_index = 0;
    uint32_t value_index = 0;
  };

  class PageBuilder;

  const OutputValue& get_value(ValueIndex index) const { return batches_[index.batch_index].values[index.value_index]; }
  /// Returns the record's key up to disk format 8, if `batch` stands for an AttemptOutput.
  std::string make_entry_key(const OutputBatch& batch) const;
  void save_batch(const OutputBatch& batch);
  void index_batch(OutputBatch batch);
  void sort_values();

  RecordJournal& journal_;
  std::string key_prefix_;
  std::vector<OutputBatch> batches_;
  /// Element N identifies the first N + 1 batches and their order, which a rollback or a failover may change.
  std::vector<uint64_t> sequence_hashes_;
  std::map<BlockId, size_t> block_indexes_;  ///< Into `batches_`.
  std::vector<ValueIndex> value_indexes_;
  bool is_sorted_ = false;
};

}  // namespace neap
