#include "execution/frames/token_prefetcher.h"

#include <cstring>

namespace neap {
namespace {

/// A larger token is data, and not worth a search.
constexpr size_t kMaxTokenBytes = 256;
/// These bound the copies ahead of the task, if the items are about as large as the last one.
constexpr size_t kMaxWindowBytes = size_t{4} << 20U;
constexpr size_t kMaxWindowLength = 1024;

}  // namespace

void TokenPrefetcher::prefetch_items(const Frame& frame, const ItemSnapshot& snapshot, ItemSpace& items,
                                     const AttemptLink& link) {
  const ItemId& read_id = snapshot.access.item;
  if (snapshot.access != abi::Access{read_id} || is_shared_item(read_id)) {
    return;
  }
  const std::string_view handle(reinterpret_cast<const char*>(&read_id), sizeof read_id);
  size_t offset = std::string_view::npos;
  while (offset == std::string_view::npos && search_index_ < frame.slots.size()) {
    const Buffer& token = frame.slots[search_index_++].value;
    offset = token.size() <= kMaxTokenBytes ? token.as_string_view().find(handle) : offset;
  }
  const size_t window_length = std::min(kMaxWindowBytes / (snapshot.get_item_size() + 1), kMaxWindowLength);
  const size_t end_index = std::min(search_index_ + window_length, frame.slots.size());
  for (size_t index =
           std::max(search_index_, std::exchange(prefetch_end_index_, std::max(prefetch_end_index_, end_index)));
       index < end_index; ++index) {
    const Buffer& token = frame.slots[index].value;
    ItemId id;
    if (token.size() < offset + sizeof id) {
      continue;
    }
    std::memcpy(&id, token.data() + offset, sizeof id);
    if (id.kind == read_id.kind && link.may_run_in(link.resolve_shard(id.directory_shard)) && !items.is_owned(id)) {
      items.request_permission(items.get_item(id), Permission::kRead);
      items.get_platform().reach_fault_point("token.item_prefetched");
    }
  }
}

}  // namespace neap
