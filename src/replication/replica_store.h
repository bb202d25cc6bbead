// One site's copy of a shard, in memory and on disk.
//
// The copy is always the state after some batch: a batch or a snapshot replaces it in one step, in memory and in one
// disk transaction. A durable copy is written through. A recomputable one reaches the disk only when it is closed.
// A transaction is held in memory, so a large copy that replaces none is written in several, with its position last.
// Records without a position are erased at the next start.
//
// A copy is *incomplete* while the values of some records are missing. It may lack only *shared* records: those that
// the primary's partner, the other site with a complete copy, is known to hold. The two can differ by unsaved batches,
// so each retains the large records that its own batches displace, until it knows that the other has those batches.
//
// A record may be a *loan* (see borrower.h). If its value is missing, it is a *placeholder*, which does not make the
// copy incomplete.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/appended_field.h"
#include "base/key_map.h"
#include "parameters/site_limits.h"
#include "replication/protocol.h"
#include "replication/shard.h"

namespace neap::replication {

struct Record {
  uint64_t version = 0;
  Message value;
  bool is_missing = false;
  uint64_t generation = 0;  ///< See ReplicaStore::get_generation(). It is 0 after loading.
};

/// The processes that have closed a copy: see ReplicaStore::close().
struct Closure {
  std::vector<ProcessId> processes;
  AppendedField<uint32_t> disk_format_version;  ///< Of the records. It is 0 for the versions up to 7.
};

using VersionedRecords = KeyMap<Record>;

Change make_placeholder(std::string key, uint64_t version, const LoanId& loan);

/// Applies `change`, and passes each record that it replaces or erases to `on_displaced` first.
void apply_change(VersionedRecords& records, Change change, uint64_t generation,
                  absl::FunctionRef<void(VersionedRecords::value_type&)> on_displaced);

class ReplicaStore {
 public:
  /// Passes each shard's disk records to the store that `get_store` returns for it.
  static void load_stores(Storage& storage, const std::function<ReplicaStore&(ShardId shard)>& get_store);

  /// `on_synced` runs whenever get_synced_count() has grown.
  ReplicaStore(Storage& storage, const SiteLimits& limits, ShardId shard, Callback on_synced);

  /// Selects whether changes are written through to the disk.
  void set_durable(bool is_durable) { is_durable_ = is_durable; }

  /// Is empty while the site has no copy.
  const std::optional<LogPosition>& get_position() const { return position_; }
  const VersionedRecords& get_records() const { return records_; }
  bool has_missing_values() const { return missing_count_ > 0; }
  bool is_complete_at(const LogPosition& position) const { return position_ == position && !has_missing_values(); }
  uint64_t get_byte_count() const { return static_cast<uint64_t>(byte_count_); }
  /// Calls `visitor` with the rest of the key and the value of each record under `prefix`, in key order. It
  /// skips missing values.
  void scan_prefix(std::string_view prefix, const Storage::Visitor& visitor) const;

  /// Returns the loans by key, and their number by lender.
  const absl::btree_map<std::string, LoanId>& get_loans() const { return loans_; }
  const std::map<ProcessId, size_t>& get_loan_counts() const { return loan_counts_; }
  /// Returns null unless the record under `key` is a loan.
  const LoanId* find_loan(const std::string& key) const;
  bool has_placeholders() const { return placeholder_count_ > 0; }
  /// Supplies the value of a placeholder, if there is one with the key and version of `change`. It stays a loan.
  void fill_placeholder(const Change& change);
  /// Makes ordinary records of the loans that have their value and for which `is_forgotten` holds.
  void forget_loans(absl::FunctionRef<bool(const LoanId&)> is_forgotten);

  /// Counts the changes of the copy in this process.
  uint64_t get_generation() const { return generation_; }
  /// Notes that the partner holds the records up to `generation`.
  void mark_shared(uint64_t generation) { shared_generation_ = generation; }
  /// Forgets the records that were displaced up to `generation`.
  void release_displaced_records(uint64_t generation);
  bool is_shared(const Record& record) const { return record.generation <= shared_generation_; }
  /// Returns the value of a current or displaced record, or null.
  const Message* find_value(std::string_view key, uint64_t version) const;

  /// The position stays the same if `changes` is empty, or supplies missing values.
  void apply_batch(std::vector<Change> changes, const LogPosition& position);
  /// Replaces the copy. Only the records that differ are written.
  void install_snapshot(VersionedRecords&& records, const LogPosition& position);
  /// Reads a record of a durable copy from the disk. `on_read` may run after the store is destroyed.
  void read_disk_record(const std::string& key, absl::AnyInvocable<void(std::optional<Record>)> on_read) const;
  /// Replaces the damaged value of a current record by an intact copy.
  void replace_value(const std::string& key, Message value) { records_.at(key).value = std::move(value); }
  Buffer place_part(const ValuePart& part) { return part_assembler_.place_part(part); }
  /// Erases the copy from the disk. The store must be destroyed afterwards.
  void erase_from_disk();

  /// Writes the copy with a mark that it includes every batch that `process` acknowledged, or ever will.
  void close(const ProcessId& process);
  /// It is false for a recomputable copy of another disk format, so that an upgrade abandons such shards unread.
  bool is_closed_by(const ProcessId& process) const;
  /// Forgets the marks, once the view names the local process and so never again an earlier one.
  void clear_closed_marks();

  /// The present state would survive a power loss once get_synced_count() reaches the present get_write_count().
  uint64_t get_write_count() const { return write_count_; }
  uint64_t get_synced_count() const { return synced_count_; }

 private:
  void load_record(std::string_view key, const Message& value);
  /// Counts a record whose value is missing, and clears `value`, which is that of a placeholder unless it is empty.
  void add_missing_value(const std::string& key, Message& value);
  void decrement_loan_count(const LoanId& loan);
  Mutation make_record_mutation(std::string_view key, const Record& record) const;
  void write_mutations(std::vector<Mutation> mutations);
  /// Writes full transactions from the start of `mutations`, and returns the rest, which has at least the last one.
  std::vector<Mutation> write_leading_mutations(std::vector<Mutation> mutations);
  void write_with_position(std::vector<Mutation> mutations, bool is_first_disk_copy);

  Storage& storage_;
  size_t transaction_bytes_;
  std::string key_prefix_;
  /// Shared with pending writes, which may outlive the store.
  std::shared_ptr<Callback> on_synced_;
  bool is_durable_ = false;
  std::optional<LogPosition> position_;
  VersionedRecords records_;
  PartAssembler part_assembler_;
  int64_t byte_count_ = 0;
  size_t missing_count_ = 0;  ///< Without placeholders.
  size_t placeholder_count_ = 0;
  absl::btree_map<std::string, LoanId> loans_;
  std::map<ProcessId, size_t> loan_counts_;
  uint64_t generation_ = 0;
  std::optional<uint64_t> shared_generation_;
  /// Each has the generation that displaced it. Only a recomputable copy has them.
  std::deque<Record> displaced_records_;
  Closure closure_;
  uint64_t write_count_ = 0;
  uint64_t synced_count_ = 0;
};

}  // namespace neap::replication
