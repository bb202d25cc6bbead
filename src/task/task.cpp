#include "task/task.h"

namespace neap {

FrameId make_keyed_frame_id(const ItemId& anchor, uint32_t microthread, uint64_t key) {
  const std::array<uint64_t, 5> words{anchor.high, anchor.low, anchor.index, microthread, key};
  return hash_bytes(std::as_bytes(std::span(words)));
}

}  // namespace neap
