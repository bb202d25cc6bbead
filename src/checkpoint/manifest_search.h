#pragma once

#include "checkpoint/transfer.h"

namespace neap::checkpoint {

/// Asks every live site for its newest manifest of a program.
class ManifestSearch final : public Transfer {
 public:
  /// `manifest` is empty if no live site has one. The handler may destroy the search.
  using Handler = absl::AnyInvocable<void(std::optional<StoredObject> manifest)>;

  ManifestSearch(SiteContext& context, const Uid& program, Handler on_end);

  void handle_payload(SiteId sender, const Payload& payload) override;

 private:
  void query_sites();

  Handler on_end_;
  std::set<SiteId> answered_sites_;
  size_t awaited_count_ = 0;
  uint64_t newest_number_ = 0;
  std::optional<StoredObject> newest_manifest_;
  Timer timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
