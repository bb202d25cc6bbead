#include "supervisor/supervisor.h"

#include <absl/time/clock.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/process_group.h"
#include "daemon/logger.h"
#include "supervisor/control_socket.h"
#include "supervisor/local_time_zone.h"
#include "supervisor/schedule.h"
#include "supervisor/suspend_inhibitor.h"

namespace neap {
namespace {

/// The wall clock is read this often instead of slept on, because it may jump and the machine may be suspended.
constexpr int kClockCheckIntervalMs = 1000;
constexpr int kStillMemberExitCode = 10;
constexpr int kConflictExitCode = 11;
/// The child sends it when its leave begins, with the value 1 if a signal has caused that.
constexpr int kLeaveSignal = SIGUSR1;
/// A leave that keeps the site from working for this long is interrupted: the child saves its replicas and exits.
constexpr std::chrono::seconds kResumeTimeout(10);
/// The same for a stop, a minute before TimeoutStopSec of packaging/neap.service would kill the child.
constexpr std::chrono::seconds kStopTimeout(240);

enum class Mode : uint8_t { kAway, kStorageOnly, kWorking };

int open_signal_descriptor() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGCHLD, kLeaveSignal}) {
    ::sigaddset(&signals, signal_number);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  const int descriptor = ::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK);
  if (descriptor < 0) {
    throw fmt::system_error(errno, "cannot create a signalfd");
  }
  return descriptor;
}

class Supervisor {
 public:
  Supervisor(const SupervisorOptions& options, const DaemonOptions& site, const SiteFunction& run_child)
      : site_(site),
        run_child_(run_child),
        schedule_(options.schedule_entries, get_local_time_zone()),
        logger_(create_logger(site.log_level, site.log_format)),
        signals_(open_signal_descriptor()),
        state_path_(site.data_directory / "supervisor-state"),
        may_be_member_(has_site_data()) {
    if (!options.control_socket.empty()) {
      control_socket_.emplace(options.control_socket);
    }
    std::ifstream state_file(state_path_);
    bool may_be_member = false;
    if (int64_t pause_end_unix_s = 0; state_file >> may_be_member >> pause_end_unix_s) {
      may_be_member_ = may_be_member;
      set_pause_end(pause_end_unix_s);
      if (int64_t early_end_unix_s = 0; state_file >> early_end_unix_s) {  // Absent up to release 0.4.0.
        early_pause_end_unix_s_ = early_end_unix_s;
      }
    }
  }

  void run_loop() {
    update_pause();
    logger_.info(describe_state());
    while (!is_stopping_ || mode_ != Mode::kAway) {
      suspend_inhibitor_.process_messages();
      update_pause();
      if (const Mode mode = select_mode(); mode != mode_ && mode_ == Mode::kAway) {
        start_child(mode);
      } else if (mode != mode_ && !std::exchange(is_child_leaving_, true)) {
        logger_.info(describe_state());
        ::kill(child_pid_, SIGTERM);
      }
      interrupt_overdue_leave();
      suspend_inhibitor_.set_locks(mode_ == Mode::kWorking && !is_child_leaving_, mode_ != Mode::kAway);
      std::array<pollfd, 3> descriptors{{{signals_.get_number(), POLLIN},
                                         suspend_inhibitor_.get_poll_entry(),
                                         {control_socket_ ? control_socket_->get_descriptor() : -1, POLLIN}}};
      ::poll(descriptors.data(), descriptors.size(), kClockCheckIntervalMs);
      handle_signals();
      if (control_socket_) {
        control_socket_->serve_request(std::bind_front(&Supervisor::handle_request, this));
      }
    }
  }

 private:
  bool has_site_data() const {
    return std::filesystem::exists(site_.data_directory) && !std::filesystem::is_empty(site_.data_directory);
  }

  bool is_paused() const { return absl::ToUnixSeconds(absl::Now()) < pause_end_unix_s_; }
  int64_t find_next_start_unix_s() const { return absl::ToUnixSeconds(schedule_.find_next_start(absl::Now())); }
  void set_pause_end(int64_t unix_s) { pause_end_unix_s_ = early_pause_end_unix_s_ = unix_s; }
  void begin_pause() { set_pause_end(find_next_start_unix_s()); }

