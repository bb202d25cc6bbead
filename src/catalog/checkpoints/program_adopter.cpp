#include "catalog/checkpoints/program_adopter.h"

#include "catalog/checkpoints/program_checkpointer.h"
#include "catalog/program_migration.h"
#include "membership/program_homes.h"

namespace neap {
namespace {

/// In units of the base loss bound. It limits the effect of a wrong clock.
constexpr int kMaxManifestWaitFactor = 60;

bool may_site_return(const View& view) {
  return std::ranges::any_of(view.sites,
                             [](const auto& entry) { return !entry.second.is_live() && !entry.second.is_replaced; });
}

}  // namespace

using Presence = AdoptionHost::Presence;

bool ProgramAdopter::should_adopt(const ProgramUid& program, const ProgramHome& home) const {
  const ShardId local_shard = services_.shard.get_id();
  ShardId shard = home.shard;
  while (shard != local_shard && is_catalog_shard_absent(services_.get_view(), shard)) {
    shard = shard % kCatalogShardCount + 1;
  }
  const Presence presence = host_.get_presence(program);
  return home.is_running && shard == local_shard &&
         (presence == Presence::kUnknown || presence == Presence::kNeedsRelocation);
}

ProgramHome ProgramAdopter::make_next_home(const ProgramHome& home) const {
  return {services_.shard.get_id(), home.relocation_count + 1, home.min_checkpoint_number, true};
}

void ProgramAdopter::handle_view_change() {
  const View& view = services_.get_view();
  for (auto entry = adoptions_.begin(); entry != adoptions_.end();) {
    auto& [program, adoption] = *entry;
    const std::optional<ProgramHome> home = find_program_home(view, program);
    if (adoption.is_proposed && home == make_next_home(adoption.home)) {
      finish_adoption(program, adoption);
    }
    const bool is_current = home == adoption.home && (adoption.is_proposed || should_adopt(program, adoption.home));
    entry = is_current ? std::next(entry) : adoptions_.erase(entry);
  }
  std::erase_if(informed_shards_, [&view](const auto& entry) { return !find_program_home(view, entry.first); });
  const CheckpointIntervals intervals = services_.get_intervals();
  const ShardId local_shard = services_.shard.get_id();
  // A shard adopts other shards' programs only if its predecessor is absent.
  const bool may_adopt_others = is_catalog_shard_absent(view, local_shard == 1 ? kCatalogShardCount : local_shard - 1);
  for (const auto& [program, home] : *view.program_homes) {
    const bool is_local = home.shard == local_shard;
    if ((is_local || may_adopt_others) && should_adopt(program, home)) {
      const TimePoint start_time = services_.get_time() + (is_local ? Duration() : intervals.relocation_delay);
      Adoption& adoption = adoptions_.try_emplace(program, Adoption{home, start_time}).first->second;
      if (!adoption.transfer && !adoption.is_proposed && services_.get_time() >= adoption.start_time) {
        start_adoption(program, adoption);
      }
    } else if (is_local && (host_.get_presence(program) == Presence::kRemoved ||
                            (host_.get_presence(program) == Presence::kUnknown && !host_.is_restoring_programs()))) {
      remove_home(program, home);
    }
    if (((is_local && home.is_running) || !adoptions_.empty()) && !timer_.is_pending()) {
      timer_.start(intervals.tick_interval, [this] { handle_view_change(); });
    }
  }
}

void ProgramAdopter::remove_home(const ProgramUid& program, const ProgramHome& home) {
  const auto [entry, is_new] = informed_shards_.try_emplace(program);
  for (ShardId shard = 1; is_new && shard <= kCatalogShardCount; ++shard) {
    services_.shard.send_message(shard, encode_shard_message(RelocationEnd{program, home.relocation_count}));
  }
  if (entry->second.size() == kCatalogShardCount) {
    services_.propose_home(program, home, std::nullopt);
  }
}

void ProgramAdopter::handle_answer(ShardId sender, const RelocationEnd& answer) {
  if (const auto entry = informed_shards_.find(answer.program); entry != informed_shards_.end()) {
    entry->second.insert(sender);
    if (entry->second.size() == kCatalogShardCount) {
      handle_view_change();
    }
  }
}

bool ProgramAdopter::is_restoring_records() const {
  return std::ranges::any_of(adoptions_, [this](const auto& entry) {
    const Adoption& adoption = entry.second;
    return adoption.home.shard == services_.shard.get_id() && host_.get_presence(entry.first) == Presence::kUnknown &&
           adoption.transfer && services_.get_time() - adoption.start_time < services_.get_intervals().min_wait;
  });
}

void ProgramAdopter::start_adoption(const ProgramUid& program, Adoption& adoption) {
  services_.platform.reach_fault_point("relocation.started");
  if (host_.get_presence(program) == Presence::kNeedsRelocation) {
    adoption.manifest = host_.make_manifest(program);
    return load_inputs(program, adoption, kNoShard);
  }
  adoption.transfer = services_.store->find_manifest(
      program, [this, program, &adoption](const checkpoint::ManifestSearch::Manifests& manifests) {
        manifests.contains(program) ? load_manifest(program, adoption, manifests.at(program))
                                    : fail_adoption(program, adoption);
      });
}

void ProgramAdopter::load_manifest(const ProgramUid& program, Adoption& adoption, const StoredObject& manifest) {
  adoption.transfer = services_.store->load_object(
      program, manifest, [this, program, manifest, &adoption](std::optional<Message> contents) {
        if (!contents) {
          return fail_adoption(program, adoption);
        }
        adoption.manifest = decode_manifest(*contents);
        if (awaits_newer_manifest(adoption)) {
          return fail_adoption(program, adoption);
        }
        CheckpointState& state = adoption.manifest.state;
        state.manifest = manifest;
        if (state.has_result && state.last_cut_number < adoption.home.min_checkpoint_number) {
          // A former home stored it behind a partition, and a later one may have learned of a wrong result.
          state.has_result = false;
          state.end_unix_ms = 0;
          state.manifest.reset();
        }
        load_inputs(program, adoption, kNoShard);
      });
}

bool ProgramAdopter::awaits_newer_manifest(Adoption& adoption) const {
  if (adoption.manifest.state.last_cut_number >= adoption.home.min_checkpoint_number ||
      !may_site_return(services_.get_view())) {
    return false;
  }
  if (!adoption.manifest_deadline) {
    // The wait costs about as much as the restart that it may avoid.
    const int64_t age_ms = services_.platform.loop.get_unix_time_ms() - adoption.manifest.record.submit_unix_ms;
    const int64_t min_wait_ms = services_.get_intervals().base_loss / std::chrono::milliseconds(1);
    adoption.manifest_deadline = services_.get_time() + std::chrono::milliseconds(std::clamp(
                                                            age_ms, min_wait_ms, kMaxManifestWaitFactor * min_wait_ms));
  }
  return services_.get_time() < *adoption.manifest_deadline;
}

void ProgramAdopter::load_inputs(const ProgramUid& program, Adoption& adoption, ShardId previous_shard) {
  const CheckpointState& state = adoption.manifest.state;
  if (!state.has_result && state.archived_shards.size() < kCatalogShardCount) {
    return fail_adoption(program, adoption);
  }
  const auto next = state.inputs.upper_bound(previous_shard);
  if (state.has_result || next == state.inputs.end()) {
    adoption.is_proposed = true;
    services_.propose_home(program, adoption.home, make_next_home(adoption.home));
    return services_.platform.reach_fault_point("relocation.proposed");
  }
  adoption.transfer = services_.store->load_object(
      program, next->second, [this, program, shard = next->first, &adoption](std::optional<Message> contents) {
        if (!contents) {
          return fail_adoption(program, adoption);
        }
        std::ranges::copy(decode<std::vector<StoredInput>>(*contents), std::back_inserter(adoption.inputs));
        load_inputs(program, adoption, shard);
      });
}

void ProgramAdopter::fail_adoption(const ProgramUid& program, Adoption& adoption) {
  adoption = {adoption.home, services_.get_time() + services_.get_intervals().relocation_delay,
              adoption.manifest_deadline};
  if (adoption.home.shard != services_.shard.get_id() || may_site_return(services_.get_view())) {
    return;
  }
  if (host_.get_presence(program) == Presence::kNeedsRelocation) {
    host_.handle_lost_inputs(program);
  } else if (host_.get_presence(program) == Presence::kUnknown) {
    services_.platform.logger.error("program {} is lost: no site has its record and inputs", format_uid(program));
    services_.propose_home(program, adoption.home, std::nullopt);
  }
}

void ProgramAdopter::finish_adoption(const ProgramUid& program, Adoption& adoption) {
  const Presence presence = host_.get_presence(program);
  if (presence == Presence::kRemoved) {
    return;
  }
  if (presence != Presence::kUnknown) {
    adoption.manifest = host_.make_manifest(program);  // It may have taken a checkpoint meanwhile.
  }
  CheckpointState& state = adoption.manifest.state;
  if (presence == Presence::kUnknown && state.last_cut_number < adoption.home.min_checkpoint_number) {
    for (RunCheckpointState& run : state.runs) {
      run.checkpoint.reset();
    }
    state.has_unstored_restart = true;
  }
  state.relocation_count = adoption.home.relocation_count + 1;
  state.last_cut_number = state.relocation_count << kRelocationShift;
  state.min_checkpoint_number = std::max(state.min_checkpoint_number, adoption.home.min_checkpoint_number);
  state.is_relocation_due = false;
  host_.adopt_program(program, adoption.manifest, adoption.inputs);
  services_.platform.reach_fault_point("relocation.finished");
}

}  // namespace neap
