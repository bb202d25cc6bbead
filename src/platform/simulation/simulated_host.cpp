#include "platform/simulation/simulated_host.h"

#include <absl/cleanup/cleanup.h>

#include "base/assert.h"
#include "platform/simulation/simulated_event_loop.h"
#include "platform/simulation/simulated_logger.h"
#include "platform/simulation/simulated_network.h"
#include "platform/simulation/simulated_storage.h"
#include "platform/simulation/simulator.h"

namespace neap {

struct SimulatedHost::Process {
  explicit Process(SimulatedHost& host)
      : loop(host.simulator_, [&host](Callback callback) { host.run_callback(std::move(callback)); }),
        network(host, loop),
        storage(host.simulator_, host, loop),
        platform{loop, network, storage, host.logger_,
                 [&host](std::string_view name) { host.simulator_.record_fault_point(host, name); }} {
    platform.charge_records = [this, &host](size_t record_count) {
      network.charge_step(host.options_.record_cpu_time * static_cast<int64_t>(record_count));
    };
  }

  SimulatedEventLoop loop;
  SimulatedNetwork network;
  SimulatedStorage storage;
  Platform platform;
  std::vector<std::shared_ptr<void>> objects;
};

SimulatedHost::SimulatedHost(Simulator& simulator, size_t index, Address address, const HostOptions& options)
    : simulator_(simulator),
      index_(index),
      address_(std::move(address)),
      logger_(create_simulated_logger(simulator, address_)) {
  set_options(options);
}

SimulatedHost::~SimulatedHost() = default;

void SimulatedHost::set_options(const HostOptions& options) {
  options_ = options;
  egress_.set_bandwidth(options.link_mbit);
  ingress_.set_bandwidth(options.link_mbit);
  if (process_) {
    process_->loop.set_clock(options.clock_rate, options.clock_offset);
  }
}

Platform& SimulatedHost::start_process() {
  NEAP_ASSERT(!is_running());
  logger_.info("process started");
  is_powered_ = true;
  storage_failure_.clear();
  process_ = std::make_unique<Process>(*this);
  set_options(options_);
  process_->platform.limits = &options_.limits;
  process_->platform.trade_offs = options_.trade_offs;
  process_->platform.time_dilation = options_.time_dilation;
  process_->platform.is_under_memory_pressure = [this] {
    return options_.is_under_memory_pressure || options_.is_full;
  };
  process_->platform.get_memory_usage = [this] {
    return MemoryUsage{.available_bytes = process_->platform.is_under_memory_pressure() ? 0 : UINT64_MAX,
                       .is_full = options_.is_full};
  };
  return process_->platform;
}

bool SimulatedHost::is_paused() const { return process_ && process_->loop.is_paused(); }

void SimulatedHost::exit_process() {
  logger_.info("process exits");
  terminate_process(Termination::kExit);
}

void SimulatedHost::crash_process() {
  logger_.info("fault: crash");
  terminate_process(Termination::kCrash);
}

void SimulatedHost::cut_power() {
  logger_.info("fault: power loss");
  terminate_process(Termination::kPowerLoss);
  is_powered_ = false;
}

void SimulatedHost::pause_process() {
  if (process_) {
    logger_.info("fault: paused");
    process_->loop.set_paused(true);
  }
}

void SimulatedHost::resume_process() {
  if (is_paused()) {
    logger_.info("fault: resumed");
    process_->loop.set_paused(false);
  }
}

void SimulatedHost::reset_connections(const SimulatedHost& peer) {
  if (process_) {
    logger_.info("fault: connections with {} reset", peer.get_address());
    process_->network.reset_sockets(peer);
  }
}

void SimulatedHost::add_object(std::shared_ptr<void> object) {
  NEAP_ASSERT(is_running());
  process_->objects.push_back(std::move(object));
}

void SimulatedHost::run_callback(Callback callback) {
  simulator_.add_to_trace(static_cast<uint64_t>(simulator_.get_time().time_since_epoch().count()));
  simulator_.add_to_trace(index_);
  try {
    is_in_callback_ = true;
    const absl::Cleanup leave_callback = [&] {
      callback = nullptr;  // Its captures may refer to the process.
      is_in_callback_ = false;
    };
    callback();
  } catch (const StorageError& error) {
    logger_.critical("{}", error.what());
    storage_failure_ = error.what();
    deferred_termination_ = Termination::kCrash;
  }
  if (deferred_termination_ != Termination::kNone) {
    terminate_process(std::exchange(deferred_termination_, Termination::kNone));
  }
}

void SimulatedHost::terminate_process(Termination termination) {
  if (is_in_callback_) {
    deferred_termination_ = termination;
    return;
  }
  const std::unique_ptr<Process> process = std::move(process_);
  if (!process) {
    return;
  }
  Duration linger = Duration::zero();
  if (termination == Termination::kExit) {
    linger = Duration::max();
  } else if (termination == Termination::kCrash) {
    // About half of the messages sent just before the crash arrive.
    linger = simulator_.generate_duration(4 * (options_.latency + options_.jitter));
  }
  // The outside world is cut off first, so that the objects' destructors have no effect on it.
  process->network.close_sockets(linger);
  process->storage.apply_random_prefix();
  while (!process->objects.empty()) {
    process->objects.pop_back();
  }
}

SimulatedNetwork& SimulatedHost::get_network() { return process_->network; }

}  // namespace neap
