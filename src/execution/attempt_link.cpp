#include "execution/attempt_link.h"

#include "base/codec.h"
#include "base/injected_defect.h"
#include "execution/lineage/confirmation_window.h"
#include "execution/output_spool.h"
#include "membership/program_homes.h"
#include "parameters/execution.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr char kCountsKeyByte = 'c';
constexpr Duration kMinPassiveDelay = 200us;
constexpr Duration kFinalReportDelay = 1ms;
constexpr int kProgressAgeDivisor = 8;
/// Bounds what passive_delay_per_site adds to the run time of a short program.
constexpr int kBarrierAgeDivisor = 8;

}  // namespace

AttemptLink::AttemptLink(Platform& platform, const Membership& membership, Shard& shard, const AttemptId& id,
                         std::string key, const RecordMap& records, Inspector inspector)
    : platform_(platform),
      membership_(membership),
      shard_(shard),
      id_(id),
      state_key_(std::move(key)),
      counts_key_(state_key_ + kCountsKeyByte),
      inspector_(std::move(inspector)),
      start_time_(loop_.get_time()),
      passive_timer_(loop_),
      progress_timer_(loop_) {
  if (const auto record = records.find(state_key_); record != records.end()) {
    state_ = decode<State>(record->second);
    counts_ = decode<Counts>(records.at(counts_key_));
    share_sample_ns_ = counts_.totals.run_time_ns;
    site_filter_hash_ = get_site_filter().compute_hash();
  } else {
    *state_.is_restartable = true;
  }
}

std::vector<Mutation> AttemptLink::make_resumed_records(const std::string& key, const AttemptInfo& info,
                                                        const std::optional<SiteFilter>& site_filter,
                                                        const CheckpointContext& context, uint64_t message_count) {
  State state{info};
  *state.site_filter = site_filter;
  *state.checkpoint_context = context;
  return {{Mutation::Kind::kPut, key, encode(state)},
          {Mutation::Kind::kPut, key + kCountsKeyByte, encode(Counts{message_count})}};
}

AttemptInfo AttemptLink::decode_info(const Message& state_record) { return decode<State>(state_record).info; }

void AttemptLink::record_cut(CutId cut) {
  state_.checkpoint_context->last_cut = cut;
  state_.peers.clear();
  is_state_changed_ = are_counts_changed_ = is_exposed_ = true;
}

std::string AttemptLink::get_microthread_name(uint32_t microthread) const {
  return neap::get_microthread_name(state_.info.microthread_names, microthread);
}

const SiteFilter& AttemptLink::get_site_filter() const {
  static const SiteFilter kAllSites;
  return *state_.site_filter ? **state_.site_filter : kAllSites;
}

void AttemptLink::set_site_filter(std::optional<SiteFilter> filter) {
  *state_.site_filter = std::move(filter);
  site_filter_hash_ = get_site_filter().compute_hash();
  is_state_changed_ = true;
}

bool AttemptLink::may_run_in(ShardId shard) const {
  const View& view = membership_.get_view();
  const auto config = view.shards.find(shard);
  return config != view.shards.end() && is_working_shard(view, config->second, get_site_filter());
}

TaskDescription AttemptLink::describe_task(TaskInputs inputs) const {
  std::string name = get_microthread_name(inputs.task.microthread);
  return {std::move(inputs), std::move(name), state_.info.module_digest, get_site_filter(), state_.peers};
}

Urgency AttemptLink::get_urgency() const {
  const bool has_deadline = state_.info.deadline_unix_ms != 0 && !get_share_group().is_superseded;
  return {has_deadline ? state_.info.deadline_unix_ms : INT64_MAX, state_.info.core_share, id_.program.low};
}

void AttemptLink::send_to_peer(ShardId receiver, AttemptMessage message) {
  AttemptEnvelope envelope{id_, std::nullopt, std::move(message)};
  const bool is_new_peer = state_.peers.insert(receiver).second;
  // The names come with the entry task's commit, which may itself need other shards.
  const bool has_names = !state_.info.microthread_names.empty();
  if ((has_names && peers_without_names_.erase(receiver) > 0) || is_new_peer) {
    envelope.info = state_.info;
    envelope.site_filter = state_.site_filter;
    envelope.entry_site = state_.entry_site;
  }
  if (!has_names) {
    peers_without_names_.insert(receiver);
  }
  if (is_new_peer) {
    if (get_last_cut().number > 0) {
      *envelope.checkpoint_context = *state_.checkpoint_context;
    }
    state_.unreported_peers.push_back(receiver);
    is_state_changed_ = true;
  }
  send_message(receiver, std::move(envelope));
  ++counts_.sent_count;
  is_exposed_ = true;
  mark_counts_changed();
}

