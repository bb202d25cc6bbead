#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "mock_host.h"
#include "neap/value.h"

namespace neap::test {
namespace {

std::string run_case(MockHost& host, const std::string& name) {
  return host.run_program(load_module("sdk_features", get_cpu_level()), {name});
}

using CaseAndOutput = std::pair<std::string, std::string>;
class FeatureTest : public testing::TestWithParam<CaseAndOutput> {};

TEST_P(FeatureTest, HasExpectedOutputAtAnyAlignment) {
  for (const size_t misalignment_bytes : {0, 1, 4}) {
    MockHost host{.misalignment_bytes = misalignment_bytes};
    EXPECT_EQ(run_case(host, GetParam().first), GetParam().second);
  }
}

const std::vector<CaseAndOutput> kCases = {
    {"equal_names", "frame_cases features"},
    {"output", "0.1 0.1 true 7 nan abcdefghi"},
    {"mixed_slots", "7 xb 1 2.5[0;10;20;]"},
    {"spans", "2002;3;0;"},
    {"keyed_frames", "1@9:1;4@9:10;"},
    {"zero_slots", "0"},
    {"reads", "[2;3;][4;][]absent[]4false"},
    {"writes", "false[7;0;]false"},
    {"sum", "-3,4;-3,4;"},
    {"min", "-2,-1;-2,-1;-2,-1;-2,-1;"},
    {"max", "-1,5;-1,5;-1,5;-1,5;"},
    {"write_range", "8,9;"},
    {"update", "6 3"},
    {"throw_exception", "error in neap_main: depth_m is negative"},
    {"throw_integer", "error in neap_main: threw an exception that is not a std::exception"},
    {"too_many_slots", "error in neap_main: slot count 4294967296 exceeds the limit of 1048576"},
    {"slot_index", "error in neap_main: slot index 2 is out of range: the count is 2"},
    {"default_slot", "error in neap_main: the Slot is default-constructed, and refers to no frame"},
    {"default_item", "error in neap_main: the Item or Collection is default-constructed, and refers to no item"},
    {"integer_overflow",
     "error in neap_main: the integer 2147483648 does not fit in the type of its parameter or slot"},
    {"item_size", "error in neap_main: element count 2305843009213693952 exceeds the limit of 8388608"},
    {"input", "error in neap_main: the submission has no input \"words\""},
};

INSTANTIATE_TEST_SUITE_P(Sdk, FeatureTest, testing::ValuesIn(kCases),
                         [](const auto& test) { return test.param.first; });

TEST(SdkContext, DecodesInputsAndChecksTheirElementSize) {
  MockHost host;
  host.external_items[{abi::ItemKind::kInput, "words"}] = encode_value(std::vector<std::string>{"a", "bc"});
  EXPECT_EQ(run_case(host, "input"), "[a;bc;]");
  EXPECT_THAT(run_case(host, "element_size"),
              testing::EndsWith("15 bytes, which is not a multiple of the element size 8"));
}

TEST(SdkContext, DeclaresAwaitOfNamedItem) {
  MockHost host;
  host.external_items[{abi::ItemKind::kNamed, "gauge"}] = "42";
  EXPECT_EQ(run_case(host, "await"), "[4;2;]");
  EXPECT_EQ(host.frames.at(1).accesses.at(0).mode, abi::AccessMode::kAwait);
}

TEST(SdkContext, DeclaresRangesInBytes) {
  MockHost host;
  run_case(host, "reads");
  const auto& accesses = host.frames.at(1).accesses;
  ASSERT_EQ(accesses.size(), 5U);
  EXPECT_EQ(accesses[0], (abi::Access{host.sealed_items.at(0), abi::AccessMode::kRead, 4, 12}));
  EXPECT_EQ(accesses[1].end, abi::kMaxItemBytes);
}

TEST(SdkContext, DeclaresDeltaPermission) {
  MockHost host;
  run_case(host, "write_range");
  EXPECT_EQ(host.frames.at(1).accesses.at(0).mode, abi::AccessMode::kWriteRange);
}

TEST(SdkContext, CreatesCommutativeUpdate) {
  MockHost host;
  run_case(host, "update");
  EXPECT_TRUE(host.frames.at(2).is_update);
  EXPECT_EQ(host.frames.at(2).accesses.at(0).mode, abi::AccessMode::kCommutativeWrite);
}

TEST(SdkContext, AddsProgress) {
  MockHost host;
  run_case(host, "output");
  EXPECT_EQ(host.completed_units, 3U);
  EXPECT_EQ(host.total_units, 5U);
}

TEST(SdkContext, UnwindsWithoutFailingWhenHostEndsTask) {
  MockHost host{.rejects_output = true};
  EXPECT_EQ(run_case(host, "output"), "f");
}

}  // namespace
}  // namespace neap::test