  /// If the clock was set back or the schedule changed, an earlier start than the pause's own ends it. That is revoked
  /// if the clock returns before it has reached that start.
  void update_pause() {
    const int64_t now_unix_s = absl::ToUnixSeconds(absl::Now());
    const int64_t next_start_unix_s = absl::ToUnixSeconds(schedule_.find_next_start(absl::FromUnixSeconds(now_unix_s)));
    const int64_t previous_end_unix_s = early_pause_end_unix_s_;
    if (next_start_unix_s == pause_end_unix_s_) {
      early_pause_end_unix_s_ = pause_end_unix_s_;
    } else if (now_unix_s < early_pause_end_unix_s_) {
      early_pause_end_unix_s_ = std::min(early_pause_end_unix_s_, next_start_unix_s);
    } else if (now_unix_s < pause_end_unix_s_) {
      set_pause_end(0);
    }
    if (early_pause_end_unix_s_ != previous_end_unix_s) {
      save_state();
    }
  }

  Mode select_mode() const {
    if (is_stopping_ || suspend_inhibitor_.is_suspending()) {
      return Mode::kAway;
    }
    if (schedule_.contains_time(absl::Now()) && !is_paused()) {
      return Mode::kWorking;
    }
    return may_be_member_ ? Mode::kStorageOnly : Mode::kAway;
  }

  void interrupt_overdue_leave() {
    const auto now = std::chrono::steady_clock::now();
    if (!is_child_leaving_ || select_mode() != Mode::kWorking) {
      resume_deadline_ = now + kResumeTimeout;
    }
    if (!is_stopping_) {
      stop_deadline_ = now + kStopTimeout;
    }
    if (is_child_leaving_ && now >= std::min(resume_deadline_, stop_deadline_)) {
      ::kill(child_pid_, SIGINT);
    }
  }

  void handle_child_leave(bool is_caused_by_signal) {
    if (!std::exchange(is_child_leaving_, true) && mode_ == Mode::kWorking && !is_caused_by_signal) {
      begin_pause();  // A client asked the site to leave.
      logger_.info(describe_state());
      save_state();
    }
  }

  std::string describe_state() const {
    if (is_stopping_) {
      return "the site is stopping";
    }
    if (suspend_inhibitor_.is_suspending()) {
      return "the site runs no frames until the machine has resumed from its suspend";
    }
    if (select_mode() == Mode::kWorking) {
      return "the site runs frames now";
    }
    const absl::Time start = schedule_.find_next_start(absl::Now());
    return fmt::format("the site runs no frames until {}",
                       start == absl::InfiniteFuture()
                           ? "`neap resume`"
                           : absl::FormatTime("%a %Y-%m-%d %H:%M", start, get_local_time_zone()));
  }

  /// Without the file, a site that has data starts as storage-only. So a failure to write it is harmless.
  void save_state() const {
    if (has_site_data()) {
      // It has a fixed size and is overwritten in place, which works on a full disk.
      const std::string text =
          fmt::format("{:d} {:20} {:20}\n", may_be_member_, pause_end_unix_s_, early_pause_end_unix_s_);
      if (const FileDescriptor file(state_path_, O_WRONLY | O_CREAT);
          ::write(file.get_number(), text.data(), text.size()) > 0) {
        ::fsync(file.get_number());
      }
    }
  }

  std::string handle_request(std::string_view request) {
    if (request == "pause") {
      begin_pause();
    } else if (request == "resume") {
      set_pause_end(0);
    } else {
      return "unknown request: expected pause or resume";
    }
    save_state();
    return describe_state();
  }

  void start_child(Mode mode) {
    mode_ = mode;
    may_be_member_ = true;
    save_state();
    const pid_t parent_pid = ::getpid();
    child_pid_ = fork_process_group();
    if (child_pid_ == 0) {
      // The child dies with the supervisor, and gets a terminal's SIGINT only through it.
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::close_range(STDERR_FILENO + 1, ~0U, 0);
      std::_Exit(::getppid() == parent_pid ? run_site_process() : EXIT_FAILURE);
    }
  }

