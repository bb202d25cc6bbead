#include "supervisor/suspend_inhibitor.h"

#include <fcntl.h>
#include <unistd.h>

namespace neap {
namespace {

constexpr const char* kService = "org.freedesktop.login1";
constexpr const char* kObjectPath = "/org/freedesktop/login1";
constexpr const char* kInterface = "org.freedesktop.login1.Manager";
constexpr std::chrono::seconds kConnectionRetryInterval{5};

}  // namespace

void SuspendInhibitor::set_locks(bool blocks_suspend, bool delays_suspend) {
  if (const auto now = std::chrono::steady_clock::now(); delays_suspend && !bus_ && now >= next_connection_time_) {
    next_connection_time_ = now + kConnectionRetryInterval;
    connect_bus();
  }
  set_lock(delay_lock_, delays_suspend);
  for (Lock& lock : block_locks_) {
    set_lock(lock, blocks_suspend);
  }
}

void SuspendInhibitor::process_messages() {
  int status = bus_ ? 1 : 0;
  while (status > 0) {
    status = sd_bus_process(bus_.get(), nullptr);
  }
  if (status < 0) {
    set_locks(false, false);
    bus_.reset();
    is_suspending_ = false;  // The signal of the resumption would be missed.
  }
}

pollfd SuspendInhibitor::get_poll_entry() const {
  return bus_ ? pollfd{sd_bus_get_fd(bus_.get()), static_cast<int16_t>(std::max(sd_bus_get_events(bus_.get()), 0))}
              : pollfd{-1};
}

void SuspendInhibitor::connect_bus() {
  sd_bus* bus = nullptr;
  int status = sd_bus_open_system(&bus);
  bus_.reset(bus);
  if (status >= 0) {
    status = sd_bus_match_signal_async(bus, nullptr, kService, kObjectPath, kInterface, "PrepareForSleep",
                                       handle_suspend_signal, nullptr, this);
  }
  if (status < 0) {
    bus_.reset();
    if (!std::exchange(has_logged_connection_failure_, true)) {
      logger_.warn("cannot prevent or delay a suspend of the machine, because the system bus is unavailable: {}",
                   std::generic_category().message(-status));
    }
  }
}

void SuspendInhibitor::set_lock(Lock& lock, bool is_required) {
  if (!is_required) {
    lock.request.reset();
    lock.descriptor = FileDescriptor();
  } else if (bus_ && !lock.request && !is_suspending_) {
    sd_bus_slot* request = nullptr;  // It stays null after a failure, so the next call tries again.
    sd_bus_call_method_async(bus_.get(), &request, kService, kObjectPath, kInterface, "Inhibit", handle_lock_reply,
                             &lock, "ssss", lock.operation, "Neap", "A Neap site is running; `neap pause` stops it",
                             lock.mode);
    lock.request.reset(request);
  }
}

int SuspendInhibitor::handle_lock_reply(sd_bus_message* reply, void* lock_pointer, sd_bus_error* /*error*/) {
  Lock& lock = *static_cast<Lock*>(lock_pointer);
  if (const sd_bus_error* refusal = sd_bus_message_get_error(reply)) {
    lock.logger.warn("cannot get logind's inhibitor lock '{}' in mode '{}': {}", lock.operation, lock.mode,
                     refusal->message != nullptr ? refusal->message : refusal->name);
  } else if (int descriptor = -1; sd_bus_message_read(reply, "h", &descriptor) > 0) {
    lock.descriptor = FileDescriptor(::fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  }
  return 0;
}

int SuspendInhibitor::handle_suspend_signal(sd_bus_message* signal, void* inhibitor_pointer, sd_bus_error* /*error*/) {
  SuspendInhibitor& inhibitor = *static_cast<SuspendInhibitor*>(inhibitor_pointer);
  if (int is_starting = 0; sd_bus_message_read(signal, "b", &is_starting) > 0) {
    inhibitor.is_suspending_ = is_starting != 0;
  }
  return 0;
}

}  // namespace neap
