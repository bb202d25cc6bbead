#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "mock_host.h"
#include "neap/detail/text.h"

namespace neap::test {
namespace {

std::string run_example(const std::string& name, const std::vector<std::string>& arguments) {
  return MockHost().run_program(load_module(name, get_cpu_level()), arguments);
}

TEST(SdkExamples, FibonacciPrintsTerm) {
  EXPECT_EQ(run_example("fibonacci", {}), "6765\n");
  EXPECT_EQ(run_example("fibonacci", {"0"}), "0\n");
}

TEST(SdkExamples, MalformedArgumentFailsProgram) {
  for (const std::string argument : {"-1", "12x", "", "4294967296"}) {
    EXPECT_EQ(run_example("fibonacci", {argument}), "error in neap_main: program argument 0 is \"" + argument +
                                                        "\", but must be an integer from 0 to 4294967295");
  }
}

TEST(SdkExamples, StencilEqualsSequentialLoop) {
  constexpr size_t kCellsPerTile = 7;
  for (const size_t tile_count : {1, 2, 5}) {
    std::vector<double> cells(tile_count * kCellsPerTile);
    for (size_t tile = 0; tile < tile_count; ++tile) {
      cells[tile * kCellsPerTile] = tile + 1;
    }
    for (int step = 0; step < 40; ++step) {
      const std::vector<double> old = cells;
      for (size_t i = 0; i < old.size(); ++i) {
        cells[i] = (old[(i + old.size() - 1) % old.size()] + 2 * old[i] + old[(i + 1) % old.size()]) / 4;
      }
    }
    std::string expected;
    for (size_t tile = 0; tile < tile_count; ++tile) {
      const double* first = &cells[tile * kCellsPerTile];
      expected +=
          internal::concatenate_text("tile ", tile, ": ", std::accumulate(first, first + kCellsPerTile, 0.0), "\n");
    }
    EXPECT_EQ(run_example("stencil", {std::to_string(tile_count), "7", "40"}), expected);
  }
}

TEST(SdkExamples, HistogramFollowsExponentialDistribution) {
  const std::string output = run_example("histogram", {"10", "10000"});
  ASSERT_THAT(output, testing::HasSubstr("samples: 100000\nsum: "));
  EXPECT_NEAR(std::stod(output.substr(output.find(':') + 1)), 63212, 600);
  EXPECT_NEAR(std::stod(output.substr(output.rfind(':') + 1)), 100000, 1300);
}

}  // namespace
}  // namespace neap::test
