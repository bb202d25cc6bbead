#include "worker/module_loader.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include <algorithm>
#include <cfenv>

namespace neap {

uint32_t get_cpu_level() {
#ifdef __clang__  // Clang 16 lacks the level names; these features imply their levels on all existing processors.
  const bool supports_level[] = {__builtin_cpu_supports("sse4.2") != 0, __builtin_cpu_supports("avx2") != 0,
                                 __builtin_cpu_supports("avx512vl") != 0};
#else
  const bool supports_level[] = {__builtin_cpu_supports("x86-64-v2") != 0, __builtin_cpu_supports("x86-64-v3") != 0,
                                 __builtin_cpu_supports("x86-64-v4") != 0};
#endif
  return 1 + static_cast<uint32_t>(std::ranges::find(supports_level, false) - supports_level);
}

const abi::Module& load_module(const std::string& path) {
  // The static initializers of a module linked with -ffast-math change the floating-point environment.
  std::fenv_t environment;
  std::fegetenv(&environment);
  void* library = ::dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* symbol = library != nullptr ? ::dlsym(library, abi::kModuleSymbol) : nullptr;
  const abi::Module* module =
      symbol != nullptr ? reinterpret_cast<abi::GetModuleFunction>(symbol)(get_cpu_level()) : nullptr;
  std::fesetenv(&environment);
  if (module == nullptr) {
    const char* loader_error = ::dlerror();
    throw ModuleError(loader_error != nullptr ? loader_error : "neap_get_module returned null");
  }
  if (module->abi_version < abi::kOldestVersion || module->abi_version > abi::kVersion) {
    throw ModuleError(fmt::format("it has ABI version {} and this site has version {}; rebuild it with this site's SDK",
                                  module->abi_version, abi::kVersion));
  }
  if (module->microthread_count == 0 || module->microthread_names == nullptr || module->run_microthread == nullptr) {
    throw ModuleError("it has no microthreads");
  }
  return *module;
}

}  // namespace neap
