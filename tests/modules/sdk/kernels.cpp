// Calls a C kernel and Fortran kernels. With an argument, the Fortran code fails in the way that this number selects.
#include <neap/neap.h>

#include "digest.h"

extern "C" {
void compute_in_c(int count, const double* inputs, double* outputs);
void compute_in_fortran(int count, const double* inputs, double* outputs);
void fail_in_fortran(int failure);
int count_calls();

/// The Fortran kernel calls this.
double add_one(double value) { return value + 1; }
}

void print_call_count(neap::Context& context) { context.print(" ", count_calls()); }

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  fail_in_fortran(arguments.get(0, 0));
  constexpr int kCount = 1601;
  std::vector<double> inputs(kCount);
  for (int index = 0; index < kCount; ++index) {
    inputs[index] = (index % 3 - 1) * (index % 7) * (0.01 * index);  // It has zeros of both signs.
  }
  for (const auto compute : {compute_in_c, compute_in_fortran}) {
    std::vector<double> outputs(4 * kCount);
    compute(kCount, inputs.data(), outputs.data());
    context.print(compute_digest(outputs), " ", outputs[5], "\n");
  }
  context.spawn<print_call_count>();
  context.spawn<print_call_count>();
}
