// neap-worker: runs the tasks of one program in a sandbox. Only a site starts it (see worker/ring/worker_protocol.h).
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "base/codec.h"
#include "worker/process/arithmetic_check.h"
#include "worker/process/command_loop.h"
#include "worker/process/command_runner.h"
#include "worker/process/fault_handler.h"
#include "worker/process/module_state.h"
#include "worker/process/sandbox.h"
#include "worker/task_host.h"

namespace neap {
namespace {

MemoryMapping map_and_close(int descriptor, size_t size, int protection) {
  const FileDescriptor file(descriptor, "inherited descriptor");
  return {size, protection, MAP_SHARED, file.get_number()};
}

/// Also discards the blocked signals that were sent to the site's group, and unblocks all signals.
void leave_process_group() {
  check_system_call(::setpgid(0, 0), "setpgid");
  sigset_t signals;
  ::sigfillset(&signals);
  for (const timespec timeout{}; ::sigtimedwait(&signals, nullptr, &timeout) > 0;) {
  }
  ::sigprocmask(SIG_UNBLOCK, &signals, nullptr);
}

[[noreturn]] void run_worker(std::span<char*> runner_arguments) {
  leave_process_group();
  if (!runner_arguments.empty()) {
    start_command_runner(runner_arguments[0], runner_arguments[1]);
  }
  const MemoryMapping state = map_and_close(kSharedStateDescriptor, sizeof(SharedWorkerState), PROT_READ | PROT_WRITE);
  const MemoryMapping pool_mapping =
      map_and_close(kPoolStateDescriptor, sizeof(SharedPoolState), PROT_READ | PROT_WRITE);
  // Tasks read the body arena through this mapping, so a write through a read access still faults.
  const MemoryMapping site_arena = map_and_close(kSiteArenaDescriptor, kSiteArenaBytes + kBodyArenaBytes, PROT_READ);
  const void* extension = ::mmap(&site_arena.get_bytes()[kSiteArenaBytes], kBodyArenaBytes, PROT_READ,
                                 MAP_SHARED | MAP_FIXED, kBodyArenaDescriptor, 0);
  check_system_call(extension == MAP_FAILED ? -1 : 0, "mmap");
  const MemoryMapping body_arena = map_and_close(kBodyArenaDescriptor, kBodyArenaBytes, PROT_NONE);
  SharedArena arena(FileDescriptor(kWorkerArenaDescriptor, "inherited descriptor"), kWorkerArenaBytes);
  set_process_arena(arena);
  auto& shared_state = *reinterpret_cast<SharedWorkerState*>(state.get_bytes().data());
  auto& pool_state = *reinterpret_cast<SharedPoolState*>(pool_mapping.get_bytes().data());
  CommandLoop command_loop(shared_state, pool_state.gates, arena, site_arena.get_bytes(), body_arena.get_bytes());

  const abi::Module* module = nullptr;
  std::optional<ThreadTeam> team;
  try {
    lower_priority();
    team.emplace(pool_state.cores, shared_state.core_table_index, install_signal_stack);
    enter_sandbox(shared_state.fault, site_arena.get_bytes(), team->list_threads());
    module = &ModuleState::load_isolated_module(kVirtualModulePath, *team);
  } catch (const std::exception& error) {
    command_loop.send_report(encode(ModuleLoadReport{.error = error.what()}));
    ::_exit(EXIT_FAILURE);
  }
  try {
    command_loop.send_report(encode(
        ModuleLoadReport{.microthread_names = get_microthread_names(*module), .abi_version = module->abi_version}));
    command_loop.run_commands(*module, *team);
  } catch (const DecodeError&) {
    exit_with_fault(FaultKind::kCorruptRing);
  }
}

[[noreturn]] void check_machine() {
  FaultReport fault_report;
  try {
    check_arithmetic();
    enter_sandbox(fault_report, {});
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "neap-worker: {}\n", error.what());
    ::_exit(EXIT_FAILURE);
  }
  ::_exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace neap

int main(int argument_count, char** arguments) {
  if (argument_count == 2 && arguments[1] == neap::kWorkerProtocolArgument) {
    neap::check_machine();
  }
  // The parent is checked afterwards, in case it has died already.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if ((argument_count != 3 && argument_count != 5) || arguments[1] != neap::kWorkerProtocolArgument ||
      arguments[2] != std::to_string(::getppid())) {
    fmt::print(stderr, "neap-worker is an internal program: only a site of the same Neap version can start it\n");
    return 2;
  }
  neap::run_worker(std::span(arguments, argument_count).subspan(3));
}
