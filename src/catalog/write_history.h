#pragma once

#include <map>
#include <optional>
#include <set>

#include "catalog/catalog_protocol.h"
#include "program/record_journal.h"

namespace neap {

/// The last write of each client to each name of a catalog shard, so that a retried write counts once.
///
/// It is bounded by forgetting the oldest entries. A write that is as old as a forgotten one might be its retry, and is
/// refused. A wrong clock can thus cause a refusal, but never a second application. The refusal names a date that the
/// shard accepts, so the dates act as a logical clock.
class WriteHistory {
 public:
  WriteHistory(RecordJournal& journal, const RecordMap& records);

  /// Returns the reply for a write that must not be applied, or nullopt for a new one.
  std::optional<catalog::Reply> find_reply(const std::string& name, const catalog::WriteId& write_id) const;
  void add_write(const std::string& name, const catalog::WriteId& write_id, const catalog::Reply& reply);
  /// Returns the reply for the client, given that of find_reply().
  catalog::Reply add_accepted_date(catalog::Reply reply, const catalog::WriteId& write_id) const {
    const auto* failure = std::get_if<catalog::Failure>(&reply);
    if (failure == nullptr || failure->code != catalog::Failure::Code::kOutcomeUnknown ||
        write_id.unix_time_ms > forgotten_unix_ms_) {
      return reply;
    }
    const int64_t newest_unix_ms =
        std::max(forgotten_unix_ms_, keys_by_time_.empty() ? 0 : keys_by_time_.rbegin()->first);
    return catalog::OutdatedWrite{std::min(newest_unix_ms, INT64_MAX - 1) + 1};
  }

 private:
  struct Key {
    Uid client;
    Uid name_hash;

    auto operator<=>(const Key&) const = default;
  };

  struct Entry {
    catalog::WriteId write_id;
    catalog::Reply reply;  ///< A refusal too, which a late copy of the write must get again.
  };

  static Entry decode_entry(const Message& record);
  void insert_entry(const Key& key, Entry entry);

  RecordJournal& journal_;
  std::map<Key, Entry> entries_;
  std::set<std::pair<int64_t, Key>> keys_by_time_;
  int64_t forgotten_unix_ms_ = INT64_MIN;
};

}  // namespace neap
