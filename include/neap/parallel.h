// A parallel loop lets the idle cores of a site join a running task. See Context::run_in_parallel.
#pragma once

#include <exception>
#include <mutex>

#include "neap/abi.h"

namespace neap {
inline namespace sdk {

/// Consecutive parts of a parallel loop, which one thread runs in order. Its end is not known in advance.
class PartRange {
 public:
  explicit PartRange(abi::PartRange& range) : range_(range), part_(range.first_part) {}

  /// Returns the index of the part that was claimed last. The first part is claimed already.
  size_t get_part() const { return part_; }

  /// Adds the next part to the range and returns true, or returns false if the range has ended.
  bool claim_next_part() {
    has_ended_ = has_ended_ || !range_.claim_next_part(&range_);
    part_ += has_ended_ ? 0 : 1;
    return !has_ended_;
  }

 private:
  abi::PartRange& range_;
  size_t part_;
  bool has_ended_ = false;
};

namespace internal {

/// The closure of an abi::ParallelLoop. It keeps the exception of the lowest part, which no schedule changes.
template <class Function>
class LoopBody {
 public:
  explicit LoopBody(const Function& function) : function_(function) {}

  static void run_range(void* closure, abi::PartRange* host_range) {
    auto& body = *static_cast<LoopBody*>(closure);
    PartRange range(*host_range);
    try {
      body.function_(range);
    } catch (...) {
      const std::scoped_lock lock(body.mutex_);
      if (range.get_part() < body.failed_part_) {
        body.failed_part_ = range.get_part();
        body.exception_ = std::current_exception();
      }
    }
  }

  void rethrow_exception() const {
    if (exception_) {
      std::rethrow_exception(exception_);
    }
  }

 private:
  const Function& function_;
  std::mutex mutex_;
  size_t failed_part_ = SIZE_MAX;
  std::exception_ptr exception_;
};

}  // namespace internal
}  // namespace sdk
}  // namespace neap
