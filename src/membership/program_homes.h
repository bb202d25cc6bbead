// Which catalog shard has a program's record.
//
// That is the shard of the program's id, unless it was relocated: another shard has taken it over from its checkpoint,
// and then has all its inputs too. A program has an entry in the view before its first checkpoint, and publishes its
// outcome only after closing the entry. Both that and a relocation are a compare-and-swap, so at most one of them wins.
// The closed entry of a relocated program stays until the program is removed and every catalog shard knows that.
#pragma once

#include "membership/view.h"

namespace neap {

/// Attempts and checkpoints are numbered from the relocation count times 2^32, so no two homes use the same number.
inline constexpr unsigned kRelocationShift = 32;

inline std::optional<ProgramHome> find_program_home(const View& view, const Uid& program) {
  const auto entry = view.program_homes->find(program);
  return entry == view.program_homes->end() ? std::nullopt : std::optional(entry->second);
}

inline uint64_t count_relocations(const View& view, const Uid& program) {
  return find_program_home(view, program).value_or(ProgramHome()).relocation_count;
}

/// Returns the home of `program` if it was relocated, and otherwise `original_shard`.
inline ShardId follow_relocation(const View& view, const Uid& program, ShardId original_shard) {
  const std::optional<ProgramHome> home = find_program_home(view, program);
  return home && home->relocation_count > 0 ? home->shard : original_shard;
}

inline ShardId get_home_shard(const View& view, const Uid& program) {
  return follow_relocation(view, program, get_catalog_shard(program));
}

inline bool has_live_replica(const View& view, const ShardConfig& config) {
  return view.is_site_live(config.primary.site) || view.is_site_live(config.backup.site);
}

/// While this holds, a leaving site may have files that no catalog shard can store again, so it stays until it
/// announces kOffline.
inline bool needs_file_handover(const View& view) {
  return std::ranges::any_of(*view.program_homes, [](const auto& entry) { return entry.second.is_running; }) ||
         std::ranges::any_of(view.sites,
                             [](const auto& entry) {
                               return entry.second.state == SiteState::kLeaving &&
                                      entry.second.profile.has_result_blocks;
                             }) ||
         std::any_of(view.shards.begin(), view.shards.upper_bound(kCatalogShardCount), [&view](const auto& entry) {
           return entry.second.epoch > 0 && !has_live_replica(view, entry.second);
         });
}

}  // namespace neap
