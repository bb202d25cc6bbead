#include "execution/work_shard.h"

#include "base/injected_defect.h"
#include "base/overloaded.h"
#include "membership/program_homes.h"
#include "memory/record_key.h"
#include "parameters/batches.h"
#include "parameters/execution.h"

namespace neap {
namespace {

constexpr size_t kMinDilatedBacklogCount = 3;  ///< For each worker.

}  // namespace

WorkShard::WorkShard(MemoryServices& services, TaskDispatcher& dispatcher, EngineCounters& counters,
                     CheckpointStore* checkpoint_store, Shard& shard, const RecordMap& records,
                     const RepeatedLogs& repeated_logs)
    : services_(services),
      dispatcher_(dispatcher),
      counters_(counters),
      checkpoint_store_(checkpoint_store),
      shard_(shard),
      journal_(shard),
      ended_attempts_(journal_, records),
      shared_items_(services, shard, ended_attempts_, records),
      loader_(checkpoint_store, services, shard, journal_, records,
              [this](const AttemptId& id, const RecordMap& loaded_records) -> ShardAttempt& {
                ShardAttempt& attempt = add_attempt(id, loaded_records);
                update_shared_items();
                return attempt;
              }) {
  policy_ = select_batch_policy();
  for (const auto& [key, value] : select_records(records, kAttemptKeyPrefix)) {
    if (const auto id = read_key_part<AttemptId>(key, 1); !attempts_.contains(id)) {
      const auto log = repeated_logs.find(id);
      log != repeated_logs.end() ? add_attempt(id, records, log->second) : add_attempt(id, records);
    }
  }
  update_shared_items();
  handle_view_change();
}

bool WorkShard::has_attempt_ended(const AttemptId& id) const {
  return ended_attempts_.contains(id) ||
         id.number >> kRelocationShift < count_relocations(services_.membership.get_view(), id.program);
}

void WorkShard::handle_view_change() {
  std::vector<AttemptId> ids = loader_.list_attempts();
  std::ranges::copy(std::views::keys(attempts_), std::back_inserter(ids));
  for (const AttemptId& id : ids) {
    if (has_attempt_ended(id)) {
      end_attempt(id);
    }
  }
  update_repair_state();
}

void WorkShard::update_repair_state() {
  const auto can_repeat = [this](const FollowerReport& report) {
    return report.is_copy_complete && is_working_site(services_.membership.get_view(), report.site);
  };
  lag_throttle_.set_repairing(std::ranges::none_of(follower_reports_, can_repeat));
}

void WorkShard::handle_confirmations(std::span<const FollowerReport> reports) {
  if (!std::ranges::equal(reports, follower_reports_, {}, &FollowerReport::site, &FollowerReport::site)) {
    lag_throttle_.set_repairing(true);  // The fastest follower may now be one that is catching up.
  }
  follower_reports_.assign(reports.begin(), reports.end());
  confirmations_.clear();
  for (const FollowerReport& report : reports) {
    confirmations_.push_back(report.confirmation ? decode<ShardConfirmation>(*report.confirmation)
                                                 : ShardConfirmation());
  }
  for (auto& [id, attempt] : attempts_) {
    attempt.handle_confirmations();
  }
  update_repair_state();
}

bool WorkShard::is_value_derived(const std::string& key) const {
  const auto attempt = is_lineage_body_key(key) ? attempts_.find(read_key_part<AttemptId>(key, 1)) : attempts_.end();
  const LineageLog* lineage = attempt != attempts_.end() ? attempt->second.find_lineage() : nullptr;
  return lineage != nullptr && lineage->is_derived_by_followers(read_key_part<BodyId>(key, kAttemptKeyBytes + 1));
}

bool WorkShard::may_borrow_bodies() const {
  return std::ranges::none_of(std::views::keys(attempts_), has_active_backup);
}

ShardAttempt& WorkShard::add_attempt(const AttemptId& id, const RecordMap& records, const RepeatedLog& repeated_log) {
  const ShardAttempt::Context context{services_, dispatcher_,       shard_,        get_shared_items(),
                                      policy_,   checkpoint_store_, lag_throttle_, confirmations_};
  return attempts_.try_emplace(id, context, id, make_attempt_key_prefix(id), records, repeated_log).first->second;
}

ShardAttempt* WorkShard::find_attempt(const AttemptId& id) {
  const auto found = attempts_.find(id);
  return found == attempts_.end() ? nullptr : &found->second;
}

BatchPolicy WorkShard::select_batch_policy() const {
  const View& view = services_.membership.get_view();
  const auto found = view.shards.find(shard_.get_id());
  // A durable attempt commits together with its named items.
  if (found == view.shards.end() || shard_.get_kind() != ShardKind::kRecomputable ||
      services_.platform.trade_offs.ships_each_write || is_closing_) {
    return {};
  }
  const ShardConfig& config = found->second;
  // A leaver stops its workers before the view shows the move.
  const bool has_workers = dispatcher_.get_worker_count() > 0;
  BatchPolicy policy{.may_defer = has_workers && config.target_primary == config.primary.site};
  // A backup with no workers replays on other sites.
  if (config.backup.site != kNoSite) {
    // Until the move can begin, unlogged tasks would only fill the link.
    const bool is_move_due = config.target_primary == config.backup.site && !config.is_backup_incomplete() &&
                             !is_replaying() &&
                             std::ranges::none_of(std::views::values(attempts_), &ShardAttempt::is_storing_urgent_part);
    policy.lineage_mode = dispatcher_.is_evacuating()   ? LineageLog::Mode::kEvacuating
                          : has_workers && !is_move_due ? LineageLog::Mode::kLogging
                                                        : LineageLog::Mode::kMoving;
  }
  return policy;
}

bool WorkShard::should_await_receipts() {
  uint64_t sent_bytes = 0;
  for (const auto& [id, attempt] : attempts_) {
    sent_bytes += attempt.get_sent_bytes();
  }
  if (policy_.lineage_mode != LineageLog::Mode::kMoving) {
    is_move_pending_ = false;
    move_timer_.cancel();
  } else if (!std::exchange(is_move_pending_, true)) {
    move_timer_.start(parameters::max_shard_move_delay, [this] { shard_.mark_changed(); });
  }
  if (sent_bytes < services_.platform.limits->min_staged_packet_bytes) {
    move_timer_.cancel();
  }
  return move_timer_.is_pending();
}

void WorkShard::collect_changes(std::vector<Mutation>& mutations) {
  journal_.collect_changes(mutations);
  loader_.release_staged_changes();
  get_shared_items().collect_changes(mutations);
  shared_items_.record_batch();
  policy_ = select_batch_policy();
  is_awaiting_receipts_ = should_await_receipts();
  if (is_awaiting_receipts_) {
    policy_.lineage_mode = LineageLog::Mode::kEvacuating;
    services_.platform.reach_fault_point("lineage.receipts_awaited");
  }
  earliest_batch_time_ = {};
  last_batch_time_ = services_.platform.loop.get_time();
  for (auto& [id, attempt] : attempts_) {
    const Duration delay = attempt.collect_changes(mutations);
    // With a second attempt in the shard, the delay would also hold back the messages of that one.
    if (policy_.may_defer && attempts_.size() == 1 && delay > Duration()) {
      earliest_batch_time_ = services_.platform.loop.get_time() + delay;
      services_.platform.reach_fault_point("batch.delayed");
    }
  }
}

void WorkShard::handle_batch_cut() {
  for (auto& [id, attempt] : attempts_) {
    if (LineageLog* lineage = attempt.find_lineage()) {
      attempt.get_recorder().finish_batch(*lineage);
    }
  }
}

bool WorkShard::is_replaying() const {
  return std::ranges::any_of(attempts_, [](const auto& entry) { return entry.second.is_replaying(); });
}

bool WorkShard::is_delaying_move() const {
  // The next primary would repeat a replay from its start, or stall the shard until it has caught up.
  return is_awaiting_receipts_ ||
         (dispatcher_.is_evacuating() && !std::ranges::all_of(std::views::keys(attempts_), has_active_backup)) ||
         ((is_replaying() || lag_throttle_.is_catching_up()) && dispatcher_.get_worker_count() > 0) ||
         std::ranges::any_of(std::views::values(attempts_), &ShardAttempt::is_storing_urgent_part) ||
         (policy_.lineage_mode == LineageLog::Mode::kMoving &&
          std::ranges::any_of(attempts_, [](const auto& entry) { return entry.second.has_unfinished_flush(); }));
}

Duration WorkShard::compute_dilation_delay() const {
  const Platform& platform = services_.platform;
  if (platform.time_dilation == 1 || !policy_.may_defer || dispatcher_.get_worker_count() == 0 ||
      shared_items_.has_uncollected_message()) {
    return {};
  }
  size_t backlog_count = 0;
  for (const auto& [id, attempt] : attempts_) {
    backlog_count += attempt.get_coupled_backlog_count();
  }
  const Duration interval =
      platform.dilate_time(parameters::dilated_batch_interval) - parameters::dilated_batch_interval;
  // The backlog is counted again after a part of the interval.
  return backlog_count >= kMinDilatedBacklogCount * dispatcher_.get_worker_count()
             ? std::clamp(last_batch_time_ + interval - platform.loop.get_time(), Duration(), interval / 3)
             : Duration();
}

Duration WorkShard::get_batch_delay() const {
  if (std::ranges::any_of(std::views::values(attempts_), &ShardAttempt::is_cut_due)) {
    return {};
  }
  const TimePoint now = services_.platform.loop.get_time();
  if (now < earliest_batch_time_) {
    return earliest_batch_time_ - now;
  }
  if (const Duration delay = compute_dilation_delay(); delay > Duration()) {
    return delay;
  }
  const bool may_await_joins = !shared_items_.has_uncollected_message();
  std::optional<Duration> delay;
  for (const auto& [id, attempt] : attempts_) {
    if (const auto message_delay = policy_.may_defer ? attempt.compute_message_delay(may_await_joins) : std::nullopt) {
      delay = std::min(delay.value_or(Duration::max()), *message_delay);
    }
  }
  if (delay > Duration()) {
    services_.platform.reach_fault_point("token.delayed");
  }
  return delay.value_or(Duration());
}

bool WorkShard::can_handle_message(const Message& message) {
  const std::optional<AttemptId> id = peek_envelope_attempt(message);
  if (!id) {
    return true;
  }
  loader_.resume_attempt(*id);
  ShardAttempt* attempt = find_attempt(*id);
  if (attempt == nullptr) {
    return !loader_.has_attempt(*id);
  }
  const std::optional<CutId> cut = peek_envelope_cut(message);
  return attempt->can_handle_envelope() && (!cut || attempt->get_recorder().request_cut(*cut));
}

bool WorkShard::should_send_previews(Duration save_time) const {
  return !services_.platform.trade_offs.withholds_unsaved_tokens &&
         std::ranges::any_of(attempts_, [=](const auto& entry) { return entry.second.has_urgent_tokens(save_time); });
}

void WorkShard::handle_preview(const Message& message) {
  const std::optional<AttemptId> id = peek_envelope_attempt(message);
  if (ShardAttempt* attempt = id ? find_attempt(*id) : nullptr; attempt != nullptr && !attempt->is_replaying()) {
    attempt->handle_preview(std::get<AttemptEnvelope>(decode_shard_message(message)).message);
  }
}

std::optional<Message> WorkShard::make_stub(const Message& message) {
  const std::optional<AttemptId> id = peek_envelope_attempt(message);
  ShardAttempt* attempt = id ? find_attempt(*id) : nullptr;
  if (attempt == nullptr) {
    return std::nullopt;
  }
  EnvelopeStub stub{attempt->get_link().get_id(), message};
  if (!attempt->find_lineage()->insert_references(stub.message)) {
    return std::nullopt;
  }
  services_.platform.reach_fault_point("lineage.stub_created");
  return encode(stub);
}

std::optional<Message> WorkShard::restore_message(const Message& stub) {
  auto [id, message] = decode<EnvelopeStub>(stub);
  ShardAttempt* attempt = find_attempt(id);
  if (attempt == nullptr) {
    // The bodies ended with the attempt. The receiver must not handle the later messages without this one.
    services_.platform.reach_fault_point("lineage.stub_outlived_attempt");
    return encode_shard_message(AttemptStop{id});
  }
  const LineageLog* lineage = attempt->find_lineage();
  return lineage == nullptr ? std::nullopt : std::optional(lineage->resolve_references(std::move(message)));
}

void WorkShard::release_stub(const Message& stub) {
  const auto [id, message] = decode<EnvelopeStub>(stub);
  if (ShardAttempt* attempt = find_attempt(id); attempt != nullptr && !attempt->is_replaying()) {
    attempt->find_lineage()->release_references(message);
  }
}

void WorkShard::supply_value(const std::string& key, const Message& value) {
  if (ShardAttempt* attempt = find_attempt(read_key_part<AttemptId>(key, 1))) {
    attempt->supply_body(key, value);
  }
}

std::string WorkShard::get_awaited_prefix() {
  std::pair<float, AttemptId> first;
  for (auto& [id, attempt] : attempts_) {
    if (attempt.has_awaited_bodies()) {
      first = std::max(first, {attempt.get_link().get_peak_core_share(), id});
    }
  }
  return make_attempt_key_prefix(first.second);
}

void WorkShard::handle_message(ShardId sender, const Message& message) {
  ShardMessage decoded = decode_shard_message(message);
  std::visit(Overloaded{[&](AttemptEnvelope& envelope) { handle_envelope(sender, std::move(envelope)); },
                        [&](ItemMessage& content) { get_shared_items().handle_message(sender, std::move(content)); },
                        [&](AttemptProbe& probe) { handle_probe(sender, probe); },
                        [&](AttemptShare& share) {
                          if (ShardAttempt* attempt = find_attempt(share.attempt)) {
                            attempt->get_link().set_core_share(share.core_share);
                          }
                        },
                        [&](AttemptGroup& group) {
                          if (ShardAttempt* attempt = find_attempt(group.attempt)) {
                            attempt->get_link().set_share_group(group.group);
                          }
                        },
                        [&](AttemptFilter& filter) {
                          if (ShardAttempt* attempt = find_attempt(filter.attempt)) {
                            attempt->get_link().set_site_filter(std::move(filter.site_filter));
                            dispatcher_.request_dispatch();
                          }
                        },
                        [&](CutRequest& request) { handle_cut_request(sender, request); },
                        [&](PartLoadRequest& request) {
                          if (!has_attempt_ended(request.attempt)) {
                            loader_.handle_request(request);
                          }
                        },
                        [&](AttemptEnd& end) { end_attempt(end.attempt); },
                        [&](AttemptStop& stop) { stop_attempt(stop.attempt); },
                        [&](ProgramEnd& end) { forget_program(end.program); },
                        [](auto& /*content*/) { fail_assertion("message is for a work shard", __FILE__, __LINE__); }},
             decoded);
}

void WorkShard::handle_envelope(ShardId sender, AttemptEnvelope envelope) {
  ShardAttempt* attempt = find_attempt(envelope.attempt);
  if (attempt == nullptr) {
    if (!envelope.info || has_attempt_ended(envelope.attempt)) {
      return;
    }
    attempt = &add_attempt(envelope.attempt, {});
    attempt->get_recorder().make_empty_cut(envelope.checkpoint_context->value_or(CheckpointContext()).last_cut);
    update_shared_items();
  }
  if (const auto* frames = std::get_if<std::vector<ReadyFrame>>(&envelope.message);
      frames != nullptr && sender > kCatalogShardCount) {
    counters_.stolen_frame_count += frames->size();
    services_.platform.reach_fault_point("steal.received");
  }
  attempt->handle_envelope(sender, std::move(envelope));
}

void WorkShard::handle_cut_request(ShardId sender, const CutRequest& request) {
  const AttemptId& id = request.attempt;
  if (has_attempt_ended(id) || loader_.has_attempt(id)) {
    shard_.send_message(sender, encode_shard_message(PartReport{id, request.cut.number}));
    return;
  }
  if (!attempts_.contains(id)) {
    // The first message of the attempt is still on its way here, and may have to be recorded.
    add_attempt(id, {}).get_recorder().make_empty_cut(request.cut);
    update_shared_items();
  }
  attempts_.at(id).get_recorder().handle_request(request);
}

void WorkShard::update_shared_items() { get_shared_items().get_reclaimer().set_has_programs(!attempts_.empty()); }

void WorkShard::forget_program(const ProgramUid& program) {
  // A participant forgets the program when its attempt ends.
  if (const auto next = attempts_.lower_bound({program}); next == attempts_.end() || next->first.program != program) {
    ended_attempts_.insert({program});
    get_shared_items().get_reclaimer().forget_program(program);
  }
}

void WorkShard::handle_probe(ShardId sender, const AttemptProbe& probe) {
  if (ShardAttempt* attempt = find_attempt(probe.attempt)) {
    attempt->handle_probe(probe);
  } else {
    // Unless the shard is loading its part, the first message of the attempt is still on its way here.
    AttemptReport report{probe.attempt, probe.probe_id, {.is_passive = !loader_.has_attempt(probe.attempt)}};
    *report.halt_state = *probe.is_halting ? HaltState::kAudited : HaltState::kRunning;
    shard_.send_message(sender, encode_shard_message(report));
  }
}

void WorkShard::stop_attempt(const AttemptId& id) {
  AttemptStopped stopped{id};
  if (ShardAttempt* attempt = find_attempt(id)) {
    stopped.peers = attempt->get_link().get_peers();
    *stopped.is_restartable = attempt->get_link().is_restartable();
  } else {
    *stopped.is_restartable = !has_attempt_ended(id);
  }
  end_attempt(id);
  shard_.send_message(get_catalog_shard(id.program), encode_shard_message(stopped));
}

void WorkShard::end_attempt(const AttemptId& id) {
  ended_attempts_.insert(id);
  loader_.cancel_attempt(id);
  if (const ShardAttempt* attempt = find_attempt(id); attempt != nullptr && attempt->is_replaying()) {
    shard_.resume_channels();  // Messages of other programs may wait behind those of this attempt.
  }
  if (attempts_.erase(id) > 0) {
    if (!NEAP_HAS_DEFECT("leaked_attempt")) {
      journal_.erase_prefix(make_attempt_key_prefix(id));
    }
    get_shared_items().get_reclaimer().forget_program(id.program);
    update_shared_items();
    services_.platform.reach_fault_point("attempt.ended");
  }
}

}  // namespace neap
