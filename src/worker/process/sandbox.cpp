#include "worker/process/sandbox.h"

#include <linux/futex.h>
#include <malloc.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <cwchar>
#include <fstream>

#include "worker/process/command_runner.h"
#include "worker/process/fault_handler.h"

namespace neap {
namespace {

void configure_c_library() {
  // Keeps the scratch memory of one task for the next, instead of faulting it in again.
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 256 << 20);
  // The arenas of further threads would read files in /proc and /sys.
  ::mallopt(M_ARENA_MAX, 1);
  // A worker is killed rather than exiting, so output must not stay buffered. A given buffer also spares printf its
  // fstat and ioctl calls.
  static std::array<char, BUFSIZ> output_buffer;
  std::setvbuf(stdout, output_buffer.data(), _IOLBF, output_buffer.size());
  // Otherwise the first call that prints would decide the orientation for all calls, and allocate the wide buffer.
  for (FILE* stream : {stdin, stdout, stderr}) {
    std::fwide(stream, -1);
  }
  // Otherwise the first conversion of a date would search the file system for the zone that TZ names.
  ::tzset();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGTTOU, SIG_IGN);
  // The kernel's random bytes for the process, which glibc has already copied.
  constexpr size_t kAuxiliaryRandomBytes = 16;
  std::memset(reinterpret_cast<void*>(::getauxval(AT_RANDOM)), 0, kAuxiliaryRandomBytes);
}

/// The vDSO reads the time from the [vvar] pages with no system call. Makes them inaccessible and returns them.
std::span<const std::byte> protect_clock_pages() {
  std::span<const std::byte> clock_pages;
#ifndef __SANITIZE_ADDRESS__  // AddressSanitizer's allocator reads the clock.
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (!line.ends_with(" [vvar]")) {
      continue;
    }
    size_t digit_count = 0;
    auto* begin = reinterpret_cast<std::byte*>(std::stoull(line, &digit_count, 16));
    auto* end = reinterpret_cast<std::byte*>(std::stoull(line.substr(digit_count + 1), nullptr, 16));
    // A kernel that seals these pages refuses. inspect_module() still refuses a module that imports a clock.
    ::mprotect(begin, end - begin, PROT_NONE);
    clock_pages = {begin, end};
  }
#endif
  return clock_pages;
}

void check_seccomp_call(int result) {
  if (result < 0) {
    throw std::system_error(-result, std::generic_category(), "cannot install the worker's seccomp filter");
  }
}

