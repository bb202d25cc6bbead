// A module's only exported function, which selects an instruction set variant. It is compiled for plain x86-64.
#include <algorithm>
#include <span>
#include <string_view>

#include "neap/abi.h"

using neap::abi::Module;

extern "C" const Module* neap_get_variant_v1();
// Null if link_variant.cmake omitted the variant.
extern "C" [[gnu::weak, gnu::visibility("hidden")]] const Module* neap_get_variant_v3();
extern "C" [[gnu::weak, gnu::visibility("hidden")]] const Module* neap_get_variant_v4();

extern "C" [[gnu::visibility("default")]] const Module* neap_get_module(uint32_t cpu_level) {
  const Module* baseline = neap_get_variant_v1();
  const Module* variant = baseline;
  if (cpu_level >= 4 && neap_get_variant_v4 != nullptr) {
    variant = neap_get_variant_v4();
  } else if (cpu_level >= 3 && neap_get_variant_v3 != nullptr) {
    variant = neap_get_variant_v3();
  }
  // Frames carry microthread indexes between CPUs. A variant that numbers its microthreads differently, because the
  // source names one under `#ifdef __AVX2__`, would run the wrong function.
  const bool has_equal_indexes =
      std::ranges::equal(std::span(baseline->microthread_names, baseline->microthread_count),
                         std::span(variant->microthread_names, variant->microthread_count),
                         [](std::string_view left, std::string_view right) { return left == right; });
  return has_equal_indexes ? variant : baseline;
}
