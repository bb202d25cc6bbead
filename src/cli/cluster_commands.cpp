#include "cli/cluster_commands.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <neap/client.h>

#include <csignal>
#include <thread>

#include "cli/cluster_directory.h"
#include "cli/cluster_readiness.h"
#include "cli/exit_code.h"
#include "cli/files.h"
#include "cli/interrupt.h"
#include "cli/json_output.h"
#include "cli/port_reservations.h"
#include "cli/text_output.h"
#include "daemon/daemon.h"
#include "platform/real/cluster_key.h"
#include "platform/real/file_system.h"

namespace neap::cli {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(20);
constexpr auto kStatusTimeout = std::chrono::seconds(3);
constexpr auto kWaitNoticeDelay = std::chrono::seconds(8);
/// The sites of a failed `up` leave gracefully if they can: two of them may hold both replicas of a shard by then.
constexpr auto kRollbackTimeout = std::chrono::seconds(20);

void check_restart_options(const ClusterOptions& options, const ClusterDirectory& directory, size_t site_count) {
  if (options.site_count.value_or(site_count) < site_count) {
    throw CommandError(ExitCode::kUsage, fmt::format("--sites {} is less than the {} sites that have data in {}",
                                                     *options.site_count, site_count, options.directory.string()));
  }
  if (!options.key_file.empty() && load_key_file(options.key_file) != load_key_file(directory.get_key_file())) {
    throw CommandError(ExitCode::kUsage, fmt::format("--key-file {} differs from the cluster's key, {}",
                                                     options.key_file.string(), directory.get_key_file().string()));
  }
}

/// Gives a new directory its key and, unless it joins another cluster, the first site of a new one.
void initialize_directory(const ClusterOptions& options, const ClusterDirectory& directory) {
  const auto join = options.site_options.find("--join");
  const bool has_key_file = !options.key_file.empty();
  if (!options.site_count) {
    throw CommandError(ExitCode::kUsage, "--sites is required for a new cluster");
  }
  if (has_key_file) {
    load_key_file(options.key_file);  // Refuses a malformed key before anything is written.
  }
  if (join == options.site_options.end()) {
    initialize_cluster(directory.get_data_directory(0), directory.get_key_file());
  } else if (has_key_file) {
    // A site would retry a wrong key or address forever; a client reports it.
    Client::connect({.addresses = {join->second}, .key_file = options.key_file, .timeout = options.timeout})
        .get_status();
  } else {
    throw CommandError(ExitCode::kUsage, "--join requires --key-file, the key of the cluster to join");
  }
  if (has_key_file) {
    replace_file(directory.get_key_file(), read_file(options.key_file));
  }
}

/// Merges `options` into those of earlier `up` commands, and returns the arguments that all sites share.
std::vector<std::string> update_site_arguments(const ClusterDirectory& directory, OptionValues options,
                                               std::vector<std::string> seed_addresses) {
  if (const auto path = options.find("--http-token-file"); path != options.end() && !path->second.empty()) {
    path->second = std::filesystem::absolute(path->second);  // A later `up` may run in another directory.
  }
  options.merge(directory.read_site_options());
  options.try_emplace("--workers", "1");
  directory.write_site_options(options);

  if (options.contains("--join")) {
    seed_addresses.insert(seed_addresses.begin(), options["--join"]);
  }
  options["--join"] = absl::StrJoin(seed_addresses, ",");
  options["--key-file"] = directory.get_key_file();
  std::vector<std::string> arguments;
  for (const auto& [name, value] : options) {
    if (!value.empty()) {
      arguments.push_back(fmt::format("{}={}", name, value));
    }
  }
  return arguments;
}

void wait_until_ready(const ClusterDirectory& directory, const std::vector<std::string>& addresses,
                      const std::vector<SiteProcess>& sites, std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  Client client =
      Client::connect({.addresses = addresses, .key_file = directory.get_key_file(), .timeout = kStatusTimeout});
  ClusterReadiness readiness(addresses);
  auto notice_time = std::chrono::steady_clock::now() + kWaitNoticeDelay;
  while (true) {
    std::this_thread::sleep_for(kPollInterval);
    for (size_t index = 0; index < sites.size(); ++index) {
      if (sites[index].has_exited()) {
        throw std::runtime_error(fmt::format("site {} exited; {} ends with: {}", addresses[index],
                                             directory.get_log_path(index).string(),
                                             directory.read_last_log_line(index)));
      }
    }
    std::string wait_reason;
    try {
      wait_reason = readiness.check_status(client.get_status());
    } catch (const ClientError& error) {
      wait_reason = error.what();
    }
    if (is_interrupted()) {
      throw CommandError(ExitCode::kInterrupted, "interrupted");
    }
    if (wait_reason.empty()) {
      return;
    }
    // A site logs why it has not joined.
    const size_t index =
        std::ranges::find_if_not(addresses, std::bind_front(&ClusterReadiness::has_joined, &readiness)) -
        addresses.begin();
    const auto now = std::chrono::steady_clock::now();
    if (index < addresses.size() && now > std::min(notice_time, deadline)) {
      wait_reason += fmt::format("; {} ends with: {}", directory.get_log_path(index).string(),
                                 directory.read_last_log_line(index));
    }
    if (now > notice_time) {
      print_message("still waiting: " + wait_reason);
      notice_time = std::chrono::steady_clock::time_point::max();
    }
    if (now > deadline) {
      throw std::runtime_error(
          fmt::format("the cluster is not ready after {} s: {}", timeout.count() / 1e3, wait_reason));
    }
  }
}

}  // namespace

