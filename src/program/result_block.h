// Large output values are kept in blocks on the disks of the pool, and the catalog has only their index.
//
//   work shard     OutputSpool       Stores a block on three sites, and then sends its index as an OutputBatch.
//   catalog shard  ProgramOutput     Keeps the index, which checkpoints and the third copy of a result include.
//                  OutputRepairer    Tells holders which blocks to keep, and replaces lost copies.
//   client         read_output()     Reads the index, and fetches the blocks in parallel through any sites.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/hash.h"

namespace neap {

/// The ObjectLabel::number of every block. It exceeds that of every checkpoint, so a holder keeps a block that the
/// index does not name yet, until the program has ended.
inline constexpr uint64_t kResultBlockNumber = UINT64_MAX - 1;

struct ResultBlock {
  Uid id;  ///< Random, so that no two blocks of a program have the same root.
  std::vector<Buffer> parts;
};

/// The location of a value in an ResultBlock.
struct BlockRange {
  uint32_t part_index = 0;
  uint32_t offset = 0;
  uint32_t byte_count = 0;
};

/// Returns the hash by which runs compare an output value, and clients verify it. It reads only the checksums of
/// `value`, if it has some.
inline Uid hash_output_value(Buffer value) {
  value.add_checksums();
  return derive_uid(hash_bytes(std::as_bytes(value.get_checksums())), value.size());
}

}  // namespace neap
