// Exits with the number of calls whose result changes when the optimizer knows their argument.
#include <cmath>
#include <utility>

template <int... kIndexes>
int count_folded_logarithms(std::integer_sequence<int, kIndexes...> /*indexes*/) {
  const volatile float zero = 0;
  return ((std::log10(float{kIndexes} / 64) != std::log10(float{kIndexes} / 64 + zero)) + ...);
}

int main() { return count_folded_logarithms(std::make_integer_sequence<int, 200>()); }
