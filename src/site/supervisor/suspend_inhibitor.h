// Inhibitor locks of systemd-logind (see org.freedesktop.login1(5)). A lock lasts while its descriptor is open.
#pragma once

#include <poll.h>
#include <spdlog/logger.h>
#include <systemd/sd-bus.h>

#include <array>
#include <chrono>

#include "base/system_call.h"

namespace neap {

/// No call blocks. Without a system bus or logind, it logs a warning and has no effect.
class SuspendInhibitor {
 public:
  explicit SuspendInhibitor(spdlog::logger& logger) : logger_(logger) {}
  SuspendInhibitor(const SuspendInhibitor&) = delete;
  SuspendInhibitor& operator=(const SuspendInhibitor&) = delete;

  /// `delays_suspend` makes a suspend that is not blocked wait, for at most logind's InhibitDelayMaxSec. Call it
  /// periodically, so that it reconnects.
  void set_locks(bool blocks_suspend, bool delays_suspend);
  /// Call it when get_poll_entry() is ready.
  void process_messages();
  pollfd get_poll_entry() const;
  /// True from the announcement of a suspend until the machine has resumed.
  bool is_suspending() const { return is_suspending_; }

 private:
  struct Lock {
    spdlog::logger& logger;
    const char* operation;
    const char* mode;
    /// Set from the request on, even if it is refused, so that it is not repeated.
    std::unique_ptr<sd_bus_slot, decltype(&sd_bus_slot_unref)> request{nullptr, sd_bus_slot_unref};
    FileDescriptor descriptor{};
  };

  static int handle_lock_reply(sd_bus_message* reply, void* lock_pointer, sd_bus_error* error);
  static int handle_suspend_signal(sd_bus_message* signal, void* inhibitor_pointer, sd_bus_error* error);

  void connect_bus();
  void set_lock(Lock& lock, bool is_required);

  spdlog::logger& logger_;
  std::unique_ptr<sd_bus, decltype(&sd_bus_close_unref)> bus_{nullptr, sd_bus_close_unref};
  Lock delay_lock_{logger_, "sleep", "delay"};
  /// A desktop environment with its own idle timer ignores the first. The second needs a polkit rule.
  std::array<Lock, 2> block_locks_{Lock{logger_, "idle", "block"}, Lock{logger_, "sleep", "block"}};
  std::chrono::steady_clock::time_point next_connection_time_;
  bool has_logged_connection_failure_ = false;
  bool is_suspending_ = false;
};

}  // namespace neap
