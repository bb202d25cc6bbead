#pragma once

#include <map>
#include <vector>

#include "base/shard_id.h"

namespace neap {

/// Names the state of a shard after one write. The empty state is 0.
using WriteId = uint64_t;

/// Every write that any primary made. The writes form a tree, which branches where a failover drops unsaved writes.
class WriteLineage {
 public:
  WriteId add_write(WriteId parent) {
    parents_.push_back(parent);
    return parents_.size() - 1;
  }

  bool includes_write(WriteId state, WriteId write) const {
    while (state > write) {
      state = parents_.at(state);
    }
    return state == write;
  }

  /// The newest state of each shard that a callback or a message has shown to be saved.
  WriteId& get_saved_write(ShardId shard) { return saved_writes_[shard]; }

 private:
  std::vector<WriteId> parents_{0};
  std::map<ShardId, WriteId> saved_writes_;
};

}  // namespace neap
