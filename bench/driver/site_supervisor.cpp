#include "driver/site_supervisor.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "driver/counter_series.h"
#include "driver/process_table.h"
#include "driver/timing.h"
#include "driver/worker_fault.h"

namespace neap::bench {
namespace {

constexpr double kTickS = 0.01;
constexpr double kSurveyIntervalS = 2;
/// A leave that falls into a power cut follows the restart by at least this time.
constexpr double kLeaveDelayS = 1;

}  // namespace

SiteSupervisor::SiteSupervisor(const SiteLauncher& launcher, uint32_t initial_site_count) : launcher_(launcher) {
  for (const auto& [site, address] : launcher.get_addresses()) {
    if (site < initial_site_count) {
      start_site(site, false);
    }
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { supervise_sites(stop_token); });
}

SiteSupervisor::~SiteSupervisor() {
  // All at once, so that the survivors do not start to repair the cluster.
  const std::lock_guard lock(mutex_);
  pending_events_.clear();
  for (SiteProcess& site : processes_) {
    if (site.is_running()) {
      site.is_killed = true;
      site.process->send_signal(SIGKILL);
    }
  }
}

void SiteSupervisor::start_schedule(const std::vector<Event>& events, double start_s) {
  const std::lock_guard lock(mutex_);
  for (const Event& event : events) {
    if (launcher_.get_addresses().contains(event.site)) {
      pending_events_.push_back({start_s + event.time_s, event.site, event.action});
      if (event.action == Action::kLeave && launcher_.get_options().announces_leaves) {
        launcher_.announce_leave(event.site, start_s + event.time_s - get_time_s());
      }
    }
  }
}

void SiteSupervisor::resume_schedule(const State& state) {
  const std::lock_guard lock(mutex_);
  pending_events_.assign(state.pending_events.begin(), state.pending_events.end());
  for (const ProcessHistory& history : state.histories) {
    SiteProcess& site = processes_.emplace_back(SiteProcess{history});
    if (site.is_leaving()) {
      add_event({get_time_s(), history.site, Action::kLeave});
      site.history.leave_s = INFINITY;
    }
    if (site.is_running()) {
      const CounterSeries series(history.counter_file, 0);
      site.history.exit_s = series.get_samples().empty() ? history.start_s : series.get_samples().back().time_s;
      site.history.resumption_s = get_time_s();
      pending_events_.push_front({0, history.site, Action::kRestart});
    }
  }
}

void SiteSupervisor::set_state_handler(std::function<void(State)> handler) {
  const std::lock_guard lock(mutex_);
  state_handler_ = std::move(handler);
}

void SiteSupervisor::add_event(const Event& event) {
  pending_events_.insert(std::ranges::upper_bound(pending_events_, event.time_s, {}, &Event::time_s), event);
}

void SiteSupervisor::publish_state() {
  if (state_handler_ && std::exchange(has_state_changed_, false)) {
    State state{.pending_events = {pending_events_.begin(), pending_events_.end()}};
    std::ranges::transform(processes_, std::back_inserter(state.histories), &SiteProcess::history);
    state_handler_(std::move(state));
  }
}

void SiteSupervisor::stop_schedule() {
  const std::lock_guard lock(mutex_);
  state_handler_ = nullptr;
  for (const Event& event : std::exchange(pending_events_, {})) {
    if (event.action == Action::kResume) {
      apply_event(event);
    }
  }
}

bool SiteSupervisor::has_leaving_site() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(processes_, &SiteProcess::is_leaving);
}

std::vector<pid_t> SiteSupervisor::list_daemons() const {
  const std::lock_guard lock(mutex_);
  std::vector<pid_t> daemons;
  for (const SiteProcess& site : processes_) {
    if (site.is_running()) {
      daemons.push_back(site.process->get_pid());
    }
  }
  return daemons;
}

void SiteSupervisor::check_sites() const {
  const std::lock_guard lock(mutex_);
  for (const SiteProcess& site : processes_) {
    if (!site.history.error.empty()) {
      throw std::runtime_error(site.history.error);
    }
  }
}

std::vector<ProcessHistory> SiteSupervisor::get_histories() {
  const std::lock_guard lock(mutex_);
  sample_memory();
  std::vector<ProcessHistory> histories;
  for (SiteProcess& site : processes_) {
    if (site.is_running()) {
      observe_process(site);
    }
    histories.push_back(site.history);
  }
  return histories;
}

