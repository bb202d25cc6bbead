#include "execution/frames/name_registrar.h"

namespace neap {
namespace {

constexpr size_t kMaxCachedNameCount = 16384;

}  // namespace

std::shared_ptr<NameRegistrar::Wait> NameRegistrar::register_names(std::span<const std::string> names,
                                                                   Callback on_registered) {
  std::map<ShardId, std::set<std::string>> new_names;
  for (const std::string& name : names) {
    if (link_.get_info().is_durable && !registered_names_.contains(name)) {
      new_names[make_named_item_id(name).directory_shard].insert(name);
    }
  }
  if (new_names.empty()) {
    return nullptr;
  }
  auto wait = std::make_shared<Wait>(Wait{new_names.size(), std::move(on_registered)});
  for (auto& [catalog_shard, shard_names] : new_names) {
    for (const std::string& name : shard_names) {
      link_.send_name_registration(name);
    }
    link_.get_shard().call_when_acknowledged(
        catalog_shard, [this, weak_wait = std::weak_ptr(wait), saved_names = std::move(shard_names)] {
          // A Wait does not outlive this registrar.
          if (const std::shared_ptr<Wait> live_wait = weak_wait.lock()) {
            if (registered_names_.size() >= kMaxCachedNameCount) {
              registered_names_.clear();
            }
            registered_names_.insert(saved_names.begin(), saved_names.end());
            if (--live_wait->pending_count == 0) {
              live_wait->on_registered();
            }
          }
        });
  }
  return wait;
}

}  // namespace neap
