#pragma once

#include <utility>

namespace neap::bench {

template <class Call>
__attribute__((target("avx512f"), flatten)) auto call_with_avx512(const Call& call) {
  return call();
}

template <class Call>
__attribute__((target("avx2"), flatten)) auto call_with_avx2(const Call& call) {
  return call();
}

/// Calls `kKernel` with the instruction set that a module would use. Clang cannot clone a template for that.
template <auto kKernel, class... Arguments>
auto run_kernel(Arguments&&... arguments) {
  const auto call = [&] { return kKernel(std::forward<Arguments>(arguments)...); };
  return __builtin_cpu_supports("avx512f") ? call_with_avx512(call)
         : __builtin_cpu_supports("avx2")  ? call_with_avx2(call)
                                           : call();
}

}  // namespace neap::bench
