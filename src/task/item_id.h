#pragma once

#include <neap/abi.h>

#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/shard_id.h"

namespace neap {

using abi::AccessMode;
using abi::ItemId;
using abi::ItemKind;
using abi::SlotId;

/// Random, and chosen by the submitting client, so a repeated submission counts once.
using ProgramUid = Uid;

/// Clients and tasks cannot use the names with this prefix.
inline constexpr std::string_view kReservedNamePrefix = ".neap/";

ItemId make_named_item_id(std::string_view name);
/// A program's module is stored as its input with the empty key.
ItemId make_input_item_id(const ProgramUid& program, std::string_view key);

/// Named items and inputs outlive a program attempt; all other items are private to one.
constexpr bool is_shared_item(const ItemId& item) { return item.kind >= ItemKind::kNamed; }

constexpr bool is_accumulation(AccessMode mode) { return is_delta(mode) && mode != AccessMode::kWriteRange; }

/// Returns the size of the elements that a delta `mode` combines. A delta's offset and size are multiples of it.
uint32_t get_element_size(AccessMode mode);

/// Returns a description for error messages, such as "element 3 of collection 5f0c12ab".
std::string describe_item(const ItemId& item);

namespace abi {

template <class State>
State AbslHashValue(State state, const ItemId& item) {
  return State::combine(std::move(state), item.low, item.index);
}

}  // namespace abi
}  // namespace neap
