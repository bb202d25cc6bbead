// Properties of the shared objects that neap_add_module builds. external_test.cmake also runs these tests.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstdio>

#include "../../modules/sdk/fused_products.h"
#include "mock_host.h"

namespace neap::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

std::string run_tool(const std::string& tool, const std::string& path) {
  FILE* pipe = popen((tool + " '" + path + "'").c_str(), "r");
  std::string output;
  for (int character = std::fgetc(pipe); character != EOF; character = std::fgetc(pipe)) {
    output += static_cast<char>(character);
  }
  EXPECT_EQ(pclose(pipe), 0);
  return output;
}

class SdkModuleLevel : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    if (GetParam() > get_cpu_level()) {
      GTEST_SKIP() << "the CPU does not support level " << GetParam();
    }
  }

  static std::string run_module(const std::string& name, uint32_t level = GetParam()) {
    return MockHost().run_program(load_module(name, level));
  }
};

TEST_P(SdkModuleLevel, UsesOwnCopyOfInlineFunctions) {
  EXPECT_EQ(run_module("sdk_variants"), std::to_string(GetParam() < 3 ? 111 : 111 * GetParam()));
}

TEST_P(SdkModuleLevel, RunsOnlyBaselineAndOwnInitializersOnce) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, which has not loaded the module.
  const std::string level = std::to_string(GetParam());
  const std::string expected =
      "priority1 inline1 " + (GetParam() < 3 ? "" : "priority" + level + " inline" + level + " ");
  EXPECT_EXIT((run_module("sdk_variants"), run_module("sdk_variants"), std::exit(0)), testing::ExitedWithCode(0),
              testing::Eq(expected));
}

TEST_P(SdkModuleLevel, UsesBaselineIfMicrothreadIndexesDiffer) { EXPECT_EQ(run_module("sdk_unequal_variants"), "111"); }

// The recorded digest makes this a known-answer test on other CPUs and compilers.
TEST_P(SdkModuleLevel, MathFunctionsGiveKnownBits) {
  EXPECT_EQ(run_module("sdk_arithmetic"),
            "digest 5247043629334113541 folded 0 0 exp 2.718281828459045 subnormal 1e-320");
}

TEST_P(SdkModuleLevel, ComplexProductsAreNotFused) {
  EXPECT_EQ(run_module("sdk_complex_product"), run_module("sdk_complex_product", 1));
}

TEST_P(SdkModuleLevel, CAndFortranKernelsGiveKnownBits) {
  EXPECT_THAT(run_module("sdk_kernels"),
              testing::StartsWith("11023004379683045573 1.2840254166877414\n1252408312375961234 1.2840254166877414\n"));
}

INSTANTIATE_TEST_SUITE_P(, SdkModuleLevel, testing::Values(1, 2, 3, 4), testing::PrintToStringParamName());

using SdkArithmeticLevel = SdkModuleLevel;

TEST_P(SdkArithmeticLevel, FusedProductsEqualThoseOfTheSystemLibrary) {
  EXPECT_EQ(run_module("sdk_fused_products"),
            std::to_string(digest_fused_products<float>()) + " " + std::to_string(digest_fused_products<double>()));
}

TEST_P(SdkArithmeticLevel, SumsThatMayBeReorderedEqualTheBaseline) {
  for (const char* name : {"sdk_openmp_sum", "sdk_fast_math_sum"}) {
    EXPECT_EQ(run_module(name), run_module(name, 1)) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(, SdkArithmeticLevel, testing::Values(1, 3, 4), testing::PrintToStringParamName());

// Expected to fail: journal/bugs/known-n19-irreproducible-tasks.md.
TEST(SdkKnownBug, NanBitsEqualTheBaseline) {
  if (get_cpu_level() < 3) {
    GTEST_SKIP() << "the CPU does not support level 3";
  }
  const std::string baseline_digest = MockHost().run_program(load_module("sdk_nan_bits", 1));
  const std::string digest = MockHost().run_program(load_module("sdk_nan_bits", 3));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(digest, baseline_digest), "baseline_digest");
}

TEST(SdkModule, ExportsOneSymbol) {
  EXPECT_EQ(run_tool("nm --dynamic --defined-only --just-symbols", get_module_path("sdk_arithmetic")),
            "neap_get_module\n");
}

TEST(SdkModule, ImportsNoMathFunctions) {
  const std::string path = get_module_path("sdk_arithmetic");
  EXPECT_THAT(run_tool("readelf --dynamic", path), testing::AllOf(HasSubstr("[libstdc++.so"), Not(HasSubstr("[libm"))));
  EXPECT_THAT(run_tool("nm --dynamic --undefined-only", path),
              Not(ContainsRegex(" c?(exp|log|pow|sin|cos|a?tan|cbrt|erf|hypot|lgamma)")));
}

TEST(SdkVariantObjects, ContainOnlyInstructionsOfTheirLevelAndOneGlobalSymbol) {
  for (const std::string level : {"v1", "v3", "v4"}) {
    const std::string path = NEAP_VARIANT_DIRECTORY "/sdk_arithmetic_" + level + ".o";
    EXPECT_EQ(run_tool("nm --extern-only --defined-only --just-symbols", path), "neap_get_variant_" + level + "\n");
    const std::string disassembly = run_tool("objdump --disassemble --wide", path);
    EXPECT_EQ(disassembly.find("\tv") != std::string::npos, level != "v1") << "AVX mnemonics in " << level;
    EXPECT_EQ(disassembly.find(":\t62 ") != std::string::npos, level == "v4") << "EVEX prefixes in " << level;
  }
}

}  // namespace
}  // namespace neap::test
