#include "checkpoint/manifest_search.h"

namespace neap::checkpoint {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

}  // namespace

ManifestSearch::ManifestSearch(SiteContext& context, const Uid& program, Handler on_end)
    : Transfer(context, program), on_end_(std::move(on_end)) {
  timer_.start({}, [this] { query_sites(); });
}

ManifestSearch::ManifestSearch(SiteContext& context, ShardId shard, Handler on_end)
    : ManifestSearch(context, Uid(), std::move(on_end)) {
  shard_ = shard;
}

void ManifestSearch::query_sites() {
  awaited_count_ = 0;
  for (const auto& [site, info] : get_view().sites) {
    if ((shard_ == kNoShard ? info.is_live() : !info.is_replaced) && !answered_sites_.contains(site)) {
      send_payload(site, shard_ == kNoShard ? Payload(ManifestQuery{}) : ShardManifestQuery{shard_, get_view().number});
      ++awaited_count_;
    }
  }
  if (awaited_count_ == 0) {
    std::exchange(on_end_, nullptr)(std::move(newest_manifests_));
  } else {
    timer_.start(kRetryInterval, [this] { query_sites(); });
  }
}

void ManifestSearch::handle_payload(SiteId sender, const Payload& payload) {
  if (const auto* reply = std::get_if<ManifestReply>(&payload)) {
    add_reply(sender, {{get_program(), *reply}});
  } else if (const auto* list = std::get_if<ShardManifestReply>(&payload); list != nullptr && list->shard == shard_) {
    add_reply(sender, list->manifests);
  }
}

void ManifestSearch::add_reply(SiteId sender, const std::map<Uid, ManifestReply>& manifests) {
  if (awaited_count_ == 0 || !answered_sites_.insert(sender).second) {
    return;
  }
  for (const auto& [program, manifest] : manifests) {
    if (uint64_t& newest_number = newest_numbers_[program]; manifest.number > newest_number) {
      newest_number = manifest.number;
      newest_manifests_[program] = {manifest.root};
    }
    if (manifest.number > 0 && newest_manifests_.at(program).root == manifest.root) {
      newest_manifests_.at(program).holders.push_back(sender);
    }
  }
  if (--awaited_count_ == 0) {
    timer_.start({}, [this] { query_sites(); });
  }
}

}  // namespace neap::checkpoint
