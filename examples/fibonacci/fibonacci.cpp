// Fork-join with continuations. Usage: neap run fibonacci.so -- [n]
#include <neap/neap.h>

int64_t add_terms(int64_t left, int64_t right) { return left + right; }

void compute_fibonacci(neap::Context& context, neap::Slot<int64_t> result, unsigned n) {
  if (n < 2) {
    return context.send(result, n);
  }
  auto [left, right] = context.create_frame<add_terms>(result);
  context.spawn<compute_fibonacci>(left, n - 1);
  context.spawn<compute_fibonacci>(right, n - 2);
}

void print_result(neap::Context& context, int64_t result) { context.print(result, "\n"); }

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  context.spawn<compute_fibonacci>(context.create_frame<print_result>(), arguments.get(0, 20U));
}
