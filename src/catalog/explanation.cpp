#include "catalog/explanation.h"

#include <fmt/format.h>

#include "membership/view_editing.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

constexpr size_t kMaxLineCount = 40;

std::string describe_phase(const catalog::ProgramStatus& status, size_t participant_count, bool is_outcome_pending) {
  switch (status.phase) {
    case catalog::ProgramPhase::kUploading:
      return "the program waits for its client to finish uploading the module and the inputs";
    case catalog::ProgramPhase::kSucceeded:
      return "the program has succeeded";
    case catalog::ProgramPhase::kFailed:
      return fmt::format("the program has failed: {}", status.error);
    case catalog::ProgramPhase::kCancelled:
      return "the program was cancelled";
    case catalog::ProgramPhase::kRunning:
      break;
  }
  if (is_outcome_pending) {
    return "the program has ended, and its outcome waits for a quorum of the voters";
  }
  return participant_count == 0 ? "the program waits for an active site with a worker"
                                : fmt::format("attempt {} has run {} tasks in {} shards", status.attempt_number,
                                              status.task_count, participant_count);
}

}  // namespace

std::string describe_site(const View& view, SiteId site) {
  const auto found = view.sites.find(site);
  return found == view.sites.end() ? fmt::format("site {:016x}", site) : found->second.address;
}

std::string explain_shard(const View& view, ShardId shard) {
  const auto config = view.shards.find(shard);
  if (config == view.shards.end()) {
    return fmt::format("shard {} is not in this site's view", shard);
  }
  const ShardHealth health = get_shard_health(view, config->second);
  if (!health.is_under_replicated) {
    return "";
  }
  if (!health.is_unavailable) {
    return fmt::format("shard {} is on only one live site, and acknowledges nothing until a second one holds it",
                       shard);
  }
  std::vector<std::string> addresses;
  addresses.reserve(health.awaited_sites.size());
  for (const SiteId site : health.awaited_sites) {
    addresses.push_back(describe_site(view, site));
  }
  return addresses.empty() ? fmt::format("shard {} is recovering from disk", shard)
                           : fmt::format("shard {} waits for the return of {}", shard, fmt::join(addresses, " and "));
}

catalog::Explanation build_explanation(const View& view, const catalog::ProgramStatus& status,
                                       const std::set<ShardId>& participants,
                                       const std::set<ShardId>& empty_participants,
                                       const std::map<ShardId, std::vector<std::string>>& details,
                                       bool is_outcome_pending) {
  std::vector<std::string> lines{describe_phase(status, participants.size(), is_outcome_pending)};
  // Modules, inputs and named items come from the catalog shards.
  for (ShardId shard = 1; shard <= kCatalogShardCount && !participants.empty(); ++shard) {
    if (std::string reason = explain_shard(view, shard); !reason.empty()) {
      lines.push_back(std::move(reason));
    }
  }
  const auto describe_primary = [&view](ShardId shard) {
    const auto config = view.shards.find(shard);
    return describe_site(view, config == view.shards.end() ? kNoSite : config->second.primary.site);
  };
  for (const ShardId shard : participants) {
    if (details.contains(shard)) {
      continue;
    }
    if (std::string reason = explain_shard(view, shard); reason.empty()) {
      lines.push_back(fmt::format("shard {} on {} does not answer", shard, describe_primary(shard)));
    } else if (empty_participants.contains(shard) && view.shards.contains(shard) &&
               is_shard_suspect(view, view.shards.at(shard))) {
      lines.push_back(
          fmt::format("shard {} is unavailable, but the program has no state in it, and will go on without it", shard));
    } else {
      lines.push_back(std::move(reason));
    }
  }
  for (const auto& [shard, shard_lines] : details) {
    for (const std::string& line : shard_lines) {
      lines.push_back(fmt::format("{}: {}", describe_primary(shard), line));
    }
  }
  if (const size_t line_count = lines.size(); line_count > kMaxLineCount) {
    lines.resize(kMaxLineCount);
    lines.push_back(fmt::format("and {} more lines", line_count - kMaxLineCount));
  }
  return {lines};
}

}  // namespace neap
