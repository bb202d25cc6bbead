// Merges the replies of all catalog shards. A relocation moves a program's record from one shard to another, so replies
// from both sides of one would omit the program or repeat it.
#pragma once

#include <algorithm>
#include <map>

#include "catalog/catalog_protocol.h"

namespace neap {

/// Erases the replies whose shards knew of other relocations than the one with the newest view, and returns whether
/// there were any.
template <class Reply>
bool erase_outdated_replies(std::map<ShardId, Reply>& replies) {
  catalog::Relocations newest;
  for (const auto& [shard, reply] : replies) {
    if (reply.relocations->view_number >= newest.view_number) {
      newest = *reply.relocations;
    }
  }
  return std::erase_if(replies, [&](const auto& entry) { return entry.second.relocations->counts != newest.counts; }) >
         0;
}

}  // namespace neap
