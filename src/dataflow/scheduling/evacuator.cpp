#include "dataflow/scheduling/evacuator.h"

#include "dataflow/scheduling/steal_policy.h"

namespace neap {
namespace {

/// Longer than a swap with the backup takes.
constexpr Duration kInterval = std::chrono::milliseconds(250);
/// An anchor crosses three links of 1 Gbit/s: to the backup, to the receiver and to its backup.
constexpr Duration kMigrationTimePerByte = std::chrono::nanoseconds(24);

}  // namespace

void Evacuator::schedule_evacuation(Duration waited_time) {
  timer_.start(kInterval, [this, waited_time] {
    evacuate_anchors(waited_time + kInterval);
    schedule_evacuation(waited_time + kInterval);
  });
}

void Evacuator::evacuate_anchors(Duration waited_time) {
  const View& view = membership_.get_view();
  auto budget_bytes = static_cast<size_t>(waited_time / kMigrationTimePerByte);
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    const std::vector<AnchorTable::Load> anchors = runner->get_graph().get_anchors().list_loads();
    size_t byte_count = 0;
    for (const AnchorTable::Load& anchor : anchors) {
      byte_count += runner->get_graph().get_placement().get_body_size(anchor.id);
    }
    if (runner->get_backlog_count() == 0 || anchors.empty() || byte_count > budget_bytes) {
      continue;
    }
    const Shard& shard = runner->get_link().get_shard();
    const ShardId receiver = choose_working_shard(view, shard.get_kind(), platform_.loop.generate_random());
    if (receiver != kNoShard && view.shards.at(receiver).primary != membership_.get_local_process()) {
      budget_bytes -= byte_count;
      migrator_.add_anchors(view.shards.at(receiver).primary.site, *runner, receiver, anchors);
      platform_.reach_fault_point("migration.evacuation_started");
    }
  }
  migrator_.send_chunks();
}

}  // namespace neap
