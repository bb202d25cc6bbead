#pragma once

#include <memory>
#include <string>

#include "platform/link_shaper.h"
#include "platform/platform.h"
#include "platform/simulation/simulated_disk.h"

namespace neap {

class Simulator;
class SimulatedNetwork;

/// The defaults are an office desktop: 1 Gbit/s and a round trip of about 2 ms between two hosts.
struct HostOptions {
  /// One way between this host and the switch. A message takes the sum of the sender's and the receiver's.
  Duration latency = std::chrono::microseconds(450);
  /// The maximum of a random addition to `latency`, drawn for each message.
  Duration jitter = std::chrono::microseconds(100);
  /// The host's total, each way; 0 is unlimited.
  double link_mbit = 1000;
  /// How long this host waits for a silent peer before it reports kUnreachable (connecting) or kReset (connected).
  Duration connection_timeout = std::chrono::seconds(10);
  /// False for a client: it refuses connections, and peers see it under a name that is unique to the connection.
  bool is_listening = true;

  /// Sending or receiving a message occupies the event loop for this long, plus `kibibyte_cpu_time` for each KiB.
  Duration message_cpu_time{};
  Duration kibibyte_cpu_time{};
  Duration record_cpu_time{};  ///< For each record of Platform::charge_records().
  /// A new connection occupies one of `handshake_thread_count` threads for this long.
  Duration handshake_cpu_time{};
  size_t handshake_thread_count = 1;

  /// An fsync takes between one and two times this, plus the time to write its bytes.
  Duration sync_latency = std::chrono::milliseconds(1);
  double disk_bytes_per_s = 300e6;

  /// Added to the wall clock. The monotonic clock has a random origin in each process.
  Duration clock_offset{};
  /// The speed of the monotonic clock and of timers, relative to true time.
  double clock_rate = 1;

  SiteLimits limits = parameters::site_limits;
  TradeOffs trade_offs;      ///< Read when a process starts.
  double time_dilation = 1;  ///< Read when a process starts. It slows nothing down: see Platform.
  bool is_under_memory_pressure = false;
  bool is_full = false;  ///< See MemoryUsage.
  /// The network and the disk copy this host's buffers instead of sharing them, so that a test can damage one copy.
  bool has_private_memory = false;
};

/// Totals over all processes of a host.
struct TrafficCounters {
  uint64_t sent_message_count = 0;
  uint64_t sent_byte_count = 0;
  uint64_t received_message_count = 0;
  uint64_t received_byte_count = 0;
  uint64_t handshake_count = 0;
  /// The most bytes that a message has found in its send queue.
  uint64_t max_queued_bytes = 0;
};

/// A machine with an address and a disk, which runs at most one process at a time.
///
/// A fault on a host with no process is legal. A call that ends the process from one of its own callbacks takes effect
/// when that callback returns. However a process ends, a random suffix of its unsynced batches is lost.
class SimulatedHost {
 public:
  /// Use Simulator::add_host().
  SimulatedHost(Simulator& simulator, size_t index, Address address, const HostOptions& options);
  SimulatedHost(const SimulatedHost&) = delete;
  SimulatedHost& operator=(const SimulatedHost&) = delete;
  ~SimulatedHost();

  size_t get_index() const { return index_; }
  const Address& get_address() const { return address_; }
  /// The name under which peers see this host. Connections to it still go to the host that has it as get_address().
  const Address& get_advertised_address() const { return advertised_address_; }
  void set_advertised_address(Address address) { advertised_address_ = std::move(address); }
  const HostOptions& get_options() const { return options_; }
  /// Takes effect at once: a slow link, a slow disk, a clock jump or skew.
  void set_options(const HostOptions& options);
  SimulatedDisk& get_disk() { return disk_; }
  spdlog::logger& get_logger() { return logger_; }
  const TrafficCounters& get_traffic() const { return traffic_; }

  /// Powers the host on if needed, and starts a process. The Platform is valid until the process ends.
  Platform& start_process();
  /// Constructs an object that the running process owns. Objects are destroyed in reverse order when it ends.
  template <class T, class... Arguments>
  T& emplace_object(Arguments&&... arguments) {
    return adopt_object(std::make_unique<T>(std::forward<Arguments>(arguments)...));
  }
  template <class T>
  T& adopt_object(std::unique_ptr<T> object) {
    T& reference = *object;
    add_object(std::move(object));
    return reference;
  }
  /// True from start_process() until the process ends, also while it is paused.
  bool is_running() const { return process_ != nullptr; }
  bool is_paused() const;
  bool is_powered() const { return is_powered_; }
  /// The message of the StorageError that ended the most recent process, or empty.
  const std::string& get_storage_failure() const { return storage_failure_; }

  /// A normal exit: messages that have left the host still arrive. Peers then see kReset, and later kRefused.
  void exit_process();
  /// SIGKILL: like exit_process(), but messages in flight may be lost.
  void crash_process();
  /// Silent death: peers see nothing until their connection_timeout passes or the host runs again.
  void cut_power();
  /// SIGSTOP: the clock runs on, and timers, messages and completed syncs wait for resume_process().
  void pause_process();
  void resume_process();
  /// Breaks the connections with `peer`. Messages in flight may be lost, and both ends see kReset.
  void reset_connections(const SimulatedHost& peer);

 private:
  friend class SimulatedNetwork;
  friend class SimulatedSocket;
  friend class Simulator;
  struct Process;
  enum class Termination : uint8_t { kNone, kExit, kCrash, kPowerLoss };

  void add_object(std::shared_ptr<void> object);
  void run_callback(Callback callback);
  void terminate_process(Termination termination);
  SimulatedNetwork& get_network();

  Simulator& simulator_;
  size_t index_;
  Address address_;
  Address advertised_address_ = address_;
  HostOptions options_;
  spdlog::logger logger_;
  SimulatedDisk disk_;
  LinkShaper egress_;
  LinkShaper ingress_;
  TrafficCounters traffic_;
  std::vector<TimePoint> handshake_end_times_;  ///< For each thread.
  TimePoint overload_end_time_;
  std::string storage_failure_;
  uint64_t next_socket_id_ = 0;
  bool is_powered_ = true;
  bool is_in_callback_ = false;
  Termination deferred_termination_ = Termination::kNone;
  std::unique_ptr<Process> process_;
};

}  // namespace neap
