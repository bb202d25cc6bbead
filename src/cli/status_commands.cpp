#include "cli/status_commands.h"

#include <fmt/format.h>

#include <iostream>

#include "cli/json_output.h"
#include "cli/text_output.h"

namespace neap::cli {
namespace {

Json describe_cluster(const ClusterStatus& status) {
  Json sites = Json::array();
  for (const SiteStatus& site : status.sites) {
    sites.push_back({{"address", site.address},
                     {"state", get_state_name(site.state)},
                     {"zone", site.zone},
                     {"is_always_on", site.is_always_on},
                     {"is_voter", site.is_voter},
                     {"worker_count", site.worker_count},
                     {"primary_shard_count", site.primary_shard_count},
                     {"backup_shard_count", site.backup_shard_count},
                     {"counters", site.counters}});
  }
  return {{"cluster_id", status.cluster_id},
          {"view_number", status.view_number},
          {"has_quorum", status.has_quorum},
          {"shard_count", status.shard_count},
          {"under_replicated_shard_count", status.under_replicated_shard_count},
          {"unavailable_shard_count", status.unavailable_shard_count},
          {"awaited_addresses", status.awaited_addresses},
          {"sites", sites}};
}

std::string format_summary(const ClusterStatus& status) {
  std::string summary = fmt::format("Cluster {}, view {}\nShards: {} ({} under-replicated, {} unavailable)\n",
                                    escape_text(status.cluster_id), status.view_number, status.shard_count,
                                    status.under_replicated_shard_count, status.unavailable_shard_count);
  if (!status.has_quorum) {
    summary += "The voters have no quorum: this is the last state known to one site.\n";
  }
  if (!status.awaited_addresses.empty()) {
    summary += escape_text(fmt::format("Waiting for: {}", fmt::join(status.awaited_addresses, ", "))) + '\n';
  }
  return summary;
}

std::string format_counter(const SiteStatus& site, const std::string& name) {
  const auto counter = site.counters.find(name);
  return counter == site.counters.end() ? "-" : std::to_string(counter->second);
}

std::string format_sites(const std::vector<SiteStatus>& sites) {
  std::vector<TableRow> rows = {{"ADDRESS", "STATE", "VOTER", "WORKERS", "PRIMARY", "BACKUP", "FRAMES", "ZONE"}};
  for (const SiteStatus& site : sites) {
    rows.push_back({site.address, std::string(get_state_name(site.state)), site.is_voter ? "yes" : "no",
                    std::to_string(site.worker_count), std::to_string(site.primary_shard_count),
                    std::to_string(site.backup_shard_count), format_counter(site, "committed_frame_count"),
                    site.zone.empty() ? "-" : site.zone});
  }
  return format_table(std::move(rows));
}

}  // namespace

void print_status(const ClientOptions& options) {
  const ClusterStatus status = Client::connect(options.connection).get_status();
  if (options.is_json) {
    print_json(describe_cluster(status));
  } else {
    std::cout << format_summary(status) << '\n' << format_sites(status.sites);
  }
}

void request_leave(const ClientOptions& options, const std::string& address) {
  Client::connect(options.connection).request_leave(address);
  if (options.is_json) {
    print_json({{"address", address}});
  }
}

}  // namespace neap::cli
