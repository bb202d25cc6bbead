#pragma once

#include <array>
#include <random>
#include <string>
#include <string_view>

namespace neap::fuzz {

using Random = std::mt19937_64;

struct Target {
  std::string_view name;
  std::string (*generate_input)(Random& random);
  /// Returns false if the code under test refused `input`. A finding aborts the process or throws.
  bool (*run_input)(std::string_view input);
  size_t test_run_count;  ///< The number of inputs that fuzz_test runs.
};

extern const Target kFramesTarget;
extern const Target kMessagesTarget;
extern const Target kRequestsTarget;
extern const Target kDiskTarget;
extern const Target kRingTarget;

inline constexpr std::array kTargets{&kFramesTarget, &kMessagesTarget, &kRequestsTarget, &kDiskTarget, &kRingTarget};

}  // namespace neap::fuzz
