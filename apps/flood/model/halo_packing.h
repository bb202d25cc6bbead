// Halos as they cross the network. The flow changes slowly and smoothly, so a halo is sent as its change since the last
// round, and each row of that as its difference from the row before (journal/flood-night.md).
//
// A tile's item starts with the halos that it last received, which are the base of the next changes:
//
//   the word count of each halo | the halos' words, padded to a block | the patch's state
#pragma once

#include "model/packing.h"
#include "model/patch_state.h"
#include "model/round_executor.h"
#include "model/tiling.h"

namespace flood {

/// The default value is a halo with no cells.
struct PackedHalo {
  Box box;
  Box wet_box;
  bool is_change = false;
  PackedBytes planes;
};

/// Sets the words of `sent` to the flow in `state`, for a receiver that has no earlier halo.
void extract_halo(const StateView& state, SentHalo& sent);

/// The result is valid until `packer` is used again.
PackedBytes pack_halo(const SentHalo& sent, WordPacker& packer);

/// Returns the largest number of words that the item of any tile can have.
size_t get_item_capacity(const Tiling& tiling);

/// Returns the words of `item` from the start of its state. `item` may be empty.
std::span<const Word> get_state_words(std::span<const Word> item);

/// Of two consecutive halos of a tile, at least one is a side, which takes longer than a thread takes to wake.
inline constexpr size_t kMinHaloRangeLength = 2;

struct UnpackedHalos {
  std::vector<Halo> halos;  ///< Those that have never had a non-zero word are omitted.
  std::span<Word> state_words;
};

/// Writes `new_item` up to its state. The senders of `packed_halos` are those of `old_item`, in the same order.
UnpackedHalos unpack_halos(std::span<const PackedHalo> packed_halos, std::span<const Word> old_item,
                           std::span<Word> new_item, const RoundExecutor& executor = kSequentialExecutor);

}  // namespace flood
