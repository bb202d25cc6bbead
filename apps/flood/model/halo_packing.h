// Halos as they cross the network. The flow changes slowly and smoothly, so a halo is sent as its change since the last
// round, and each row of that as its difference from the row before (journal/flood-night.md).
#pragma once

#include "model/packing.h"
#include "model/patch_state.h"

namespace flood {

/// The default value is a halo with no cells.
struct PackedHalo {
  Box box;
  Box wet_box;
  bool is_change = false;
  PackedBytes planes;
};

/// `previous` is the halo that the receiver has, or has no cells. Overwrites the words of `halo`. The result is valid
/// until `packer` is used again.
PackedHalo pack_halo(Halo& halo, const Halo& previous, WordPacker& packer);

/// `halo` holds the previous halo from the same sender, if there was one.
void unpack_halo(const PackedHalo& packed, Halo& halo);

}  // namespace flood
