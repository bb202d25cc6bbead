#include "memory/observed_versions.h"

#include "base/injected_defect.h"

namespace neap {

void ObservedVersions::add_item(ItemSpace& space, Item& item, const abi::Access& access) {
  const auto [entry, is_new] = entries_.try_emplace(item.id, Entry{&space, &item, access, get_version(item)});
  if (is_new) {
    ++item.observer_count;
  } else if (is_write(access.mode)) {
    entry->second.access = access;
  }
}

void ObservedVersions::clear() {
  for (const auto& [id, entry] : entries_) {
    entry.space->remove_observer(*entry.item);
  }
  entries_.clear();
}

bool ObservedVersions::are_current() const {
  return std::ranges::all_of(entries_, [](const auto& id_and_entry) {
    const Entry& entry = id_and_entry.second;
    const Item& item = *entry.item;
    // No shard can change the value until this one has released its copy.
    const bool is_readable = item.state.shared_permission
                                 ? item.state.shared_permission == Permission::kRead ||
                                       (item.state.is_owned && NEAP_HAS_DEFECT("ignored_delta_holders"))
                                 : item.state.is_owned;
    return is_readable && item.deltas.empty() && get_version(item) == entry.version;
  });
}

void ObservedVersions::add_to_history(ConflictHistory& history) const {
  for (const auto& [id, entry] : entries_) {
    history.add_access(entry.access);
  }
}

}  // namespace neap
