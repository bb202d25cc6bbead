// A bounded, deterministic fuzzer with no coverage feedback. --gtest_random_seed=N selects other inputs.
#include <gtest/gtest.h>

#include <cstring>

#include "fuzz/fuzz_targets.h"

namespace neap::fuzz {
namespace {

constexpr size_t kMutantsPerInput = 20;
constexpr std::array<uint64_t, 8> kBoundaryValues{0, 1, 2048, 16385, INT32_MAX, UINT32_MAX, INT64_MAX, UINT64_MAX};

void mutate_input(Random& random, std::string& input) {
  const size_t offset = random() % input.size();
  const size_t size = std::min(size_t{1} << random() % 4, input.size() - offset);
  switch (random() % 8) {
    case 0:
      input.resize(offset);
      break;
    case 1:
      input.erase(offset, size);
      break;
    case 2:
      input.insert(offset, input.substr(random() % input.size(), size));
      break;
    case 3:
    case 4:
      std::memcpy(&input[offset], &kBoundaryValues.at(random() % kBoundaryValues.size()), size);
      break;
    default:
      input[offset] ^= static_cast<char>(1U << random() % 8);
  }
}

using FuzzTest = testing::TestWithParam<size_t>;

TEST_P(FuzzTest, AcceptsValidInputsAndSurvivesMutants) {
  const Target& target = *kTargets.at(GetParam());
  Random random(GTEST_FLAG_GET(random_seed));
  size_t accepted_count = 0;
  for (size_t run = 0; run < target.test_run_count; run += kMutantsPerInput) {
    const std::string input = target.generate_input(random);
    ASSERT_TRUE(target.run_input(input)) << "run " << run;
    for (size_t index = 0; index < kMutantsPerInput; ++index) {
      std::string mutant = input;
      for (size_t count = 1 + random() % 3; count > 0 && !mutant.empty(); --count) {
        mutate_input(random, mutant);
      }
      accepted_count += target.run_input(mutant) ? 1 : 0;
    }
  }
  EXPECT_GT(accepted_count, target.test_run_count / 100);
  EXPECT_LT(accepted_count, target.test_run_count * 99 / 100);
}

INSTANTIATE_TEST_SUITE_P(Targets, FuzzTest, testing::Range(size_t{0}, kTargets.size()),
                         [](const auto& test) { return std::string(kTargets.at(test.param)->name); });

}  // namespace
}  // namespace neap::fuzz
