// The part of ProgramCheckpointer that gives a third site a program with no checkpoint, and every result.
#include <ranges>

#include "catalog/checkpoints/program_checkpointer.h"
#include "catalog/program_output.h"
#include "checkpoint/copy_repair.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

bool has_third_site(const View& view) {
  return std::cmp_greater_equal(
      std::ranges::count(std::views::values(view.sites), SiteState::kActive, &SiteInfo::state),
      StoredObject::kCopyCount);
}

}  // namespace

bool ProgramCheckpointer::is_archive_due() const {
  const View& view = services_.get_view();
  if (!is_enabled_ || state_.is_relocation_due || services_.get_time() < archive_retry_time_) {
    return false;
  }
  if (state_.has_unstored_restart) {
    return true;
  }
  if (state_.get_last_checkpoint_number() > 0) {
    if (is_dormant() && state_.manifest &&
        (checkpoint::needs_repair(view, *state_.manifest) || !list_due_input_shards().empty())) {
      return true;
    }
    // The next checkpoint stores a manifest, unless the only one is that of a finished run, and the other is stalled.
    return std::ranges::none_of(runs_, [](const RunCheckpointer* run) {
      return run->is_attempt_running() || (run->get_state().checkpoint && !run->has_finished());
    });
  }
  if (state_.manifest && !checkpoint::lacks_copies(view, *state_.manifest) && list_due_input_shards().empty()) {
    return false;
  }
  return has_third_site(view);
}

bool ProgramCheckpointer::awaits_archive() const {
  if (!state_.manifest) {
    return round_ || is_archive_due();
  }
  // A round omits the inputs of an unavailable shard.
  return !is_ending_ && state_.archived_shards.size() < kCatalogShardCount && has_third_site(services_.get_view());
}

void ProgramCheckpointer::start_archive_round() {
  round_ =
      std::make_shared<CheckpointRound>(services_, runs_.front()->get_host().get_attempt(), ++state_.last_cut_number);
  save_state();
  for (const ShardId shard : list_due_input_shards()) {
    round_->add_input_shard(shard);
  }
  services_.platform.reach_fault_point("archive.started");
  advance_round();
}

checkpoint::ExtraCopy ProgramCheckpointer::describe_result_copy() const {
  const View& view = services_.get_view();
  const ShardConfig& config = view.shards.at(services_.shard.get_id());
  checkpoint::ExtraCopy copy{{config.primary.site, config.backup.site}, program_.low, true};
  // A copy on a site that is about to become a replica would then add nothing, so it moves ahead of the shard.
  checkpoint::ExtraCopy lasting_copy = copy;
  lasting_copy.other_holders.insert(lasting_copy.other_holders.end(), {config.target_primary, config.target_backup});
  return get_shard_health(view, config).is_moving && checkpoint::select_extra_holder(view, lasting_copy, {}) != kNoSite
             ? lasting_copy
             : copy;
}

bool ProgramCheckpointer::lacks_result_copy() const {
  const bool has_current_copy = state_.has_result && state_.outdated_result_number == 0;
  return services_.store != nullptr && host_.has_started() &&
         checkpoint::lacks_extra_copy(services_.get_view(), describe_result_copy(),
                                      has_current_copy ? state_.manifest->holders : std::vector<SiteId>());
}

void ProgramCheckpointer::invalidate_result_copy() {
  state_.outdated_result_number = state_.last_cut_number;
  save_state();
}

void ProgramCheckpointer::store_result(bool may_pause, Callback on_end) {
  ++state_.last_cut_number;
  save_state();
  result_token_ = std::make_shared<Callback>(std::move(on_end));
  // The outcome and the number must not change in a failover once a site has them.
  services_.shard.call_when_saved([this, may_pause, token = std::weak_ptr(result_token_)] {
    if (token.expired()) {
      return;
    }
    CheckpointState state = state_;
    state.has_result = true;
    result_upload_ = services_.store->store_object(
        program_, encode(host_.make_manifest(state)), {state_.last_cut_number, true}, {},
        {may_pause ? std::function<bool()>(std::false_type()) : nullptr, describe_result_copy()},
        [this](std::optional<StoredObject> manifest) {
          has_result_upload_failed_ = !manifest;
          if (manifest) {
            state_.manifest = std::move(manifest);
            state_.has_result = true;
            if (state_.outdated_result_number < state_.last_cut_number) {
              state_.outdated_result_number = 0;
            }
            save_state();
            services_.platform.reach_fault_point("result.stored");
          }
          result_upload_.reset();
          (*std::exchange(result_token_, nullptr))();
        });
  });
}

bool ProgramCheckpointer::close_program() {
  if (!std::exchange(is_ending_, true)) {
    tick_timer_.cancel();
    input_repair_.reset();
    former_holders_ = list_holders();
    end_round();
    if (state_.end_unix_ms == 0) {
      state_.end_unix_ms = services_.platform.loop.get_unix_time_ms();
    }
    is_closing_ = state_.has_result || !lacks_result_copy();
    if (!is_closing_) {
      const auto end_wait = [this] {
        tick_timer_.cancel();
        is_closing_ = true;
        host_.handle_view_change();
      };
      tick_timer_.start(services_.get_intervals().max_result_delay, end_wait);
      store_result(false, end_wait);
    }
  }
  return is_closing_ && update_home(false);
}

void ProgramCheckpointer::end_program() {
  for (RunCheckpointState& run : state_.runs) {
    run = {.status = run.status, .first_attempt_number = run.first_attempt_number};
  }
  if (!state_.has_result) {
    state_.manifest.reset();
  }
  state_.inputs.clear();
  state_.archived_shards.clear();
  state_.is_relocation_due = state_.has_unstored_restart = false;
  save_state();
  // A later result has a greater number, and so outlasts a late message.
  checkpoint::RetentionReply retention{.min_open_number = get_min_open_number()};
  if (state_.manifest) {
    retention.retained_objects[state_.manifest->root] = state_.manifest->holders;
  }
  if (!former_holders_.empty()) {
    services_.shard.call_when_saved(
        [store = services_.store, program = program_, holders = former_holders_, retention] {
          for (const SiteId holder : holders) {
            store->send_retention(holder, program, retention);
          }
        });
  }
}

}  // namespace neap
