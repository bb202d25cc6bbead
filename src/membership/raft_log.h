#pragma once

#include <vector>

#include "base/message.h"
#include "membership/view.h"

namespace neap {

/// Ordered as Raft compares logs: the greater last position is the more up to date.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct RaftEntry {
  uint64_t term = 0;
  SiteId leader = kNoSite;
  std::vector<SiteId> voters;  ///< In effect from the moment the entry is in a log.
  Message payload;             ///< Empty in the first entry of a term.

  bool operator==(const RaftEntry&) const = default;
};

/// A Raft log that is compacted at every commit: the state machine is the snapshot, and only the tail is kept.
struct RaftLog {
  LogPosition committed;
  std::vector<SiteId> committed_voters;
  std::vector<RaftEntry> tail;  ///< The entries after `committed`.

  LogPosition get_last_position() const;
  const std::vector<SiteId>& get_voters() const { return tail.empty() ? committed_voters : tail.back().voters; }
  /// Returns whether the log includes `position`, which is committed on some site.
  bool contains(const LogPosition& position) const;

  /// Adds `entries`, which follow `previous_index` <= committed.index, in place of any that conflict with them.
  /// Returns whether the log changed.
  bool merge_entries(uint64_t previous_index, const std::vector<RaftEntry>& entries);
  /// Commits up to `index`, which is in the log, and returns the newly committed entries.
  std::vector<RaftEntry> commit_entries(uint64_t index);
};

}  // namespace neap
