#include "base/assert.h"

#include <fmt/core.h>

#include <cstdlib>

namespace neap {

void fail_assertion(std::string_view condition, std::string_view file, int line) {
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace neap
