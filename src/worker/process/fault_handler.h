// The signal handlers of a worker. They explain a fault to the site; the kernel confines the worker without them.
//
// A module's static initializers run inside dlopen(), so the worker is confined before it, and cannot open any file.
// The SIGSYS handler therefore answers the dynamic loader's open of kVirtualModulePath with an inherited descriptor.
// It also answers with constants the system calls that glibc needs and whose true results differ between runs.
#pragma once

#include "worker/ring/worker_protocol.h"

namespace neap {

inline constexpr const char* kVirtualModulePath = "/module.so";

struct FaultContext {
  FaultReport* report = nullptr;
  std::span<const std::byte> site_arena;
  std::span<const std::byte> clock_pages;
};

/// Throws std::system_error.
void install_fault_handlers(const FaultContext& context);
/// Each further thread calls it once, so that the handlers can run after a stack overflow.
void install_signal_stack();

/// Only after install_fault_handlers().
[[noreturn]] void exit_with_fault(FaultKind kind, uint64_t detail = 0);

}  // namespace neap
