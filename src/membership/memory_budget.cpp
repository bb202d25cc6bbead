#include "membership/memory_budget.h"

#include <ranges>
#include <tuple>

#include "membership/site_profile.h"
#include "parameters/churn.h"

namespace neap {
namespace {

constexpr uint64_t kReplicaCount = 2;

bool is_draining(const View& view) {
  return *view.drain_end_unix_ms != 0 || std::ranges::any_of(std::views::values(view.sites), [](const SiteInfo& info) {
    return info.state == SiteState::kLeaving || (info.state == SiteState::kActive && info.is_evacuating);
  });
}

/// Returns UINT64_MAX if a site has no cap, or if fewer than two stay: nothing could then keep a checkpoint either.
uint64_t count_available_bytes(const View& view, int64_t now_unix_ms) {
  double cap_bytes = 0;
  size_t site_count = 0;
  for (const auto& [site, info] : view.sites) {
    if (estimate_remaining_stay(view, site, now_unix_ms) >= parameters::drain_horizon) {
      if (info.profile.memory_cap_bytes == 0) {
        return UINT64_MAX;
      }
      cap_bytes += static_cast<double>(info.profile.memory_cap_bytes);
      ++site_count;
    }
  }
  auto byte_count = static_cast<uint64_t>(cap_bytes * parameters::program_memory_share);
  for (const ShardConfig& config : std::views::values(view.shards)) {
    byte_count -= config.kind == ShardKind::kDurable ? std::min(byte_count, kReplicaCount * config.byte_count) : 0;
  }
  return site_count < kReplicaCount ? UINT64_MAX : byte_count;
}

auto rank_demand(const Uid& program, const ProgramDemand& demand) {
  return std::tuple(demand.deadline_unix_ms == 0 ? INT64_MAX : demand.deadline_unix_ms, demand.submit_unix_ms, program);
}

}  // namespace

std::optional<ProgramDemand> find_program_demand(const View& view, const Uid& program) {
  const auto entry = view.program_demands->find(program);
  return entry == view.program_demands->end() ? std::nullopt : std::optional(entry->second);
}

MemoryBudget compute_memory_budget(const View& view, const Uid& program, int64_t now_unix_ms) {
  const std::optional<ProgramDemand> demand = find_program_demand(view, program);
  if (!demand) {
    return {};
  }
  MemoryBudget budget{.is_draining = is_draining(view), .needed_bytes = kReplicaCount * demand->byte_count};
  budget.available_bytes = count_available_bytes(view, now_unix_ms);
  for (const auto& [other_program, other_demand] : *view.program_demands) {
    if (rank_demand(other_program, other_demand) < rank_demand(program, *demand)) {
      budget.needed_bytes += kReplicaCount * other_demand.byte_count;
      budget.is_first = false;
      budget.are_earlier_programs_waiting = budget.are_earlier_programs_waiting && other_demand.is_waiting;
    }
  }
  return budget;
}

}  // namespace neap
