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
/// refused. A wrong clock can thus cause a refusal, but never a second application.
class WriteHistory {
 public:
  WriteHistory(RecordJournal& journal, const RecordMap& records);

  /// Returns the reply for a write that must not be applied, or nullopt for a new one.
  std::optional<catalog::Reply> find_reply(const std::string& name, const catalog::WriteId& write_id) const;
  void add_write(const std::string& name, const catalog::WriteId& write_id, const catalog::Reply& reply);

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

  void insert_entry(const Key& key, Entry entry);

  RecordJournal& journal_;
  std::map<Key, Entry> entries_;
  std::set<std::pair<int64_t, Key>> keys_by_time_;
  int64_t forgotten_unix_ms_ = INT64_MIN;
};

}  // namespace neap
