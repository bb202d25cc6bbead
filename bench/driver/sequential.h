// The plain sequential programs: the expected answers, and the cost of their kernels on this host.
#pragma once

#include <map>
#include <vector>

#include "model/program_spec.h"

// Gives a kernel the instruction sets of a module.
#define NEAP_KERNEL_VARIANTS __attribute__((target_clones("avx512f", "avx2", "default")))

namespace neap::bench {

/// Indexes of the vectors of work amounts and of costs.
enum Kernel : uint8_t { kPaddingStep, kTreeTask, kTileSweep, kArrayUpdate, kKernelCount };

struct SequentialResult {
  std::map<std::string, uint64_t> answers;  ///< By output key.
  /// How often a sequential program without shortcuts runs each Kernel.
  std::vector<double> work_amounts = std::vector<double>(kKernelCount);
};

SequentialResult compute_sequential_result(const ProgramSpec& spec);

/// Returns the CPU seconds of one run of each Kernel, with `copy_count` threads running it at once.
std::vector<double> measure_kernel_costs(uint32_t copy_count);

}  // namespace neap::bench
