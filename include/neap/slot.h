// Slots: the parameters that a frame's creator leaves unbound. The frame runs once each has received one token.
#pragma once

#include <iterator>

#include "neap/detail/decoder.h"
#include "neap/detail/frame_builder.h"

namespace neap {
inline namespace sdk {

/// A token with no data, which only orders its receiver after its sender.
struct Done {};

/// A slot of a continuation frame. It is a value, so it can be passed to the microthread that will fill it.
template <class T>
class Slot {
 public:
  using IsNeapHandle = void;

  Slot() = default;
  explicit Slot(const abi::SlotId& id) : id_(id) {}

  const abi::SlotId& get_id() const {
    if (id_.index == kNoIndex) {
      internal::throw_error<std::invalid_argument>("the Slot is default-constructed, and refers to no frame");
    }
    return id_;
  }

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  abi::SlotId id_{0, 0, 0, kNoIndex};
};

/// The slots of a Tokens<T> parameter of a continuation frame. It is a value of constant size.
template <class T>
class SlotArray {
 public:
  using IsNeapHandle = void;

  SlotArray() = default;
  SlotArray(const abi::SlotId& first, size_t count) : first_(first), count_(count) {}

  size_t size() const { return count_; }

  /// Throws if `index` is out of range.
  Slot<T> operator[](size_t index) const {
    internal::check_index("slot index", index, count_);
    abi::SlotId id = first_;
    id.index += static_cast<uint32_t>(index);
    return Slot<T>(id);
  }

 private:
  abi::SlotId first_;
  uint64_t count_ = 0;
};

namespace internal {

struct KeyedFrame {
  abi::ItemId anchor;
  uint64_t key;
  FrameBuilder builder;
};

}  // namespace internal

/// A slot of a keyed frame. It is not a value: each sender calls Context::get_keyed_frame.
template <class T>
class KeyedSlot {
 public:
  KeyedSlot(const internal::KeyedFrame& frame, uint32_t index) : frame_(frame), index_(index) {}

 private:
  friend class Context;

  internal::KeyedFrame frame_;
  uint32_t index_;
};

/// The slots of a Tokens<T> parameter of a keyed frame.
template <class T>
class KeyedSlotArray {
 public:
  KeyedSlotArray(const internal::KeyedFrame& frame, uint32_t first_index) : frame_(frame), first_index_(first_index) {}

  size_t size() const { return frame_.builder.get_slot_count() - first_index_; }

  /// Throws if `index` is out of range.
  KeyedSlot<T> operator[](size_t index) const {
    internal::check_index("slot index", index, size());
    return {frame_, first_index_ + static_cast<uint32_t>(index)};
  }

 private:
  internal::KeyedFrame frame_;
  uint32_t first_index_;
};

/// The number of slots of a Tokens<T> parameter. It is the last argument of create_frame or get_keyed_frame.
class SlotCount {
 public:
  explicit SlotCount(size_t count) : count_(static_cast<uint32_t>(count)) {
    internal::check_limit("slot count", count, abi::kMaxSlotCount);
  }

  uint32_t get() const { return count_; }

 private:
  uint32_t count_;
};

/// As a microthread's last parameter: the values of a run-time number of slots, in slot order. Each access decodes one.
template <class T>
class Tokens {
 public:
  using value_type = T;  // NOLINT(readability-identifier-naming)

  class Iterator {
   public:
    // NOLINTBEGIN(readability-identifier-naming)
    using value_type = T;
    using difference_type = std::ptrdiff_t;
    // NOLINTEND(readability-identifier-naming)

    Iterator() = default;
    Iterator(const abi::Bytes* token, internal::AlignedCopies* copies) : token_(token), copies_(copies) {}

    T operator*() const { return internal::Decoder(*token_, copies_).read_whole_value<T>(); }
    Iterator& operator++() {
      ++token_;
      return *this;
    }
    Iterator operator++(int) { return {token_++, copies_}; }
    bool operator==(const Iterator&) const = default;

   private:
    const abi::Bytes* token_ = nullptr;
    internal::AlignedCopies* copies_ = nullptr;
  };

  Tokens(std::span<const abi::Bytes> tokens, internal::AlignedCopies* copies) : tokens_(tokens), copies_(copies) {}

  size_t size() const { return tokens_.size(); }
  bool empty() const { return tokens_.empty(); }
  Iterator begin() const { return {tokens_.data(), copies_}; }
  Iterator end() const { return {tokens_.data() + tokens_.size(), copies_}; }

  /// Throws if `index` is out of range.
  T operator[](size_t index) const {
    internal::check_index("token index", index, size());
    return *Iterator(&tokens_[index], copies_);
  }

 private:
  std::span<const abi::Bytes> tokens_;
  internal::AlignedCopies* copies_;
};

}  // namespace sdk
}  // namespace neap
