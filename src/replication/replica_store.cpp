#include "replication/replica_store.h"

#include <algorithm>

#include "base/assert.h"
#include "base/codec.h"
#include "replication/record_key.h"

namespace neap::replication {
namespace {

// A disk key is kDiskPrefix, the shard id and one of the tags. kRecordTag is followed by the record's key.
constexpr std::string_view kDiskPrefix = "replica/";
constexpr char kClosedTag = 'c';
constexpr char kDisplacedTag = 'd';
constexpr char kPositionTag = 'p';
constexpr char kRecordTag = 'r';
static_assert(kDiskPrefix.size() + sizeof(ShardId) + 1 + kMaxRecordKeyBytes <= kMaxKeyBytes);

int64_t count_bytes(const VersionedRecords::value_type& entry) {
  return static_cast<int64_t>(entry.first.size() + entry.second.value.get_byte_count());
}

Record decode_record(const Message& value) {
  auto record = decode<Record>(value);
  record.generation = 0;
  return record;
}

}  // namespace

Change make_placeholder(std::string key, uint64_t version, const LoanId& loan) {
  return {{Mutation::Kind::kPut, std::move(key), encode(loan)}, version, ValueState::kMissing};
}

void apply_change(VersionedRecords& records, Change change, uint64_t generation,
                  absl::FunctionRef<void(VersionedRecords::value_type&)> on_displaced) {
  if (change.mutation.kind == Mutation::Kind::kPut) {
    const auto [entry, is_new] = records.try_emplace(std::move(change.mutation.key));
    if (!is_new) {
      on_displaced(*entry);
    }
    entry->second = {change.version, std::move(change.mutation.value), change.value_state == ValueState::kMissing,
                     generation};
    return;
  }
  auto entry = records.lower_bound(change.mutation.key);
  while (entry != records.end() && change.mutation.affects_key(entry->first)) {
    on_displaced(*entry);
    entry = records.erase(entry);
  }
}

void ReplicaStore::load_stores(Storage& storage, const std::function<ReplicaStore&(ShardId shard)>& get_store) {
  static_assert(kPositionTag < kRecordTag);
  std::optional<ShardId> complete_shard;
  // For each shard whose position has not been read, the entries whose tags precede kPositionTag.
  std::map<ShardId, std::vector<std::pair<std::string, Message>>> partial_copies;
  storage.scan_prefix(kDiskPrefix, [&](std::string_view key, const Message& value) {
    key.remove_prefix(kDiskPrefix.size());
    const auto shard = parse_key_number<ShardId>(key);
    key.remove_prefix(sizeof(ShardId));
    if (key.starts_with(kPositionTag)) {
      complete_shard = shard;
      for (const auto& [early_key, early_value] : partial_copies[shard]) {
        get_store(shard).load_record(early_key, early_value);
      }
      partial_copies.erase(shard);
    }
    if (shard == complete_shard) {
      get_store(shard).load_record(key, value);
    } else if (auto& early_entries = partial_copies[shard]; !key.starts_with(kRecordTag)) {
      early_entries.emplace_back(key, value);
    }
  });
  for (const auto& [shard, early_entries] : partial_copies) {
    storage.write_batch({{Mutation::Kind::kErasePrefix, make_key(kDiskPrefix, shard)}}, [] {});
  }
}

ReplicaStore::ReplicaStore(Storage& storage, const SiteLimits& limits, ShardId shard, Callback on_synced)
    : storage_(storage),
      transaction_bytes_(limits.min_large_shard_bytes / 4),
      key_prefix_(make_key(kDiskPrefix, shard)),
      on_synced_(std::make_shared<Callback>(std::move(on_synced))) {}

void ReplicaStore::load_record(std::string_view key, const Message& value) {
  if (key.starts_with(kClosedTag)) {
    closure_ = decode<Closure>(value);
  } else if (key.starts_with(kPositionTag)) {
    position_ = decode<std::optional<LogPosition>>(value);
  } else if (key.starts_with(kDisplacedTag)) {
    displaced_records_.push_back(decode_record(value));
  } else {
    const auto entry = records_.try_emplace(std::string(key.substr(1)), decode_record(value)).first;
    if (entry->second.is_missing) {
      add_missing_value(entry->first, entry->second.value);
    }
    part_assembler_.place_record(entry->first, entry->second.value);
    byte_count_ += count_bytes(*entry);
  }
}

void ReplicaStore::add_missing_value(const std::string& key, Message& value) {
  if (value.header.empty()) {
    ++missing_count_;
    return;
  }
  const LoanId& loan = loans_[key] = decode<LoanId>(std::exchange(value, {}));
  ++loan_counts_[loan.lender];
  ++placeholder_count_;
}

void ReplicaStore::decrement_loan_count(const LoanId& loan) {
  if (--loan_counts_.at(loan.lender) == 0) {
    loan_counts_.erase(loan.lender);
  }
}

const LoanId* ReplicaStore::find_loan(const std::string& key) const {
  const auto entry = loans_.find(key);
  return entry != loans_.end() ? &entry->second : nullptr;
}

void ReplicaStore::fill_placeholder(const Change& change) {
  const auto entry = records_.find(change.mutation.key);
  if (entry != records_.end() && entry->second.is_missing && entry->second.version == change.version &&
      loans_.contains(entry->first)) {
    entry->second.value = change.mutation.value;
    entry->second.is_missing = false;
    byte_count_ += static_cast<int64_t>(change.mutation.value.get_byte_count());
    --placeholder_count_;
  }
}

void ReplicaStore::forget_loans(absl::FunctionRef<bool(const LoanId&)> is_forgotten) {
  absl::erase_if(loans_, [&](const auto& entry) {
    const bool is_erased = is_forgotten(entry.second) && !records_.at(entry.first).is_missing;
    if (is_erased) {
      decrement_loan_count(entry.second);
    }
    return is_erased;
  });
}

void ReplicaStore::scan_prefix(std::string_view prefix, const Storage::Visitor& visitor) const {
  for (auto entry = records_.lower_bound(prefix); entry != records_.end() && entry->first.starts_with(prefix);
       ++entry) {
    if (!entry->second.is_missing) {
      visitor(std::string_view(entry->first).substr(prefix.size()), entry->second.value);
    }
  }
}

void ReplicaStore::release_displaced_records(uint64_t generation) {
  while (!displaced_records_.empty() && displaced_records_.front().generation <= generation) {
    displaced_records_.pop_front();
  }
}

const Message* ReplicaStore::find_value(std::string_view key, uint64_t version) const {
  if (const auto entry = records_.find(key);
      entry != records_.end() && entry->second.version == version && !entry->second.is_missing) {
    return &entry->second.value;
  }
  const auto displaced = std::ranges::find(displaced_records_, version, &Record::version);
  return displaced != displaced_records_.end() ? &displaced->value : nullptr;
}

void ReplicaStore::apply_batch(std::vector<Change> changes, const LogPosition& position) {
  if (position == position_ && changes.empty()) {
    return;
  }
  NEAP_ASSERT(!is_complete_at(position) || has_placeholders());
  ++generation_;
  const bool is_first_copy = !std::exchange(position_, position);
  if (is_durable_) {
    std::vector<Mutation> mutations;
    mutations.reserve(changes.size() + 1);
    for (const auto& [mutation, version, value_state] : changes) {
      mutations.push_back(mutation.kind == Mutation::Kind::kPut
                              ? make_record_mutation(mutation.key, {version, mutation.value})
                              : Mutation{mutation.kind, key_prefix_ + kRecordTag + mutation.key});
    }
    write_with_position(std::move(mutations), is_first_copy);
  }
  const auto displace_record = [this](VersionedRecords::value_type& entry) {
    Record& record = entry.second;
    byte_count_ -= count_bytes(entry);
    const auto loan = record.is_missing || !record.value.attachments.empty() ? loans_.find(entry.first) : loans_.end();
    (loan != loans_.end() ? placeholder_count_ : missing_count_) -= record.is_missing ? 1 : 0;
    if (loan != loans_.end()) {
      decrement_loan_count(loan->second);
      loans_.erase(loan);
    }
    if (!is_durable_ && !record.value.attachments.empty()) {
      displaced_records_.push_back({record.version, std::move(record.value), false, generation_});
    }
  };
  for (Change& change : changes) {
    if (change.value_state == ValueState::kMissing) {
      // The record that it replaces may have a loan under the same key.
      apply_change(records_, {{Mutation::Kind::kErase, change.mutation.key}}, generation_, displace_record);
      add_missing_value(change.mutation.key, change.mutation.value);
    }
    if (change.mutation.kind == Mutation::Kind::kPut) {
      part_assembler_.place_record(change.mutation.key, change.mutation.value);
      byte_count_ += static_cast<int64_t>(change.mutation.key.size() + change.mutation.value.get_byte_count());
    }
    apply_change(records_, std::move(change), generation_, displace_record);
  }
  // Each placeholder is a loan, and each loan or missing value belongs to a record.
  NEAP_ASSERT(placeholder_count_ <= loans_.size() && missing_count_ + loans_.size() <= records_.size());
}

void ReplicaStore::install_snapshot(VersionedRecords&& records, const LogPosition& position) {
  std::vector<Change> changes;
  for (const auto& [key, record] : records_) {
    if (!records.contains(key)) {
      changes.push_back({{Mutation::Kind::kErase, key}});
    }
  }
  for (auto& [key, record] : records) {
    const auto held = records_.find(key);
    if (held == records_.end() || held->second.version != record.version || held->second.is_missing) {
      changes.push_back({{Mutation::Kind::kPut, key, std::move(record.value)},
                         record.version,
                         record.is_missing ? ValueState::kMissing : ValueState::kPresent});
    }
  }
  apply_batch(std::move(changes), position);
}

void ReplicaStore::read_disk_record(const std::string& key,
                                    absl::AnyInvocable<void(std::optional<Record>)> on_read) const {
  NEAP_ASSERT(is_durable_);
  storage_.read_record(key_prefix_ + kRecordTag + key,
                       [on_read = std::move(on_read)](std::optional<Message> value) mutable {
                         on_read(value ? std::optional(decode_record(*value)) : std::nullopt);
                       });
}

void ReplicaStore::erase_from_disk() {
  if (position_ && (is_durable_ || !closure_.processes.empty())) {
    write_mutations({{Mutation::Kind::kErasePrefix, key_prefix_}});
  }
}

void ReplicaStore::close(const ProcessId& process) {
  if (!position_) {
    return;
  }
  std::vector<Mutation> mutations;
  if (!is_durable_) {
    mutations.push_back({Mutation::Kind::kErasePrefix, key_prefix_});
    for (const auto& [key, record] : records_) {
      const LoanId* loan = record.is_missing ? find_loan(key) : nullptr;
      mutations.push_back(
          make_record_mutation(key, loan != nullptr ? Record{record.version, encode(*loan), true} : record));
    }
    for (const Record& record : displaced_records_) {
      mutations.push_back(
          {Mutation::Kind::kPut, make_key(key_prefix_ + kDisplacedTag, record.version), encode(record)});
    }
  }
  const bool is_first_disk_copy = !is_durable_ && closure_.processes.empty();
  if (closure_.processes.empty()) {
    *closure_.disk_format_version = kDiskFormatVersion;
  }
  closure_.processes.push_back(process);
  mutations.push_back({Mutation::Kind::kPut, key_prefix_ + kClosedTag, encode(closure_)});
  write_with_position(std::move(mutations), is_first_disk_copy);
}

bool ReplicaStore::is_closed_by(const ProcessId& process) const {
  return std::ranges::count(closure_.processes, process) > 0 &&
         (is_durable_ || *closure_.disk_format_version == kDiskFormatVersion);
}

void ReplicaStore::clear_closed_marks() {
  if (!closure_.processes.empty()) {
    closure_.processes.clear();
    // No acknowledgement waits for this write: a mark that outlives its purpose is never matched.
    storage_.write_batch({{Mutation::Kind::kErasePrefix, is_durable_ ? key_prefix_ + kClosedTag : key_prefix_}}, [] {});
  }
}

Mutation ReplicaStore::make_record_mutation(std::string_view key, const Record& record) const {
  return {Mutation::Kind::kPut, (key_prefix_ + kRecordTag).append(key), encode(record)};
}

std::vector<Mutation> ReplicaStore::write_leading_mutations(std::vector<Mutation> mutations) {
  std::vector<Mutation> transaction;
  size_t byte_count = 0;
  for (Mutation& mutation : mutations) {
    if (byte_count > transaction_bytes_) {
      storage_.write_batch(std::exchange(transaction, {}), [] {});
      byte_count = 0;
    }
    byte_count += mutation.key.size() + mutation.value.get_byte_count();
    transaction.push_back(std::move(mutation));
  }
  return transaction;
}

void ReplicaStore::write_with_position(std::vector<Mutation> mutations, bool is_first_disk_copy) {
  if (is_first_disk_copy) {
    mutations = write_leading_mutations(std::move(mutations));
  }
  mutations.push_back({Mutation::Kind::kPut, key_prefix_ + kPositionTag, encode(position_)});
  write_mutations(std::move(mutations));
}

void ReplicaStore::write_mutations(std::vector<Mutation> mutations) {
  storage_.write_batch(std::move(mutations), [this, count = ++write_count_, handle = std::weak_ptr(on_synced_)] {
    if (const auto on_synced = handle.lock()) {
      NEAP_ASSERT(count == synced_count_ + 1);
      synced_count_ = count;
      (*on_synced)();
    }
  });
}

}  // namespace neap::replication
