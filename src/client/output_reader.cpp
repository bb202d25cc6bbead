#include "client/output_reader.h"

#include <fmt/core.h>

namespace neap {
namespace {

constexpr size_t kMaxDownloadCount = 64;
/// Covers the reads from disk and the hop through a site at the rate of ten office links.
constexpr uint64_t kMaxDownloadBytes = uint64_t{32} << 20U;
constexpr uint64_t kMaxKeptBytes = uint64_t{256} << 20U;

}  // namespace

void OutputReader::read_page(const catalog::OutputPage& page, const Client::OutputHandler& on_output) {
  size_t started_count = 0;
  auto stored = page.stored_values.begin();
  for (size_t index = 0; index < page.entries.size(); ++index) {
    start_downloads(page, started_count);
    const catalog::OutputEntry& entry = page.entries[index];
    if (stored == page.stored_values.end() || stored->entry_index != index) {
      on_output(entry.key, entry.value.as_string_view());
      continue;
    }
    const BlockId& root = page.blocks.at(stored->block_index).object.root;
    Block& block = blocks_.at(root);
    if (block.reply) {
      finish_download(block);
      start_downloads(page, started_count);
    }
    std::string storage;
    const std::string_view value = read_value(block, stored->range, storage);
    if (hash_output_value(Buffer::borrow_from(std::as_bytes(std::span(value)))) != stored->hash) {
      throw ClientError(ClientError::Code::kLost, fmt::format("checksum mismatch in output value {:?} of program {}",
                                                              entry.key, format_uid(program_)));
    }
    on_output(entry.key, value);
    if (--block.remaining_value_count == 0) {
      kept_bytes_ -= block.parts.empty() ? 0 : block.byte_count;
      blocks_.erase(root);
    } else if (kept_bytes_ > kMaxKeptBytes && !block.parts.empty()) {
      spill_block(block);
    }
    ++stored;
  }
}

// The blocks of a page are in the order of their first values, so the one that is needed next has always been started.
void OutputReader::start_downloads(const catalog::OutputPage& page, size_t& started_count) {
  for (;
       started_count < page.blocks.size() && download_count_ < kMaxDownloadCount && download_bytes_ < kMaxDownloadBytes;
       ++started_count) {
    const auto& [object, value_count, byte_count] = page.blocks[started_count];
    if (const auto [entry, is_new] = blocks_.try_emplace(object.root, Block{value_count, byte_count}); is_new) {
      const auto route = static_cast<ShardId>(1 + object.root.hash.low % kCatalogShardCount);
      entry->second.reply = channel_.start_request(catalog::GetResultBlock{program_, object, route});
      ++download_count_;
      download_bytes_ += byte_count;
    }
  }
}

void OutputReader::finish_download(Block& block) {
  block.parts = await_result<ResultBlock>(std::exchange(block.reply, nullptr)).parts;
  --download_count_;
  download_bytes_ -= block.byte_count;
  kept_bytes_ += block.byte_count;
}

void OutputReader::spill_block(Block& block) try {
  for (const Buffer& part : std::exchange(block.parts, {})) {
    block.file_offsets.push_back(file_.append_bytes(part.as_string_view()));
  }
  kept_bytes_ -= block.byte_count;
} catch (const std::system_error& error) {
  throw ClientError(ClientError::Code::kUnavailable, fmt::format("cannot keep a part of the output: {}", error.what()));
}

std::string_view OutputReader::read_value(const Block& block, const BlockRange& range, std::string& storage) const {
  if (block.parts.empty()) {
    return storage = file_.read_bytes(block.file_offsets.at(range.part_index) + range.offset, range.byte_count);
  }
  return block.parts.at(range.part_index).as_string_view().substr(range.offset, range.byte_count);
}

}  // namespace neap
