// Lossless packing of a program's inputs that are rasters of 32-bit numbers (journal/flood-start-and-tail.md).
//
// The client packs an input. The catalog stores and serves the packed body as it would any other, and each shard that
// obtains a copy unpacks it once. A packed body starts with a constant random tag of 128 bits, so that equal inputs
// have equal bodies in all programs. The client refuses a value of a user that starts with the tag.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "task/item_id.h"

namespace neap {

/// Unpacking a larger input would block a site's event loop for over 30 ms.
inline constexpr size_t kMaxPackedInputBytes = size_t{24} << 20U;

/// `row_length` is in 32-bit words. Returns nothing if it is 0, if `value` is too small or too large, or if packing
/// saves less than an eighth.
std::optional<Buffer> pack_input(std::string_view value, size_t row_length);

bool has_packing_tag(std::string_view value);
bool is_packed_input(const ItemId& item, const Buffer& body);

/// Requires is_packed_input(). Returns nothing unless the result has the hash of the value that was packed.
std::optional<Buffer> unpack_input(const Buffer& body);

}  // namespace neap
