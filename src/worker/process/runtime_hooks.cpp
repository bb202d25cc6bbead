// The worker's replacements of the runtime functions by which compiled code initializes a variable once and registers
// its destructor. They tell ModuleState about those of the module's variables. Functions with static storage use the
// call's LibraryState instead.
#include <cxxabi.h>
#include <dlfcn.h>
#include <pthread.h>

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstring>

#include "worker/process/module_state.h"

namespace neap {
namespace {

/// Returns the library's definition of `kReplacement`, whose symbol is `name`.
template <auto kReplacement>
auto get_original_function(const char* name) {
  // A dynamic initializer would call __cxa_guard_acquire.
  static constinit std::atomic<void*> address = nullptr;
  if (address == nullptr) {
    const ModuleCodeScope host_code(false);
    address = ::dlsym(RTLD_NEXT, name);
  }
  return reinterpret_cast<decltype(kReplacement)>(address.load());
}

void begin_initializer(void* guard) {
  if (running_call.is_in_module && ModuleState::get_instance()->is_module_variable(guard)) {
    ModuleState::get_instance()->begin_initializer();
  } else if (running_call.is_in_module || library_state.initializer_depth > 0) {
    ++library_state.initializer_depth;
    running_call.is_in_module = false;
  }
}

void end_initializer() {
  if (library_state.initializer_depth > 0) {
    running_call.is_in_module = --library_state.initializer_depth == 0;
  } else if (running_call.is_in_module) {
    ModuleState::get_instance()->end_initializer();
  }
}

/// A worker never exits normally, so the destructors of its own objects are not needed.
int register_destructor(void (*function)(void*), void* object) {
  if (running_call.is_in_module) {
    ModuleState::get_instance()->add_destructor({function, object});
  }
  return 0;
}

}  // namespace
}  // namespace neap

// NOLINTBEGIN: the names are those of the C++ ABI and of POSIX.
namespace __cxxabiv1 {
extern "C" {

int __cxa_guard_acquire(__guard* guard) {
  neap::begin_initializer(guard);
  int must_initialize = 0;
  const absl::Cleanup end_unless_acquired = [&must_initialize] {
    if (must_initialize == 0) {
      neap::end_initializer();
    }
  };
  must_initialize = neap::get_original_function<__cxa_guard_acquire>(__func__)(guard);
  return must_initialize;
}

void __cxa_guard_release(__guard* guard) noexcept {
  neap::get_original_function<__cxa_guard_release>(__func__)(guard);
  neap::end_initializer();
}

void __cxa_guard_abort(__guard* guard) noexcept {
  neap::get_original_function<__cxa_guard_abort>(__func__)(guard);
  neap::end_initializer();
}

int __cxa_atexit(void (*function)(void*), void* object, void* /*library*/) noexcept {
  return neap::register_destructor(function, object);
}

int __cxa_thread_atexit(void (*function)(void*), void* object, void* /*library*/) noexcept {
  return neap::register_destructor(function, object);
}
}
}  // namespace __cxxabiv1

/// std::call_once uses it.
extern "C" int pthread_once(pthread_once_t* control, void (*initialize)()) {
  const auto original_function = neap::get_original_function<pthread_once>(__func__);
  if (std::atomic_ref(*control) != PTHREAD_ONCE_INIT) {
    return original_function(control, initialize);
  }
  neap::begin_initializer(control);
  const absl::Cleanup end = neap::end_initializer;
  return original_function(control, initialize);
}

extern "C" char* strtok(char* text, const char* delimiters) noexcept {
  char*& position = neap::library_state.strtok_position;
  return text != nullptr || position != nullptr ? ::strtok_r(text, delimiters, &position) : nullptr;
}

extern "C" tm* gmtime(const time_t* time) noexcept { return ::gmtime_r(time, &neap::library_state.calendar_time); }
extern "C" tm* localtime(const time_t* time) noexcept {
  return ::localtime_r(time, &neap::library_state.calendar_time);
}
extern "C" char* asctime(const tm* time) noexcept { return ::asctime_r(time, neap::library_state.time_text.data()); }
extern "C" char* ctime(const time_t* time) noexcept { return asctime(localtime(time)); }
// NOLINTEND