void SiteSupervisor::supervise_sites(const std::stop_token& stop_token) {
  for (double next_survey_s = 0; !stop_token.stop_requested(); sleep_for_s(kTickS)) {
    const std::lock_guard lock(mutex_);
    const double now_s = get_time_s();
    bool has_new_leaver = false;
    while (!pending_events_.empty() && pending_events_.front().time_s <= now_s) {
      const Event event = pending_events_.front();
      pending_events_.pop_front();
      apply_event(event);
      has_new_leaver |= event.action == Action::kLeave;
      has_state_changed_ = true;
    }
    publish_state();
    const bool is_survey_due = now_s >= next_survey_s;
    if (is_survey_due || has_new_leaver) {
      find_workers();
    }
    for (SiteProcess& site : processes_) {
      if (site.is_leaving() || (is_survey_due && site.is_running())) {
        observe_process(site);
      }
    }
    if (is_survey_due) {
      sample_memory();
      next_survey_s = get_time_s() + kSurveyIntervalS;
    }
  }
}

void SiteSupervisor::start_site(uint32_t site, bool is_newcomer) {
  const size_t index = processes_.size();
  SiteProcess& started = processes_.emplace_back();
  started.history = {site, is_newcomer, launcher_.get_counter_file(site, index), get_time_s()};
  try {
    started.process = launcher_.start_site(site, index);
    if (const WorkerFault fault = get_worker_fault(launcher_.get_options(), site); fault != WorkerFault::kNone) {
      started.fault_injector =
          std::jthread(inject_worker_fault, started.process->get_pid(), launcher_.get_counter_file(site, index), fault);
    }
  } catch (const std::system_error& error) {
    started.history.exit_s = started.history.start_s;
    started.history.error = error.what();
  }
}

void SiteSupervisor::apply_event(const Event& event) {
  const auto site = std::ranges::find_if(processes_, [&](const SiteProcess& candidate) {
    return candidate.history.site == event.site && candidate.is_running();
  });
  // A power cut may overlap with any other event.
  const bool is_running = site != processes_.end();
  if (event.action == Action::kLeave &&
      (is_running ? site->is_restarted && get_time_s() < site->history.start_s + kLeaveDelayS
                  : std::ranges::count(pending_events_, event.site, &Event::site) > 0)) {
    add_event({get_time_s() + kLeaveDelayS, event.site, Action::kLeave});
  } else if (!is_running) {
    if (event.action == Action::kJoin || event.action == Action::kRestart) {
      start_site(event.site, event.action == Action::kJoin);
      processes_.back().is_restarted = event.action == Action::kRestart;
    }
  } else if (event.action == Action::kLeave) {
    site->history.leave_s = site->history.last_worker_run_s = get_time_s();
    site->process->send_signal(SIGTERM);
  } else if (event.action == Action::kKill) {
    record_exit(*site);
    site->process->send_signal(SIGKILL);
  } else {
    site->process->send_signal(event.action == Action::kFreeze ? SIGSTOP : SIGCONT);
  }
}

void SiteSupervisor::observe_process(SiteProcess& site) {
  if (site.is_leaving() && std::ranges::any_of(site.workers, is_process_runnable)) {
    site.history.last_worker_run_s = get_time_s();
  }
  if (const std::optional<ChildProcess::Exit>& exit = site.process->poll_exit()) {
    if (!site.is_killed && (!site.is_leaving() || exit->wait_status != 0)) {
      site.history.error = fmt::format("site {} ended with {}", site.history.site, site.process->describe_exit());
      print_progress(site.history.error);
    }
    record_exit(site);
  }
}

void SiteSupervisor::record_exit(SiteProcess& site) {
  site.history.exit_s = get_time_s();
  site.fault_injector.request_stop();
  has_state_changed_ = true;
}

void SiteSupervisor::find_workers() {
  for (SiteProcess& site : processes_) {
    if (site.is_running()) {
      site.workers = list_children(site.process->get_pid());
    }
  }
}

void SiteSupervisor::sample_memory() {
  for (SiteProcess& site : processes_) {
    if (!site.is_running()) {
      continue;
    }
    uint64_t worker_bytes = 0;
    for (const pid_t worker : site.workers) {
      worker_bytes += read_memory_bytes(worker, "RssAnon:");
    }
    const pid_t daemon = site.process->get_pid();
    site.history.resident_bytes = read_memory_bytes(daemon, "VmRSS:") + worker_bytes;
    site.history.peak_resident_bytes =
        std::max(site.history.peak_resident_bytes, read_memory_bytes(daemon, "VmHWM:") + worker_bytes);
  }
}

}  // namespace neap::bench
