#include "checkpoint/file_handover.h"

#include "checkpoint/intervals.h"
#include "checkpoint/result_label.h"
#include "membership/program_homes.h"
#include "parameters/checkpoints.h"

namespace neap::checkpoint {
namespace {

/// A leave may take 3 s longer than its replicas need.
constexpr Duration kMaxOptionalTime = std::chrono::seconds(2);
/// The time for a new replica to fetch the few blocks that it lacks. It then finishes the copy alone.
constexpr Duration kReplicaCopyTime = std::chrono::seconds(1);
/// The shards get their new targets in the view that shows the leave.
constexpr Duration kMaxViewDelay = std::chrono::milliseconds(500);
constexpr size_t kMinResultCopyCount = 2;

size_t count_active_sites(const View& view) {
  return std::ranges::count_if(view.sites, [&view](const auto& entry) { return is_site_active(view, entry.first); });
}

bool is_live_replica_site(const View& view, SiteId site) {
  return view.is_site_live(site) &&
         std::ranges::any_of(view.shards, [site](const auto& entry) { return entry.second.has_holder(site); });
}

/// Returns whether `local_site` has a replica of `shard`, which is about to get a new one on a site not in `holders`.
bool is_new_replica_due(const View& view, ShardId shard, SiteId local_site, const std::vector<SiteId>& holders) {
  const auto entry = view.shards.find(shard);
  if (entry == view.shards.end() || !entry->second.has_holder(local_site)) {
    return false;
  }
  const ShardConfig& config = entry->second;
  return std::ranges::any_of(std::array{config.target_primary, config.target_backup}, [&](SiteId site) {
    return is_site_active(view, site) && !config.has_holder(site) && std::ranges::count(holders, site) == 0;
  });
}

}  // namespace

bool FileHandover::is_unchanged(const ProgramFiles& files, const DueObject& object) {
  const auto [entry, is_new] = unchanged_objects_.try_emplace(object.key);
  if (is_new) {
    const BlockMap blocks = context_.collect_replica_blocks(object.info.replica_range);
    entry->second = 2 * files.count_shared_bytes(object.key.second, blocks) > object.info.byte_count;
  }
  return entry->second;
}

std::vector<FileHandover::DueObject> FileHandover::list_due_objects(const std::map<Uid, ProgramFiles>& programs) {
  const View& view = context_.membership.get_view();
  const SiteId local_site = context_.membership.get_local_process().site;
  const bool may_defer = context_.platform.loop.get_time() <
                         leave_time_ + CheckpointIntervals(*context_.platform.limits).max_handover_delay;
  const bool awaits_view =
      is_site_active(view, local_site) && context_.platform.loop.get_time() < leave_time_ + kMaxViewDelay;
  std::vector<DueObject> objects;
  for (const auto& [program, files] : programs) {
    const RetentionReply& retention = files.get_retention();
    const bool is_home_live = has_live_replica(view, view.shards.at(get_home_shard(view, program)));
    if (retention.is_result && is_home_live) {
      continue;
    }
    for (const auto& [root, info] : files.list_objects()) {
      if (finished_objects_.contains({program, root})) {
        continue;
      }
      DueObject& object = objects.emplace_back(DueObject{{program, root}, info});
      const auto has_holder = [&](const auto& is_suitable) {
        return is_home_live && std::ranges::any_of(object.info.holders, [&](SiteId site) {
                 return site != local_site && is_suitable(view, site);
               });
      };
      object.has_active_holder = has_holder(is_site_active);
      if (is_result_block(info.label)) {
        // No single crash may lose it after the leave.
        const size_t copy_count = std::ranges::count_if(
            info.holders, [&](SiteId site) { return site != local_site && is_site_active(view, site); });
        object.has_active_holder = is_home_live && copy_count >= kMinResultCopyCount;
        object.is_required = !object.has_active_holder;
        object.is_lasting = true;
        continue;
      }
      object.is_required = !object.has_active_holder && !has_holder(is_live_replica_site);
      object.is_lasting = retention.lasting_roots.contains(root) || is_unchanged(files, object);
      // The copy would delay the checkpoint that is about to make it obsolete, or the one of which it is a part. That
      // one also fails if no original holder of a part is left, so the last of them waits for it.
      const bool delays_checkpoint =
          retention.replaced_roots.contains(root) || info.label.number == retention.min_open_number;
      object.is_deferred = is_leaving() ? may_defer && is_home_live && delays_checkpoint : !object.is_lasting;
      object.awaits_replica =
          is_unchanged(files, object) && !uploads_.contains(object.key) &&
          (awaits_view || is_new_replica_due(view, info.replica_range.shard, local_site, info.holders));
    }
  }
  // The leaving holders of an object start with different objects.
  std::ranges::stable_sort(objects, {}, [local_site](const DueObject& object) {
    const auto index = std::ranges::find(object.info.holders, local_site) - object.info.holders.begin();
    return std::tuple(object.has_active_holder, object.has_active_holder ? 0 : index, object.info.byte_count);
  });
  return objects;
}

FileHandover::Progress FileHandover::advance_copies(const std::map<Uid, ProgramFiles>& programs) {
  const size_t active_count = count_active_sites(context_.membership.get_view());
  std::erase_if(finished_objects_, [active_count](const auto& entry) { return active_count >= entry.second; });
  Progress progress;
  std::set<ObjectKey> selected_objects;
  uint64_t selected_bytes = 0;
  for (const DueObject& object : list_due_objects(programs)) {
    ++progress.object_count;
    progress.required_count += object.is_required ? 1 : 0;
    replica_wait_time_ = object.awaits_replica ? context_.platform.loop.get_time() : replica_wait_time_;
    if (!object.is_deferred && !object.awaits_replica &&
        selected_objects.size() < parameters::max_handover_upload_count &&
        selected_bytes < parameters::max_handover_upload_bytes) {
      selected_objects.insert(object.key);
      selected_bytes += object.info.byte_count;
      start_copy(object);
    }
  }
  std::erase_if(uploads_, [&](const auto& entry) { return !selected_objects.contains(entry.first); });
  progress.optional_end_time = std::max(leave_time_ + kMaxOptionalTime, replica_wait_time_ + kReplicaCopyTime);
  return progress;
}

void FileHandover::start_copy(const DueObject& object) {
  if (uploads_.contains(object.key)) {
    return;
  }
  const auto& [program, root] = object.key;
  const ExtraCopy copy{.other_holders = object.info.holders,
                       .seed = root.hash.low ^ context_.membership.get_local_process().site,
                       .is_lasting = object.is_lasting,
                       .shard = object.is_lasting ? object.info.replica_range.shard : kNoShard};
  uploads_[object.key] = std::make_unique<ObjectUpload>(
      context_, program, BlockMap(),
      StoreRequest{root, object.info.label, object.info.replica_range, true, TransferClass::kLeaveCopy},
      UploadPolicy{.extra_copy = copy}, [this, key = object.key](const std::optional<StoredObject>& stored) {
        finished_objects_[key] = stored ? SIZE_MAX : count_active_sites(context_.membership.get_view()) + 1;
        context_.platform.reach_fault_point("checkpoint.handover_finished");
        uploads_.erase(key);
      });
}

}  // namespace neap::checkpoint
