#pragma once

#include "checkpoint/transfer.h"

namespace neap::checkpoint {

/// Asks other sites for their newest manifests.
class ManifestSearch final : public Transfer {
 public:
  using Manifests = std::map<Uid, StoredObject>;
  /// The handler may destroy the search.
  using Handler = absl::AnyInvocable<void(Manifests manifests)>;

  /// Asks every live site about `program`.
  ManifestSearch(SiteContext& context, const Uid& program, Handler on_end);
  /// Asks about all programs whose home is `shard`, and also waits for the members that may return.
  ManifestSearch(SiteContext& context, ShardId shard, Handler on_end);

  void handle_payload(SiteId sender, const Payload& payload) override;

 private:
  void query_sites();
  void add_reply(SiteId sender, const std::map<Uid, ManifestReply>& manifests);

  Handler on_end_;
  ShardId shard_ = kNoShard;
  std::set<SiteId> answered_sites_;
  size_t awaited_count_ = 0;
  std::map<Uid, uint64_t> newest_numbers_;
  Manifests newest_manifests_;
  Timer timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
