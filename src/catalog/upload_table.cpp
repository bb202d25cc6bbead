#include "catalog/upload_table.h"

#include "base/codec.h"
#include "memory/record_key.h"
#include "program/shard_messages.h"

namespace neap {
namespace {

constexpr const char* kKeyPrefix = "u";
constexpr const char* kRecoveryKey = "!upload_recoveries";

}  // namespace

UploadTable::UploadTable(Shard& shard, RecordJournal& journal, const RecordMap& records)
    : shard_(shard), journal_(journal) {
  for (const auto& [key, value] : select_records(records, kKeyPrefix)) {
    ages_[read_key_part<Uid>(key, 1)] = Duration(decode<Duration::rep>(value));
  }
  if (const auto record = records.find(kRecoveryKey); record != records.end()) {
    recovery_entry_count_ = decode<uint64_t>(record->second);
  }
}

bool UploadTable::handle_recoveries(const RecoveryHistory& history) {
  const uint64_t entry_count = history.excluded_sites.size() + history.earlier_history_ids.size();
  if (std::exchange(recovery_entry_count_, entry_count) == entry_count) {
    return false;
  }
  journal_.put_record(kRecoveryKey, encode(entry_count));
  expire_uploads(/*elapsed=*/{}, /*timeout=*/{});
  return true;
}

bool UploadTable::close_upload(const Uid& upload_id) {
  journal_.erase_record(make_record_key(kKeyPrefix, upload_id));
  return ages_.erase(upload_id) > 0;
}

void UploadTable::delete_chunks(const Uid& upload_id) {
  for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
    shard_.send_message(shard, encode_shard_message(ChunkDeletion{upload_id}));
  }
}

void UploadTable::expire_uploads(Duration elapsed, Duration timeout) {
  for (const auto& [upload_id, age] : std::map(ages_)) {
    if (age < timeout) {
      set_age(upload_id, age + elapsed);
    } else {
      close_upload(upload_id);
      delete_chunks(upload_id);
    }
  }
}

void UploadTable::set_age(const Uid& upload_id, Duration age) {
  ages_[upload_id] = age;
  journal_.put_record(make_record_key(kKeyPrefix, upload_id), encode(age.count()));
}

}  // namespace neap
