#include "worker/pool/worker_connection.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <x86gprintrin.h>

#include <climits>
#include <thread>

#include "worker/effect_checks.h"

namespace neap {
namespace {

/// The slack covers a result's fixed fields and the microthread names.
constexpr uint64_t kMaxReportBytes = kMaxTaskEffectBytes + (16U << 20U);

/// Returns simultaneous readings of the clock and the time-stamp counter: of several, the least interrupted.
std::pair<TimePoint, uint64_t> read_clock_and_counter() {
  std::pair<TimePoint, uint64_t> best_reading;
  uint64_t best_tick_count = UINT64_MAX;
  for (int attempt = 0; attempt < 8; ++attempt) {
    const uint64_t begin = __rdtsc();
    const TimePoint time = std::chrono::steady_clock::now();
    if (const uint64_t tick_count = __rdtsc() - begin; tick_count < best_tick_count) {
      best_tick_count = tick_count;
      best_reading = {time, begin};
    }
  }
  return best_reading;
}

double measure_timestamp_tick_ns() {
  const auto [begin_time, begin_ticks] = read_clock_and_counter();
  std::this_thread::sleep_for(std::chrono::microseconds(200));
  const auto [end_time, end_ticks] = read_clock_and_counter();
  return static_cast<double>((end_time - begin_time).count()) / static_cast<double>(end_ticks - begin_ticks);
}

/// One descriptor has both ends, so neither side sees an end of file or SIGPIPE.
FileDescriptor create_sleep_pipe() {
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor read_end(ends[0], "pipe2");
  const FileDescriptor write_end(ends[1], "pipe2");
  // Linux limits the total capacity of a user's pipes, and one read then empties it.
  check_system_call(::fcntl(ends[0], F_SETPIPE_SZ, PIPE_BUF), "fcntl");
  return {::open(read_end.get_path().c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC), "open"};
}

}  // namespace

SharedArena& get_site_arena() {
  // Never destroyed, because a static object may hold a Buffer.
  static auto* arena = new SharedArena(create_memory_file("neap-site-arena", kSiteArenaBytes), kSiteArenaBytes);
  set_process_arena(*arena);
  return *arena;
}

WorkerConnection::WorkerConnection(const WorkerPoolOptions& options, CachedModule& module, const BodyArena& body_arena,
                                   const FileDescriptor& pool_state_file, uint32_t core_table_index)
    : WorkerConnection(options, module, body_arena, pool_state_file, core_table_index,
                       create_memory_file("neap-worker-state", sizeof(SharedWorkerState)),
                       create_memory_file("neap-worker-arena", kWorkerArenaBytes)) {}

WorkerConnection::WorkerConnection(const WorkerPoolOptions& options, CachedModule& module, const BodyArena& body_arena,
                                   const FileDescriptor& pool_state_file, uint32_t core_table_index,
                                   const FileDescriptor& state_file, FileDescriptor arena_file)
    : state_mapping_(sizeof(SharedWorkerState), PROT_READ | PROT_WRITE, MAP_SHARED, state_file.get_number()),
      arena_mapping_(kWorkerArenaBytes, PROT_READ, MAP_SHARED, arena_file.get_number()),
      shared_state_(*reinterpret_cast<SharedWorkerState*>(state_mapping_.get_bytes().data())),
      channel_(shared_state_.commands, shared_state_.reports, get_site_arena(),
               {.arena = arena_mapping_.get_bytes(), .max_message_bytes = kMaxReportBytes}, body_arena.get_bytes()),
      report_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"),
      sleep_pipe_(create_sleep_pipe()) {
  static const double kTimestampTickNs = measure_timestamp_tick_ns();
  shared_state_.timestamp_tick_ns = kTimestampTickNs;
  shared_state_.core_table_index = core_table_index;

  const FileDescriptor null_device(::open("/dev/null", O_RDWR | O_CLOEXEC), "open /dev/null");
  const FileDescriptor module_file = module.open_file().reopen_read_only();
  const FileDescriptor site_arena_file = get_site_arena().get_file().reopen_read_only();
  std::array<int, kSleepPipeDescriptor + 1> descriptors{};
  descriptors[STDIN_FILENO] = null_device.get_number();
  descriptors[STDOUT_FILENO] = options.shows_module_output ? STDERR_FILENO : null_device.get_number();
  descriptors[STDERR_FILENO] = descriptors[STDOUT_FILENO];
  descriptors[kSharedStateDescriptor] = state_file.get_number();
  descriptors[kSiteArenaDescriptor] = site_arena_file.get_number();
  descriptors[kWorkerArenaDescriptor] = arena_file.get_number();
  descriptors[kBodyArenaDescriptor] = body_arena.get_file().get_number();
  descriptors[kPoolStateDescriptor] = pool_state_file.get_number();
  descriptors[kReportEventDescriptor] = report_event_.get_number();
  descriptors[kModuleDescriptor] = module_file.get_number();
  descriptors[kCommandRunnerDescriptor] = null_device.get_number();
  descriptors[kSleepPipeDescriptor] = sleep_pipe_.get_number();
  std::vector arguments{options.worker_executable.string(), std::string(kWorkerProtocolArgument),
                        std::to_string(::getpid())};
  if (module.runs_commands()) {
    // The runner stops a command a little below the cap, so that its run is missing and its program does not fail.
    arguments.insert(arguments.end(), {options.command_directory, std::to_string(options.memory_cap_bytes / 8 * 7)});
  }
  process_ = std::make_unique<ChildProcess>(std::move(arguments), descriptors);
  arena_file_ = std::move(arena_file);
}

uint64_t WorkerConnection::measure_memory_bytes() const {
  struct stat status {};
  ::fstat(arena_file_.get_number(), &status);
  return process_->measure_memory_bytes() + status.st_blocks * S_BLKSIZE + shared_state_.command_memory_bytes;
}

void WorkerConnection::watch_events(RealEventLoop& loop, const std::function<void()>& on_report,
                                    std::function<void()> on_exit) {
  const auto watch_reports = [&](const FileDescriptor& file) {
    return loop.watch_descriptor(file.get_number(), [descriptor = file.get_number(), on_report] {
      std::array<std::byte, PIPE_BUF> bytes;
      std::ignore = ::read(descriptor, bytes.data(), bytes.size());
      on_report();
    });
  };
  report_watch_ = watch_reports(report_event_);
  sleep_watch_ = watch_reports(sleep_pipe_);
  exit_watch_ = loop.watch_descriptor(process_->get_exit_descriptor(), std::move(on_exit));
}

void WorkerConnection::flush_commands() {
  try {
    if (channel_.flush_messages()) {
      wake_worker(WaitState::kWaitingForCommands);
    }
  } catch (const DecodeError&) {
    shared_state_.fault.kind = FaultKind::kCorruptRing;
    process_->kill_process();
  }
}

const Message* WorkerConnection::receive_report() {
  const Message* report = channel_.receive_message();
  if (report == nullptr) {
    wake_worker(WaitState::kWaitingForSpace);
  }
  return report;
}

void WorkerConnection::wake_worker(WaitState satisfied_wait) {
  // On x86-64 this is a full barrier even if it fails, so the worker sees the preceding change of the ring.
  if (shared_state_.wait_state.compare_exchange_strong(satisfied_wait, WaitState::kRunning)) {
    ::syscall(SYS_futex, &shared_state_.wait_state, FUTEX_WAKE, 1);
  }
}

std::unique_ptr<ChildProcess> WorkerConnection::release_process() {
  report_watch_.reset();
  sleep_watch_.reset();
  exit_watch_.reset();
  return std::move(process_);
}

}  // namespace neap
