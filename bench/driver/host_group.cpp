#include "driver/host_group.h"

#include <fmt/format.h>

#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr const char* kControlName = "bench/control";
constexpr auto kRequestTimeout = std::chrono::seconds(5);
constexpr auto kHeartbeatInterval = std::chrono::milliseconds(1000);
constexpr auto kCountdownInterval = std::chrono::milliseconds(2);
/// A broadcast reaches all hosts within this time plus two poll intervals.
constexpr double kBroadcastMarginS = 0.3;
constexpr size_t kGatherThreadCount = 32;
constexpr double kRetryIntervalS = 0.05;
/// The rates at which all hosts together read the control item.
constexpr double kPollsPerSecond = 1000;
constexpr double kTimedPollsPerSecond = 25;
constexpr double kFinalPollsPerSecond = 200;

std::string get_contribution_name(uint32_t gather_index, uint32_t host) {
  return fmt::format("bench/gather/{}/{}", gather_index, host);
}

}  // namespace

HostGroup::HostGroup(const Options& options, const ConnectOptions& connection, std::function<void()> check_sites)
    : options_(options),
      client_(Client::connect(
          {options.control_address.empty() ? connection.addresses : std::vector{options.control_address},
           connection.key_file, kRequestTimeout})),
      check_sites_(std::move(check_sites)),
      last_heartbeat_s_(get_time_s()) {
  if (is_leader() && options.host_count > 1) {
    publisher_ = std::jthread([this](const std::stop_token& stop_token) { publish_control(stop_token); });
  }
}

std::string HostGroup::broadcast_bytes(const std::string& bytes) {
  if (options_.host_count == 1) {
    return bytes;
  }
  const std::string name = fmt::format("bench/broadcast/{}", control_.broadcast_count);
  if (is_leader()) {
    put_item(name, bytes, options_.timeout_s);
    const std::lock_guard lock(mutex_);
    ++control_.broadcast_count;
    control_changed_.notify_one();
    return bytes;
  }
  while (read_control().broadcast_count <= control_.broadcast_count) {
    sleep_interruptibly(get_poll_interval_s());
  }
  ++control_.broadcast_count;
  earliest_end_s_.reset();
  if (const std::optional<std::string> value = wait_for_item(name, get_time_s() + options_.timeout_s)) {
    return *value;
  }
  throw std::runtime_error(fmt::format("cannot read item {} within {} s", name, options_.timeout_s));
}

std::vector<std::string> HostGroup::gather_bytes(const std::string& bytes, double timeout_s,
                                                 std::vector<std::string>* errors) {
  const uint32_t index = gather_count_++;
  if (!is_leader()) {
    put_item(get_contribution_name(index, options_.host_index), encode_value(Contribution{"", bytes}),
             options_.timeout_s);
    return {};
  }
  const double deadline_s = get_time_s() + timeout_s;
  std::vector<Contribution> contributions(options_.host_count, {"", bytes});
  // In parallel, since each read takes a request timeout if the cluster is down.
  run_in_parallel(options_.host_count - 1, kGatherThreadCount, [&](size_t job) {
    const std::optional<std::string> value = wait_for_item(get_contribution_name(index, job + 1), deadline_s);
    contributions[job + 1] =
        value ? decode_value<Contribution>(*value) : Contribution{fmt::format("no answer within {:.0f} s", timeout_s)};
  });
  std::vector<std::string> values;
  for (uint32_t host = 0; host < options_.host_count; ++host) {
    const std::string error = fmt::format("host {}: {}", host, contributions[host].error);
    if (contributions[host].error.empty()) {
      values.push_back(std::move(contributions[host].bytes));
    } else if (errors != nullptr) {
      errors->push_back(error);
    } else {
      throw std::runtime_error(error);
    }
  }
  return values;
}