  int run_site_process() try {
    DaemonOptions options = site_;
    options.on_leave = [](bool is_caused_by_signal) {
      ::sigqueue(::getppid(), kLeaveSignal, {.sival_int = is_caused_by_signal ? 1 : 0});
    };
    if (mode_ == Mode::kStorageOnly) {
      logger_.info("staying up with no workers, because the cluster may need this site's replicas or vote");
      options.worker_count = 0;
      options.is_always_on = false;
      options.is_storage_only = true;
    } else if (const absl::Time end = schedule_.find_next_end(absl::Now()); end != absl::InfiniteFuture()) {
      options.leave_unix_ms = absl::ToUnixMillis(end);
    }
    return run_child_(options) == SiteExit::kLeft ? EXIT_SUCCESS : kStillMemberExitCode;
  } catch (const std::exception& error) {
    logger_.error(error.what());
    return dynamic_cast<const SiteConflictError*>(&error) != nullptr ? kConflictExitCode : EXIT_FAILURE;
  }

  void handle_signals() {
    // The child's notice of its leave is pending before its exit can be seen.
    int status = 0;
    const bool has_child_exited = mode_ != Mode::kAway && ::waitpid(child_pid_, &status, WNOHANG) == child_pid_;
    const bool was_child_leaving = is_child_leaving_;
    for (signalfd_siginfo signal{}; ::read(signals_.get_number(), &signal, sizeof signal) > 0;) {
      if (signal.ssi_signo == kLeaveSignal) {
        if (mode_ != Mode::kAway && std::cmp_equal(signal.ssi_pid, child_pid_)) {
          handle_child_leave(signal.ssi_int != 0);
        }
      } else if (signal.ssi_signo != SIGCHLD) {
        is_stopping_ = true;
        if (was_child_leaving && !has_child_exited) {
          ::kill(child_pid_, static_cast<int>(signal.ssi_signo));
        }
      }
    }
    if (has_child_exited) {
      handle_child_exit(status);
    }
  }

  void handle_child_exit(int status) {
    if (WIFSIGNALED(status)) {
      throw std::runtime_error(fmt::format("the site process was ended by signal {}", WTERMSIG(status)));
    }
    if (WEXITSTATUS(status) == kConflictExitCode) {
      throw SiteConflictError("the site has the data directory or the address of another: see the previous message");
    }
    if (WEXITSTATUS(status) != EXIT_SUCCESS && WEXITSTATUS(status) != kStillMemberExitCode) {
      throw std::runtime_error(fmt::format("the site process failed with exit code {}", WEXITSTATUS(status)));
    }
    is_child_leaving_ = false;
    mode_ = Mode::kAway;
    may_be_member_ = WEXITSTATUS(status) == kStillMemberExitCode;
    save_state();
  }

  const DaemonOptions& site_;
  const SiteFunction& run_child_;
  Schedule schedule_;
  spdlog::logger logger_;
  FileDescriptor signals_;
  SuspendInhibitor suspend_inhibitor_{logger_};
  std::optional<ControlSocket> control_socket_;
  std::filesystem::path state_path_;  ///< Keeps the next three fields across restarts.
  bool may_be_member_;
  int64_t pause_end_unix_s_ = 0;
  int64_t early_pause_end_unix_s_ = 0;  ///< See update_pause().
  Mode mode_ = Mode::kAway;
  pid_t child_pid_ = 0;
  bool is_child_leaving_ = false;
  bool is_stopping_ = false;
  std::chrono::steady_clock::time_point resume_deadline_;
  std::chrono::steady_clock::time_point stop_deadline_;
};

}  // namespace

void supervise_site(const SupervisorOptions& options, const DaemonOptions& site, const SiteFunction& run_child) {
  Supervisor(options, site, run_child).run_loop();
}

}  // namespace neap
