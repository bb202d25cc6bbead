#include "client/history_operations.h"

#include <algorithm>

#include "client/program_operations.h"
#include "client/shard_listing.h"
#include "platform/time_account.h"

namespace neap {
namespace {

/// A shard that is cut off answers from its old view every time.
constexpr int kMaxRoundCount = 3;
/// The times of a shard whose clock differs from the reader's by more are converted.
constexpr int64_t kMaxClockErrorMs = 60'000;

ProgramInfo describe_program(const catalog::History& part, const catalog::ProgramStatus& status) {
  ProgramInfo program = make_program_info(status);
  if (const auto found = part.unit_declarations->find(status.program); found != part.unit_declarations->end()) {
    if (program.total_units == 0) {
      program.total_units = std::max(program.verification_run_count, 1U) * found->second.total_units;
    }
    program.unit_type_id = found->second.unit_type_id;
  }
  return program;
}

ClusterUsage describe_usage(const catalog::Usage& usage) {
  ClusterUsage description{usage.interval_ms, usage.report_interval_ms};
  for (const catalog::UsageInterval& interval : usage.intervals) {
    description.intervals.push_back(
        {interval.start_unix_ms, interval.core_count, 1.0 * interval.busy_ms / usage.interval_ms});
  }
  for (const catalog::SiteUsage& site : usage.sites) {
    SiteWork& work = description.sites.emplace_back(SiteWork{site.address, site.worker_count, site.busy_ms / 1e3});
    for (size_t cause = 0; cause < kWithoutFramesCause; ++cause) {
      work.wait_s[kIdleCauses[cause].name] = std::max(0.0, site.idle_ms[cause] / 1e3);
    }
  }
  return description;
}

void add_shard_history(const catalog::History& part, ClusterHistory& history) {
  static_assert(static_cast<int>(ClusterEvent::Kind::kClusterRecovered) ==
                static_cast<int>(catalog::EventKind::kClusterRecovered));
  for (const catalog::Event& event : part.events) {
    history.events.push_back({static_cast<ClusterEvent::Kind>(event.kind), event.unix_ms, event.address, event.detail,
                              event.program ? std::optional(describe_program(part, *event.program)) : std::nullopt});
  }
  for (const auto& [program, timing] : *part.program_timings) {
    history.program_timings[format_uid(program)] = {timing.start_unix_ms, timing.stall_ms};
  }
  if (!part.usage->intervals.empty()) {
    history.usage = describe_usage(*part.usage);
  }
  for (const auto& [status, samples] : part.open_programs) {
    OpenProgram& program = history.open_programs.emplace_back(OpenProgram{describe_program(part, status)});
    if (const auto found = part.unit_declarations->find(status.program); found != part.unit_declarations->end()) {
      for (uint32_t run = 0; run < std::max(program.program.verification_run_count, 1U); ++run) {
        std::ranges::copy(found->second.round_counts, std::back_inserter(program.round_counts));
      }
    }
    for (const catalog::ProgressSample& sample : samples) {
      program.samples.push_back({part.unix_ms - sample.unix_ms, sample.run_time_ns, sample.completed_units});
    }
  }
}

/// Converts the times of `part` to the clock of the reader, which shows `unix_ms`, and drops the events before
/// `since_unix_ms`. An earlier primary with a correct clock may have set a time, so the conversion moves none into the
/// future, and drops no event of a program.
void convert_times(catalog::History& part, int64_t offset_ms, int64_t unix_ms, int64_t since_unix_ms) {
  const auto convert_time = [&](int64_t& time_ms) {
    time_ms += time_ms != 0 && (offset_ms < 0 || time_ms + offset_ms <= unix_ms + kMaxClockErrorMs) ? offset_ms : 0;
  };
  const auto convert_status = [&](catalog::ProgramStatus& status) {
    convert_time(status.submit_unix_ms);
    convert_time(status.end_unix_ms);
    convert_time(status.checkpoint->unix_ms);
  };
  for (catalog::Event& event : part.events) {
    if (event.program && event.unix_ms + offset_ms < since_unix_ms && event.unix_ms <= unix_ms + kMaxClockErrorMs) {
      continue;
    }
    convert_time(event.unix_ms);
    if (event.program) {
      convert_status(*event.program);
    }
  }
  std::erase_if(part.events, [&](const catalog::Event& event) { return event.unix_ms < since_unix_ms; });
  for (catalog::OpenProgram& open : part.open_programs) {
    convert_status(open.status);
  }
  for (auto& [program, timing] : *part.program_timings) {
    convert_time(timing.start_unix_ms);
  }
  for (catalog::UsageInterval& interval : part.usage->intervals) {
    interval.start_unix_ms += offset_ms;
  }
}

/// Omits the shards that are unavailable.
std::map<ShardId, catalog::History> read_shard_histories(RequestChannel& channel, int64_t since_unix_ms,
                                                         const UnixClock& get_unix_ms) {
  const int64_t start_unix_ms = get_unix_ms ? get_unix_ms() : 0;
  std::map<ShardId, ReplyFuture> replies;
  for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
    replies[shard] = channel.start_request(catalog::GetHistory{shard, since_unix_ms});
  }
  std::map<ShardId, catalog::History> parts;
  for (auto& [shard, reply] : replies) {
    try {
      auto part = await_result<catalog::History>(std::move(reply));
      if (get_unix_ms &&
          (part.unix_ms < start_unix_ms - kMaxClockErrorMs || part.unix_ms > get_unix_ms() + kMaxClockErrorMs)) {
        part = await_result<catalog::History>(channel.start_request(catalog::GetHistory{shard, INT64_MIN}));
        // An exact offset would vary between reads, and with it the times that identify the events.
        const auto offset =
            std::chrono::round<std::chrono::minutes>(std::chrono::milliseconds(get_unix_ms() - part.unix_ms));
        convert_times(part, std::chrono::milliseconds(offset).count(), get_unix_ms(), since_unix_ms);
      }
      parts.emplace(shard, std::move(part));
    } catch (const ClientError& error) {
      if (error.get_code() != ClientError::Code::kUnavailable || !channel.has_reached_site()) {
        throw;
      }
    }
  }
  return parts;
}

}  // namespace

ClusterHistory get_history(RequestChannel& channel, int64_t since_unix_ms, const UnixClock& get_unix_ms) {
  std::map<ShardId, catalog::History> parts = read_shard_histories(channel, since_unix_ms, get_unix_ms);
  bool is_complete = false;
  for (int round_count = 1; parts.size() == kCatalogShardCount; ++round_count) {
    is_complete = !erase_outdated_replies(parts);
    if (is_complete || round_count == kMaxRoundCount) {
      break;
    }
    parts = read_shard_histories(channel, since_unix_ms, get_unix_ms);
  }
  ClusterHistory history{.is_complete = is_complete};
  for (const auto& [shard, part] : parts) {
    add_shard_history(part, history);
  }
  std::ranges::stable_sort(history.events, {}, &ClusterEvent::unix_ms);
  return history;
}

void report_failure(RequestChannel& channel, const ProgramUid& program, std::string_view name, std::string_view error) {
  const catalog::ReportFailure request{program, std::string(name.substr(0, abi::kMaxNameBytes)),
                                       std::string(error.substr(0, catalog::kMaxEventErrorBytes))};
  await_success(channel.start_timed_request(request, RequestChannel::kCleanupTimeout));
}

}  // namespace neap