void install_system_call_filter(std::span<const pid_t> own_threads) {
  const std::unique_ptr<void, void (*)(void*)> filter(::seccomp_init(SCMP_ACT_TRAP), ::seccomp_release);
  const auto allow_call = [&filter](int number, std::initializer_list<scmp_arg_cmp> conditions) {
    check_seccomp_call(
        ::seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, number, conditions.size(), std::data(conditions)));
  };
  const auto match_argument = [](unsigned index, scmp_datum_t value) {
    return scmp_arg_cmp{index, SCMP_CMP_EQ, value};
  };

  // Memory. Advice from MADV_HWPOISON on is privileged. The standard streams may be files, so they cannot be mapped.
  for (const int number : {SCMP_SYS(brk), SCMP_SYS(mprotect), SCMP_SYS(mremap), SCMP_SYS(munmap)}) {
    allow_call(number, {});
  }
  allow_call(SCMP_SYS(mmap), {{3, SCMP_CMP_MASKED_EQ, MAP_ANONYMOUS, MAP_ANONYMOUS}});
  // The filter sees all 64 bits of the descriptor, but the kernel only the low 32. One of these masks is in each
  // above 2.
  for (unsigned bit = 1; bit < 31; ++bit) {
    const scmp_datum_t mask = bit == 1 ? 3 : scmp_datum_t{1} << bit;
    allow_call(SCMP_SYS(mmap), {{4, SCMP_CMP_MASKED_EQ, mask, mask}});
  }
  allow_call(SCMP_SYS(madvise), {{2, SCMP_CMP_LT, MADV_HWPOISON}});
  // A wait with an absolute timeout would reveal the time, and a priority-inheriting lock the thread's id.
  const auto match_futex_command = [](scmp_datum_t command) {
    return scmp_arg_cmp{1, SCMP_CMP_MASKED_EQ, static_cast<uint32_t>(FUTEX_CMD_MASK), command};
  };
  allow_call(SCMP_SYS(futex), {match_futex_command(FUTEX_WAIT)});
  allow_call(SCMP_SYS(futex), {match_futex_command(FUTEX_WAKE)});
  allow_call(SCMP_SYS(futex), {match_futex_command(FUTEX_WAIT_BITSET), match_argument(3, 0)});
  // Waiting, signal handling, exit() and abort(). The exit of one thread would leave a worker that never answers.
  for (const int number : {SCMP_SYS(sched_yield), SCMP_SYS(restart_syscall), SCMP_SYS(rt_sigreturn),
                           SCMP_SYS(rt_sigprocmask), SCMP_SYS(sigaltstack), SCMP_SYS(exit_group)}) {
    allow_call(number, {});
  }
  allow_call(SCMP_SYS(tgkill), {match_argument(0, ::getpid()), match_argument(2, SIGABRT)});
  for (const int descriptor :
       std::array<int, 4>{STDOUT_FILENO, STDERR_FILENO, kReportEventDescriptor, kSleepPipeDescriptor}) {
    allow_call(SCMP_SYS(write), {match_argument(0, descriptor)});
    allow_call(SCMP_SYS(writev), {match_argument(0, descriptor)});
  }
  for (const pid_t thread : own_threads) {
    allow_call(SCMP_SYS(sched_setaffinity), {match_argument(0, thread)});
  }
  if (neap_has_command_runner()) {
    allow_call(SCMP_SYS(read), {match_argument(0, kCommandRunnerDescriptor)});
    allow_call(SCMP_SYS(write), {match_argument(0, kCommandRunnerDescriptor)});
  }
  // The dynamic loader.
  for (const int number : {SCMP_SYS(read), SCMP_SYS(pread64), SCMP_SYS(fstat), SCMP_SYS(close)}) {
    allow_call(number, {match_argument(0, kModuleDescriptor)});
  }
  check_seccomp_call(::seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1));
  check_seccomp_call(::seccomp_load(filter.get()));
}

}  // namespace

void lower_priority() {
  const sched_param parameters{};
  // A core that runs a SCHED_IDLE process counts as free, so the site would preempt its workers while other cores idle.
  check_system_call(::sched_setscheduler(0, SCHED_BATCH, &parameters), "sched_setscheduler");
  check_system_call(::setpriority(PRIO_PROCESS, 0, PRIO_MAX - 1), "setpriority");
  std::ofstream("/proc/self/oom_score_adj") << 1000;
}

void enter_sandbox(FaultReport& fault_report, std::span<const std::byte> site_arena,
                   std::span<const pid_t> own_threads) {
  lower_priority();
  configure_c_library();
  install_fault_handlers({&fault_report, site_arena, protect_clock_pages()});
  // A crashing program must not leave a core dump on every machine. A limit of 1, unlike 0, also stops piped dumps.
  // Setting it fails only if the hard limit is 0 already.
  const rlimit core_limit{1, 1};
  ::setrlimit(RLIMIT_CORE, &core_limit);
  install_system_call_filter(own_threads);
}

}  // namespace neap

/// Reports the properties of the CPU's caches as unknown. glibc finds them with no system call.
extern "C" [[gnu::no_sanitize("address", "thread", "undefined")]] long sysconf(int name) noexcept {  // NOLINT
  return name >= _SC_LEVEL1_ICACHE_SIZE && name <= _SC_LEVEL4_CACHE_LINESIZE ? 0 : ::__sysconf(name);
}

#ifdef __SANITIZE_ADDRESS__
/// The leak check that follows a module's exit() needs system calls that the sandbox forbids.
extern "C" [[gnu::visibility("default")]] const char* __asan_default_options() { return "detect_leaks=0"; }
#endif
