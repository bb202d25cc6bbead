#pragma once

#include "checkpoint/object_blocks.h"
#include "checkpoint/transfer.h"

namespace neap::checkpoint {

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
  /// Returns false if no site is left.
  bool add_holder(const std::vector<SiteId>& other_holders);
  void add_holders();

  BlockMap blocks_;
  StoreRequest request_;
  Handler on_end_;
  TimePoint substitution_time_;
  std::vector<SiteId> holders_;
  std::map<SiteId, Progress> unfinished_holders_;
  std::set<SiteId> asked_sites_;
  Timer timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
