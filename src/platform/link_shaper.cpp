#include "platform/link_shaper.h"

#include <algorithm>
#include <climits>

namespace neap {

TimePoint LinkShaper::reserve_transmission(TimePoint now, Priority priority, size_t byte_count) {
  if (link_mbit_ <= 0) {
    return now;
  }
  const auto duration = std::chrono::ceil<Duration>(
      std::chrono::duration<double, std::micro>(static_cast<double>(byte_count * CHAR_BIT) / link_mbit_));
  total_end_ = std::max(total_end_, now) + duration;
  if (priority == Priority::kBackground) {
    return total_end_;
  }
  if (priority == Priority::kBulk) {
    bulk_end_ = std::min(total_end_, std::max(bulk_end_, now) + 2 * duration);
    return bulk_end_;
  }
  control_end_ = std::max(control_end_, now) + duration;
  return control_end_;
}

}  // namespace neap
