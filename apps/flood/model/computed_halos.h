// A tile that receives halos of twice the width runs two rounds between two exchanges. Its first round also advances
// the inner half of those halos, which the second then reads (journal/two-rounds-per-exchange.md).
#pragma once

#include "model/patch_state.h"

namespace flood {

/// The flow around a patch after a round, with the bits that the cells' owners store.
class ComputedHalos {
 public:
  /// It covers the cells of `outer_box` that are not in `cells`.
  ComputedHalos(const Box& cells, const Box& outer_box);

  [[nodiscard]] const Box& get_outer_box() const { return outer_box_; }
  /// Returns the north, west, east and south sides, whose words the round writes. Some may be empty.
  std::span<SentHalo> get_sides() { return sides_; }
  /// Returns the input of the next round.
  [[nodiscard]] std::vector<Halo> list_halos() const;

 private:
  Box outer_box_;
  std::array<SentHalo, 4> sides_;
};

}  // namespace flood
