#pragma once

#include <optional>

#include "membership/raft_node.h"
#include "platform/storage.h"

namespace neap {

/// All that membership keeps on a site's disk. It is one record, so the view always matches raft.log.committed.
struct SiteRecord {
  SiteId site = kNoSite;
  RaftState raft;
  View view;
};

std::optional<SiteRecord> read_site_record(Storage& storage);
void write_site_record(Storage& storage, SiteId site, const RaftState& raft, const View& view, Callback on_synced);

}  // namespace neap
