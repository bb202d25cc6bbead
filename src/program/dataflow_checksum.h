// The *balance* of an attempt with active backups, which checks the work of the daemons between the tasks.
//
// A backup repeats a task on the inputs that its primary has logged, so it would confirm a task that got a wrong token
// or a wrong sum. But all that a task gets is something that a task has produced. So each frame, token, value of an
// item, operand and output has a checksum of its address and its contents, which is added to the balance where it is
// produced, and subtracted where it is consumed:
//
//   frame, token   added by the commit that creates it, and subtracted by the commit of the frame's task
//   item value     added by the commit that writes it, and subtracted when its owner replaces it, or at the end
//   operand        added by its commit, and subtracted as the change of the item when its owner merges the deltas
//   read           the checksum in the value's header is added, and that of the body that the task got is subtracted
//   grant          its version is added by the holder, and the current one is subtracted when the release arrives
//   output         added by its commit, and subtracted from the entry that the catalog shard has stored
//
// A shard's part is in its AttemptTotals, so it is saved with the commits, and is in each checkpoint. A move of a
// frame, an anchor or an item changes nothing. When the attempt has terminated, the sum of all parts, modulo 2^64, must
// be 0. execution/frames/dataflow_ledger.h has the side of the work shards.
#pragma once

#include "program/shard_messages.h"

namespace neap {

/// It omits the accesses, which only fetch items early, and which a conversion to an update extends.
uint64_t compute_frame_checksum(const FrameId& id, const FrameSpec& spec, uint64_t initial_depth);
/// `frame_checksum` is that of a keyed frame, which no commit creates, and is 0 for any other.
uint64_t compute_token_checksum(const FrameId& frame, uint64_t frame_checksum, uint32_t slot_index, uint64_t depth,
                                const Buffer& value);
uint64_t compute_output_checksum(const OutputValue& value);

}  // namespace neap
