// Decides whether two views are of one sequence. Their numbers alone cannot: voters that all restart from old disks
// commit other views under the same numbers.
//
// Such a quorum has a leader that no view has admitted. So each of those leaders starts a new HistoryBranch with its
// first view, and a view keeps its latest branches. One view is an ancestor of another only if it is on the branch
// that the other has for its number. A sole voter starts no branch, since its second voter starts a new history.
#pragma once

#include <optional>

#include "membership/view.h"

namespace neap {

/// A view on a dropped branch counts as an ancestor.
inline constexpr size_t kMaxBranchCount = 256;

/// What each envelope says about its sender's view.
struct ViewIdentity {
  Uid cluster_id;  ///< Meaningless if `number` is 0.
  uint64_t history_id = 0;
  std::vector<uint64_t> earlier_history_ids;
  uint64_t number = 0;
  std::optional<HistoryBranch> branch;

  HistoryBranch get_branch() const { return branch.value_or(HistoryBranch{}); }
};

enum class ViewRelation : uint8_t {
  kRelated,     ///< One view may replace the other.
  kUnverified,  ///< The remote view is ahead by several branches, so only its whole content can show a relation.
  kForked,      ///< Both are of one cluster, and neither is an ancestor of the other.
  kForeign,
};

ViewIdentity identify_view(const View& view);
ViewRelation relate_views(const View& local, const ViewIdentity& remote);
/// Compares only the branches, and requires that `view` has no lower number than `ancestor`.
bool has_ancestor(const View& view, const ViewIdentity& ancestor);
/// Puts `draft` on the branch `id`, which starts at `first_view_number`, unless it is on that branch already.
void begin_branch(View& draft, uint64_t id, uint64_t first_view_number);

/// Orders related views. A sole voter has acknowledged nothing, so its views precede every view with a history.
struct ViewRank {
  uint64_t recovery_count = 0;
  bool has_history = false;
  uint64_t number = 0;

  auto operator<=>(const ViewRank&) const = default;
};

inline ViewRank rank_view(const View& view) {
  return {view.recovery.earlier_history_ids.size(), view.history_id != 0, view.number};
}

}  // namespace neap
