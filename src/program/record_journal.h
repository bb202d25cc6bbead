#pragma once

#include <string>
#include <vector>

#include "replication/shard.h"

namespace neap {

/// Changes to a shard's records since the last batch, for state that changes too rarely to gain from net effects.
class RecordJournal {
 public:
  explicit RecordJournal(Shard& shard) : shard_(shard) {}

  void put_record(std::string key, Message value) { append({Mutation::Kind::kPut, std::move(key), std::move(value)}); }
  void erase_record(std::string key) { append({Mutation::Kind::kErase, std::move(key)}); }
  void erase_prefix(std::string prefix) { append({Mutation::Kind::kErasePrefix, std::move(prefix)}); }

  void collect_changes(std::vector<Mutation>& mutations) {
    std::ranges::move(std::exchange(mutations_, {}), std::back_inserter(mutations));
  }

 private:
  void append(Mutation mutation) {
    mutations_.push_back(std::move(mutation));
    shard_.mark_changed();
  }

  Shard& shard_;
  std::vector<Mutation> mutations_;
};

}  // namespace neap