double HostGroup::synchronize_start(double min_run_s) {
  check_sites_ = [] {};
  if (options_.host_count == 1) {
    return get_time_s();
  }
  if (is_leader()) {
    const std::lock_guard lock(mutex_);
    start_s_ = get_time_s() + kBroadcastMarginS + 2 * get_poll_interval_s();
    clock_offset_s_ = 0;
  }
  const auto [leader_start_s, leader_end_s] = broadcast_value(std::pair(start_s_, start_s_ + min_run_s));
  while (!is_leader() && get_time_s() + 2 * kRetryIntervalS < leader_start_s + clock_offset_s_) {
    read_control();
    sleep_interruptibly(kRetryIntervalS);
  }
  earliest_end_s_ = is_leader()
                        ? std::nullopt
                        : std::optional(leader_end_s + clock_offset_s_ + options_.host_index / kFinalPollsPerSecond);
  sleep_interruptibly(leader_start_s + clock_offset_s_ - get_time_s());
  return leader_start_s + clock_offset_s_;
}

void HostGroup::finish_run() {
  if (options_.host_count == 1) {
    return;
  }
  try {
    broadcast_bytes("");
    // The cluster stops working when the first hosts kill their sites, so the others get time to read the broadcast.
    sleep_for_s(kBroadcastMarginS + 2 * get_poll_interval_s());
  } catch (const std::runtime_error& error) {
    print_progress(error.what());
  }
}

void HostGroup::report_failure(const std::string& error) {
  if (!is_leader()) {
    try {
      client_.put_item(get_contribution_name(gather_count_, options_.host_index), encode_value(Contribution{error}));
    } catch (const ClientError& put_error) {
      print_progress(fmt::format("cannot report the failure to host 0: {}", put_error.what()));
    }
  } else if (options_.host_count > 1) {
    {
      const std::lock_guard lock(mutex_);
      control_.error = error;
    }
    sleep_for_s(2 + options_.host_count / kTimedPollsPerSecond);
  }
}

void HostGroup::publish_control(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const Control published{get_time_s(), control_.broadcast_count, control_.error};
    lock.unlock();
    try {
      client_.put_item(kControlName, encode_value(published));
    } catch (const ClientError&) {
      // The cluster may be starting or recovering; the other hosts time out if it lasts.
    }
    lock.lock();
    control_changed_.wait_for(lock, stop_token, get_time_s() < start_s_ ? kCountdownInterval : kHeartbeatInterval,
                              [&] { return control_.broadcast_count != published.broadcast_count; });
  }
}

HostGroup::Control HostGroup::read_control() {
  const std::optional<std::string> value = wait_for_item(kControlName, get_time_s() + options_.timeout_s);
  Control control = value ? decode_value<Control>(*value) : control_;
  if (!control.error.empty()) {
    throw std::runtime_error("host 0: " + control.error);
  }
  if (std::exchange(control_.clock_s, control.clock_s) != control.clock_s) {
    last_heartbeat_s_ = get_time_s();
    clock_offset_s_ = std::min(clock_offset_s_, last_heartbeat_s_ - control.clock_s);
  } else if (get_time_s() > last_heartbeat_s_ + options_.timeout_s) {
    throw std::runtime_error(fmt::format("no heartbeat from host 0 within {} s", options_.timeout_s));
  }
  return control;
}

void HostGroup::put_item(const std::string& name, const std::string& value, double timeout_s) {
  for (const double deadline_s = get_time_s() + timeout_s;; sleep_interruptibly(kRetryIntervalS)) {
    check_sites_();
    try {
      return client_.put_item(name, value);
    } catch (const ClientError& error) {
      if (get_time_s() > deadline_s || error.get_code() == ClientError::Code::kRejected) {
        throw std::runtime_error(fmt::format("cannot write item {}: {}", name, error.what()));
      }
    }
  }
}

std::optional<std::string> HostGroup::wait_for_item(const std::string& name, double deadline_s) {
  for (;; sleep_interruptibly(kRetryIntervalS)) {
    check_sites_();
    try {
      return client_.get_item(name);
    } catch (const ClientError&) {
      if (get_time_s() > deadline_s) {
        return std::nullopt;
      }
    }
  }
}

double HostGroup::get_poll_interval_s() const {
  const double host_count = options_.host_count;
  const double interval_s = earliest_end_s_
                                ? std::clamp(*earliest_end_s_ - get_time_s(), host_count / kFinalPollsPerSecond,
                                             host_count / kTimedPollsPerSecond)
                                : host_count / kPollsPerSecond;
  return std::max(kRetryIntervalS, interval_s);
}

}  // namespace neap::bench
