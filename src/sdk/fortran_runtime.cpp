// Replaces the parts of libgfortran.a that write to stderr and end the process, so that an error or a STOP fails the
// task with its message. The rest of that library, such as its array and string functions, is linked unchanged.
#include <array>
#include <cstdarg>
#include <cstdio>
#include <stdexcept>
#include <string>

namespace {

[[noreturn]] void throw_formatted_error(const char* location, const char* format, va_list arguments) {
  std::array<char, 512> message{};
  std::vsnprintf(message.data(), message.size(), format, arguments);
  va_end(arguments);
  throw std::runtime_error(std::string("Fortran runtime error: ") + message.data() + (*location != 0 ? ". " : "") +
                           location);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): these are libgfortran's names. It calls the `_gfortrani` ones itself.
extern "C" {

void _gfortran_runtime_error(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  throw_formatted_error("", format, arguments);
}

void _gfortran_runtime_error_at(const char* location, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  throw_formatted_error(location, format, arguments);
}

void _gfortran_runtime_warning_at(const char* /*location*/, const char* /*format*/, ...) {}
void _gfortran_os_error(const char* message) { _gfortran_runtime_error("%s", message); }
[[gnu::alias("_gfortran_runtime_error_at")]] void _gfortran_os_error_at(const char* location, const char* format, ...);
[[gnu::alias("_gfortran_runtime_error")]] void _gfortrani_runtime_error(const char* format, ...);
[[gnu::alias("_gfortran_os_error")]] void _gfortrani_os_error(const char* message);
void _gfortrani_internal_error(void* /*statement*/, const char* message) { _gfortran_os_error(message); }

void _gfortran_stop_string(const char* message, size_t length, bool /*is_quiet*/) {
  throw std::runtime_error("Fortran STOP " + std::string(message, message + length));
}
void _gfortran_stop_numeric(int code, bool /*is_quiet*/) {
  throw std::runtime_error("Fortran STOP " + std::to_string(code));
}
[[gnu::alias("_gfortran_stop_string")]] void _gfortran_error_stop_string(const char* message, size_t length, bool);
[[gnu::alias("_gfortran_stop_numeric")]] void _gfortran_error_stop_numeric(int code, bool);

/// The options from a Fortran main program and from the environment. Zeros turn bounds checks and traps off.
alignas(8) std::array<int, 32> _gfortrani_options{};
alignas(8) std::array<int, 32> _gfortrani_compile_options{};
/// libgcc's description of the CPU. With no feature set, MATMUL selects its x86-64 version on every machine.
std::array<unsigned, 4> __cpu_model{};

}  // extern "C"
// NOLINTEND(readability-identifier-naming)
