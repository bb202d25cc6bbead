#include "worker/pool/worker_exit.h"

#include <fmt/core.h>
#include <seccomp.h>
#include <sys/wait.h>

#include <cstring>

#include "worker/fiber.h"

namespace neap {
namespace {

std::string get_system_call_name(uint64_t number) {
  const std::unique_ptr<char, void (*)(void*)> name(
      ::seccomp_syscall_resolve_num_arch(SCMP_ARCH_NATIVE, static_cast<int>(number)), std::free);
  return name ? name.get() : std::to_string(number);
}

/// Returns an empty string if the worker recorded no fault.
std::string describe_fault(FaultKind kind, uint64_t detail) {
  switch (kind) {
    case FaultKind::kForbiddenSystemCall:
      return fmt::format("made the forbidden system call '{}'; a module has no files, network, threads or clock",
                         get_system_call_name(detail));
    case FaultKind::kInvalidAddress:
      return fmt::format("crashed with SIGSEGV at address {:#x}", detail);
    case FaultKind::kStackOverflow:
      return fmt::format("overflowed its stack of {} MiB", kFiberStackBytes >> 20U);
    case FaultKind::kReadOnlyWrite:
      return "wrote to read-only data: an argument, a slot or an item that it only reads";
    case FaultKind::kClockRead:
      return "read the clock, which is forbidden in a module";
    case FaultKind::kCorruptRing:
      return make_corruption_exit("a ring is invalid").description;
    default:
      return {};
  }
}

bool is_caused_by_module(int signal_number) {
  return std::ranges::count(std::array{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}, signal_number) != 0;
}

}  // namespace

WorkerExit classify_worker_exit(int wait_status, const FaultReport& fault) {
  if (fault.kind == FaultKind::kLeakedMemory) {
    return {.is_external = true, .description = "exited because earlier tasks had leaked memory", .is_voluntary = true};
  }
  if (std::string description = describe_fault(fault.kind, fault.detail); !description.empty()) {
    return {.description = std::move(description)};
  }
  if (WIFEXITED(wait_status)) {
    return {.description = fmt::format("exited with status {}", WEXITSTATUS(wait_status))};
  }
  const int signal_number = WTERMSIG(wait_status);
  const char* abbreviation = ::sigabbrev_np(signal_number);
  const std::string signal_name = abbreviation != nullptr
                                      ? fmt::format("SIG{} ({})", abbreviation, ::sigdescr_np(signal_number))
                                      : fmt::format("signal {}", signal_number);
  const bool is_external = !is_caused_by_module(signal_number);
  return {is_external, (is_external ? "was killed by " : "crashed with ") + signal_name};
}

WorkerExit make_corruption_exit(std::string_view evidence) {
  return {.description = fmt::format("corrupted its worker's memory ({})", evidence)};
}

}  // namespace neap
