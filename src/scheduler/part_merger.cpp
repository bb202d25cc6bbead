#include "scheduler/part_merger.h"

namespace neap {
namespace {

/// By then, the anchors that other leavers sent to the shard have arrived.
constexpr Duration kMergeDelay = std::chrono::milliseconds(500);
/// A merged part is replicated again, since the two shards have different backups.
constexpr size_t kMaxMergedPartBytes = size_t{16} << 20U;

struct Part {
  FrameRunner* runner = nullptr;
  std::vector<AnchorTable::Load> anchors;
  size_t byte_count = 0;
};

}  // namespace

void PartMerger::schedule_merge() {
  timer_.start(kMergeDelay, [this] { merge_parts(); });
}

void PartMerger::merge_parts() {
  const SiteId site = membership_.get_local_process().site;
  if (!is_working_site(membership_.get_view(), site)) {
    return;
  }
  std::map<std::pair<AttemptId, uint64_t>, std::vector<Part>> collections;
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    if (runner->get_link().has_failed()) {
      continue;
    }
    for (const AnchorTable::Load& anchor : runner->get_graph().get_anchors().list_loads()) {
      std::vector<Part>& parts = collections[{runner->get_link().get_id(), anchor.id.low}];
      if (parts.empty() || parts.back().runner != runner) {
        parts.push_back({runner});
      }
      parts.back().anchors.push_back(anchor);
      parts.back().byte_count += runner->get_graph().get_placement().get_body_size(anchor.id);
    }
  }
  for (auto& [collection, parts] : collections) {
    std::ranges::stable_sort(parts, std::greater(), [](const Part& part) { return part.anchors.size(); });
    for (const Part& part : std::span(parts).subspan(1)) {
      if (part.byte_count <= kMaxMergedPartBytes) {
        migrator_.add_anchors(site, *part.runner, parts.front().runner->get_link().get_shard().get_id(), part.anchors);
        platform_.reach_fault_point("migration.merge_started");
      }
    }
  }
  migrator_.send_chunks();
}

}  // namespace neap
