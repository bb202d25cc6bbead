#pragma once

#include "base/temporary_file.h"
#include "client/request_channel.h"

namespace neap {

/// Supplies the values that the pages of one program's output name in blocks; see program/result_block.h.
///
/// Each block is fetched once, ahead of its first value, and kept until its last. Beyond a limit, the kept blocks are
/// in a temporary file, so the memory is bounded however the keys of the blocks interleave.
class OutputReader {
 public:
  OutputReader(RequestChannel& channel, const ProgramUid& program) : channel_(channel), program_(program) {}

  /// Calls `on_output` for each entry of `page`, in order.
  void read_page(const catalog::OutputPage& page, const Client::OutputHandler& on_output);

 private:
  struct Block {
    uint64_t remaining_value_count = 0;
    uint64_t byte_count = 0;
    ReplyFuture reply;
    std::vector<Buffer> parts;
    std::vector<uint64_t> file_offsets;  ///< Of the parts, if they are in `file_`.
  };

  void start_downloads(const catalog::OutputPage& page, size_t& started_count);
  void finish_download(Block& block);
  void spill_block(Block& block);
  /// The result is in `block` or in `storage`.
  std::string_view read_value(const Block& block, const BlockRange& range, std::string& storage) const;

  RequestChannel& channel_;
  ProgramUid program_;
  std::map<BlockId, Block> blocks_;
  size_t download_count_ = 0;
  uint64_t download_bytes_ = 0;
  uint64_t kept_bytes_ = 0;
  TemporaryFile file_;
};

}  // namespace neap
