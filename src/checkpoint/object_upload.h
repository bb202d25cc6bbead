#pragma once

#include "checkpoint/object_blocks.h"
#include "checkpoint/transfer.h"

namespace neap::checkpoint {

/// Returns the best further holder for an object of `shard` on `local_site`, or kNoSite if none is left. The copies get
/// different hosts, and two zones, where the pool has them. Within that, the shard's replicas come first, since they
/// have most of the bytes, and then the sites that follow `local_site` by id, which spreads the load evenly.
SiteId select_holder(const View& view, ShardId shard, SiteId local_site, const std::vector<SiteId>& holders,
                     const std::set<SiteId>& excluded_sites);

/// Has an object stored by StoredObject::kCopyCount sites, and replaces those that fail, refuse or stall.
class ObjectUpload final : public Transfer {
 public:
  /// `object` is empty if fewer than two sites have stored it. The handler may destroy the upload.
  using Handler = absl::AnyInvocable<void(std::optional<StoredObject> object)>;

  ObjectUpload(SiteContext& context, const Uid& program, const Message& contents, ObjectLabel label,
               ReplicaRange replica_range, Handler on_end);

  void handle_payload(SiteId sender, const Payload& payload) override;
  const Buffer* find_block(const BlockId& block) const override;

 private:
  struct Progress {
    uint64_t finished_block_count = 0;
    TimePoint change_time;
  };

  void poll_holders();
  void drop_holder(SiteId site);
  void add_holders();

  BlockMap blocks_;
  StoreRequest request_;
  Handler on_end_;
  std::vector<SiteId> holders_;
  std::map<SiteId, Progress> unfinished_holders_;
  std::set<SiteId> asked_sites_;
  Timer timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
