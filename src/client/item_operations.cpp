#include "client/item_operations.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/chunk_manifest.h"
#include "client/data_set_operations.h"

namespace neap {
namespace {

using Code = ClientError::Code;

/// Below this size, the extra round trips of an upload in parts cost more than they save.
constexpr size_t kMinPartedItemBytes = size_t{1} << 20;
constexpr size_t kReadAheadChunkCount = 4;
constexpr size_t kRangeBytes = size_t{512} << 10;
constexpr size_t kReadAheadRangeCount = 16;
static_assert(abi::kMaxItemBytes % kItemChunkBytes == 0);

uint64_t get_chunk_count(const ChunkManifest& manifest) {
  return (manifest.byte_count + kItemChunkBytes - 1) / kItemChunkBytes;
}

std::string get_chunk_name(const ChunkManifest& manifest, uint64_t index) {
  return make_chunk_prefix(manifest.upload_id) + std::to_string(index);
}

/// Ignores errors: the cluster deletes the remaining chunks when the upload expires.
void delete_chunks(RequestChannel& channel, const ChunkManifest& manifest) {
  std::vector<ReplyFuture> deletions;
  for (uint64_t index = 0; index < get_chunk_count(manifest); ++index) {
    deletions.push_back(channel.start_timed_request(catalog::DeleteItem{get_chunk_name(manifest, index)},
                                                    RequestChannel::kCleanupTimeout));
  }
  for (ReplyFuture& deletion : deletions) {
    deletion();
  }
}

/// The value consists of `head`, which is a whole number of chunks, then `next_chunk`, then the rest of `source`.
ChunkManifest upload_chunks(RequestChannel& channel, Buffer head, Buffer next_chunk, const ValueSource& source,
                            const catalog::OpenUpload& open) {
  ChunkManifest manifest{.upload_id = open.upload_id};
  UploadPipeline pipeline(channel);
  pipeline.start_upload(open, 0);
  pipeline.finish_uploads();
  const auto upload_chunk = [&](const Buffer& chunk) {
    pipeline.start_upload(catalog::PutItem{.name = get_chunk_name(manifest, get_chunk_count(manifest)), .value = chunk},
                          chunk.size());
    manifest.byte_count += chunk.size();
  };
  try {
    while (manifest.byte_count < head.size()) {
      upload_chunk(head.get_slice(manifest.byte_count, kItemChunkBytes));
    }
    head = {};
    for (; !next_chunk.empty(); next_chunk = source(kItemChunkBytes)) {
      upload_chunk(next_chunk);
    }
    pipeline.finish_uploads();
  } catch (...) {
    delete_chunks(channel, manifest);
    throw;
  }
  return manifest;
}

/// Stores a value of up to abi::kMaxItemBytes.
void put_plain_value(RequestChannel& channel, const std::string& name, std::string_view value, const Uid& upload_id) {
  if (value.size() >= kMinPartedItemBytes) {
    const catalog::PutItem put{
        .name = name,
        .parted_value = upload_parts(channel, make_named_item_id(name),
                                     Buffer::borrow_from(std::as_bytes(std::span(value))), upload_id)};
    if (await_optional_result<catalog::WriteReply>(channel.start_request(put))) {
      return;
    }
  }
  channel.run_request<catalog::WriteReply>(catalog::PutItem{.name = name, .value = Buffer::copy_from(value)});
}

ReplyFuture start_lookup(RequestChannel& channel, const std::string& name) {
  return channel.start_request(catalog::GetItem{.name = name, .max_byte_count = 0});
}

bool has_lost_chunk(RequestChannel& channel, const ChunkManifest& manifest, const std::set<ShardId>& emptied_shards) {
  bool is_lost = false;
  for (uint64_t index = 0; index < get_chunk_count(manifest) && !is_lost && !emptied_shards.empty(); ++index) {
    if (const std::string name = get_chunk_name(manifest, index);
        emptied_shards.contains(make_named_item_id(name).directory_shard)) {
      await_item(start_lookup(channel, name), is_lost);
    }
  }
  return is_lost;
}

/// Returns false if a chunk no longer exists.
bool download_chunks(RequestChannel& channel, const ChunkManifest& manifest, ValueSink& sink, bool& is_lost) {
  sink.begin_value(manifest.byte_count);
  std::deque<ReplyFuture> downloads;
  for (uint64_t index = 0; index < get_chunk_count(manifest); ++index) {
    while (downloads.size() < kReadAheadChunkCount && index + downloads.size() < get_chunk_count(manifest)) {
      downloads.push_back(channel.start_request(catalog::GetItem{get_chunk_name(manifest, index + downloads.size())}));
    }
    const std::optional<catalog::ItemReply> chunk = await_item(std::move(downloads.front()), is_lost);
    downloads.pop_front();
    if (!chunk) {
      return false;
    }
    sink.append_part(chunk->value.as_string_view());
  }
  return true;
}

NamedItemInfo describe_stored_item(const std::string& name, uint64_t stored_byte_count, const std::string& metadata) {
  const ChunkManifest manifest = parse_manifest(metadata).value_or(ChunkManifest{.byte_count = stored_byte_count});
  return {name, manifest.byte_count, *manifest.is_data_set};
}

void append_list_page(RequestChannel& channel, const catalog::ItemList& page, std::vector<NamedItemInfo>& items) {
  const auto append_item = [&](const std::string& name, uint64_t stored_byte_count, const std::string& metadata) {
    const std::optional<ChunkManifest> manifest = parse_manifest(metadata);
    if (!manifest || !(*manifest->is_data_set ? has_lost_file(channel, name, *page.emptied_shards)
                                              : has_lost_chunk(channel, *manifest, *page.emptied_shards))) {
      items.push_back(describe_stored_item(name, stored_byte_count, metadata));
    }
  };
  std::vector<std::pair<std::string, ReplyFuture>> lookups;
  for (const catalog::ItemListEntry& entry : page.entries) {
    if (entry.name.starts_with(kReservedNamePrefix)) {
      continue;
    }
    if (entry.is_remote) {
      lookups.emplace_back(entry.name, start_lookup(channel, entry.name));
    } else {
      append_item(entry.name, entry.byte_count, entry.metadata);
    }
  }
  for (auto& [name, lookup] : lookups) {
    bool is_lost = false;
    if (const std::optional<catalog::ItemReply> item = await_item(std::move(lookup), is_lost)) {
      append_item(name, item->byte_count, item->metadata);
    }
  }
}

struct StringSink final : ValueSink {
  void begin_value(uint64_t byte_count) override {
    value.clear();
    value.reserve(byte_count);
  }
  void append_part(std::string_view part) override { value += part; }

