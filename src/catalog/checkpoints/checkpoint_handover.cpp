// The part of ProgramCheckpointer that copies stored objects before their last holders leave.
#include <ranges>

#include "catalog/checkpoints/program_checkpointer.h"
#include "checkpoint/holder_selection.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

bool are_all_holders_leaving(const View& view, const StoredObject& object) {
  return object.count_live_holders(view) > 0 && std::ranges::none_of(object.holders, [&view](SiteId site) {
           return view.sites.contains(site) && view.sites.at(site).state == SiteState::kActive;
         });
}

/// Returns the inputs and the parts, but not the manifest.
std::vector<StoredObject*> list_objects(CheckpointState& state) {
  std::vector<StoredObject*> objects;
  const auto get_object = [](auto& entry) { return &entry.second; };
  std::ranges::transform(state.inputs, std::back_inserter(objects), get_object);
  if (state.checkpoint) {
    std::ranges::transform(state.checkpoint->parts, std::back_inserter(objects), get_object);
  }
  return objects;
}

const StoredObject* find_object_to_copy(const View& view, CheckpointState& state) {
  for (const StoredObject* object : list_objects(state)) {
    if (are_all_holders_leaving(view, *object)) {
      return object;
    }
  }
  // No round can store the inputs of an unavailable shard again.
  for (const auto& [shard, object] : state.inputs) {
    if (get_shard_health(view, view.shards.at(shard)).is_unavailable && object.count_live_holders(view) > 0 &&
        checkpoint::lacks_copies(view, object)) {
      return &object;
    }
  }
  return nullptr;
}

}  // namespace

bool ProgramCheckpointer::permits_leave(SiteId holder) const {
  const View& view = services_.get_view();
  const auto needs_holder = [&](const StoredObject& object) {
    return std::ranges::count(object.holders, holder) > 0 && are_all_holders_leaving(view, object);
  };
  const auto any_needs_holder = [&](const std::map<ShardId, StoredObject>& objects) {
    return std::ranges::any_of(std::views::values(objects), needs_holder);
  };
  return view.sites.contains(holder) && view.sites.at(holder).state == SiteState::kLeaving &&
         !any_needs_holder(state_.inputs) && !(state_.checkpoint && any_needs_holder(state_.checkpoint->parts)) &&
         !(round_ && any_needs_holder(round_->get_parts())) && !(state_.manifest && needs_holder(*state_.manifest));
}

void ProgramCheckpointer::advance_handover() {
  if (handover_transfer_ || is_closing_ || services_.get_time() < handover_retry_time_) {
    return;
  }
  const View& view = services_.get_view();
  if (const StoredObject* object = find_object_to_copy(view, state_)) {
    handover_transfer_ = services_.store->load_object(
        program_, *object, [this, root = object->root](const std::optional<Message>& contents) {
          contents ? store_handover_object(*contents, root) : finish_handover(std::nullopt, root);
        });
  } else if (state_.manifest && !round_ && host_.is_attempt_open() &&
             (has_outdated_manifest_ || are_all_holders_leaving(view, *state_.manifest))) {
    store_handover_object(encode(host_.make_manifest(state_)), std::nullopt);
  }
}

void ProgramCheckpointer::store_handover_object(const Message& contents, std::optional<BlockId> replaced_root) {
  // No round starts meanwhile, so the holders retain the objects with this number.
  if (!round_) {
    ++state_.last_cut_number;
    save_state();
  }
  handover_transfer_ = services_.store->store_object(
      program_, contents, {state_.last_cut_number, !replaced_root}, {},
      [this, replaced_root](const std::optional<StoredObject>& object) { finish_handover(object, replaced_root); });
}

void ProgramCheckpointer::finish_handover(const std::optional<StoredObject>& copy,
                                          std::optional<BlockId> replaced_root) {
  if (copy && replaced_root) {
    for (StoredObject* object : list_objects(state_)) {
      if (object->root == *replaced_root) {
        *object = *copy;
        has_outdated_manifest_ = true;
      }
    }
  } else if (copy) {
    state_.manifest = copy;
    has_outdated_manifest_ = false;
  }
  if (!copy || checkpoint::lacks_copies(services_.get_view(), *copy)) {
    handover_retry_time_ = services_.get_time() + services_.get_intervals().min_wait;
  }
  save_state();
  handover_transfer_.reset();
  services_.platform.reach_fault_point("checkpoint.handover_finished");
  advance_handover();
}

}  // namespace neap
