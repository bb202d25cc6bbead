// The part of CatalogShard that gains and loses programs by relocation, and tells sites which stored objects to keep.
#include "catalog/catalog_shard.h"
#include "membership/program_homes.h"

namespace neap {
namespace {

/// Without a quorum, repeated requests would accumulate. The gateway repeats one whose reply is dropped.
constexpr size_t kMaxUnconfirmedReplyCount = 4096;

}  // namespace

AdoptionHost::Presence CatalogShard::get_presence(const ProgramUid& program) const {
  if (const auto found = programs_.find(program); found != programs_.end()) {
    return found->second.get_checkpointer().needs_relocation() ? Presence::kNeedsRelocation : Presence::kPresent;
  }
  return has_program_ended(program) ? Presence::kRemoved : Presence::kUnknown;
}

ProgramManifest CatalogShard::make_manifest(const ProgramUid& program) const {
  const ProgramCoordinator& coordinator = programs_.at(program);
  return coordinator.make_manifest(coordinator.get_checkpointer().get_state());
}

void CatalogShard::adopt_program(const ProgramUid& program, const ProgramManifest& manifest,
                                 std::span<const StoredInput> inputs) {
  drop_program(program);
  archiver_.restore_inputs(inputs);
  programs_.try_emplace(program, context_, manifest.record, manifest.state, RecordMap())
      .first->second.resume_relocated_program(manifest);
  output_repairer_.schedule_scan();
}

bool CatalogShard::is_record_absent(const ProgramUid& program) const {
  const std::optional<ProgramHome> home = find_program_home(context_.membership.get_view(), program);
  return ((home && home->is_running) || restorer_.is_pending()) && get_presence(program) == Presence::kUnknown;
}

void CatalogShard::drop_program(const ProgramUid& program) {
  if (const auto entry = programs_.extract(program)) {
    entry.mapped().erase_records();
    history_.forget_program(program);
  }
}

void CatalogShard::handle_relocations() {
  restorer_.handle_view_change();
  adopter_.handle_view_change();
  for (const auto& [program, home] : *context_.membership.get_view().program_homes) {
    if (home.relocation_count > 0 && programs_.contains(program) &&
        programs_.at(program).get_checkpointer().get_state().relocation_count < home.relocation_count) {
      drop_program(program);
    }
  }
}

void CatalogShard::handle_relocation_end(ShardId sender, const RelocationEnd& end) {
  if (end.is_answer) {
    return adopter_.handle_answer(sender, end);
  }
  if (programs_.contains(end.program) &&
      programs_.at(end.program).get_checkpointer().get_state().relocation_count < end.relocation_count) {
    drop_program(end.program);
  }
  context_.shard.send_message(sender, encode_shard_message(RelocationEnd{end.program, end.relocation_count, true}));
}

void CatalogShard::check_orphans() {
  const View& view = context_.membership.get_view();
  if (view.recovery.reset_view_number == 0) {
    return;
  }
  std::set<ProgramUid> programs = get_shared_items().get_reclaimer().list_input_programs();
  programs.merge(bodies_.list_holders(catalog::BodyHolderKind::kProgram));
  for (const ProgramUid& program : programs) {
    context_.shard.send_message(get_home_shard(view, program), encode_shard_message(InputsCheck{program}));
  }
  send_uploads_check({context_.shard.get_id(), names_.list_chunk_uploads()});
}

void CatalogShard::send_uploads_check(UploadsCheck check) {
  if (!check.upload_ids.empty()) {
    context_.shard.send_message(context_.shard.get_id() % kCatalogShardCount + 1,
                                encode_shard_message(std::move(check)));
  }
}

// An upload is opened before its first chunk is put, so one that is neither open nor has a manifest never will.
void CatalogShard::handle_uploads_check(UploadsCheck check) {
  names_.erase_live_uploads(check.upload_ids);
  if (check.origin != context_.shard.get_id()) {
    return send_uploads_check(std::move(check));
  }
  for (const Uid& upload_id : check.upload_ids) {
    names_.erase_chunks(upload_id);
  }
}

void CatalogShard::handle_inputs_check(ShardId sender, const InputsCheck& check) {
  if (check.is_answer) {
    get_shared_items().get_reclaimer().forget_program(check.program);
    bodies_.release_pins(check.program);
  } else if (programs_.contains(check.program) ? programs_.at(check.program).has_ended()
                                               : !is_record_absent(check.program)) {
    context_.shard.send_message(sender, encode_shard_message(InputsCheck{check.program, true}));
  }
}

bool CatalogShard::awaits_result_copies() const {
  const auto awaits_copy = [](const auto& entry) {
    return entry.second.has_ended() && entry.second.get_checkpointer().awaits_result_copy();
  };
  return std::ranges::any_of(programs_, awaits_copy) || output_repairer_.awaits_copies();
}

void CatalogShard::check_result_copies() {
  const ShardConfig& config = context_.membership.get_view().shards.at(context_.shard.get_id());
  const std::set<SiteId> sites{config.primary.site, config.backup.site, config.target_primary, config.target_backup};
  // A new replica may be the holder of a copy. Other changes can wait, since a holder may be absent only briefly.
  const bool has_new_site = !std::ranges::includes(std::exchange(replica_sites_, sites), sites);
  schedule_result_repair(has_new_site ? Duration() : CheckpointIntervals(*context_.platform.limits).tick_interval);
}

void CatalogShard::schedule_result_repair(Duration delay) {
  const TimePoint time = context_.platform.loop.get_time() + delay;
  if (!result_repair_timer_.is_pending() || time < result_repair_time_) {
    result_repair_time_ = time;
    result_repair_timer_.start(delay, [this] {
      if (programs_.contains(repaired_result_) &&
          programs_.at(repaired_result_).get_checkpointer().is_storing_result()) {
        return schedule_result_repair(CheckpointIntervals(*context_.platform.limits).tick_interval);
      }
      repair_results({});
    });
  }
}

void CatalogShard::repair_results(const ProgramUid& previous_program) {
  for (auto entry = programs_.upper_bound(previous_program); entry != programs_.end(); ++entry) {
    ProgramCheckpointer& checkpointer = entry->second.get_checkpointer();
    if (entry->second.has_ended() && checkpointer.lacks_result_copy() && !checkpointer.is_storing_result()) {
      repaired_result_ = entry->first;
      checkpointer.store_result(true, [this] { repair_results(ProgramUid(repaired_result_)); });
      break;
    }
  }
  // A copy may fail, or end with the removal of its program.
  schedule_result_repair(CheckpointIntervals(*context_.platform.limits).base_loss);
}

Responder CatalogShard::confirm_homes(std::vector<ProgramUid> programs, Responder responder) {
  return [this, programs = std::move(programs), responder = std::move(responder)](catalog::Reply reply) mutable {
    std::erase_if(programs, [this](const ProgramUid& program) {
      const auto found = programs_.find(program);
      if (found == programs_.end()) {
        return !is_record_absent(program);
      }
      return found->second.has_ended() || (!find_program_home(context_.membership.get_view(), program) &&
                                           !found->second.get_checkpointer().is_registering());
    });
    if (programs.empty()) {
      return responder(std::move(reply));
    }
    if (unconfirmed_replies_->size() >= kMaxUnconfirmedReplyCount) {
      return;
    }
    unconfirmed_replies_->emplace_back(
        [this, programs = std::move(programs), reply = std::move(reply), responder = std::move(responder)]() mutable {
          if (std::ranges::all_of(programs, [this](const ProgramUid& program) {
                return programs_.contains(program) ||
                       (is_record_absent(program) &&
                        get_home_shard(context_.membership.get_view(), program) == context_.shard.get_id());
              })) {
            responder(std::move(reply));
          }
        });
    confirm_replies();
  };
}

void CatalogShard::confirm_replies() {
  if (confirming_reply_count_ > 0 || unconfirmed_replies_->empty()) {
    return;
  }
  confirming_reply_count_ = unconfirmed_replies_->size();
  context_.membership.synchronize_view([this, weak_replies = std::weak_ptr(unconfirmed_replies_)] {
    if (const auto replies = weak_replies.lock()) {
      for (; confirming_reply_count_ > 0; --confirming_reply_count_) {
        replies->front()();
        replies->pop_front();
      }
      confirm_replies();
    }
  });
}

void CatalogShard::answer_retention_query(SiteId holder, const ProgramUid& program, const std::set<BlockId>& roots) {
  if (is_record_absent(program)) {
    return;
  }
  checkpoint::RetentionReply reply;
  if (const auto found = programs_.find(program); found != programs_.end()) {
    reply = found->second.get_checkpointer().retain_objects(holder, roots);
    output_repairer_.retain_blocks(program, holder, roots, reply);
  }
  context_.shard.call_when_saved(
      [this, holder, program, reply] { context_.checkpoint_store->send_retention(holder, program, reply); });
}

}  // namespace neap
