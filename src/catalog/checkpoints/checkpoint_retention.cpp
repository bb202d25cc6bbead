// The part of ProgramCheckpointer that tracks the holders of stored objects.
#include <ranges>

#include "catalog/checkpoints/program_checkpointer.h"
#include "checkpoint/copy_repair.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

std::vector<StoredObject*> list_objects(CheckpointState& state) {
  std::vector<StoredObject*> objects;
  const auto get_object = [](auto& entry) { return &entry.second; };
  std::ranges::transform(state.inputs, std::back_inserter(objects), get_object);
  for (RunCheckpointState& run : state.runs) {
    if (run.checkpoint) {
      std::ranges::transform(run.checkpoint->parts, std::back_inserter(objects), get_object);
    }
  }
  if (state.manifest) {
    objects.push_back(&*state.manifest);
  }
  return objects;
}

void replace_inactive_holder(const View& view, StoredObject& object, SiteId new_holder) {
  if (const auto holder =
          std::ranges::find_if(object.holders, [&](SiteId site) { return !is_site_active(view, site); });
      holder != object.holders.end()) {
    object.holders.erase(holder);
  }
  object.holders.push_back(new_holder);
}

}  // namespace

uint64_t ProgramCheckpointer::get_min_open_number() const {
  return state_.last_cut_number + (round_ || input_repair_ || result_token_ ? 0 : 1);
}

// A live holder deletes a replaced manifest within seconds, so most checkpoints need no new view.
void ProgramCheckpointer::revoke_replaced_manifests() {
  const View& view = services_.get_view();
  const uint64_t number = state_.get_last_checkpoint_number();
  if (number > 0 && !std::ranges::all_of(replaced_manifest_holders_,
                                         [&view](SiteId holder) { return is_site_active(view, holder); })) {
    replaced_manifest_holders_.clear();
    state_.min_checkpoint_number = std::max(state_.min_checkpoint_number, number);
    save_state();
  }
}

checkpoint::RetentionReply ProgramCheckpointer::retain_objects(SiteId holder, const std::set<BlockId>& roots) {
  const View& view = services_.get_view();
  checkpoint::RetentionReply reply{.min_open_number = get_min_open_number(), .queried_roots = roots};
  const bool is_storing = round_ && round_->get_cut().is_stored;
  reply.lasting_roots = roots;
  for (RunCheckpointer* run : runs_) {
    const std::optional<Checkpoint>& checkpoint = run->get_state().checkpoint;
    if (!checkpoint || run->get_host().get_task_count() <= run->get_state().status.task_count) {
      continue;
    }
    for (const StoredObject& part : std::views::values(checkpoint->parts)) {
      if (reply.lasting_roots.erase(part.root) > 0 && is_storing && run == round_run_) {
        reply.replaced_roots.insert(part.root);
      }
    }
  }
  for (StoredObject* object : list_objects(state_)) {
    if (!roots.contains(object->root)) {
      continue;
    }
    const bool is_manifest = state_.manifest && object == &*state_.manifest;
    const bool is_result = is_manifest && state_.has_result;
    const bool is_listed = std::ranges::count(object->holders, holder) > 0;
    const bool is_needed = is_listed || (is_result ? lacks_result_copy() : checkpoint::lacks_copies(view, *object));
    has_unknown_manifest_holders_ |= is_manifest && !is_listed;
    if (is_needed && !is_listed && is_site_active(view, holder)) {
      replace_inactive_holder(view, *object, holder);
      save_state();
    }
    // After a relocation, the absent holders of the manifest are unknown.
    if (is_needed || (is_manifest && !is_result)) {
      reply.retained_objects[object->root] = object->holders;
    }
  }
  std::erase_if(reply.lasting_roots, [&reply](const BlockId& root) { return !reply.retained_objects.contains(root); });
  reply.is_result = state_.has_result && state_.inputs.empty() && !reply.retained_objects.empty();
  return reply;
}

