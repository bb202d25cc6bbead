// Reads and writes of items. As a microthread's parameter, each type declares an access, which is prefetched; the
// caller passes an Item<T>. Context returns the same types for undeclared accesses.
#pragma once

#include <algorithm>
#include <cstring>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "neap/detail/array_signature.h"
#include "neap/detail/task_host.h"
#include "neap/item.h"

namespace neap {
inline namespace sdk {

namespace internal {

/// Throws if a client has stored an array (neap/array.h), whose header would otherwise be read as elements.
inline void check_raw_elements(const abi::ItemView& view) {
  if (view.size >= kArraySignature.size() &&
      std::memcmp(view.data, kArraySignature.data(), kArraySignature.size()) == 0) {
    throw_error<std::invalid_argument>("the item is a NumPy array; read it as Item<char> through neap::ArrayView");
  }
}

}  // namespace internal

/// The accessed elements of an item, as a contiguous range that converts to std::span. Index 0 is the first element of
/// the accessed range. It is valid until the task ends, or replaces or frees the item through another object.
template <class T, abi::AccessMode kAccessMode>
class ItemAccess {
  static_assert(std::is_trivially_copyable_v<T> && !std::is_pointer_v<T> && alignof(T) <= 16,
                "neap: an item's element type is trivially copyable, is not a pointer, and is aligned to at most 16");
  static constexpr bool kIsWrite = abi::is_write(kAccessMode);

 public:
  static constexpr abi::AccessMode kMode = kAccessMode;
  using Element = std::conditional_t<kIsWrite, T, const T>;
  /// What the caller passes for a parameter of this type.
  using Target = std::conditional_t<kIsWrite, Item<T>, ItemRange<T>>;

  static abi::Access get_access(const Target& target) { return ItemRange<T>(target).get_access(kMode); }

  /// Returns the further read that shows whether the item is an array, if `access` omits those bytes.
  static std::optional<abi::Access> get_signature_access(const abi::Access& access) {
    constexpr auto kSignatureBytes = static_cast<uint32_t>(internal::kArraySignature.size());
    if (!needs_array_check(access) || (access.begin == 0 && access.end >= kSignatureBytes)) {
      return std::nullopt;
    }
    return abi::Access{access.item, abi::AccessMode::kRead, 0, kSignatureBytes};
  }

  ItemAccess(internal::TaskHost host, const Target& target) : host_(host) {
    const abi::Access access = ItemRange<T>(target).get_access(kIsWrite ? kMode : abi::AccessMode::kRead);
    item_ = Item<T>(access.item);
    abi::ItemView view;
    host_.call<&abi::Host::access_item>(&access, &view);
    if (view.size % sizeof(T) != 0) {
      internal::throw_error<std::invalid_argument>("the item has ", view.size,
                                                   " bytes, which is not a multiple of the element size ", sizeof(T));
    }
    const size_t end = std::min<size_t>(access.end, view.size) / sizeof(T);
    const size_t begin = std::min(access.begin / sizeof(T), end);
    elements_ = {static_cast<Element*>(view.data) + begin, end - begin};
    exists_ = view.exists;
    if (const std::optional<abi::Access> signature_access = get_signature_access(access)) {
      if (!elements_.empty() && host_.state->checked_items.insert(access.item).second) {
        host_.call<&abi::Host::access_item>(&*signature_access, &view);
        internal::check_raw_elements(view);
      }
    } else if (needs_array_check(access)) {
      internal::check_raw_elements(view);
    }
    if constexpr (kIsWrite) {
      host_.record_element_type<T>(access.item);
    }
  }

  /// Replaces the item with `count` zeroed elements, without fetching its old value.
  ItemAccess(internal::TaskHost host, const Item<T>& item, size_t count)
    requires kIsWrite
      : host_(host), item_(item) {
    reset(count);
  }

  /// An absent item has no elements. reset, assign and resize create it.
  bool exists() const { return exists_; }
  const Item<T>& get_item() const { return item_; }

  Element* data() const { return elements_.data(); }
  size_t size() const { return elements_.size(); }
  bool empty() const { return elements_.empty(); }
  Element* begin() const { return data(); }
  Element* end() const { return data() + size(); }
  Element& operator[](size_t index) const { return elements_[index]; }
  /// As operator[], but throws if `index` is out of range.
  Element& at(size_t index) const {
    internal::check_index("element index", index, size());
    return elements_[index];
  }

  /// Replaces the item with `count` zeroed elements. Like assign and resize, it invalidates pointers to elements.
  void reset(size_t count)
    requires kIsWrite
  {
    abi::ItemView view;
    host_.call<&abi::Host::replace_item>(&item_.get_id(), internal::to_item_bytes<T>("element count", count), &view);
    elements_ = {static_cast<T*>(view.data), count};
    exists_ = true;
    host_.record_element_type<T>(item_.get_id());
  }

  /// Replaces the item with a copy of `values`, which may be a part of it.
  void assign(std::span<const T> values)
    requires kIsWrite
  {
    replace_elements(values, values.size());
  }

  /// Keeps the first `count` elements, and appends zeroed ones if there are fewer.
  void resize(size_t count)
    requires kIsWrite
  {
    replace_elements(elements_.first(std::min(count, size())), count);
  }

 private:
  static bool needs_array_check(const abi::Access& access) {
    return sizeof(T) > 1 && (access.item.kind == abi::ItemKind::kNamed || access.item.kind == abi::ItemKind::kInput);
  }

  void replace_elements(std::span<const T> prefix, size_t count) {
    std::span<const std::byte> bytes = std::as_bytes(prefix);
    std::vector<std::byte> copy;
    if (!std::less<const T*>()(prefix.data(), begin()) && std::less<const T*>()(prefix.data(), end())) {
      copy.assign(bytes.begin(), bytes.end());
      bytes = copy;
    }
    reset(count);
    std::copy(bytes.begin(), bytes.end(), reinterpret_cast<std::byte*>(data()));
  }

  internal::TaskHost host_;
  Item<T> item_;
  std::span<Element> elements_;
  bool exists_ = false;
};

/// A read of an Item<T>, or of `item.get_range(begin, end)`.
template <class T>
using Read = ItemAccess<T, abi::AccessMode::kRead>;

/// A read of a named item that delays the frame until the item exists. It can only be declared.
template <class T>
using Await = ItemAccess<T, abi::AccessMode::kAwait>;

/// An exclusive write that sees the old value.
template <class T>
using Write = ItemAccess<T, abi::AccessMode::kWrite>;

/// A write that does not conflict with other commutative writes: the author asserts that their order is irrelevant.
template <class T>
using CommutativeWrite = ItemAccess<T, abi::AccessMode::kCommutativeWrite>;

/// An exclusive write that computes a new value from the old one, without the copy that Write makes. The item keeps its
/// value unless allocate_elements is called.
template <class T>
class Rewrite {
 public:
  static constexpr abi::AccessMode kMode = abi::AccessMode::kWrite;
  using Target = Item<T>;

  static abi::Access get_access(const Target& item) { return Write<T>::get_access(item); }

  Rewrite(internal::TaskHost host, const Target& item) : host_(host), old_elements_(host, item) {}

  const Item<T>& get_item() const { return old_elements_.get_item(); }
  /// They stay valid after allocate_elements.
  const Read<T>& get_old_elements() const { return old_elements_; }

  /// Returns the item's `count` new, zeroed elements. The task must not have written the item before.
  std::span<T> allocate_elements(size_t count) {
    const std::span<T> elements = allocate_uninitialized_elements(count);
    std::memset(static_cast<void*>(elements.data()), 0, elements.size_bytes());
    return elements;
  }

  /// As allocate_elements, but the bytes are left from this program's earlier tasks. Unless each field is written or
  /// truncated, the output depends on the schedule.
  std::span<T> allocate_uninitialized_elements(size_t count) {
    abi::ItemView view;
    host_.call<&abi::Host::allocate_item>(&get_item().get_id(), internal::to_item_bytes<T>("element count", count),
                                          &view);
    host_.record_element_type<T>(get_item().get_id());
    return {static_cast<T*>(view.data), count};
  }

  /// Keeps the first `count` of the new elements.
  void truncate_elements(size_t count) {
    host_.call<&abi::Host::truncate_item>(&get_item().get_id(), internal::to_item_bytes<T>("element count", count));
  }

 private:
  internal::TaskHost host_;
  Read<T> old_elements_;
};

}  // namespace sdk
}  // namespace neap

template <class T, neap::abi::AccessMode kMode>
inline constexpr bool std::ranges::enable_borrowed_range<neap::sdk::ItemAccess<T, kMode>> = true;  // NOLINT
