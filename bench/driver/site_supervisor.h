#pragma once

#include <cmath>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "driver/schedule.h"
#include "driver/site_launcher.h"

namespace neap::bench {

/// What was observed of one site process from outside. Times are those of get_time_s(), and infinite until they occur.
struct ProcessHistory {
  uint32_t site = 0;
  bool is_newcomer = false;  ///< It joined during the timed run.
  std::string counter_file;
  double start_s = 0;
  double leave_s = INFINITY;
  double last_worker_run_s = 0;  ///< The last time after `leave_s` at which a worker was runnable.
  double exit_s = INFINITY;
  /// The daemon's resident memory, which includes the shared items, plus its workers' private memory.
  uint64_t resident_bytes = 0;
  uint64_t peak_resident_bytes = 0;
  std::string error;                   ///< Set if the process exited when or how it should not have.
  std::optional<double> resumption_s;  ///< Set if it died with its supervisor: when another one took over.
};

/// Runs this host's sites: a thread applies the schedule to them and observes them. The destructor kills them.
class SiteSupervisor {
 public:
  /// What a later supervisor needs to take over.
  struct State {
    std::vector<ProcessHistory> histories;
    std::vector<Event> pending_events;
  };

  /// Starts the local sites below `initial_site_count`.
  SiteSupervisor(const SiteLauncher& launcher, uint32_t initial_site_count);
  ~SiteSupervisor();

  /// Applies those `events` that concern local sites, each at `start_s` plus its time.
  void start_schedule(const std::vector<Event>& events, double start_s);
  /// Restarts the sites that ran in `state`, and continues its schedule. No site has been started yet.
  void resume_schedule(const State& state);
  /// The supervisor's thread calls `handler` after each change of the state, until stop_schedule().
  void set_state_handler(std::function<void(State)> handler);
  /// Drops the pending events, but resumes frozen sites.
  void stop_schedule();
  bool has_leaving_site() const;
  std::vector<pid_t> list_daemons() const;
  /// Throws if a site has exited unexpectedly.
  void check_sites() const;
  std::vector<ProcessHistory> get_histories();

 private:
  struct SiteProcess {
    ProcessHistory history;
    std::unique_ptr<ChildProcess> process;
    std::vector<pid_t> workers;
    bool is_killed = false;
    bool is_restarted = false;
    std::jthread fault_injector;

    bool is_running() const { return std::isinf(history.exit_s); }
    bool is_leaving() const { return is_running() && std::isfinite(history.leave_s); }
  };

  void supervise_sites(const std::stop_token& stop_token);
  void start_site(uint32_t site, bool is_newcomer);
  void apply_event(const Event& event);
  void add_event(const Event& event);
  void publish_state();
  void record_exit(SiteProcess& site);
  void observe_process(SiteProcess& site);
  void find_workers();
  void sample_memory();

  const SiteLauncher& launcher_;
  mutable std::mutex mutex_;
  std::vector<SiteProcess> processes_;
  std::deque<Event> pending_events_;  ///< With absolute times.
  std::function<void(State)> state_handler_;
  bool has_state_changed_ = true;
  std::jthread thread_;
};

}  // namespace neap::bench
