// Named items of any size. The contracts are those of the functions of the same name in <neap/client.h>.
//
// A value over abi::kMaxItemBytes is stored as chunks under reserved names that contain a random upload id. The item
// itself is then empty, and its metadata is a manifest: the upload id and the size. A writer saves all chunks before
// the manifest, so the overwrite is atomic, and then deletes the chunks of the manifest that it replaced. Chunks never
// change, so a reader that finds them all has one whole version; one that misses a chunk starts again.
#pragma once

#include "client/request_channel.h"

namespace neap {

inline constexpr size_t kItemChunkBytes = size_t{16} << 20;

/// Returns the next `max_byte_count` bytes of a value, or fewer at its end.
using ValueSource = std::function<Buffer(size_t max_byte_count)>;

/// Receives a value in parts.
class ValueSink {
 public:
  virtual ~ValueSink() = default;

  /// Starts a value of `byte_count` bytes, and discards the parts of an incomplete one. A value of up to
  /// abi::kMaxItemBytes then arrives as one part.
  virtual void begin_value(uint64_t byte_count) = 0;
  virtual void append_part(std::string_view part) = 0;
};

/// `upload_id` is random.
void put_item(RequestChannel& channel, std::string_view name, const ValueSource& source, const Uid& upload_id);
void put_item(RequestChannel& channel, std::string_view name, std::string_view value, const Uid& upload_id);
void get_item(RequestChannel& channel, std::string_view name, ValueSink& sink);
std::string get_item(RequestChannel& channel, std::string_view name);
std::optional<NamedItemInfo> find_item(RequestChannel& channel, std::string_view name);
bool delete_item(RequestChannel& channel, std::string_view name);
std::vector<NamedItemInfo> list_items(RequestChannel& channel);

void check_unreserved_name(std::string_view name);
/// Returns the stored value and metadata of `name`.
catalog::ItemReply download_item(RequestChannel& channel, const std::string& name);
/// Waits for the reply to a GetItem. Returns nothing if the item is absent or lost, and sets `is_lost` for the latter.
std::optional<catalog::ItemReply> await_item(ReplyFuture future, bool& is_lost);

}  // namespace neap
