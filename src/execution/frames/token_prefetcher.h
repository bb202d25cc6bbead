#pragma once

#include "execution/attempt_link.h"
#include "memory/item_space.h"

namespace neap {

/// Reads ahead for one task that reads the items whose handles its tokens carry. A frame cannot declare those, so a
/// join would otherwise wait for one round trip after another.
class TokenPrefetcher {
 public:
  /// The task of `frame` has had to wait for `snapshot`. If a token has the handle of that item, this requests copies
  /// of the items whose handles the following tokens have at the same offset.
  void prefetch_items(const Frame& frame, const ItemSnapshot& snapshot, ItemSpace& items, const AttemptLink& link);

 private:
  size_t search_index_ = 0;  ///< It only grows, so all searches together read each token once.
  size_t prefetch_end_index_ = 0;
};

}  // namespace neap
