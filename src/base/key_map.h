// An ordered map for many string keys with long common prefixes, such as the keys of a shard's records.
//
// In a general tree, each comparison of such keys is two cache misses. Here a leaf has up to 64 entries, and keeps of
// each key a head: the 8 bytes that follow the prefix that the leaf's keys share. A search compares heads, and reads
// only the keys whose head is equal.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

namespace neap {

/// Has a part of the interface of std::map. An insertion or erasure invalidates all iterators, but no other reference.
template <class Value>
class KeyMap {
 public:
  using value_type = std::pair<const std::string, Value>;

 private:
  struct Slot {
    uint64_t head = 0;
    std::unique_ptr<value_type> entry;
  };
  struct Leaf {
    std::string prefix;
    std::vector<Slot> slots;  ///< Never empty.
  };
  /// By a lower bound of the leaf's keys, which is above those of the preceding leaf.
  using Leaves = std::map<std::string, Leaf, std::less<>>;

  template <class Entry>
  struct Iterator {
    using iterator_category = std::forward_iterator_tag;
    using value_type = KeyMap::value_type;
    using difference_type = ptrdiff_t;

    Entry& operator*() const { return *leaf->second.slots[index].entry; }
    Entry* operator->() const { return &**this; }
    Iterator& operator++() { return *this = Iterator{leaf, index + 1}.skip_leaf_end(); }
    Iterator operator++(int) { return std::exchange(*this, ++Iterator(*this)); }
    bool operator==(const Iterator&) const = default;
    Iterator skip_leaf_end() const { return index < leaf->second.slots.size() ? *this : Iterator{std::next(leaf), 0}; }

    typename Leaves::iterator leaf;
    size_t index = 0;
  };

 public:
  using iterator = Iterator<value_type>;
  using const_iterator = Iterator<const value_type>;

  iterator begin() { return {leaves_.begin()}; }
  iterator end() { return {leaves_.end()}; }
  const_iterator begin() const { return {leaves_.begin()}; }
  const_iterator end() const { return {leaves_.end()}; }
  bool empty() const { return leaves_.empty(); }
  size_t size() const { return empty() ? 0 : size_; }
  void clear() { leaves_.clear(); }

  iterator lower_bound(std::string_view key) { return find_lower_bound<iterator>(key); }
  const_iterator lower_bound(std::string_view key) const { return find_lower_bound<const_iterator>(key); }
  const_iterator upper_bound(std::string_view key) const { return lower_bound(std::string(key) + '\0'); }
  iterator find(std::string_view key) { return require_key(lower_bound(key), key); }
  const_iterator find(std::string_view key) const { return require_key(lower_bound(key), key); }
  bool contains(std::string_view key) const { return find(key) != end(); }
  Value& at(std::string_view key) { return get_value(find(key)); }
  const Value& at(std::string_view key) const { return get_value(find(key)); }

  template <class... Arguments>
  std::pair<iterator, bool> try_emplace(std::string key, Arguments&&... arguments) {
    size_ = size();
    auto leaf = leaves_.upper_bound(key);
    leaf = leaf == leaves_.begin() ? leaves_.try_emplace("", Leaf{key}).first : std::prev(leaf);
    size_t index = find_index(leaf->second, key);
    if (const iterator found{leaf, index}; index < leaf->second.slots.size() && found->first == key) {
      return {found, false};
    }
    if (leaf->second.slots.size() == kMaxLeafSize) {
      if (const auto next_leaf = split_leaf(leaf); key >= next_leaf->first) {
        index -= leaf->second.slots.size();
        leaf = next_leaf;
      }
    }
    auto& [prefix, slots] = leaf->second;
    const bool has_prefix = key.starts_with(prefix);
    const uint64_t head = has_prefix ? get_head(key, prefix.size()) : 0;
    slots.insert(slots.begin() + index,
                 {head, std::make_unique<value_type>(std::move(key), Value(std::forward<Arguments>(arguments)...))});
    if (!has_prefix) {
      update_heads(leaf->second);
    }
    ++size_;
    return {{leaf, index}, true};
  }
  Value& operator[](std::string key) { return try_emplace(std::move(key)).first->second; }

  iterator erase(iterator position) {
    std::vector<Slot>& slots = position.leaf->second.slots;
    slots.erase(slots.begin() + position.index);
    --size_;
    if (slots.size() <= slots.capacity() / 8) {
      slots.shrink_to_fit();  // Leaves are never merged.
    }
    return slots.empty() ? iterator{leaves_.erase(position.leaf)} : position.skip_leaf_end();
  }

 private:
  static constexpr size_t kMaxLeafSize = 64;

  static uint64_t get_head(std::string_view key, size_t offset) {
    uint64_t head = 0;
    if (key.size() >= offset + sizeof head) {
      std::memcpy(&head, key.data() + offset, sizeof head);
    } else {
      key.copy(reinterpret_cast<char*>(&head), sizeof head, offset);
    }
    return __builtin_bswap64(head);
  }

  static size_t count_common_bytes(const Slot& left, const Slot& right) {
    return std::ranges::mismatch(left.entry->first, right.entry->first).in1 - left.entry->first.begin();
  }

  static void update_heads(Leaf& leaf) {
    leaf.prefix = leaf.slots.front().entry->first.substr(0, count_common_bytes(leaf.slots.front(), leaf.slots.back()));
    for (Slot& slot : leaf.slots) {
      slot.head = get_head(slot.entry->first, leaf.prefix.size());
    }
  }

  /// Returns the number of keys in `leaf` that are below `key`.
  static size_t find_index(const Leaf& leaf, std::string_view key) {
    if (const int order = key.substr(0, leaf.prefix.size()).compare(leaf.prefix); order != 0) {
      return order < 0 ? 0 : leaf.slots.size();
    }
    const auto is_below = [key, head = get_head(key, leaf.prefix.size())](const Slot& slot) {
      return slot.head != head ? slot.head < head : slot.entry->first < key;
    };
    return std::ranges::partition_point(leaf.slots, is_below) - leaf.slots.begin();
  }

  template <class Result>
  Result find_lower_bound(std::string_view key) const {
    auto leaf = leaves_.upper_bound(key);
    if (leaf == leaves_.begin()) {
      return {leaf};
    }
    --leaf;
    return Result{leaf, find_index(leaf->second, key)}.skip_leaf_end();
  }

  template <class Result>
  Result require_key(Result position, std::string_view key) const {
    return position.leaf != leaves_.end() && position->first == key ? position : Result{leaves_.end()};
  }

  template <class Position>
  auto& get_value(Position position) const {
    if (position.leaf == leaves_.end()) {
      throw std::out_of_range("KeyMap::at");
    }
    return position->second;
  }

  /// Moves the upper half of `leaf` to a new leaf, and returns that.
  typename Leaves::iterator split_leaf(typename Leaves::iterator leaf) {
    std::vector<Slot>& slots = leaf->second.slots;
    Leaf upper{{}, {std::make_move_iterator(slots.begin() + slots.size() / 2), std::make_move_iterator(slots.end())}};
    slots.resize(slots.size() / 2);
    update_heads(leaf->second);
    update_heads(upper);
    std::string bound =
        upper.slots.front().entry->first.substr(0, count_common_bytes(slots.back(), upper.slots.front()) + 1);
    return leaves_.emplace_hint(std::next(leaf), std::move(bound), std::move(upper));
  }

  mutable Leaves leaves_;  ///< Mutable only so that both kinds of iterator have the same members.
  size_t size_ = 0;        ///< Meaningless while there is no leaf, as after a move.
};

}  // namespace neap
