#include "cli/status_commands.h"

#include <fmt/format.h>

#include <iostream>

#include "cli/json_output.h"
#include "cli/text_output.h"

namespace neap::cli {
namespace {

constexpr size_t kMaxSiteRowCount = 24;

std::string format_summary(const ClusterStatus& status) {
  std::string summary = fmt::format("Cluster {}, view {}\nShards: {} ({} under-replicated, {} unavailable)\n",
                                    escape_text(status.cluster_id), status.view_number, status.shard_count,
                                    status.under_replicated_shard_count, status.unavailable_shard_count);
  std::vector<std::string> state_counts;
  for (const auto& [state, count] : count_sites_by_state(status)) {
    if (count > 0) {
      state_counts.push_back(fmt::format("{} {}", count, get_state_name(state)));
    }
  }
  summary += fmt::format("Sites: {}\nCores: {} of {} busy\n", fmt::join(state_counts, ", "), count_busy_cores(status),
                         count_cores(status));
  if (!status.has_quorum) {
    summary += "The voters have no quorum: this is the last state known to one site.\n";
  }
  if (!status.awaited_addresses.empty()) {
    summary += escape_text(fmt::format("Waiting for: {}", fmt::join(status.awaited_addresses, ", "))) + '\n';
    summary += "Start those sites. If their disks are lost, run `neap recover`.\n";
  } else if (!status.has_quorum || status.unavailable_shard_count > 0) {
    summary += "If this lasts, the logs of the sites say why, and `neap recover` prints a plan to continue.\n";
  }
  for (const SiteStatus& site : status.sites) {
    if (site.is_quarantined) {
      summary +=
          fmt::format("{0} is quarantined after {1} wrong results, and runs no tasks until `neap readmit {0}`.\n",
                      escape_text(site.address), site.wrong_result_count);
    } else if (site.wrong_result_count > 0) {
      summary += fmt::format("Wrong results of {}: {}\n", escape_text(site.address), site.wrong_result_count);
    }
    if (site.suspension_period_s > 0) {
      summary += fmt::format("{} is suspended, and runs no tasks for {} s: {}\n", escape_text(site.address),
                             site.suspension_period_s, escape_text(site.suspension_reason));
    }
    if (get_counter(site, "is_disk_stalled") > 0) {
      summary += fmt::format("The disk of {} has stalled. Repair it, or stop that site.\n", escape_text(site.address));
    }
    if (get_counter(site, "cannot_run_commands") > 0) {
      summary += fmt::format("{} cannot sandbox commands, and so refuses them. Its log says why.\n",
                             escape_text(site.address));
    }
    if (const auto count = site.counters.find("full_successor_count");
        count != site.counters.end() && count->second > 0) {
      summary += fmt::format("The leave of {} waits for free memory or disk space on {} of its successors.\n",
                             escape_text(site.address), count->second);
    }
  }
  for (const std::string& warning : list_cluster_warnings(status)) {
    summary += fmt::format("Warning: {}\n", warning);
  }
  return summary;
}

std::string format_counter(const SiteStatus& site, const std::string& name) {
  const auto counter = site.counters.find(name);
  return counter == site.counters.end() ? "-" : std::to_string(counter->second);
}

/// For a leaving site, this is what remains to be moved.
std::string format_held_bytes(const SiteStatus& site) {
  return site.counters.empty() ? "-" : fmt::format("{:.1f} MiB", get_counter(site, "held_bytes") / 0x1p20);
}

std::string format_sites(std::vector<SiteStatus> sites, bool shows_all_sites) {
  std::string note;
  if (const size_t site_count = sites.size(); site_count > kMaxSiteRowCount && !shows_all_sites) {
    std::erase_if(sites,
                  [](const SiteStatus& site) { return site.state == SiteStatus::State::kActive && !site.is_voter; });
    std::ranges::stable_sort(sites, {}, &SiteStatus::state);
    sites.resize(std::min(sites.size(), kMaxSiteRowCount));
    note = fmt::format("and {} more sites (see --all)\n", site_count - sites.size());
  }
  std::vector<TableRow> rows = {
      {"ADDRESS", "STATE", "VOTER", "WORKERS", "BUSY", "PRIMARY", "BACKUP", "DATA", "FRAMES", "ZONE"}};
  for (const SiteStatus& site : sites) {
    rows.push_back({site.address,
                    std::string(get_state_name(site.state)) + (site.is_quarantined ? ",quarantined" : "") +
                        (site.suspension_period_s > 0 ? ",suspended" : ""),
                    site.is_voter ? "yes" : "no", std::to_string(site.worker_count),
                    std::to_string(count_busy_cores(site)), std::to_string(site.primary_shard_count),
                    std::to_string(site.backup_shard_count), format_held_bytes(site),
                    format_counter(site, "committed_frame_count"), site.zone.empty() ? "-" : site.zone});
  }
  return format_table(std::move(rows)) + note;
}

std::string format_finish(const ProgramProgress& progress) {
  return progress.latest_finish_unix_ms == 0 ? format_time(progress.program.end_unix_ms)
                                             : fmt::format("{} to {}", format_time(progress.earliest_finish_unix_ms),
                                                           format_time(progress.latest_finish_unix_ms));
}

std::string format_programs(const StatusReport& report, bool shows_ended_programs) {
  std::vector<TableRow> rows = {
      {"PROGRAM", "OUTLOOK", "PROGRESS", "FINISH", "DEADLINE", "CHECKPOINT", "ROLLBACKS", "NAME"}};
  std::map<Outlook, size_t> omitted_counts;
  for (const ProgramProgress& progress : report.programs) {
    const ProgramInfo& program = progress.program;
    if (program.has_ended() && !shows_ended_programs) {
      ++omitted_counts[progress.outlook];
    } else {
      rows.push_back({program.id, std::string(get_outlook_name(progress.outlook)), format_progress(program),
                      format_finish(progress), format_time(program.deadline_unix_ms),
                      format_time(program.checkpoint_unix_ms), std::to_string(program.rollback_count),
                      program.name + (progress.note.empty() ? "" : ": " + progress.note)});
    }
  }
  std::string text = rows.size() == 1 ? "" : '\n' + format_table(std::move(rows));
  std::vector<std::string> counts;
  counts.reserve(omitted_counts.size());
  for (const auto& [outlook, count] : omitted_counts) {
    counts.push_back(fmt::format("{} {}", count, get_outlook_name(outlook)));
  }
  if (!counts.empty()) {
    text += fmt::format("\nEnded in the last 24 hours: {} (see `neap history`)\n", fmt::join(counts, ", "));
  }
  return text + (report.is_history_complete ? "" : "\nPrograms and events may be missing: some sites do not answer.\n");
}

std::string format_seconds(double duration_s) { return fmt::format("{:.1f} s", duration_s); }

std::string format_program_times(const StatusReport& report) {
  std::vector<const ProgramProgress*> programs;
  for (const ProgramProgress& progress : report.programs) {
    if (progress.start_unix_ms != 0) {
      programs.push_back(&progress);
    }
  }
  std::ranges::sort(programs, {}, &ProgramProgress::start_unix_ms);
  std::vector<TableRow> rows = {{"START", "QUEUED", "DURATION", "STALLED", "CORE TIME", "NAME"}};
  for (const ProgramProgress* progress : programs) {
    rows.push_back({format_time(progress->start_unix_ms), format_seconds(progress->queue_ms / 1e3),
                    format_seconds(progress->duration_ms / 1e3), format_seconds(progress->stall_ms / 1e3),
                    format_seconds(progress->program.run_time_ns / 1e9), progress->program.name});
  }
  return programs.empty() ? "" : '\n' + format_table(std::move(rows));
}

std::string format_site_times(std::vector<SiteTime> sites) {
  if (sites.empty()) {
    return "";
  }
  sites.push_back({"all sites", sum_site_times(sites)});
  std::vector<TableRow> rows = {{"SITE", "WORK", "IDLE", "IDLE BY CAUSE"}};
  for (const auto& [address, time] : sites) {
    std::vector<std::string> causes;
    for (size_t cause = 0; cause < kIdleCauses.size(); ++cause) {
      if (const double percent = 100 * time.idle_s[cause] / time.sum_idle_s(); percent >= 1) {
        causes.push_back(fmt::format("{:.0f}% {}", percent, kIdleCauses[cause].description));
      }
    }
    rows.push_back({address, format_seconds(time.busy_s), format_seconds(time.sum_idle_s()),
                    fmt::to_string(fmt::join(causes, ", "))});
  }
  return '\n' + format_table(std::move(rows));
}

std::string format_hot_items(const std::vector<HotItem>& items) {
  std::vector<TableRow> rows = {{"REQUESTS/S", "HOT ITEM"}};
  for (const HotItem& item : items) {
    rows.push_back({fmt::format("{:.1f}", item.requests_per_s), item.description});
  }
  return items.empty() ? "" : '\n' + format_table(std::move(rows));
}

void print_address(const ClientOptions& options, const std::string& address) {
  if (options.is_json) {
    print_json({{"address", address}});
  }
}

}  // namespace

std::string format_status(const StatusReport& report, bool shows_all_sites) {
  return format_summary(report.status) + '\n' + format_sites(report.status.sites, shows_all_sites) +
         format_programs(report, /*shows_ended_programs=*/false) + format_hot_items(report.status.hot_items);
}

void print_status(const ClientOptions& options, bool shows_all_sites) {
  if (options.is_json) {
    print_json(describe_cluster(Client::connect(options.connection).get_status()));
  } else {
    std::cout << format_status(StatusReader(options.connection).read_report(), shows_all_sites);
  }
}

void print_history(const ClientOptions& options, uint32_t hour_count) {
  const StatusReport report = StatusReader(options.connection).read_report(std::chrono::hours(hour_count));
  if (options.is_json) {
    return print_json(describe_history(report));
  }
  std::vector<TableRow> rows = {{"TIME", "EVENT"}};
  for (const ClusterEvent& event : report.events) {
    rows.push_back({format_time(event.unix_ms), format_event(event)});
  }
  std::cout << format_table(std::move(rows)) << format_programs(report, /*shows_ended_programs=*/true)
            << format_program_times(report) << format_site_times(report.site_times);
}

void request_leave(const ClientOptions& options, const std::string& address) {
  Client::connect(options.connection).request_leave(address);
  print_address(options, address);
}

void readmit_site(const ClientOptions& options, const std::string& address) {
  Client::connect(options.connection).readmit_site(address);
  print_address(options, address);
}

}  // namespace neap::cli
