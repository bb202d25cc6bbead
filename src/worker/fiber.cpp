#include "worker/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <vector>

#include "base/assert.h"
#include "base/system_call.h"

// Null unless AddressSanitizer is linked, or preloaded for a sanitized module.
// NOLINTBEGIN
extern "C" {
[[gnu::weak]] void __asan_unpoison_memory_region(const volatile void* address, size_t size);
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** fake_stack, const void* bottom, size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* fake_stack, const void** old_bottom, size_t* old_size);
}
// NOLINTEND

namespace neap {
namespace {

/// As large as the stack, so that no stack frame that could fit on a stack can step over the guard.
constexpr size_t kGuardBytes = kFiberStackBytes;
constexpr size_t kMaxPooledStackCount = 256;

thread_local std::vector<MemoryMapping> pooled_stacks;

MemoryMapping acquire_stack() {
  if (!pooled_stacks.empty()) {
    MemoryMapping stack = std::move(pooled_stacks.back());
    pooled_stacks.pop_back();
    return stack;
  }
  MemoryMapping stack(kGuardBytes + kFiberStackBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
  std::byte* bottom = stack.get_bytes().data() + kGuardBytes;
  check_system_call(::mprotect(bottom, kFiberStackBytes, PROT_READ | PROT_WRITE), "mprotect");
  // A huge page would commit 2 MiB for the first byte used. This fails only on kernels that have no huge pages.
  ::madvise(bottom, kFiberStackBytes, MADV_NOHUGEPAGE);
  return stack;
}

/// A Boost.Context stack allocator for one stack, which it returns to the pool.
struct PooledStackAllocator {
  MemoryMapping stack;

  boost::context::stack_context allocate() const {
    boost::context::stack_context context;
    context.size = kFiberStackBytes;
    context.sp = stack.get_bytes().data() + stack.get_bytes().size();
    return context;
  }

  void deallocate(boost::context::stack_context& context) {
    if (__asan_unpoison_memory_region != nullptr) {
      // The outermost frames never return, so their red zones stay poisoned.
      constexpr size_t kOutermostFrameBytes = 8192;
      __asan_unpoison_memory_region(static_cast<std::byte*>(context.sp) - kOutermostFrameBytes, kOutermostFrameBytes);
    }
    if (pooled_stacks.size() < kMaxPooledStackCount) {
      pooled_stacks.push_back(std::move(stack));
    }
  }
};

}  // namespace

Fiber::Fiber(Callback function) : function_(std::move(function)) {
  PooledStackAllocator allocator{acquire_stack()};
  other_stack_bottom_ = allocator.stack.get_bytes().data() + kGuardBytes;
  context_ = boost::context::fiber(std::allocator_arg, std::move(allocator), [this](boost::context::fiber&& caller) {
    end_stack_switch();
    context_ = std::move(caller);
    function_();
    begin_stack_switch();
    return std::move(context_);
  });
}

Fiber::~Fiber() { NEAP_ASSERT(is_finished()); }

void Fiber::resume() {
  swap_exception_state();
  suspend();  // The switch is symmetric.
  swap_exception_state();
}

void Fiber::suspend() {
  begin_stack_switch();
  context_ = std::move(context_).resume();
  end_stack_switch();
}

// The C++ runtime keeps one list of caught exceptions for each thread. Two fibers that suspend inside catch blocks
// would otherwise destroy each other's exceptions.
void Fiber::swap_exception_state() {
  std::swap(*reinterpret_cast<ExceptionState*>(__cxxabiv1::__cxa_get_globals()), other_exception_state_);
}

void Fiber::begin_stack_switch() {
  if (__sanitizer_start_switch_fiber != nullptr) {
    __sanitizer_start_switch_fiber(nullptr, other_stack_bottom_, other_stack_bytes_);
  }
}

void Fiber::end_stack_switch() {
  if (__sanitizer_finish_switch_fiber != nullptr) {
    __sanitizer_finish_switch_fiber(nullptr, &other_stack_bottom_, &other_stack_bytes_);
  }
}

}  // namespace neap
