#include "catalog/write_history.h"

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

constexpr const char* kEntryKeyPrefix = "w";
constexpr const char* kForgottenTimeKey = "f";
constexpr size_t kMaxEntryCount = 16384;

catalog::Failure make_unknown_outcome() {
  return {catalog::Failure::Code::kOutcomeUnknown,
          "the write is too old for the cluster to tell whether it was already applied"};
}

}  // namespace

WriteHistory::WriteHistory(RecordJournal& journal, const RecordMap& records) : journal_(journal) {
  for (const auto& [key, value] : select_records(records, kEntryKeyPrefix)) {
    insert_entry(read_key_part<Key>(key, 1), decode_entry(value));
  }
  if (const auto record = records.find(kForgottenTimeKey); record != records.end()) {
    forgotten_unix_ms_ = decode<int64_t>(record->second);
  }
}

// The layout of the replies to listings changes between releases, so a stored one counts as an unknown outcome.
WriteHistory::Entry WriteHistory::decode_entry(const Message& record) {
  Entry entry{.reply = make_unknown_outcome()};
  int32_t reply_index = 0;
  Decoder decoder(record);
  decoder(entry.write_id, reply_index);
  const bool is_listing = std::cmp_equal(reply_index, catalog::Reply(catalog::OutputPage{}).index()) ||
                          std::cmp_equal(reply_index, catalog::Reply(catalog::ProgramList{}).index()) ||
                          std::cmp_equal(reply_index, catalog::Reply(catalog::History{}).index());
  return is_listing ? entry : decode<Entry>(record);
}

std::optional<catalog::Reply> WriteHistory::find_reply(const std::string& name,
                                                       const catalog::WriteId& write_id) const {
  const auto found = entries_.find({write_id.client, hash_text(name)});
  if (found != entries_.end() && found->second.write_id.sequence_number == write_id.sequence_number) {
    return found->second.reply;
  }
  if ((found != entries_.end() && found->second.write_id.sequence_number > write_id.sequence_number) ||
      write_id.unix_time_ms <= forgotten_unix_ms_) {
    return make_unknown_outcome();
  }
  return std::nullopt;
}

void WriteHistory::add_write(const std::string& name, const catalog::WriteId& write_id, const catalog::Reply& reply) {
  const Key key{write_id.client, hash_text(name)};
  insert_entry(key, {write_id, reply});
  journal_.put_record(make_record_key(kEntryKeyPrefix, key), encode(entries_.at(key)));
  if (entries_.size() > kMaxEntryCount) {
    const auto [unix_time_ms, oldest] = keys_by_time_.extract(keys_by_time_.begin()).value();
    entries_.erase(oldest);
    forgotten_unix_ms_ = unix_time_ms;
    journal_.erase_record(make_record_key(kEntryKeyPrefix, oldest));
    journal_.put_record(kForgottenTimeKey, encode(forgotten_unix_ms_));
  }
}

void WriteHistory::insert_entry(const Key& key, Entry entry) {
  if (const auto previous = entries_.find(key); previous != entries_.end()) {
    // The entry also stands for the client's earlier writes, whose clock may have been ahead.
    const int64_t previous_unix_ms = previous->second.write_id.unix_time_ms;
    keys_by_time_.erase({previous_unix_ms, key});
    entry.write_id.unix_time_ms = std::max(entry.write_id.unix_time_ms, previous_unix_ms);
  }
  keys_by_time_.emplace(entry.write_id.unix_time_ms, key);
  entries_[key] = std::move(entry);
}

}  // namespace neap
