// Which catalog shard has a program's record.
//
// That is the shard of the program's id, unless it was relocated: another shard has taken it over from its checkpoint,
// and then has all its inputs too. A program has an entry in the view before its first checkpoint, and publishes its
// outcome only after closing the entry. Both that and a relocation are a compare-and-swap, so at most one of them wins.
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

/// While this holds, a leaving site may have the last copy of a checkpoint, so it stays until it announces kOffline.
inline bool has_checkpointed_program(const View& view) {
  return std::ranges::any_of(*view.program_homes, [](const auto& entry) { return entry.second.is_running; });
}

}  // namespace neap
