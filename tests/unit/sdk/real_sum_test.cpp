#include "neap/real_sum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace neap::test {
namespace {

RealSum sum_terms(const std::vector<double>& terms) {
  RealSum sum;
  for (const double term : terms) {
    sum += term;
  }
  return sum;
}

/// Returns a multiple of 2^-128 of any magnitude below 2^63.
double generate_term(std::mt19937_64& generator) {
  const auto mantissa = static_cast<double>(static_cast<int64_t>(generator()) >> 10);
  return std::ldexp(mantissa, static_cast<int>(generator() % 138) - 128);
}

TEST(SdkRealSum, SumOfTwoTermsRoundsAsIeeeAddition) {
  std::mt19937_64 generator(1);
  for (int trial = 0; trial < 200'000; ++trial) {
    const double left = generate_term(generator);
    const double right = generate_term(generator);
    ASSERT_EQ(sum_terms({left, right}).to_double(), left + right) << left << " + " << right;
  }
}

TEST(SdkRealSum, CancelsExactlyInAnyOrder) {
  std::mt19937_64 generator(2);
  std::vector<double> terms = {1e-20};
  for (int pair = 0; pair < 1000; ++pair) {
    terms.push_back(generate_term(generator));
    terms.push_back(-terms.back());
  }
  for (int trial = 0; trial < 10; ++trial) {
    std::ranges::shuffle(terms, generator);
    EXPECT_EQ(sum_terms(terms).to_double(), 1e-20);
  }
}

TEST(SdkRealSum, LowestBitBreaksRoundingTie) {
  EXPECT_EQ(sum_terms({1, 0x1p-53}).to_double(), 1);
  EXPECT_EQ(sum_terms({1, 0x1p-53, 0x1p-128}).to_double(), 1 + 0x1p-52);
  EXPECT_EQ(sum_terms({-0x1p-129}), RealSum());
}

TEST(SdkRealSum, RejectsNanAndOverflow) {
  for (const double term : {std::nan(""), HUGE_VAL, 0x1p63, -0x1p63}) {
    EXPECT_THROW(RealSum::from_double(term), std::domain_error);
  }
  RealSum sum = RealSum::from_double(0x1p62);
  for (int doubling = 0; doubling < 64; ++doubling) {
    sum += sum;
  }
  EXPECT_THROW(sum += sum, std::overflow_error);
  EXPECT_EQ(sum.to_double(), 0x1p126);
}

}  // namespace
}  // namespace neap::test
