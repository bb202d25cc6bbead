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

/// The evidence that a disk is not an old copy.
struct DiskProvenance {
  /// Storage::get_file_id() when a view last admitted the site, or 0 if that is unknown.
  uint64_t file_id = 0;
  /// Each process that has run on this disk and that a view may name. It is empty from a site's creation, or an upgrade
  /// from disk format 4 or older, until its admission.
  std::set<uint64_t> incarnations;
};

std::optional<SiteRecord> read_site_record(Storage& storage);
void write_site_record(Storage& storage, SiteId site, const RaftState& raft, const View& view,
                       const ViewReceipt& receipt, const DiskProvenance& provenance, Callback on_synced);

/// Both return an empty value if none is stored.
ViewReceipt read_view_receipt(Storage& storage);
DiskProvenance read_disk_provenance(Storage& storage);

}  // namespace neap
