#include "memory/deferred_read.h"

#include "memory/observed_versions.h"

namespace neap {
namespace {

Buffer get_accessed_bytes(const ItemSnapshot& snapshot) {
  const size_t end = std::min<size_t>(snapshot.access.end, snapshot.get_item_size());
  const size_t begin = snapshot.access.begin;
  return begin < end ? snapshot.body.get_slice(begin - snapshot.body_offset, end - begin) : Buffer();
}

}  // namespace

bool DeferredRead::is_repeatable(Item& item, uint64_t program_tag) const {
  // Every conflicting access of the program races with one of depth 0. The tags of frames are odd.
  constexpr Accessor kEarliestAccessor{.depth = 0, .frame_tag = 2};
  if (get_version(item) == version || (item.id.kind == ItemKind::kNamed &&
                                       !item.state.marks.find_race(program_tag, snapshot.access, kEarliestAccessor))) {
    return true;
  }
  // Deltas of other ranges change the version too.
  const ItemSnapshot current = LocalAccess::make_snapshot(item, snapshot.access);
  return current.exists == snapshot.exists && current.get_item_size() == snapshot.get_item_size() &&
         get_accessed_bytes(current) == get_accessed_bytes(snapshot);
}

}  // namespace neap
