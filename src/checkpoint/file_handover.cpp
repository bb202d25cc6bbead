#include "checkpoint/file_handover.h"

#include <ranges>

#include "checkpoint/intervals.h"
#include "membership/program_homes.h"
#include "parameters/checkpoints.h"

namespace neap::checkpoint {
namespace {

size_t count_active_sites(const View& view) {
  return std::ranges::count(std::views::values(view.sites), SiteState::kActive, &SiteInfo::state);
}

bool is_live_replica_site(const View& view, SiteId site) {
  return view.is_site_live(site) &&
         std::ranges::any_of(view.shards, [site](const auto& entry) { return entry.second.has_holder(site); });
}

}  // namespace

std::vector<FileHandover::DueObject> FileHandover::list_due_objects(const std::map<Uid, ProgramFiles>& programs) const {
  const View& view = context_.membership.get_view();
  const SiteId local_site = context_.membership.get_local_process().site;
  const bool may_defer = context_.platform.loop.get_time() - start_time_ <
                         CheckpointIntervals(*context_.platform.limits).max_handover_delay;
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
      if (const auto entry = retention.retained_objects.find(root); entry != retention.retained_objects.end()) {
        object.holders = entry->second;
      }
      const auto has_holder = [&](const auto& is_suitable) {
        return is_home_live && std::ranges::any_of(object.holders, [&](SiteId site) {
                 return site != local_site && is_suitable(view, site);
               });
      };
      object.has_active_holder = has_holder(is_site_active);
      object.is_required = !object.has_active_holder && !has_holder(is_live_replica_site);
      // The copy would delay the checkpoint that is about to make it obsolete.
      object.is_deferred = may_defer && is_home_live && retention.is_being_replaced;
    }
  }
  // The leaving holders of an object start with different objects.
  std::ranges::stable_sort(objects, {}, [local_site](const DueObject& object) {
    const auto index = std::ranges::find(object.holders, local_site) - object.holders.begin();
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
    if (!object.is_deferred && selected_objects.size() < parameters::max_handover_upload_count &&
        selected_bytes < parameters::max_handover_upload_bytes) {
      selected_objects.insert(object.key);
      selected_bytes += object.info.byte_count;
      start_copy(object);
    }
  }
  std::erase_if(uploads_, [&](const auto& entry) { return !selected_objects.contains(entry.first); });
  return progress;
}

void FileHandover::start_copy(const DueObject& object) {
  if (uploads_.contains(object.key)) {
    return;
  }
  const auto& [program, root] = object.key;
  const ExtraCopy copy{object.holders, root.hash.low ^ context_.membership.get_local_process().site};
  uploads_[object.key] = std::make_unique<ObjectUpload>(
      context_, program, BlockMap(), StoreRequest{.root = root, .label = object.info.label, .is_handover = true},
      UploadPolicy{.extra_copy = copy}, [this, key = object.key](const std::optional<StoredObject>& stored) {
        finished_objects_[key] = stored ? SIZE_MAX : count_active_sites(context_.membership.get_view()) + 1;
        context_.platform.reach_fault_point("checkpoint.handover_finished");
        uploads_.erase(key);
      });
}

}  // namespace neap::checkpoint