void AttemptLink::count_received(const AttemptEnvelope& envelope) {
  if (envelope.info && state_.info.microthread_names.empty()) {
    state_.info = *envelope.info;
    state_.entry_site = envelope.entry_site;
    set_site_filter(*envelope.site_filter);
    if (const std::optional<CheckpointContext>& context = *envelope.checkpoint_context) {
      state_.checkpoint_context->successors = context->successors;
    }
    is_state_changed_ = true;
  }
  ++counts_.received_count;
  is_exposed_ = true;
  mark_counts_changed();
}

void AttemptLink::add_to_balance(uint64_t checksum) {
  counts_.totals.balance += checksum;
  mark_counts_changed();
}

void AttemptLink::send_name_registration(std::string name) {
  const ShardId catalog_shard = make_named_item_id(name).directory_shard;
  send_message(catalog_shard, NameRegistration{id_, std::move(name)});
  ++counts_.sent_count;
  mark_counts_changed();
}

void AttemptLink::add_outputs(const Frame& frame, std::span<TaskOutput> outputs) {
  for ([[maybe_unused]] TaskOutput& output : outputs) {
    NEAP_DEFECT_FALSIFIES("wrong_output", output.value);
  }
  output_spool_->add_outputs(frame, outputs);
}

void AttemptLink::record_result(const Frame& frame, TaskResult& result, bool has_read_named_item) {
  if (!std::exchange(has_committed_task_, true)) {
    add_task_site(membership_.get_local_process().site);
  }
  if (!result.microthread_names.empty()) {
    state_.info.microthread_names = std::move(result.microthread_names);
    *state_.entry_site = membership_.get_local_process().site;
    is_state_changed_ = true;
  }
  add_outputs(frame, result.outputs);
  for (std::string& name : result.resolved_names) {
    if (auto& names = state_.info.item_names;
        names.size() < AttemptInfo::kMaxItemNameCount && std::ranges::count(names, name) == 0) {
      names.push_back(name);
      is_state_changed_ = true;
    }
    // A recovery may have emptied the catalog shard since the NameRegistrar cached the name.
    if (state_.info.is_durable) {
      send_name_registration(std::move(name));
    }
  }
  const auto is_named = [](const auto& change) { return change.item.kind == ItemKind::kNamed; };
  if (std::ranges::any_of(result.writes, is_named) || std::ranges::any_of(result.deltas, is_named)) {
    is_state_changed_ |= std::exchange(*state_.is_restartable, false);
  }
  unreported_log_.add_tail(result.log);
  AttemptTotals& totals = counts_.totals;
  totals.task_count += std::max(result.fusion.call_count, 1U);
  totals.run_time_ns += result.run_time_ns;
  totals.completed_units += result.completed_units;
  totals.total_units += result.total_units;
  totals.has_read_named_item |= has_read_named_item;
  mark_counts_changed();
}

std::string AttemptLink::get_item_description(const ItemId& item) const {
  const auto name = std::ranges::find(state_.info.item_names, item, make_named_item_id);
  return name == state_.info.item_names.end() ? describe_item(item) : "named item '" + *name + "'";
}

void AttemptLink::mark_counts_changed() {
  if (!std::exchange(are_counts_changed_, true)) {
    shard_.mark_changed();
  }
  schedule_progress_report();
}

void AttemptLink::schedule_progress_report() {
  if (!progress_timer_.is_pending()) {
    // A new shard reports sooner, unless the attempt is known to have many others.
    const Duration early_interval =
        std::max(get_age(), 2 * parameters::progress_interval_per_site * static_cast<int64_t>(state_.info.core_share));
    const Duration interval =
        std::min(parameters::progress_interval_per_site * std::ssize(membership_.get_view().sites), early_interval);
    progress_timer_.start(
        std::max(interval, std::clamp(get_age() / kProgressAgeDivisor, parameters::min_progress_interval,
                                      parameters::steady_progress_interval)),
        [this] { send_report(0); });
  }
}