  std::string value;
};

}  // namespace

void check_unreserved_name(std::string_view name) {
  check_name_length("item name", name);
  if (name.starts_with(kReservedNamePrefix)) {
    throw ClientError(Code::kInvalid,
                      fmt::format("item name '{}' has the reserved prefix '{}'", name, kReservedNamePrefix));
  }
}

// Reads a large value in ranges, since a site forwards only whole replies: the transfers to and from it then overlap.
// If the item changes meanwhile, it reads the value in one request.
catalog::ItemReply download_item(RequestChannel& channel, const std::string& name) {
  auto item = channel.run_request<catalog::ItemReply>(catalog::GetItem{name, 0, kRangeBytes});
  if (item.value.size() >= item.byte_count) {
    return item;
  }
  Buffer value = Buffer::allocate(item.byte_count);
  std::byte* end = std::ranges::copy(item.value.as_span(), value.get_mutable_data()).out;
  std::deque<ReplyFuture> downloads;
  for (uint64_t offset = kRangeBytes; offset < item.byte_count || !downloads.empty(); downloads.pop_front()) {
    for (; offset < item.byte_count && downloads.size() < kReadAheadRangeCount; offset += kRangeBytes) {
      downloads.push_back(channel.start_request(catalog::GetItem{name, offset, kRangeBytes}));
    }
    const std::optional<catalog::ItemReply> range =
        await_optional_result<catalog::ItemReply>(std::move(downloads.front()));
    if (!range || range->version != item.version) {
      return channel.run_request<catalog::ItemReply>(catalog::GetItem{name});
    }
    end = std::ranges::copy(range->value.as_span(), end).out;
  }
  item.value = std::move(value);
  return item;
}

std::optional<catalog::ItemReply> await_item(ReplyFuture future, bool& is_lost) {
  try {
    return await_optional_result<catalog::ItemReply>(std::move(future));
  } catch (const ClientError& error) {
    if (error.get_code() != Code::kLost) {
      throw;
    }
    is_lost = true;
    return std::nullopt;
  }
}

void put_item(RequestChannel& channel, std::string_view name, const ValueSource& source, const Uid& upload_id) {
  check_unreserved_name(name);
  Buffer head = source(abi::kMaxItemBytes);
  Buffer next_chunk = head.size() == abi::kMaxItemBytes ? source(kItemChunkBytes) : Buffer();
  if (next_chunk.empty()) {
    put_plain_value(channel, std::string(name), head.as_string_view(), upload_id);
    return;
  }
  const ChunkManifest manifest = upload_chunks(channel, std::move(head), std::move(next_chunk), source,
                                               {.name = std::string(name), .upload_id = upload_id});
  channel.run_request<catalog::WriteReply>(
      catalog::PutItem{.name = std::string(name), .metadata = std::string(encode(manifest).header.as_string_view())});
}

void put_item(RequestChannel& channel, std::string_view name, std::string_view value, const Uid& upload_id) {
  check_unreserved_name(name);
  if (value.size() <= abi::kMaxItemBytes) {
    put_plain_value(channel, std::string(name), value, upload_id);
    return;
  }
  const auto read_part = [&value](size_t max_byte_count) {
    Buffer part = Buffer::copy_from(value.substr(0, max_byte_count));
    value.remove_prefix(part.size());
    return part;
  };
  put_item(channel, name, read_part, upload_id);
}

void get_item(RequestChannel& channel, std::string_view name, ValueSink& sink) {
  check_unreserved_name(name);
  std::optional<Uid> incomplete_upload_id;
  bool is_chunk_lost = false;
  std::optional<TimePoint> first_retry_time;
  while (!first_retry_time || channel.get_time() - *first_retry_time < channel.get_default_timeout()) {
    const catalog::ItemReply item = download_item(channel, std::string(name));
    const std::optional<ChunkManifest> manifest = parse_manifest(item.metadata);
    if (!manifest) {
      sink.begin_value(item.value.size());
      sink.append_part(item.value.as_string_view());
      return;
    }
    if (*manifest->is_data_set) {
      throw ClientError(
          Code::kInvalid,
          fmt::format("item '{}' is a data set: get it with --output-dir (get_data_set in the library)", name));
    }
    if (manifest->upload_id == incomplete_upload_id && is_chunk_lost) {
      throw ClientError(Code::kLost, fmt::format("item '{}' was lost in a recovery: put or delete it", name));
    }
    if (manifest->upload_id == incomplete_upload_id) {
      throw ClientError(Code::kUnavailable, fmt::format("a chunk of item '{}' is missing", name));
    }
    is_chunk_lost = false;
    if (download_chunks(channel, *manifest, sink, is_chunk_lost)) {
      return;
    }
    incomplete_upload_id = manifest->upload_id;
    first_retry_time = first_retry_time.value_or(channel.get_time());
  }
  throw ClientError(Code::kUnavailable, fmt::format("timed out: item '{}' was overwritten during every read", name));
}

std::string get_item(RequestChannel& channel, std::string_view name) {
  StringSink sink;
  get_item(channel, name, sink);
  return std::move(sink.value);
}

std::optional<NamedItemInfo> find_item(RequestChannel& channel, std::string_view name) {
  check_unreserved_name(name);
  const auto item = await_optional_result<catalog::ItemReply>(start_lookup(channel, std::string(name)));
  return item ? std::optional(describe_stored_item(std::string(name), item->byte_count, item->metadata)) : std::nullopt;
}

bool delete_item(RequestChannel& channel, std::string_view name) {
  check_unreserved_name(name);
  return channel.run_request<catalog::WriteReply>(catalog::DeleteItem{std::string(name)}).did_exist;
}

std::vector<NamedItemInfo> list_items(RequestChannel& channel) {
  std::deque<std::pair<ShardId, ReplyFuture>> pages;
  for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
    pages.emplace_back(shard, channel.start_request(catalog::ListItems{shard}));
  }
  std::vector<NamedItemInfo> items;
  for (; !pages.empty(); pages.pop_front()) {
    const ShardId shard = pages.front().first;
    const auto page = await_result<catalog::ItemList>(std::move(pages.front().second));
    if (page.has_more) {
      pages.emplace_back(shard, channel.start_request(catalog::ListItems{shard, page.entries.back().name}));
    }
    append_list_page(channel, page, items);
  }
  std::ranges::sort(items, {}, &NamedItemInfo::name);
  return items;
}

}  // namespace neap
