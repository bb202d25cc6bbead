#include "replication/record_repairer.h"

namespace neap::replication {
namespace {

constexpr std::string_view kReplicaSource = "the other replica";

}  // namespace

RecordRepairer::RecordRepairer(ShardContext& context, ReplicaStore& store, Callback on_idle)
    : context_(context), store_(store), on_idle_(std::move(on_idle)), probe_timer_(context.get_platform().loop, [this] {
        context_.send_payload(source_site_, context_.get_id(), Priority::kBulk, ValueRequest{request_id_});
      }) {}

void RecordRepairer::add_damaged_record(const std::string& key, uint64_t version) {
  const auto [entry, is_new] = damaged_records_.try_emplace(key);
  if (!is_new && entry->second.version == version) {
    return;
  }
  entry->second = {version, store_.get_write_count()};
  if (entry == damaged_records_.begin()) {
    source_site_ = kNoSite;
    probe_timer_.stop();
  }
  ++context_.get_counters().checksum_mismatch_count;
  schedule_repair();
}

void RecordRepairer::schedule_repair() {
  if (!is_idle()) {
    repair_timer_.start({}, [this] { repair_records(); });
  }
}

const Record* RecordRepairer::find_first_record() const {
  const auto& [key, damaged] = *damaged_records_.begin();
  const auto entry = store_.get_records().find(key);
  return entry != store_.get_records().end() && entry->second.version == damaged.version && !entry->second.is_missing
             ? &entry->second
             : nullptr;
}

SiteId RecordRepairer::select_source(const std::string& key, const Record& record) const {
  const ShardConfig& config = context_.get_config();
  if (config.primary.site != context_.get_local_process().site) {
    return config.primary.site;
  }
  if (const LoanId* loan = store_.find_loan(key)) {
    return loan->lender.site;
  }
  return config.is_backup_incomplete() && store_.is_shared(record) ? config.predecessor : config.backup.site;
}

void RecordRepairer::repair_records() {
  while (!is_idle()) {
    const auto& [key, damaged] = *damaged_records_.begin();
    const Record* record = find_first_record();
    if (record != nullptr && context_.get_config().kind != ShardKind::kRecomputable) {
      if (!disk_read_token_ && store_.get_synced_count() >= damaged.write_count) {
        read_first_record();
      }
      return;
    }
    if (record == nullptr || !context_.get_view().is_site_live(select_source(key, *record))) {
      finish_first_record(nullptr, kReplicaSource);
    } else {
      if (std::exchange(source_site_, select_source(key, *record)) != select_source(key, *record)) {
        const LoanId* loan = store_.find_loan(key);
        request_id_ = context_.allocate_stream_id();
        context_.send_payload(
            source_site_, context_.get_id(), Priority::kBulk,
            ValueRequest{
                request_id_, {{key, damaged.version}}, loan != nullptr ? std::vector{*loan} : std::vector<LoanId>()});
        probe_timer_.start();
      }
      return;
    }
  }
  on_idle_();
}

void RecordRepairer::read_first_record() {
  const auto& [key, damaged] = *damaged_records_.begin();
  disk_read_token_ = std::make_shared<bool>();
  store_.read_disk_record(key, [this, token = std::weak_ptr(disk_read_token_), key = key,
                                version = damaged.version](const std::optional<Record>& stored) {
    if (token.expired()) {
      return;
    }
    disk_read_token_.reset();
    // Meanwhile a batch may have replaced the record, or another one may have become the first.
    if (const Record* record = is_idle() ? nullptr : find_first_record();
        record != nullptr && record->version == version && damaged_records_.begin()->first == key) {
      if (!stored || stored->version != version) {
        throw StorageError("a record is damaged in memory and missing on the disk");
      }
      finish_first_record(&stored->value, "the disk");
      return repair_records();
    }
    schedule_repair();
  });
}

void RecordRepairer::handle_reply(const ValueReply& reply) {
  if (source_site_ == kNoSite || reply.request_id != request_id_) {
    return;
  }
  if (reply.lacks_value || !reply.changes.empty()) {
    finish_first_record(reply.lacks_value ? nullptr : &reply.changes.front().mutation.value, kReplicaSource);
  }
  source_site_ = kNoSite;  // The reply to a probe proves that the request or its reply was lost.
  repair_records();
}

void RecordRepairer::finish_first_record(const Message* value, std::string_view source) {
  const Record* record = find_first_record();
  const std::string key = std::move(damaged_records_.extract(damaged_records_.begin()).key());
  source_site_ = kNoSite;
  probe_timer_.stop();
  if (record == nullptr) {
    return;
  }
  const Platform& platform = context_.get_platform();
  platform.logger.warn("checksum mismatch: a record of {} bytes in shard {} {} repaired from {}",
                       record->value.get_byte_count(), context_.get_id(), value != nullptr ? "was" : "cannot be",
                       source);
  if (value != nullptr) {
    store_.replace_value(key, *value);
    ++context_.get_counters().repaired_record_count;
  } else {
    loss_ = std::max(loss_, store_.is_shared(*record) ? Loss::kSavedRecord : Loss::kUnsavedRecord);
  }
  platform.reach_fault_point(value != nullptr ? "integrity.record_repaired" : "integrity.record_irreparable");
}

}  // namespace neap::replication
