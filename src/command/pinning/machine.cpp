// Gives a command one CPU, one host name and a seeded random source.
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace {

constexpr const char* kHostName = "neap";

/// 0 until this process first needs it.
std::atomic<uint64_t> random_state = 0;

/// The finalizer of SplitMix64.
uint64_t mix_bits(uint64_t bits) {
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31U);
}

/// The processes of a run must not repeat each other's numbers, so each takes the next offset of a shared file. Returns
/// 0 if the command has cleared its environment.
uint64_t create_random_state() {
  const char* seed = std::getenv("NEAP_RANDOM_SEED");
  const char* path = std::getenv("NEAP_RANDOM_COUNTER");
  const int file = seed != nullptr && path != nullptr ? ::open(path, O_WRONLY | O_APPEND | O_CLOEXEC) : -1;
  if (file < 0) {
    return 0;
  }
  const off_t offset = ::write(file, "", 1) == 1 ? ::lseek(file, 0, SEEK_CUR) : -1;
  ::close(file);
  return offset < 0 ? 0 : mix_bits(std::strtoull(seed, nullptr, 16) + offset) | 1U;
}

[[gnu::constructor]] void reset_random_state_after_forks() {
  ::pthread_atfork(nullptr, nullptr, [] { random_state = 0; });
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" {

ssize_t getrandom(void* buffer, size_t size, unsigned flags) {
  if (random_state == 0) {
    random_state = create_random_state();
  }
  if (random_state == 0) {
    return ::syscall(SYS_getrandom, buffer, size, flags);
  }
  for (size_t index = 0; index < size; ++index) {
    static_cast<uint8_t*>(buffer)[index] = mix_bits(random_state += 0x9e3779b97f4a7c15);
  }
  return static_cast<ssize_t>(size);
}

int getentropy(void* buffer, size_t size) { return getrandom(buffer, size, 0) < 0 ? -1 : 0; }

int sched_getaffinity(pid_t /*process*/, size_t size, cpu_set_t* cpus) noexcept {
  CPU_ZERO_S(size, cpus);
  CPU_SET_S(0, size, cpus);
  return 0;
}

int get_nprocs() noexcept { return 1; }
int get_nprocs_conf() noexcept { return 1; }

long sysconf(int name) noexcept {
  return name == _SC_NPROCESSORS_ONLN || name == _SC_NPROCESSORS_CONF ? 1 : ::__sysconf(name);
}

int gethostname(char* name, size_t size) noexcept { return std::snprintf(name, size, "%s", kHostName) < 0 ? -1 : 0; }

int uname(utsname* names) noexcept {
  *names = {.sysname = "Linux", .release = "6.1.0", .version = "1", .machine = "x86_64"};
  return gethostname(names->nodename, sizeof names->nodename);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
