// An input whose body is kept once, by its digest, for all programs and data sets (catalog/pinned_bodies.h).
//
// The input's own value is then a small reference, which the catalog stores like any other value. A grant describes the
// referenced body instead, and the reader takes it from its BodyStore, from earlier readers or from the body's shard.
// A reference starts with a tag that is derived from the input's id. That id contains the program's random id, which is
// drawn at submission, so no value of a user starts with the tag.
#pragma once

#include <optional>

#include "base/buffer.h"
#include "task/item_id.h"

namespace neap {

struct RecoveryHistory;

struct InputReference {
  Sha256Digest digest{};
  uint32_t byte_count = 0;  ///< 0 stands for a file that is too large for one item, and has no body.
  /// The body's shard archives the body with the program's inputs. Otherwise it belongs to a stored data set, which has
  /// the two copies of a named item.
  bool is_archived = false;
  uint64_t recovery_count = 0;  ///< count_lossy_recoveries() when the body was pinned.
};

Buffer encode_input_reference(const ItemId& input, const InputReference& reference);
/// Returns nothing unless `item` is an input, and `value` an intact reference.
std::optional<InputReference> parse_input_reference(const ItemId& item, const Buffer& value);

/// Returns a number that increases with each recovery after which a catalog shard may lack a saved body.
uint64_t count_lossy_recoveries(const RecoveryHistory& history);

/// Returns the reserved name of the item that holds the body with `digest`.
std::string make_body_name(const Sha256Digest& digest);
inline ItemId make_body_item_id(const Sha256Digest& digest) { return make_named_item_id(make_body_name(digest)); }
/// Returns the version under which sites transfer that body.
Uid make_body_version(const Sha256Digest& digest);

}  // namespace neap
