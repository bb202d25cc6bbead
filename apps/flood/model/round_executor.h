#pragma once

#include <functional>
#include <span>

namespace flood {

/// Where the work of a round runs. This class runs it on the calling thread. A task overrides it with the functions of
/// the same names in neap::Context.
class RoundExecutor {
 public:
  /// Runs `first_part`, and each further part for which `claim_next_part` returns true.
  using RangeFunction = std::function<void(size_t first_part, const std::function<bool()>& claim_next_part)>;

  virtual ~RoundExecutor() = default;

  virtual void run_ranges_in_parallel(size_t part_count, size_t /*min_range_length*/,
                                      const RangeFunction& run_range) const {
    if (size_t part = 0; part_count > 0) {
      run_range(0, [&] { return ++part < part_count; });
    }
  }

  void run_in_parallel(size_t part_count, size_t min_range_length,
                       const std::function<void(size_t part)>& run_part) const {
    run_ranges_in_parallel(part_count, min_range_length,
                           [&](size_t part, const std::function<bool()>& claim_next_part) {
                             do {
                               run_part(part++);
                             } while (claim_next_part());
                           });
  }

  virtual void release_bytes(const void* /*begin*/, const void* /*end*/) const {}
};

inline const RoundExecutor kSequentialExecutor;

}  // namespace flood
