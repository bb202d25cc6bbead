#include "simulation_support/simulated_cluster.h"

#include <algorithm>

#include "base/assert.h"
#include "miscomputation/miscomputing_executor.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

constexpr Duration kStabilityPollInterval = std::chrono::milliseconds(20);
constexpr size_t kMaxSeedCount = 16;

}  // namespace

SimulatedCluster::SimulatedCluster(const SimulatedClusterOptions& options)
    : options_(options), simulator_(options.seed) {
  for (size_t index = 0; index < options.site_count; ++index) {
    add_host();
  }
  bool is_synced = false;
  initialize_cluster(get_host(0).start_process().storage, {simulator_.generate_random(), simulator_.generate_random()},
                     [&is_synced] { is_synced = true; });
  const bool is_initialized = simulator_.run_until([&is_synced] { return is_synced; }, std::chrono::minutes(1));
  NEAP_ASSERT(is_initialized);
  for (size_t index = 0; index < options.site_count; ++index) {
    restart_site(index);
  }
}

Site& SimulatedCluster::get_site(size_t index) {
  NEAP_ASSERT(is_running(index));
  return *slots_[index].site;
}

size_t SimulatedCluster::add_site() {
  add_host();
  restart_site(slots_.size() - 1);
  return slots_.size() - 1;
}

void SimulatedCluster::restart_site(size_t index) {
  if (is_running(index)) {
    kill_site(index);
  }
  SiteSlot& slot = slots_[index];
  slot.platform = &slot.host->start_process();
  if (options_.wrap_network) {
    Platform& inner = *slot.platform;
    Network& network = slot.host->adopt_object(options_.wrap_network(inner));
    slot.platform = &slot.host->emplace_object<Platform>(
        Platform{inner.loop, network, inner.storage, inner.logger, inner.fault_point_handler, inner.get_memory_usage,
                 inner.is_under_memory_pressure, inner.limits, inner.trade_offs});
    slot.platform->charge_records = inner.charge_records;
  }
  MembershipOptions membership{.seed_addresses = get_addresses(), .worker_count = options_.executor.worker_count};
  membership.seed_addresses.resize(std::min(slots_.size(), kMaxSeedCount));
  if (options_.configure_site) {
    options_.configure_site(index, membership);
  }
  slot.seed_addresses = membership.seed_addresses;
  slot.is_stopping = false;
  InProcessExecutorOptions executor_options = options_.executor;
  executor_options.worker_count = membership.worker_count;
  executor_options.seed = simulator_.generate_random();
  slot.executor = &slot.host->adopt_object(create_in_process_executor(slot.platform->loop, executor_options));
  for (const auto& [digest, module] : modules_) {
    slot.executor->register_module(digest, *module);
  }
  Executor& executor = options_.wrap_executor
                           ? slot.host->adopt_object(options_.wrap_executor(*slot.executor, slot.platform->loop))
                           : *slot.executor;
  Executor& site_executor = options_.select_error ? slot.host->adopt_object(create_miscomputing_executor(
                                                        executor, std::bind_front(options_.select_error, index)))
                                                  : executor;
  Executor& faulty_executor =
      options_.select_worker_fault
          ? slot.host->adopt_object(create_faulty_executor(site_executor, slot.platform->loop,
                                                           std::bind_front(options_.select_worker_fault, index)))
          : site_executor;
  slot.site = &slot.host->emplace_object<Site>(*slot.platform, faulty_executor, std::move(membership),
                                               [host = slot.host] { host->exit_process(); });
}

void SimulatedCluster::stop_site(size_t index) {
  // Like a signal, the timer waits while the process is paused.
  Site& site = get_site(index);
  slots_[index].is_stopping = true;
  slots_[index].platform->loop.schedule_timer({}, [&site] { site.begin_leave(); });
}

SimulatedClient& SimulatedCluster::add_client(const std::vector<size_t>& site_indexes, Duration timeout) {
  SessionOptions session_options{.seed_addresses = site_indexes.empty() ? get_addresses() : std::vector<Address>()};
  for (const size_t index : site_indexes) {
    session_options.seed_addresses.push_back(get_host(index).get_address());
  }
  HostOptions host_options = options_.host;
  host_options.is_listening = false;
  SimulatedHost& host = simulator_.add_host(fmt::format("client{}", clients_.size()), host_options);
  return clients_.emplace_back(simulator_, host, session_options, timeout);
}

Buffer SimulatedCluster::register_module(const abi::Module& module) {
  Buffer code = Buffer::copy_from(fmt::format("registered module {}", modules_.size()));
  const Sha256Digest digest = compute_sha256(code.as_span());
  modules_[digest] = &module;
  for (const SiteSlot& slot : slots_) {
    if (slot.host->is_running()) {
      slot.executor->register_module(digest, module);
    }
  }
  return code;
}

bool SimulatedCluster::is_stable() {
  const View* view = nullptr;
  ptrdiff_t running_count = 0;
  for (const SiteSlot& slot : slots_) {
    if (!slot.host->is_running()) {
      continue;
    }
    if (!slot.site->is_member() || slot.is_stopping || slot.site->is_leaving() ||
        (view != nullptr && view->number != slot.site->get_view().number)) {
      return false;
    }
    view = &slot.site->get_view();
    if (!is_process_live(*view, slot.site->get_report().process)) {
      return false;
    }
    ++running_count;
  }
  const auto is_live = [view](const auto& site) { return is_process_live(*view, site.second.process); };
  const auto is_settled = [view](const auto& shard) {
    const ShardHealth health = get_shard_health(*view, shard.second);
    return !health.is_under_replicated && !health.is_moving;
  };
  return view != nullptr && std::ranges::count_if(view->sites, is_live) == running_count &&
         std::ranges::all_of(view->shards, is_settled) && (running_count < 3 || has_spare_voter(*view));
}

bool SimulatedCluster::wait_until_stable(Duration timeout) {
  const TimePoint deadline = simulator_.get_time() + timeout;
  while (simulator_.get_time() < deadline) {
    simulator_.run_for(kStabilityPollInterval);
    if (is_stable()) {
      return true;
    }
  }
  return false;
}

bool SimulatedCluster::wait_until_exited(size_t index, Duration timeout) {
  return simulator_.run_until([&] { return !is_running(index); }, timeout);
}

void SimulatedCluster::add_host() {
  slots_.push_back({.host = &simulator_.add_host(fmt::format("site{}:7000", slots_.size()), options_.host)});
}

std::vector<Address> SimulatedCluster::get_addresses() const {
  std::vector<Address> addresses;
  std::ranges::transform(slots_, std::back_inserter(addresses),
                         [](const SiteSlot& slot) { return slot.host->get_address(); });
  return addresses;
}

}  // namespace neap
