#pragma once

#include "neap/abi.h"

namespace neap {
inline namespace sdk {
namespace internal {

/// Unwinds a task that the host has ended. It is not a std::exception, so that programs' handlers let it pass.
struct TaskEnded {};

/// The host's functions, bound to one task.
struct TaskHost {
  const abi::Host* functions = nullptr;
  abi::Task* task = nullptr;

  template <auto kFunction, class... Values>
  void call(Values... values) const {
    if (!(functions->*kFunction)(task, values...)) {
      throw TaskEnded();
    }
  }
};

}  // namespace internal
}  // namespace sdk
}  // namespace neap
