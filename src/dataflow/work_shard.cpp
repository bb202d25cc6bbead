#include "dataflow/work_shard.h"

#include "base/injected_defect.h"
#include "base/overloaded.h"
#include "memory/record_key.h"

namespace neap {
namespace {

constexpr const char* kAttemptKeyPrefix = "a";
constexpr Duration kShortTaskTime = std::chrono::microseconds(100);
/// Other sites wait for the grants and releases of a shard that accumulates (journal/hot-item-rounds.md).
constexpr Duration kMaxAccumulationDelay = std::chrono::milliseconds(2);

}  // namespace

WorkShard::Attempt::Attempt(WorkShard& owner, const AttemptId& id, const RecordMap& records)
    : link(owner.services_.platform, owner.services_.membership, owner.shard_, id,
           make_record_key(kAttemptKeyPrefix, id, AttemptLink::kKeyByte), records,
           [this](AttemptReport& report) { inspect_state(report); }),
      graph(owner.services_, link, make_record_key(kAttemptKeyPrefix, id), records,
            [&owner] { owner.dispatcher_.request_dispatch(); }),
      lineage(owner.services_.platform, owner.shard_, make_record_key(kAttemptKeyPrefix, id), records),
      runner(owner.dispatcher_, link, graph, lineage, owner.get_shared_items(),
             [this] { link.schedule_report(is_passive()); }),
      checkpoint_timer(owner.services_.platform.loop, owner.shard_) {}

bool WorkShard::Attempt::has_short_task_backlog() {
  return graph.get_ready_queue().get_continuation_count() > 0 && !graph.is_coupled() &&
         runner.get_mean_run_time().value_or(kShortTaskTime) < kShortTaskTime;
}

void WorkShard::Attempt::inspect_state(AttemptReport& report) {
  // A passive shard must send nothing more unless it receives something.
  graph.get_items().serve_scheduled_items();
  report.activity.is_passive = is_passive();
  report.frame_count = graph.get_frame_count();
  if (report.probe_id != 0) {
    runner.describe_runs(report.details);
    graph.describe_waiting_frames(report.details);
  }
}

WorkShard::WorkShard(MemoryServices& services, Dispatcher& dispatcher, EngineCounters& counters, Shard& shard,
                     const RecordMap& records)
    : services_(services),
      dispatcher_(dispatcher),
      counters_(counters),
      shard_(shard),
      journal_(shard),
      ended_attempts_(journal_, records),
      shared_items_(services, shard, ended_attempts_, records) {
  for (const auto& [key, value] : select_records(records, kAttemptKeyPrefix)) {
    if (const auto id = read_key_part<AttemptId>(key, 1); !attempts_.contains(id) && !replays_.contains(id)) {
      restore_attempt(id, records);
    }
  }
  update_shared_items();
}

void WorkShard::restore_attempt(const AttemptId& id, const RecordMap& records) {
  const std::string key_prefix = make_record_key(kAttemptKeyPrefix, id);
  ReplayPlan plan(key_prefix, records);
  if (plan.get_remaining_count() == 0) {
    attempts_.try_emplace(id, *this, id, plan.take_records()).first->second.link.send_report(0);
  } else {
    replays_.try_emplace(id, AttemptReplay::Context{services_, dispatcher_, shard_, get_shared_items(), journal_}, id,
                         key_prefix, records, std::move(plan), [this, id] { finish_replay(id); });
  }
}

void WorkShard::finish_replay(AttemptId id) {
  const auto replay = replays_.extract(id);
  Attempt& attempt = attempts_.try_emplace(id, *this, id, replay.mapped().take_records()).first->second;
  attempt.link.send_report(0);
  for (const auto& [sender, message] : replay.mapped().take_held_messages()) {
    handle_message(sender, message);
  }
  services_.platform.reach_fault_point("lineage.replay_finished");
}

bool WorkShard::can_backup_replay(const ShardConfig& config) const {
  const SiteInfo* backup = services_.membership.get_view().find_site(config.backup.site);
  return backup != nullptr ? backup->worker_count > 0 : config.backup.site != kNoSite;
}

uint32_t WorkShard::count_logged_workers(const ShardConfig& config) const {
  return can_backup_replay(config) && config.target_primary != config.backup.site ? dispatcher_.get_worker_count() : 0;
}

void WorkShard::collect_changes(std::vector<Mutation>& mutations) {
  journal_.collect_changes(mutations);
  get_shared_items().collect_changes(mutations);
  // A durable attempt commits together with its named items, and a shard that is about to move takes all its work
  // along.
  const auto& shards = services_.membership.get_view().shards;
  const auto config = shards.find(shard_.get_id());
  const bool may_omit_writes = !services_.platform.trade_offs.ships_each_write &&
                               shard_.get_kind() == ShardKind::kRecomputable && dispatcher_.get_worker_count() > 0 &&
                               config != shards.end();
  const bool may_defer = may_omit_writes && config->second.target_primary == config->second.primary.site;
  const uint32_t logged_worker_count = may_omit_writes ? count_logged_workers(config->second) : 0;
  // A leaver stops its workers before the view shows the move.
  const bool is_moving =
      !is_closing_ && config != shards.end() && can_backup_replay(config->second) &&
      (dispatcher_.get_worker_count() == 0 || config->second.target_primary == config->second.backup.site);
  earliest_batch_time_ = {};
  may_delay_tokens_ = may_defer;
  is_delaying_move_ = false;
  for (auto& [id, attempt] : attempts_) {
    if (may_defer && !attempt.link.is_exposed() && attempt.checkpoint_timer.defer_checkpoint()) {
      continue;
    }
    const size_t first_index = mutations.size();
    attempt.link.collect_changes(mutations);
    attempt.graph.collect_changes(mutations);
    attempt.lineage.collect_changes(mutations, first_index, logged_worker_count, is_moving);
    is_delaying_move_ |= is_moving && attempt.lineage.has_unfinished_checkpoint();
    const auto checkpoint = std::span(mutations).subspan(first_index);
    attempt.checkpoint_timer.record_checkpoint(checkpoint);
    // With a second attempt in the shard, the delay would also hold back the messages of that one.
    if (may_defer && attempts_.size() == 1 && attempt.has_short_task_backlog()) {
      const TimePoint now = services_.platform.loop.get_time();
      const Duration max_delay =
          attempt.runner.get_sharing_cost(now) > Duration() ? kMaxAccumulationDelay : Duration::max();
      earliest_batch_time_ = now + std::min(compute_checkpoint_delay(checkpoint), max_delay);
      services_.platform.reach_fault_point("checkpoint.delayed");
    }
  }
}

Duration WorkShard::get_batch_delay() const {
  const TimePoint now = services_.platform.loop.get_time();
  if (now < earliest_batch_time_) {
    return earliest_batch_time_ - now;
  }
  std::optional<Duration> delay;
  for (const auto& [id, attempt] : attempts_) {
    if (may_delay_tokens_ && attempt.link.get_uncollected_message_count() > 0) {
      delay = std::min(delay.value_or(Duration::max()),
                       attempt.graph.compute_token_delay(attempt.runner.get_mean_run_time().value_or(Duration())));
    }
  }
  if (delay > Duration()) {
    services_.platform.reach_fault_point("token.delayed");
  }
  return delay.value_or(Duration());
}

void WorkShard::handle_message(ShardId sender, const Message& message) {
  ShardMessage decoded = decode_shard_message(message);
  std::visit(Overloaded{[&](AttemptEnvelope& envelope) { handle_envelope(sender, envelope, message); },
                        [&](ItemMessage& content) { get_shared_items().handle_message(sender, std::move(content)); },
                        [&](AttemptProbe& probe) { handle_probe(sender, probe); },
                        [&](AttemptShare& share) {
                          if (const auto found = attempts_.find(share.attempt); found != attempts_.end()) {
                            found->second.link.set_core_share(share.core_share);
                          }
                        },
                        [&](AttemptEnd& end) { end_attempt(end.attempt); },
                        [&](AttemptStop& stop) { stop_attempt(sender, stop.attempt); },
                        [&](ProgramEnd& end) { forget_program(end.program); },
                        [](auto& /*content*/) { fail_assertion("message is for a work shard", __FILE__, __LINE__); }},
             decoded);
}

void WorkShard::handle_envelope(ShardId sender, AttemptEnvelope& envelope, const Message& message) {
  if (const auto replay = replays_.find(envelope.attempt); replay != replays_.end()) {
    replay->second.hold_message(sender, message);
    return;
  }
  auto found = attempts_.find(envelope.attempt);
  if (found == attempts_.end()) {
    if (!envelope.info || ended_attempts_.contains(envelope.attempt)) {
      return;
    }
    found = attempts_.try_emplace(envelope.attempt, *this, envelope.attempt, RecordMap()).first;
    update_shared_items();
  }
  if (const auto* frames = std::get_if<std::vector<ReadyFrame>>(&envelope.message);
      frames != nullptr && sender > kCatalogShardCount) {
    counters_.stolen_frame_count += frames->size();
    services_.platform.reach_fault_point("steal.received");
  }
  Attempt& attempt = found->second;
  attempt.link.count_received(std::move(envelope.info));
  attempt.graph.handle_message(sender, std::move(envelope.message));
  attempt.link.schedule_report(attempt.is_passive());
}

void WorkShard::update_shared_items() { get_shared_items().set_has_programs(!attempts_.empty() || !replays_.empty()); }

void WorkShard::forget_program(const ProgramUid& program) {
  // A participant forgets the program when its attempt ends.
  const auto contains_program = [&program](const auto& attempts) {
    const auto next = attempts.lower_bound({program});
    return next != attempts.end() && next->first.program == program;
  };
  if (!contains_program(attempts_) && !contains_program(replays_)) {
    ended_attempts_.insert({program});
    get_shared_items().forget_program(program);
  }
}

void WorkShard::handle_probe(ShardId sender, const AttemptProbe& probe) {
  if (const auto found = attempts_.find(probe.attempt); found != attempts_.end()) {
    found->second.link.send_report(probe.probe_id);
  } else if (const auto replay = replays_.find(probe.attempt); replay != replays_.end()) {
    replay->second.get_link().send_report(probe.probe_id);
  } else {
    // The first message of the attempt is still on its way here.
    shard_.send_message(sender, encode_shard_message(AttemptReport{probe.attempt, probe.probe_id, {true}}));
  }
}

void WorkShard::stop_attempt(ShardId sender, const AttemptId& id) {
  AttemptStopped stopped{id};
  if (const auto found = attempts_.find(id); found != attempts_.end()) {
    stopped.peers = found->second.link.get_peers();
  }
  end_attempt(id);
  shard_.send_message(sender, encode_shard_message(stopped));
}

void WorkShard::end_attempt(const AttemptId& id) {
  ended_attempts_.insert(id);
  if (attempts_.erase(id) + replays_.erase(id) > 0) {
    if (!NEAP_HAS_DEFECT("leaked_attempt")) {
      journal_.erase_prefix(make_record_key(kAttemptKeyPrefix, id));
    }
    get_shared_items().forget_program(id.program);
    update_shared_items();
    services_.platform.reach_fault_point("attempt.ended");
  }
}

}  // namespace neap
