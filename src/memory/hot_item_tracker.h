#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "platform/event_loop.h"
#include "task/item_id.h"

namespace neap {

struct ItemRequestCount {
  ItemId item{};
  uint64_t request_count = 0;
  std::string name;  ///< Known only from a client's request, since shards exchange the hash of a name.
};

/// Finds the most requested items of each window in constant space (Misra and Gries). A count is never too high, and is
/// too low by at most 1 / (kCapacity + 1) of the window's requests.
class HotItemTracker {
 public:
  static constexpr size_t kCapacity = 16;
  static constexpr Duration kWindow = std::chrono::seconds(5);

  void record_request(const ItemId& item, TimePoint time, std::string_view name = {}) {
    if (const int64_t index = get_window_index(time); index != window_index_) {
      previous_counts_ = index == window_index_ + 1 ? counts_ : Counts{};
      counts_ = {};
      window_index_ = index;
    }
    auto* entry = std::ranges::find(counts_, item, &ItemRequestCount::item);
    if (entry == counts_.end()) {
      entry = std::ranges::find(counts_, uint64_t{0}, &ItemRequestCount::request_count);
      if (entry == counts_.end()) {
        std::ranges::for_each(counts_, [](ItemRequestCount& other) { --other.request_count; });
        return;
      }
      *entry = {.item = item};
    }
    ++entry->request_count;
    if (entry->name.empty()) {
      entry->name = name;
    }
  }

  /// Returns the items that were requested repeatedly in the last complete window.
  std::vector<ItemRequestCount> list_hot_items(TimePoint time) const {
    std::vector<ItemRequestCount> items;
    if (const int64_t age = get_window_index(time) - window_index_; age <= 1) {
      std::ranges::copy_if(age == 0 ? previous_counts_ : counts_, std::back_inserter(items),
                           [](const ItemRequestCount& entry) { return entry.request_count > 1; });
    }
    return items;
  }

 private:
  using Counts = std::array<ItemRequestCount, kCapacity>;

  static int64_t get_window_index(TimePoint time) { return time.time_since_epoch() / kWindow; }

  int64_t window_index_ = 0;
  Counts counts_{};
  Counts previous_counts_{};
};

}  // namespace neap
