#include "daemon/daemon.h"

#include <cmath>
#include <csignal>

#include "daemon/core_count.h"
#include "daemon/counter_file.h"
#include "daemon/disk_monitor.h"
#include "daemon/disk_space_guard.h"
#include "daemon/leave_time_file.h"
#include "daemon/logger.h"
#include "daemon/memory_size.h"
#include "daemon/stall_monitor.h"
#include "daemon/stop_signals.h"
#include "membership/large_pool.h"
#include "platform/real/disk_storage.h"
#include "platform/real/file_system.h"
#include "platform/real/lmdb_store.h"
#include "platform/real/memory_cap.h"
#include "platform/real/process_memory.h"
#include "platform/real/tcp_socket.h"
#include "platform/real/tls_network.h"
#include "replication/shard_health.h"
#include "site/site.h"
#include "worker/pool/command_support.h"
#include "worker/pool/worker_pool.h"

namespace neap {
namespace {

/// Even at the lowest priority on a busy machine, a process runs several times a second.
constexpr Duration kWorkerStallTimeout = std::chrono::seconds(10);

constexpr Duration kTakeoverCheckInterval = std::chrono::seconds(10);
/// With fewer voters, one crash ends the quorum.
constexpr int kMinSuccessorCount = 3;

bool is_absent_or_empty(const std::filesystem::path& directory) {
  return !std::filesystem::exists(directory) ||
         (std::filesystem::is_directory(directory) && std::filesystem::is_empty(directory));
}

void require_way_to_join(const DaemonOptions& options, bool is_new_site) {
  if (is_new_site && options.join_addresses.empty()) {
    throw std::runtime_error(
        fmt::format("data directory {} belongs to no cluster: pass --join, or create a cluster with 'neap init'",
                    options.data_directory.string()));
  }
}

std::unique_ptr<Storage> open_site_storage(RealEventLoop& loop, const std::filesystem::path& data_directory) try {
  return open_disk_storage(loop, data_directory);
} catch (const StorageLockedError& error) {
  throw SiteConflictError(fmt::format("{}; stop that process, or give this site its own --data-dir", error.what()));
}

/// Other storage-only sites do not count, or all of them would leave together and restart forever.
bool has_successors(const View& view) {
  const auto is_successor = [](const auto& entry) {
    const SiteInfo& site = entry.second;
    return site.state == SiteState::kActive && (site.worker_count > 0 || site.is_always_on);
  };
  return std::ranges::count_if(view.sites, is_successor) >= kMinSuccessorCount &&
         std::ranges::none_of(
             view.shards, [&view](const auto& entry) { return get_shard_health(view, entry.second).is_unavailable; });
}

void schedule_takeover_check(Timer& timer, Site& site) {
  timer.start(kTakeoverCheckInterval, [&timer, &site] {
    if (has_successors(site.get_view())) {
      site.begin_leave();
    } else {
      schedule_takeover_check(timer, site);
    }
  });
}

}  // namespace

void initialize_cluster(const std::filesystem::path& data_directory, const std::filesystem::path& key_file) {
  if (std::filesystem::exists(key_file)) {
    throw std::runtime_error(fmt::format("key file {} already exists", key_file.string()));
  }
  if (!is_absent_or_empty(data_directory)) {
    throw std::runtime_error(fmt::format("data directory {} already exists and is not empty", data_directory.string()));
  }
  // The key file may be in the data directory, or beside it in a new parent directory.
  create_synced_directories(std::filesystem::absolute(key_file).parent_path());
  create_key_file(key_file);
  try {
    RealEventLoop loop;
    const std::unique_ptr<Storage> storage = open_disk_storage(loop, data_directory);
    initialize_cluster(*storage, {loop.generate_random(), loop.generate_random()}, [&loop] { loop.stop_loop(); });
    loop.run_loop();
  } catch (...) {
    std::filesystem::remove(key_file);
    throw;
  }
}

void check_join_options(const DaemonOptions& options) {
  for (const Address& address : options.join_addresses) {
    parse_address(address);  // Throws if it is malformed.
  }
  require_way_to_join(options, is_absent_or_empty(options.data_directory));
}

SiteExit run_site(const DaemonOptions& options) {
  RealEventLoop loop;
  // Installed first, so that a signal during a slow start-up is a graceful leave too.
  std::function<void(int)> handle_signal;
  const RealEventLoop::Watch signal_watch =
      loop.watch_signals({SIGTERM, SIGINT}, [&handle_signal](int signal_number) { handle_signal(signal_number); });
  mask_stop_signals(SIG_UNBLOCK);
  // A closed log pipe must not end the site.
  std::signal(SIGPIPE, SIG_IGN);
  // An ignored SIGCHLD is inherited, and would keep waitpid() from reporting how a worker ended.
  std::signal(SIGCHLD, SIG_DFL);
  // A file size limit is reported like a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  raise_descriptor_limit();

  spdlog::logger logger = create_logger(options.log_level, options.log_format);
  const ClusterKey key = load_key_file(options.key_file);
  check_key_file_permissions(options.key_file);
  check_join_options(options);
  bool is_stopping = false;
  handle_signal = [&is_stopping](int /*signal_number*/) { is_stopping = true; };
  if (!wait_for_disk_space(loop, logger, options.data_directory, [&is_stopping] { return is_stopping; })) {
    return SiteExit::kMayBeMember;
  }
  const uint32_t worker_count = options.worker_count.value_or(count_available_cores());
  std::function<void(double)> handle_preemption_ratio;
  const std::unique_ptr<Executor> executor = create_worker_pool(
      loop, {.worker_count = worker_count,
             .is_start_failure_fatal = true,
             .reports_site_faults = true,
             .memory_cap_bytes =
                 options.worker_memory_cap_bytes.value_or(get_default_worker_memory_cap(read_memory_limit_bytes())),
             .stall_timeout = kWorkerStallTimeout,
             .on_preemption_ratio = std::ref(handle_preemption_ratio),
             .command_directory = std::filesystem::path(options.data_directory) / "commands"});
  MemoryCap memory_cap(loop, *get_process_arena(), options.data_directory,
                       options.memory_cap_bytes.value_or(get_default_memory_cap(read_memory_limit_bytes())));
  // Before the network, since a second process with the same configuration could not listen either.
  const std::unique_ptr<Storage> storage = open_site_storage(loop, options.data_directory);
  MessageCounters message_counters;
  const std::unique_ptr<Network> network = create_tls_network(loop, logger,
                                                              {.key = key,
                                                               .listen_address = options.listen_address,
                                                               .advertised_address = options.advertise_address,
                                                               .link_rtt_ms = options.link_rtt_ms,
                                                               .link_mbit = options.link_mbit,
                                                               .counters = &message_counters});
  require_way_to_join(options, !has_site_state(*storage));

  Platform platform{loop, *network, *storage, logger};
  if (const std::string obstacle = find_command_obstacle(options.data_directory);
      worker_count > 0 && !obstacle.empty()) {
    logger.warn("this site cannot run the tasks of `neap exec` or of a Python executor: {}", obstacle);
    platform.trace.add_count("cannot_run_commands");
  }
  SiteLimits limits = parameters::site_limits;
  limits.result_retention = std::chrono::duration_cast<Duration>(std::chrono::days(1) * options.result_retention_days);
  platform.limits = &limits;
  platform.trade_offs = options.trade_offs;
  platform.is_under_memory_pressure = [&memory_cap] { return memory_cap.is_under_pressure(); };
  platform.get_memory_usage = [&memory_cap] { return memory_cap.get_usage(); };
  Site site(platform, *executor,
            {options.join_addresses, options.zone, options.is_always_on, worker_count, options.leave_unix_ms},
            [&loop] { loop.stop_loop(); });
  handle_preemption_ratio = [&platform, &site, peak_ratio = 1.0, peak_time = loop.get_time()](double ratio) mutable {
    // A stall empties the host's cores, and must not restart the protocols that would fill them with overhead.
    constexpr Duration kDecayTime = std::chrono::minutes(1);
    const TimePoint now = platform.loop.get_time();
    peak_ratio = std::max(ratio, peak_ratio * std::exp(1.0 * (std::exchange(peak_time, now) - now) / kDecayTime));
    platform.time_dilation = compute_time_dilation(site.get_view(), peak_ratio);
  };
  handle_signal = [&site, &is_stopping](int signal_number) {
    is_stopping = true;
    if (signal_number == SIGINT && site.is_leaving()) {
      site.close_replicas();
    }
    site.begin_leave();
  };
  bool was_voter = false;
  site.set_leave_handler([&] {
    was_voter = site.get_view().is_voter(site.get_report().process.site);
    if (options.on_leave) {
      options.on_leave(is_stopping);
    }
  });
  site.start_usage_reports();
  DiskMonitor disk_monitor(loop, *storage, std::bind_front(&Site::set_disk_stalled, &site));
  StallMonitor stall_monitor(platform);
  std::optional<CounterFile> counter_file;
  if (!options.counter_file.empty()) {
    counter_file.emplace(loop, options.counter_file, std::chrono::milliseconds(options.counter_interval_ms), site,
                         message_counters);
  }
  Timer takeover_timer(loop);
  if (options.is_storage_only) {
    schedule_takeover_check(takeover_timer, site);
  }
  std::optional<LeaveTimeFile> leave_time_file;
  if (!options.leave_time_file.empty()) {
    leave_time_file.emplace(platform, site, options.leave_time_file, options.leave_unix_ms);
  }
  logger.info("site {} started with {} workers", network->get_local_address(), worker_count);
  try {
    loop.run_loop();
  } catch (const StorageError&) {
    record_full_disk(options.data_directory);
    throw;
  }
  if (!site.get_conflict().empty()) {
    throw SiteConflictError(site.get_conflict());
  }
  if (site.is_excluded()) {
    throw std::runtime_error(
        fmt::format("`neap recover` has excluded this site: to join as a new site, move its data directory {} away",
                    options.data_directory.string()));
  }
  // A process that was never admitted has no view, and cannot know whether its site is a member.
  // Two voters can restart without a third, but need one to outlast a crash.
  const bool is_third_voter = was_voter && std::ssize(site.get_view().voters) < kMinSuccessorCount;
  return site.is_member() || site.get_view().number == 0 || is_third_voter ? SiteExit::kMayBeMember : SiteExit::kLeft;
}

}  // namespace neap