void start_cluster(const ClusterOptions& options) {
  raise_descriptor_limit();
  std::filesystem::create_directories(options.directory);
  const ClusterDirectory directory(options.directory);
  std::vector<std::string> addresses = directory.read_addresses();
  if (addresses.empty()) {
    initialize_directory(options, directory);
  } else {
    check_restart_options(options, directory, addresses.size());
  }
  // Any of the earlier sites may be those that remained members. A new cluster has only its first site.
  const size_t seed_count = std::max<size_t>(addresses.size(), 1);
  PortReservations ports;
  std::vector<std::optional<SiteProcess>> running_sites = directory.find_processes();
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (!running_sites[index]) {
      ports.reserve_site_address(addresses[index]);
    }
  }
  while (addresses.size() < options.site_count.value_or(0)) {
    addresses.push_back(fmt::format("{}:{}", options.host, ports.reserve_free_port()));
  }
  const std::vector<std::string> shared_arguments =
      update_site_arguments(directory, options.site_options, {addresses.begin(), addresses.begin() + seed_count});
  directory.write_addresses(addresses);
  running_sites.resize(addresses.size());

  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    catch_interrupt(signal_number);
  }
  std::vector<SiteProcess> sites;
  std::vector<SiteProcess> started_sites;
  absl::Cleanup rollback = [&started_sites] { stop_sites(started_sites, kRollbackTimeout); };
  for (const std::optional<SiteProcess>& running_site : running_sites) {
    if (const size_t index = sites.size(); !running_site) {
      std::vector<std::string> arguments = shared_arguments;
      // Only one site can listen on the address, and it shows them all.
      std::erase_if(arguments, [index](const std::string& text) { return index > 0 && text.starts_with("--http="); });
      arguments.insert(arguments.begin(), {"--listen", addresses[index]});
      started_sites.push_back(SiteProcess::start_site(directory.get_data_directory(index), std::move(arguments),
                                                      directory.get_log_path(index)));
    }
    sites.push_back(running_site ? *running_site : started_sites.back());
  }
  directory.write_pids(sites);
  wait_until_ready(directory, addresses, sites, options.timeout);
  std::move(rollback).Cancel();

  const std::string key_file = directory.get_key_file();
  if (options.is_json) {
    print_json({{"addresses", addresses}, {"key_file", key_file}, {"started_site_count", started_sites.size()}});
  } else {
    print_message(fmt::format("the cluster is up: export NEAP_CONNECT={} NEAP_KEY_FILE={}", addresses[0], key_file));
  }
}

void stop_cluster(const ClusterOptions& options) {
  raise_descriptor_limit();
  const ClusterDirectory directory(options.directory);
  if (directory.read_addresses().empty()) {
    throw std::runtime_error(fmt::format("{} is not a directory of `neap cluster up`", options.directory.string()));
  }
  std::vector<SiteProcess> sites;
  for (const std::optional<SiteProcess>& site : directory.find_processes()) {
    if (site) {
      sites.push_back(*site);
    }
  }
  if (const size_t killed_count = stop_sites(sites, options.timeout); killed_count > 0) {
    throw std::runtime_error(fmt::format("killed {} of {} sites, which had not left after {} s", killed_count,
                                         sites.size(), options.timeout.count() / 1e3));
  }
  if (options.is_json) {
    print_json({{"stopped_site_count", sites.size()}});
  }
}

}  // namespace neap::cli
