// A *bundle* is one frame that stands for many spawned ones (journal/flat-bags.md).
//
// The worker bundles the frames of a task that spawns thousands. Sites store, spread and steal bundles like any other
// frame, and replace one by its contents when its turn comes. So no step of an event loop handles all of the frames.
#pragma once

#include "task/task.h"

namespace neap {

/// A bundle's arguments are its encoded frames. If those have accesses, it has one read, of the item with the highest
/// directory shard, so that their handles can be checked without decoding.
inline constexpr uint32_t kBundleMicrothread = UINT32_MAX;

inline bool is_bundle(const FrameSpec& spec) { return spec.microthread == kBundleMicrothread; }

/// Replaces the small spawned ones of `frames` by bundles, if there are enough.
void bundle_frames(std::vector<NewFrame>& frames);

/// Returns nothing if `bundle` is not a possible result of bundle_frames().
std::optional<std::vector<NewFrame>> unbundle_frames(const FrameSpec& bundle);

}  // namespace neap
