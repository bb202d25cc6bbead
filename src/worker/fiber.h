#pragma once

#include <boost/context/fiber.hpp>

#include "platform/event_loop.h"

namespace neap {

inline constexpr size_t kFiberStackBytes = 8U << 20U;

/// A function that can suspend itself. Its stack is committed lazily, ends in a guard region, and comes from a pool of
/// the current thread. Once started, it must run to its end before it is destroyed.
class Fiber {
 public:
  explicit Fiber(Callback function);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  /// Runs the function until it suspends or returns.
  void resume();
  /// Called by the function: returns from resume().
  void suspend();
  bool is_finished() const { return !context_; }

 private:
  /// The layout of the Itanium C++ ABI's __cxa_eh_globals.
  struct ExceptionState {
    void* caught_exceptions = nullptr;
    unsigned uncaught_exception_count = 0;
  };

  void swap_exception_state();
  void begin_stack_switch();
  void end_stack_switch();

  Callback function_;
  /// The side that is not running: the function's outside resume(), the caller's inside it.
  boost::context::fiber context_;
  /// For AddressSanitizer.
  const void* other_stack_bottom_ = nullptr;
  [[maybe_unused]] size_t other_stack_bytes_ = kFiberStackBytes;
  ExceptionState other_exception_state_;
};

}  // namespace neap