void AttemptLink::fail_program(std::string error, const LogTail& task_log) {
  if (!std::exchange(has_failed_, true)) {
    unreported_log_.add_tail(task_log);
    send_to_catalog(AttemptFailure{id_, std::move(error), std::exchange(unreported_log_, {})});
  }
}

bool AttemptLink::is_throttled() {
  return throttle_.is_throttled() || backlog_throttle_.is_paused() ||
         (confirmation_window_ != nullptr && confirmation_window_->is_throttled()) ||
         (output_spool_ != nullptr && output_spool_->is_full());
}

void AttemptLink::schedule_report(bool is_passive, size_t frame_count) {
  if (!is_passive) {
    return passive_timer_.cancel();
  }
  // At a barrier all shards are passive, and the reports of a thousand would stall the coordinator's site.
  const auto compute_barrier_delay = [this] {
    const SiteInfo* site = membership_.get_view().find_site(get_local_site());
    const float site_count = get_peak_core_share() / static_cast<float>(std::max(site ? site->worker_count : 0U, 1U));
    return std::min(parameters::passive_delay_per_site * static_cast<int64_t>(site_count),
                    get_age() / kBarrierAgeDivisor);
  };
  if (const Duration run_time(counts_.totals.run_time_ns); frame_count == 0 && run_time >= final_run_time_) {
    final_run_time_ = 4 * run_time;  // So the number of such reports is logarithmic.
    passive_timer_.start(std::max(kFinalReportDelay, compute_barrier_delay()), [this] { report_if_empty(); });
  } else if (!passive_timer_.is_pending()) {
    const Duration delay = (loop_.get_time() - start_time_) / parameters::passive_delay_divisor;
    passive_timer_.start(
        std::max(std::clamp(delay, kMinPassiveDelay, parameters::max_passive_delay), compute_barrier_delay()),
        [this] { report_if_empty(); });
  }
}

void AttemptLink::report_if_empty() {
  AttemptReport state;
  inspector_(state);
  // The attempt cannot end while a frame waits here, except in a deadlock.
  if (state.frame_count == 0) {
    send_report(0);
  } else {
    schedule_progress_report();
  }
}

void AttemptLink::send_report(uint64_t probe_id) {
  AttemptReport report{.attempt = id_, .probe_id = probe_id};
  inspector_(report);
  report.activity.sent_count = counts_.sent_count;
  report.activity.received_count = counts_.received_count;
  report.core_share = state_.info.core_share;
  const TimePoint now = loop_.get_time();
  const uint64_t run_time_ns = counts_.totals.run_time_ns;
  if (now - share_sample_time_ >= parameters::min_progress_interval / 2) {
    local_core_share_ = static_cast<float>(run_time_ns - std::exchange(share_sample_ns_, run_time_ns)) /
                        static_cast<float>((now - std::exchange(share_sample_time_, now)).count());
  }
  report.local_core_share = report.activity.is_passive ? 0 : local_core_share_;
  report.totals = counts_.totals;
  report.task_sites = state_.task_sites;
  *report.site_filter_hash = site_filter_hash_;
  report.log = std::exchange(unreported_log_, {});
  report.new_peers = std::exchange(state_.unreported_peers, {});
  is_state_changed_ |= !report.new_peers.empty();
  passive_timer_.cancel();
  progress_timer_.cancel();
  send_to_catalog(std::move(report));
}

void AttemptLink::send_to_catalog(const ShardMessage& message) {
  // An active report only carries progress, which may be lost again.
  const auto* report = std::get_if<AttemptReport>(&message);
  is_exposed_ |= report == nullptr || report->activity.is_passive;
  send_message(get_home_shard(membership_.get_view(), id_.program), message);
}

void AttemptLink::send_message(ShardId receiver, const ShardMessage& message) {
  throttle_.send_message(receiver, encode_shard_message(message));
  ++uncollected_message_count_;
}

void AttemptLink::collect_changes(std::vector<Mutation>& mutations) {
  is_exposed_ = false;
  uncollected_message_count_ = 0;
  if (std::exchange(is_state_changed_, false)) {
    mutations.push_back({Mutation::Kind::kPut, state_key_, encode(state_)});
  }
  if (std::exchange(are_counts_changed_, false)) {
    mutations.push_back({Mutation::Kind::kPut, counts_key_, encode(counts_)});
  }
}

}  // namespace neap
