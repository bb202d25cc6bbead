// Prints digests of the bits of math functions' results. Argument: the sample count.
#include <neap/neap.h>

#include <cmath>
#include <complex>

#include "digest.h"

template <class T, class Function>
uint64_t digest_function(unsigned sample_count, Function function) {
  std::vector<T> results(sample_count);
  for (unsigned index = 0; index < sample_count; ++index) {
    results[index] = function(static_cast<T>(20 * (index + 0.5) / sample_count));
  }
  return compute_digest(results);
}

/// Counts the calls whose result changes when the optimizer knows their argument.
template <class T, int... kIndexes>
int count_folded_calls(std::integer_sequence<int, kIndexes...> /*indexes*/) {
  const volatile T zero = 0;
  return ((std::sinh(T{kIndexes} / 64) != std::sinh(T{kIndexes} / 64 + zero)) + ...);
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const unsigned sample_count = arguments.get(0, 20'000U);
  std::vector<uint64_t> digests;
  const auto add_digests = [&](auto... functions) {
    (digests.push_back(digest_function<float>(sample_count, functions)), ...);
    (digests.push_back(digest_function<double>(sample_count, functions)), ...);
  };
  add_digests([](auto x) { return std::exp(x); }, [](auto x) { return std::log(x); });
  add_digests([](auto x) { return std::sin(x); }, [](auto x) { return std::cos(x) * std::sin(x); });
  add_digests([](auto x) { return std::pow(x, x - 9); }, [](auto x) { return std::cbrt(x); });
  add_digests([](auto x) { return std::tan(x); }, [](auto x) { return std::atan2(x, x - 9); });
  add_digests([](auto x) { return std::tanh(x); }, [](auto x) { return std::erfc(x); });
  add_digests([](auto x) { return std::lgamma(x); }, [](auto x) { return std::hypot(x, x - 9); });
  add_digests([](auto x) { return std::fma(x, x, -x); }, [](auto x) { return x * x - x; });
  add_digests([](auto x) { return std::floor(x - 9); }, [](auto x) { return std::round(x - 9); });
  add_digests([](auto x) { return std::sqrt(x); }, [](auto x) { return std::exp(std::complex(x, x)).imag(); });

  constexpr auto kIndexes = std::make_integer_sequence<int, 64>();
  const volatile double one = 1;
  context.print("digest ", compute_digest(digests), " folded ", count_folded_calls<float>(kIndexes), " ",
                count_folded_calls<double>(kIndexes), " exp ", std::exp(one), " subnormal ", one * 1e-300 * 1e-20);
}