std::set<SiteId> ProgramCheckpointer::list_holders() {
  std::set<SiteId> holders = former_holders_;
  for (const auto* upload : {manifest_upload_.get(), result_upload_.get()}) {
    holders.merge(upload != nullptr ? upload->list_receivers() : std::set<SiteId>());
  }
  for (const StoredObject* object : list_objects(state_)) {
    holders.insert(object->holders.begin(), object->holders.end());
  }
  return holders;
}

bool ProgramCheckpointer::is_dormant() const {
  return services_.get_time() - running_time_ >= services_.get_intervals().first_checkpoint_delay;
}

void ProgramCheckpointer::repair_parts() {
  if (part_repair_ || part_repair_timer_.is_pending() || !is_dormant()) {
    return;
  }
  const View& view = services_.get_view();
  std::vector<std::pair<uint64_t, StoredObject>> due_parts;
  for (const RunCheckpointState& run : state_.runs) {
    if (!run.checkpoint) {
      continue;
    }
    for (const StoredObject& part : std::views::values(run.checkpoint->parts)) {
      if (part.count_live_holders(view) > 0 && checkpoint::needs_repair(view, part)) {
        due_parts.emplace_back(run.checkpoint->number, part);
      }
    }
  }
  if (due_parts.empty()) {
    return;
  }
  // A part that cannot be copied must not keep the others waiting.
  const auto [number, part] = due_parts[services_.platform.loop.generate_random() % due_parts.size()];
  // A load waits for absent holders.
  part_repair_timer_.start(services_.get_intervals().base_loss, [this] { end_part_repair(std::nullopt); });
  part_repair_ = services_.store->load_object(
      program_, part, [this, number = number, part = part](std::optional<Message> contents) {
        if (!contents) {
          return end_part_repair(std::nullopt);
        }
        part_repair_timer_.cancel();
        part_repair_ =
            services_.store->store_object(program_, *contents, {number}, {},
                                          {.extra_copy = checkpoint::ExtraCopy{part.holders, part.root.hash.low, true}},
                                          std::bind_front(&ProgramCheckpointer::end_part_repair, this));
      });
}

void ProgramCheckpointer::end_part_repair(const std::optional<StoredObject>& copy) {
  part_repair_.reset();
  if (!copy) {
    return part_repair_timer_.start(services_.get_intervals().max_result_delay, [] {});
  }
  retain_objects(copy->holders.at(0), {copy->root});
  services_.platform.reach_fault_point("checkpoint.part_repaired");
  repair_parts();
}

void ProgramCheckpointer::repair_inputs() {
  const View& view = services_.get_view();
  const auto entry = std::ranges::find_if(state_.inputs, [&view](const auto& input) {
    return get_shard_health(view, view.shards.at(input.first)).is_unavailable &&
           input.second.count_live_holders(view) > 0 && checkpoint::lacks_copies(view, input.second);
  });
  if (input_repair_ || entry == state_.inputs.end() || services_.get_time() < input_repair_time_) {
    return;
  }
  const auto finish_repair = [this, shard = entry->first](const std::optional<StoredObject>& copy) {
    if (copy && state_.inputs.contains(shard) && state_.inputs.at(shard).root == copy->root) {
      state_.inputs.at(shard) = *copy;
      save_state();
    }
    if (!copy || checkpoint::lacks_copies(services_.get_view(), *copy)) {
      input_repair_time_ = services_.get_time() + services_.get_intervals().min_wait;
    }
    input_repair_.reset();
    repair_inputs();
  };
  input_repair_ =
      services_.store->load_object(program_, entry->second, [this, finish_repair](std::optional<Message> contents) {
        if (!contents) {
          return finish_repair(std::nullopt);
        }
        // No round starts meanwhile, so the holders retain the objects with this number.
        if (!round_) {
          ++state_.last_cut_number;
          save_state();
        }
        input_repair_ = services_.store->store_object(program_, *contents, {state_.last_cut_number}, {},
                                                      {std::true_type()}, finish_repair);
      });
}

}  // namespace neap
