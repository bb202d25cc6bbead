// A module that cannot be loaded, for the reason that DEFECT names.
#include <dlfcn.h>
#include <fcntl.h>
#include <neap/abi.h>
#include <sys/auxv.h>

#include <chrono>
#include <cmath>
#include <random>
#include <string_view>

namespace {

constexpr std::string_view kDefect = DEFECT;
[[maybe_unused]] volatile double operand = 1.5;

[[gnu::constructor]] void initialize_module() {
  if constexpr (kDefect == "initializer_opens_file") {
    operand = ::open("/dev/null", O_RDONLY);
  } else if constexpr (kDefect == "initializer_crashes") {
    __builtin_trap();
  } else if constexpr (kDefect == "imports_pow") {
    operand = std::pow(static_cast<float>(operand), static_cast<float>(operand));
  } else if constexpr (kDefect == "imports_clock") {
    operand = std::chrono::steady_clock::now().time_since_epoch().count();
  } else if constexpr (kDefect == "imports_random") {
    operand = std::random_device()();
  } else if constexpr (kDefect == "imports_getauxval") {
    operand = ::getauxval(AT_RANDOM);
  } else if constexpr (kDefect == "imports_setenv") {
    operand = ::setenv("STATE", "1", 1);
  } else if constexpr (kDefect == "imports_dlsym") {
    operand = reinterpret_cast<int (*)()>(::dlsym(RTLD_DEFAULT, "rand"))();
  }
}

constexpr const char* kName = "entry";
constexpr neap::abi::Module kModule{kDefect == "wrong_version" ? 99 : neap::abi::kVersion, 1, &kName,
                                    [](uint32_t, const neap::abi::Invocation*) {}};

}  // namespace

extern "C" const neap::abi::Module* neap_get_module(uint32_t /*cpu_level*/) { return &kModule; }
