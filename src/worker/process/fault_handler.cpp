#include "worker/process/fault_handler.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "worker/fiber.h"
#include "worker/process/address_range.h"
#include "worker/process/module_state.h"

namespace neap {
namespace {

/// The bytes below the stack pointer that a function may use, rounded up.
constexpr uintptr_t kRedZoneBytes = 256;
constexpr pid_t kVirtualProcessId = 2;
/// The bit of a page fault's error code.
constexpr greg_t kWriteFaultFlag = 2;

FaultContext fault_context;
pid_t process_id = 0;
std::span<const std::byte> loader_code;

/// Returns whether it has stored a result in `registers`.
bool emulate_system_call(int number, greg_t* registers) {
  if (number == SYS_getpid || number == SYS_gettid) {
    registers[REG_RAX] = kVirtualProcessId;
  } else if (number == SYS_tgkill && registers[REG_RDI] == kVirtualProcessId && registers[REG_RDX] == SIGABRT) {
    registers[REG_RAX] = ::tgkill(process_id, process_id, SIGABRT);
  } else if (number == SYS_sysinfo) {
    // glibc's qsort chooses between a stable and an unstable algorithm by the size of memory.
    auto* information = reinterpret_cast<struct sysinfo*>(registers[REG_RDI]);
    std::memset(information, 0, sizeof *information);
    information->totalram = information->freeram = uint64_t{16} << 30U;
    information->mem_unit = 1;
    registers[REG_RAX] = 0;
  } else {
    return false;
  }
  return true;
}

void handle_forbidden_system_call(int /*signal_number*/, siginfo_t* info, void* context) {
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const int number = info->si_syscall;
  if (emulate_system_call(number, registers)) {
    return;
  }
  if (!contains_address(loader_code, info->si_call_addr) || (number != SYS_openat && number != SYS_newfstatat)) {
    exit_with_fault(FaultKind::kForbiddenSystemCall, number);
  }
  const std::string_view path = reinterpret_cast<const char*>(registers[REG_RSI]);
  if (number == SYS_openat && path == kVirtualModulePath) {
    registers[REG_RAX] = kModuleDescriptor;
  } else if (number == SYS_newfstatat && path.empty()) {
    registers[REG_RAX] = ::syscall(SYS_fstat, registers[REG_RDI], registers[REG_RDX]);
  } else {
    registers[REG_RAX] = -ENOENT;  // The loader then names the library that the module needs.
  }
}

void handle_invalid_address(int /*signal_number*/, siginfo_t* info, void* context) {
  const auto address = reinterpret_cast<uintptr_t>(info->si_addr);
  const greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (ModuleState* state = ModuleState::get_instance();
      state != nullptr && (registers[REG_ERR] & kWriteFaultFlag) != 0 && state->handle_write_fault(info->si_addr)) {
    return;
  }
  const uintptr_t stack_pointer = registers[REG_RSP];
  if (contains_address(fault_context.clock_pages, info->si_addr)) {
    exit_with_fault(FaultKind::kClockRead);
  }
  if (contains_address(fault_context.site_arena, info->si_addr)) {
    exit_with_fault(FaultKind::kReadOnlyWrite);
  }
  if (address - (stack_pointer - kRedZoneBytes) < kFiberStackBytes) {
    exit_with_fault(FaultKind::kStackOverflow);
  }
  exit_with_fault(FaultKind::kInvalidAddress, address);
}

void install_handler(int signal_number, void (*handler)(int, siginfo_t*, void*)) {
  struct sigaction action {};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  check_system_call(::sigaction(signal_number, &action, nullptr), "sigaction");
}

}  // namespace

void install_signal_stack() {
  constexpr size_t kStackBytes = 64U << 10U;
  // Never unmapped, since a worker's threads end with its process.
  void* memory = ::mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
  const stack_t stack{.ss_sp = memory, .ss_size = kStackBytes};
  check_system_call(::sigaltstack(&stack, nullptr), "sigaltstack");
}

void install_fault_handlers(const FaultContext& context) {
  fault_context = context;
  process_id = ::getpid();
  dl_find_object loader{};
  check_system_call(::_dl_find_object(reinterpret_cast<void*>(_r_debug.r_brk), &loader), "_dl_find_object");
  loader_code = {static_cast<std::byte*>(loader.dlfo_map_start), static_cast<std::byte*>(loader.dlfo_map_end)};

  install_signal_stack();
  install_handler(SIGSYS, handle_forbidden_system_call);
  install_handler(SIGSEGV, handle_invalid_address);
}

void exit_with_fault(FaultKind kind, uint64_t detail) {
  fault_context.report->detail = detail;
  fault_context.report->kind = kind;
  ::_exit(EXIT_FAILURE);
}

}  // namespace neap
