// Handles of shared items. They are values: pass them in arguments and tokens, or store them in private items.
#pragma once

#include "neap/abi.h"
#include "neap/detail/text.h"

namespace neap {
inline namespace sdk {

namespace internal {

/// Converts a count of elements to bytes. Throws if that exceeds the size limit of an item.
template <class T>
uint32_t to_item_bytes(const char* name, size_t element_count) {
  check_limit(name, element_count, abi::kMaxItemBytes / sizeof(T));
  return static_cast<uint32_t>(element_count * sizeof(T));
}

inline const abi::ItemId& check_initialized(const abi::ItemId& id) {
  if (id == abi::ItemId()) {
    throw_error<std::invalid_argument>("the Item or Collection is default-constructed, and refers to no item");
  }
  return id;
}

}  // namespace internal

template <class T>
class ItemRange;

/// A shared array of T, of at most 64 MiB. T is trivially copyable.
template <class T>
class Item {
 public:
  using IsNeapHandle = void;

  Item() = default;
  explicit Item(const abi::ItemId& id) : id_(id) {}

  /// Returns the elements [begin, end), for a read. The read clips the range to the item's size.
  ItemRange<T> get_range(size_t begin, size_t end) const { return {*this, begin, end}; }

  const abi::ItemId& get_id() const { return internal::check_initialized(id_); }
  bool operator==(const Item&) const = default;

 private:
  abi::ItemId id_;
};

/// A range of an item's elements.
template <class T>
class ItemRange {
 public:
  using IsNeapHandle = void;

  ItemRange() = default;
  ItemRange(const Item<T>& item) : item_(item) {}  // NOLINT(google-explicit-constructor): the whole item
  ItemRange(const Item<T>& item, size_t begin, size_t end)
      : item_(item), begin_bytes_(clip_to_bytes(begin)), end_bytes_(clip_to_bytes(end)) {
    if (begin > end) {
      internal::throw_error<std::invalid_argument>("item range begin ", begin, " exceeds its end ", end);
    }
  }

  abi::Access get_access(abi::AccessMode mode) const { return {item_.get_id(), mode, begin_bytes_, end_bytes_}; }

 private:
  static uint32_t clip_to_bytes(size_t index) {
    return index > abi::kMaxItemBytes / sizeof(T) ? abi::kMaxItemBytes : static_cast<uint32_t>(index * sizeof(T));
  }

  Item<T> item_;
  uint32_t begin_bytes_ = 0;
  uint32_t end_bytes_ = abi::kMaxItemBytes;
};

/// Items indexed by 64-bit integers. Each is absent until it is written.
template <class T>
class Collection {
 public:
  using IsNeapHandle = void;

  Collection() = default;
  explicit Collection(const abi::ItemId& first_element) : first_element_(first_element) {}

  Item<T> operator[](uint64_t index) const {
    abi::ItemId id = internal::check_initialized(first_element_);
    id.index = index;
    return Item<T>(id);
  }

  bool operator==(const Collection&) const = default;

 private:
  abi::ItemId first_element_;
};

}  // namespace sdk
}  // namespace neap
