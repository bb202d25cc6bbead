#include "program/dataflow_checksum.h"

#include "memory/value_checksum.h"

namespace neap {

uint64_t compute_frame_checksum(const FrameId& id, const FrameSpec& spec, uint64_t initial_depth) {
  return hash_words(id.high, id.low, spec.microthread, spec.slot_count, initial_depth,
                    compute_value_checksum(spec.arguments));
}

uint64_t compute_token_checksum(const FrameId& frame, uint64_t frame_checksum, uint32_t slot_index, uint64_t depth,
                                const Buffer& value) {
  return hash_words(frame.high, frame.low, frame_checksum, slot_index, depth, compute_value_checksum(value));
}

uint64_t compute_output_checksum(const OutputValue& value) {
  const Uid key_hash = hash_text(value.key);
  return hash_words(value.frame.high, value.frame.low, value.depth, value.call_index, key_hash.high, key_hash.low,
                    value.compute_hash().low);
}

}  // namespace neap
