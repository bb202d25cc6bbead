#pragma once

#include "checkpoint/holder_selection.h"
#include "checkpoint/object_blocks.h"
#include "checkpoint/transfer.h"

namespace neap::checkpoint {

struct UploadPolicy {
  /// Returns whether a deadline is near. If it is null, something waits for the upload, which then yields to nothing.
  std::function<bool()> is_urgent;
  /// If set, one site stores the object, and not StoredObject::kCopyCount.
  std::optional<ExtraCopy> extra_copy;
  /// The sites that have many of the blocks on their disks. The store sets it.
  std::set<SiteId> previous_holders = {};
};

/// Has an object stored by other sites, and replaces those that fail, refuse or stall.
class ObjectUpload final : public Transfer {
 public:
  /// `object` is empty if fewer than two sites, or none for an extra copy, have stored it, or if the contents are
  /// damaged. The handler may destroy the upload.
  using Handler = absl::AnyInvocable<void(std::optional<StoredObject> object)>;

  /// The blocks of the object that are not in `blocks` are in the files of this site.
  ObjectUpload(SiteContext& context, const Uid& program, BlockMap blocks, StoreRequest request, UploadPolicy policy,
               Handler on_end);

  void handle_payload(SiteId sender, const Payload& payload) override;
  bool serve_block(SiteId requester, const BlockRequest& request) override;
  std::set<SiteId> list_receivers() const override { return asked_sites_; }

 private:
  struct Progress {
    uint64_t finished_block_count = 0;
    TimePoint change_time;
    /// When the holder last waited for the link and not for its disk.
    TimePoint link_wait_time = TimePoint::min();
  };

  bool is_stalled(const Progress& progress) const;
  void poll_holders();
  /// Lets the holders fetch from each other once this site's link may be what delays them.
  void update_peers();
  void end_upload();
  void drop_holder(SiteId site);
  /// Returns false if no site is left.
  bool add_holder(const std::vector<SiteId>& other_holders);
  void add_holders();

  BlockMap blocks_;
  StoreRequest request_;
  Handler on_end_;
  TimePoint start_time_ = get_platform().loop.get_time();
  TimePoint substitution_time_;
  UploadPolicy policy_;
  size_t copy_count_ = policy_.extra_copy ? 1 : StoredObject::kCopyCount;
  std::vector<SiteId> holders_;
  std::map<SiteId, Progress> unfinished_holders_;
  std::set<SiteId> asked_sites_;
  MovePause move_pause_;
  Timer timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
