// Replaces the clocks of a command by a logical one, which advances with each reading and by each wait that times out.
//
// Waits last as long as they would otherwise. The date starts at NEAP_START_TIME, which differs between the runs of a
// job, so that a generator which is seeded from it still gives each run its own numbers.
#include <dlfcn.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kReadingNs = 100'000;
/// An absolute time from this many seconds on is a date, and not a time since the start.
constexpr time_t kMinDateS = 900'000'000;
/// It keeps sums of nanoseconds from overflowing.
constexpr time_t kMaxTimeS = 4'000'000'000;

std::atomic<int64_t> elapsed_ns = 0;

int64_t get_start_date_ns() {
  static const char* const kText = std::getenv("NEAP_START_TIME");
  static const int64_t kStartS = kText != nullptr ? std::strtoll(kText, nullptr, 10) : kMinDateS;
  return kStartS * kSecondNs;
}

int64_t read_elapsed_ns() { return elapsed_ns += kReadingNs; }
int64_t to_nanoseconds(const timespec& time) { return std::min(time.tv_sec, kMaxTimeS) * kSecondNs + time.tv_nsec; }
timespec to_timespec(int64_t time_ns) { return {time_ns / kSecondNs, time_ns % kSecondNs}; }

int64_t compute_remaining_ns(const timespec& deadline) {
  const int64_t origin_ns = deadline.tv_sec >= kMinDateS ? get_start_date_ns() : 0;
  return std::max<int64_t>(to_nanoseconds(deadline) - origin_ns - elapsed_ns, 0);
}

/// Calls glibc's function `name`, whose last argument is an absolute time, with the real equivalent of `deadline`.
template <class... Arguments>
int wait_until(const char* name, const timespec& deadline, Arguments... arguments) {
  const int64_t remaining_ns = compute_remaining_ns(deadline);
  timespec now{};
  ::syscall(SYS_clock_gettime, deadline.tv_sec >= kMinDateS ? CLOCK_REALTIME : CLOCK_MONOTONIC, &now);
  const timespec real_deadline = to_timespec(to_nanoseconds(now) + remaining_ns);
  const auto wait = reinterpret_cast<int (*)(Arguments..., const timespec*)>(::dlsym(RTLD_NEXT, name));
  const int result = wait(arguments..., &real_deadline);
  if ((result == -1 ? errno : result) == ETIMEDOUT) {
    elapsed_ns += compute_remaining_ns(deadline);
  }
  return result;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const bool is_date = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI;
  *time = to_timespec(read_elapsed_ns() + (is_date ? get_start_date_ns() : 0));
  return 0;
}

int timespec_get(timespec* time, int base) noexcept { return clock_gettime(CLOCK_REALTIME, time) + base; }

int gettimeofday(timeval* time, void* /*zone*/) noexcept {
  const timespec now = to_timespec(get_start_date_ns() + read_elapsed_ns());
  *time = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) noexcept {
  const time_t now = (get_start_date_ns() + read_elapsed_ns()) / kSecondNs;
  return result != nullptr ? *result = now : now;
}

clock_t clock() noexcept { return read_elapsed_ns() / (kSecondNs / CLOCKS_PER_SEC); }

clock_t times(tms* usage) noexcept {
  const clock_t tick_count = read_elapsed_ns() / (kSecondNs / ::sysconf(_SC_CLK_TCK));
  if (usage != nullptr) {
    *usage = {.tms_utime = tick_count};
  }
  return tick_count;
}

int getrusage(int /*target*/, rusage* usage) noexcept {
  const timespec time = to_timespec(read_elapsed_ns());
  *usage = {.ru_utime = {time.tv_sec, time.tv_nsec / 1000}};
  return 0;
}

int nanosleep(const timespec* duration, timespec* remaining) {
  const auto result = static_cast<int>(::syscall(SYS_nanosleep, duration, remaining));
  elapsed_ns += result == 0 ? to_nanoseconds(*duration) : 0;
  return result;
}

int clock_nanosleep(clockid_t /*clock*/, int flags, const timespec* time, timespec* remaining) {
  const timespec duration = (flags & TIMER_ABSTIME) != 0 ? to_timespec(compute_remaining_ns(*time)) : *time;
  return nanosleep(&duration, remaining) == 0 ? 0 : errno;
}

int usleep(useconds_t duration_us) {
  const timespec duration = to_timespec(int64_t{duration_us} * 1000);
  return nanosleep(&duration, nullptr);
}

unsigned sleep(unsigned duration_s) {
  timespec duration{duration_s, 0};
  return nanosleep(&duration, &duration) == 0 ? 0 : duration.tv_sec;
}

int sem_timedwait(sem_t* semaphore, const timespec* deadline) { return wait_until(__func__, *deadline, semaphore); }

int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  return wait_until(__func__, *deadline, semaphore, clock);
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  return wait_until(__func__, *deadline, condition, mutex);
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  return wait_until(__func__, *deadline, condition, mutex, clock);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
