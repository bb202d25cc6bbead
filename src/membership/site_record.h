#pragma once

#include <optional>

#include "membership/raft_node.h"
#include "membership/view_receipt.h"
#include "platform/storage.h"

namespace neap {

/// All that membership keeps on a site's disk. It is one record, so the view always matches raft.log.committed.
struct SiteRecord {
  SiteId site = kNoSite;
  RaftState raft;
  View view;
};

std::optional<SiteRecord> read_site_record(Storage& storage);
void write_site_record(Storage& storage, SiteId site, const RaftState& raft, const View& view,
                       const ViewReceipt& receipt, Callback on_synced);

/// Returns an empty receipt if none is stored.
ViewReceipt read_view_receipt(Storage& storage);

}  // namespace neap
