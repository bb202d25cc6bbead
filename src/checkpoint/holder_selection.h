#pragma once

#include "checkpoint/stored_object.h"

namespace neap::checkpoint {

/// Returns the best further holder for an object of `shard` on `local_site`, or kNoSite if none is left. The copies get
/// different hosts, and two zones, where the pool has them. Within that, the shard's replicas come first, since they
/// have most of the bytes, and then `previous_holders`. Otherwise it is the one that stays longest among the few sites
/// that follow `local_site` by id, which spreads the load evenly.
SiteId select_holder(const View& view, ShardId shard, SiteId local_site, const std::vector<SiteId>& holders,
                     const std::set<SiteId>& excluded_sites, const std::set<SiteId>& previous_holders = {},
                     int64_t now_unix_ms = 0);

/// How a single further copy of an object is placed.
struct ExtraCopy {
  std::vector<SiteId> other_holders;
  uint64_t seed = 0;  ///< Spreads the copies over the sites, in no relation to the order in which sites leave.
  bool prefers_always_on = false;
  /// The copy is needed for more than one checkpoint interval. It then goes to the sites that stay longest, even if
  /// few.
  bool is_lasting = true;
  /// Its replicas may have the bytes, and so come first. Those that it has yet to get come last, since they will.
  ShardId shard = kNoShard;
};

/// As select_holder(), for an extra copy.
SiteId select_extra_holder(const View& view, const ExtraCopy& copy, const std::set<SiteId>& excluded_sites,
                           int64_t now_unix_ms = 0);

/// Returns whether select_extra_holder() would now find a site, host or zone that none of `holders` adds.
bool lacks_extra_copy(const View& view, const ExtraCopy& copy, const std::vector<SiteId>& holders);

/// Returns whether the live copies of `object` are on fewer sites, hosts or zones than select_holder() would give it
/// now.
bool lacks_copies(const View& view, const StoredObject& object);

}  // namespace neap::checkpoint
