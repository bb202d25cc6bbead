#include "membership/view_history.h"

#include <span>

namespace neap {
namespace {

HistoryBranch get_current_branch(const View& view) {
  return view.branches->empty() ? HistoryBranch{} : view.branches->back();
}

/// Takes the earlier history ids and the history id of each of two views.
bool can_precede(std::span<const uint64_t> older_ids, uint64_t older_id, std::span<const uint64_t> newer_ids,
                 uint64_t newer_id) {
  const size_t count = older_ids.size();
  return count <= newer_ids.size() && std::ranges::equal(older_ids, newer_ids.first(count)) &&
         (older_id == 0 || older_id == (count < newer_ids.size() ? newer_ids[count] : newer_id));
}

ViewRelation relate_branches(const View& local, const ViewIdentity& remote) {
  if (remote.number <= local.number) {
    return has_ancestor(local, remote) ? ViewRelation::kRelated : ViewRelation::kForked;
  }
  const uint64_t local_id = get_current_branch(local).id;
  if (remote.get_branch().id == local_id) {
    return ViewRelation::kRelated;
  }
  if (remote.get_branch().first_view_number <= local.number) {
    return ViewRelation::kForked;
  }
  return remote.get_branch().parent_id == local_id ? ViewRelation::kRelated : ViewRelation::kUnverified;
}

}  // namespace

ViewIdentity identify_view(const View& view) {
  return {view.cluster_id, view.history_id, view.recovery.earlier_history_ids, view.number,
          view.branches->empty() ? std::nullopt : std::optional(view.branches->back())};
}

ViewRelation relate_views(const View& local, const ViewIdentity& remote) {
  if (remote.number == 0 || local.number == 0) {
    return ViewRelation::kRelated;
  }
  if (remote.cluster_id != local.cluster_id) {
    return ViewRelation::kForeign;
  }
  const std::vector<uint64_t>& local_ids = local.recovery.earlier_history_ids;
  if (!can_precede(local_ids, local.history_id, remote.earlier_history_ids, remote.history_id) &&
      !can_precede(remote.earlier_history_ids, remote.history_id, local_ids, local.history_id)) {
    return ViewRelation::kForked;
  }
  // A view with no history, or from before a forced recovery, is replaced whole whatever its branch.
  const bool is_same_history = local.history_id != 0 && local.history_id == remote.history_id &&
                               local_ids.size() == remote.earlier_history_ids.size();
  return is_same_history ? relate_branches(local, remote) : ViewRelation::kRelated;
}

bool has_ancestor(const View& view, const ViewIdentity& ancestor) {
  const std::vector<HistoryBranch>& branches = *view.branches;
  const auto next = std::ranges::upper_bound(branches, ancestor.number, {}, &HistoryBranch::first_view_number);
  if (next != branches.begin()) {
    return std::prev(next)->id == ancestor.get_branch().id;
  }
  const bool has_dropped_branches = !branches.empty() && branches.front().parent_id != 0;
  return has_dropped_branches || ancestor.get_branch().id == 0;
}

void begin_branch(View& draft, uint64_t id, uint64_t first_view_number) {
  const uint64_t parent_id = get_current_branch(draft).id;
  if (parent_id == id) {
    return;
  }
  if (draft.branches->size() >= kMaxBranchCount) {
    draft.branches->erase(draft.branches->begin());
  }
  draft.branches->push_back({first_view_number, id, parent_id});
}

}  // namespace neap
