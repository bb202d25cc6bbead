#include "repetition/retry/retrying_executor.h"

#include <fmt/core.h>

#include "base/assert.h"
#include "catalog/explanation.h"
#include "membership/large_pool.h"
#include "parameters/repetition.h"
#include "task/site_choice_result.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using namespace repetition;

/// In a large pool, this many rounds of offers go to the site's ring neighbours.
constexpr uint32_t kNeighbourRoundCount = 4;
/// After a needless offer, no younger task is offered for kBackoffTime. That bounds the messages of a healthy site.
constexpr Duration kBackoffAge = 250ms;
constexpr Duration kBackoffTime = 1s;
/// Multiplies both in a large pool, whose sites often share their cores, so that run times vary widely.
constexpr int kLargePoolBackoffFactor = 4;
/// A task is not overdue before its inputs could have been sent this many times.
constexpr int kTransferTimeFactor = 6;
constexpr Duration kMinOfferInterval = 250ms;
constexpr uint32_t kMaxDoublingCount = 6;
/// A program that the only site with workers cannot run fails if no other has joined after this time.
constexpr Duration kMaxSiteWaitTime = 10min;
/// The conditions of should_await_server(), relative to the server's expected run time.
constexpr Duration kMinAwaitedTime = 200ms;
constexpr double kAwaitedTimeFactor = 1.1;
constexpr int kMinAwaitingSlowdown = 2;

int get_backoff_factor(const View& view) { return is_large_pool(view) ? kLargePoolBackoffFactor : 1; }

size_t count_input_bytes(const TaskInputs& inputs) {
  size_t byte_count = inputs.task.arguments.size();
  for (const Buffer& slot : inputs.task.slots) {
    byte_count += slot.size();
  }
  for (const FusedFrame& frame : inputs.task.fusion.keyed_frames) {
    for (const std::optional<Buffer>& slot : frame.slots) {
      byte_count += slot ? slot->size() : 0;
    }
  }
  for (const auto* items : {&inputs.task.items, &inputs.task.fusion.items, &inputs.requested_items}) {
    for (const ItemSnapshot& item : *items) {
      byte_count += item.body.size();
    }
  }
  return byte_count;
}

TaskResult make_divergence_failure(const TaskDescription& description) {
  return {.error = description.microthread_name + " is impure: two runs of a task access different items"};
}

}  // namespace

RetryingExecutor::RetryingExecutor(Executor& executor, Membership& membership, RepetitionPlacer& placer,
                                   SiteHealth& health, RunTimeHandler on_overdue_run)
    : ForwardingExecutor(executor),
      membership_(membership),
      placer_(placer),
      health_(health),
      on_overdue_run_(std::move(on_overdue_run)) {
  membership.add_view_handler([this](const ViewChange& /*change*/) {
    may_run_locally_ = may_run_tasks(membership_.get_view(), get_local_site());
  });
}

void RetryingExecutor::set_listener(ExecutorListener* listener) {
  listener_ = listener;
  ForwardingExecutor::set_listener(this);
}

bool RetryingExecutor::has_capacity() const {
  const auto is_remote = [this](const auto& entry) {
    return !entry.second.runs.contains(get_local_site()) && !entry.second.site_wait_time;
  };
  return ForwardingExecutor::has_capacity() &&
         (retries_.empty() || std::cmp_less(std::ranges::count_if(retries_, is_remote),
                                            parameters::max_remote_task_count_per_worker * get_worker_count()));
}

void RetryingExecutor::submit_task(Task task) {
  schedule_poll();
  if (may_run_locally_ && get_worker_count() > 0 && (!is_repetition(task.id) || ForwardingExecutor::has_capacity())) {
    ForwardingExecutor::submit_task(std::move(task));
  } else {
    start_round(add_retry(task.id, /*has_local_run=*/false));  // A repetition cannot move like a frame.
  }
}

void RetryingExecutor::handle_capacity_change() {
  // The workers of the other sites may all have long tasks too.
  for (Retry& retry : std::views::values(retries_)) {
    if (retry.runs.empty() && retry.failures.is_empty() && !retry.deferred_result && !retry.pending_request &&
        may_run_locally_ && get_worker_count() > 0 && ForwardingExecutor::has_capacity()) {
      retry.remote.withdraw_offers();
      retry.runs[get_local_site()] = {};
      ForwardingExecutor::submit_task(retry.description.inputs.task);
    }
  }
  listener_->handle_capacity_change();
}

void RetryingExecutor::resume_task(TaskId task, ItemSnapshot snapshot) {
  schedule_poll();
  if (Retry* retry = find_retry(task)) {
    retry->pending_request.reset();
    const Duration transfer_time = kTransferTimeFactor * platform_.estimate_transfer_time(snapshot.body.size());
    retry->transfer_time += transfer_time;
    retry->round_delay += retry->runs.empty() ? Duration() : transfer_time;
    retry->description.inputs.requested_items.push_back(std::move(snapshot));
    answer_requests(*retry);
  } else {
    ForwardingExecutor::resume_task(task, std::move(snapshot));
  }
}

void RetryingExecutor::cancel_task(TaskId task) {
  if (Retry* retry = find_retry(task)) {
    const bool has_local_run = retry->runs.erase(get_local_site()) > 0;
    erase_retry(*retry);
    if (!has_local_run) {
      return;
    }
  }
  ForwardingExecutor::cancel_task(task);
}

bool RetryingExecutor::take_back_task(TaskId task) {
  Retry* retry = find_retry(task);
  if ((retry != nullptr && !retry->failures.is_empty()) || !listener_->take_back_task(task)) {
    return false;
  }
  if (retry != nullptr) {
    retry->runs.erase(get_local_site());
    erase_retry(*retry);
  }
  return true;
}

bool RetryingExecutor::is_task_queued(TaskId task) const {
  const auto entry = retries_.find(task);
  return entry == retries_.end() || entry->second.runs.contains(get_local_site())
             ? ForwardingExecutor::is_task_queued(task)
             : entry->second.remote.are_runs_queued();
}

std::string RetryingExecutor::explain_task(TaskId task) const {
  const auto entry = retries_.find(task);
  if (entry == retries_.end() || entry->second.runs.contains(get_local_site())) {
    return ForwardingExecutor::explain_task(task);
  }
  const std::map<SiteId, Run>& runs = entry->second.runs;
  if (runs.empty() && entry->second.site_wait_time) {
    return "has failed on the only site with workers, and waits for another to join: " +
           entry->second.failures.make_verdict().error;
  }
  return runs.empty()
             ? "has failed here, and waits for a worker of another site"
             : "has failed here, and is running on " + describe_site(membership_.get_view(), runs.begin()->first);
}

RetryingExecutor::Retry* RetryingExecutor::find_retry(TaskId task) {
  const auto entry = retries_.find(task);
  return entry == retries_.end() ? nullptr : &entry->second;
}

RetryingExecutor::Retry& RetryingExecutor::add_retry(TaskId task, bool has_local_run) {
  const Duration age = ages_.contains(task) ? ages_.at(task) : Duration();
  Retry& retry =
      retries_.try_emplace(task, *this, source_->describe_task(task), platform_.loop.get_time() - age).first->second;
  retry.transfer_time =
      kTransferTimeFactor * platform_.estimate_transfer_time(count_input_bytes(retry.description.inputs));
  if (has_local_run) {
    const size_t answer_count = retry.description.inputs.requested_items.size();
    retry.runs[get_local_site()] = {.age = age, .request_count = answer_count, .answer_count = answer_count};
    retry.round_delay = retry.transfer_time - age;
  }
  schedule_poll();
  return retry;
}

void RetryingExecutor::erase_retry(Retry& retry) {
  while (!retry.runs.empty()) {
    stop_run(retry, retry.runs.begin()->first);
  }
  if (!retry.failures.is_empty() || retry.round_count > 0) {
    capacity_timer_.start({}, [this] { handle_capacity_change(); });
  }
  retries_.erase(retry.get_id());
}

void RetryingExecutor::stop_run(Retry& retry, SiteId site) {
  if (site == get_local_site()) {
    interrupt_task(retry.get_id());
    ForwardingExecutor::cancel_task(retry.get_id());
  } else {
    retry.remote.cancel_run(site);
  }
  retry.runs.erase(site);
}

void RetryingExecutor::schedule_poll() {
  if (!poll_timer_.is_pending()) {
    poll_timer_.start(kPollInterval, [this] { poll_tasks(); });
  }
}

void RetryingExecutor::poll_tasks() {
  for (auto entry = retries_.begin(); entry != retries_.end();) {
    const TaskId task = entry->first;
    poll_retry(entry->second);
    entry = retries_.upper_bound(task);
  }
  std::set<ProgramUid> blocked_programs;
  for (Retry& retry : std::views::values(retries_)) {
    if (retry.site_wait_time) {
      *retry.site_wait_time += kPollInterval;
      blocked_programs.insert(retry.description.inputs.task.program);
    }
  }
  source_->set_blocked_programs(std::move(blocked_programs));
  std::map<TaskId, Duration> ages;
  for (const TaskId task : source_->list_running_tasks()) {
    ages[task] = ages_.contains(task) ? ages_.at(task) + kPollInterval : Duration();
  }
  ages_ = std::move(ages);
  // A throttled site runs some tasks at full speed, and their needless offers would hide its slow ones.
  const bool ignores_backoff = health_.has_wasted_time() && !is_large_pool(membership_.get_view());
  const Duration min_age = platform_.loop.get_time() < backoff_end_time_ && !ignores_backoff
                               ? kBackoffAge * get_backoff_factor(membership_.get_view())
                               : kPollInterval;
  for (const auto& [task, age] : ages_) {
    if (age >= min_age && !retries_.contains(task)) {
      if (Retry& retry = add_retry(task, /*has_local_run=*/true); retry.round_delay <= Duration()) {
        start_round(retry);
      }
    }
  }
  if (!ages_.empty() || !retries_.empty()) {
    schedule_poll();
  }
}

void RetryingExecutor::poll_retry(Retry& retry) {
  for (auto& [site, run] : retry.runs) {
    if (run.request_count == run.answer_count) {
      run.age += kPollInterval;
      run.queue_time +=
          site == get_local_site() && ForwardingExecutor::is_task_queued(retry.get_id()) ? kPollInterval : Duration();
    }
  }
  retry.round_delay -= kPollInterval;
  if (retry.deferred_result) {
    if (!should_await_server(retry, *retry.deferred_result)) {
      deliver_result(retry, *std::move(retry.deferred_result));
    }
  } else if (retry.round_delay <= Duration() && retry.runs.size() < 2 && !retry.pending_request) {
    start_round(retry);
  }
}

std::vector<SiteId> RetryingExecutor::list_candidates(const Retry& retry) const {
  const View& view = membership_.get_view();
  const SiteFilter& filter = retry.description.site_filter;
  if (retry.runs.empty()) {
    return retry.failures.list_next_sites(view, filter, get_local_site());
  }
  // A healthy site makes a needless offer each second, which must not cost a handshake.
  if (is_large_pool(view) && retry.round_count <= kNeighbourRoundCount && retry.failures.is_empty()) {
    return list_ring_neighbours(view, get_local_site(), filter);
  }
  return retry.failures.list_untried_sites(view, filter);
}

void RetryingExecutor::start_round(Retry& retry) {
  const TaskDescription& description = retry.description;
  const Task& task = description.inputs.task;
  const bool has_no_run = retry.runs.empty();
  const Duration age = has_no_run ? Duration() : retry.runs.begin()->second.age;
  retry.round_delay =
      std::min(kMinOfferInterval * (1U << std::min(retry.round_count++, kMaxDoublingCount)), kMaxOfferInterval);
  std::vector<SiteId> sites = list_candidates(retry);
  if (!retry.failures.may_blame_sole_site(membership_.get_view())) {
    retry.site_wait_time.reset();
  } else if (has_no_run && sites.empty() && retry.site_wait_time < kMaxSiteWaitTime) {
    retry.site_wait_time = retry.site_wait_time.value_or(Duration());
    retry.round_delay = kMaxOfferInterval;
    sites = list_working_sites(membership_.get_view());
  }
  if (has_no_run && sites.empty()) {
    deliver_result(retry, retry.failures.make_verdict());
    return;
  }
  std::erase_if(sites, [&](SiteId site) { return site == get_local_site() || retry.runs.contains(site); });
  if (!has_no_run && sites.empty() && retry.divergence_count >= 2) {
    // The remaining run may have read a wrong item, and never end. The listener audits its requests.
    deliver_result(retry, make_divergence_failure(description));
    return;
  }
  sites = choose_servers(retry, std::move(sites));
  retry.remote.send_offers(sites, {has_no_run ? RepetitionPurpose::kRetry : RepetitionPurpose::kSecondRun,
                                   {task.program},
                                   task.microthread,
                                   age.count()});
  if (!sites.empty()) {
    platform_.trace.add_count("retry_offer_count", sites.size());
  }
  if (has_no_run && sites.empty() && get_worker_count() > 0) {
    retry.runs[get_local_site()] = {};
    ForwardingExecutor::submit_task(task);
  }
}

std::vector<SiteId> RetryingExecutor::choose_servers(const Retry& retry, std::vector<SiteId> sites) const {
  const auto& shards = membership_.get_view().shards;
  std::set<SiteId> peers;
  for (const ShardId shard : retry.description.peer_shards) {
    if (const auto config = shards.find(shard); config != shards.end()) {
      peers.insert(config->second.primary.site);
    }
  }
  const Uid seed = derive_uid(retry.description.inputs.task.frame, retry.round_count);
  std::ranges::sort(sites, {}, [&seed](SiteId site) { return (site ^ seed.high) * (seed.low | 1U); });
  if (sites.size() > parameters::retry_offer_count) {
    // The attempt's sites know the microthread's run time, but any other is more likely to be idle.
    std::stable_partition(sites.begin() + 1, sites.end(), [&peers](SiteId site) { return peers.contains(site); });
    sites.resize(parameters::retry_offer_count);
  }
  return sites;
}

void RetryingExecutor::start_run(Retry& retry, SiteId server, Duration expected_time) {
  const TaskInputs& inputs = retry.description.inputs;
  Message message = encode(TaskInputs{inputs.task});
  if (!message.is_intact() || !std::ranges::all_of(inputs.requested_items, &Buffer::is_intact, &ItemSnapshot::body)) {
    deliver_result(retry, {.error = "checksum mismatch in an input of " + retry.description.microthread_name,
                           .error_kind = TaskErrorKind::kDamage});
    return;
  }
  retry.remote.start_run(server,
                         {.purpose = retry.runs.empty() ? RepetitionPurpose::kRetry : RepetitionPurpose::kSecondRun,
                          .attempt = {inputs.task.program},
                          .module_digest = retry.description.module_digest,
                          .inputs = {.rest = std::move(message)}});
  retry.runs[server] = {.expected_time = expected_time};
  platform_.trace.add_count("retry_started_count", 1);
  platform_.reach_fault_point("retry.started");
  retry.remote.withdraw_offers();
}

void RetryingExecutor::handle_access_request(TaskId task, const abi::Access& access) {
  if (Retry* retry = find_retry(task)) {
    handle_request(*retry, get_local_site(), access);
  } else {
    ages_.erase(task);
    listener_->handle_access_request(task, access);
  }
}

void RetryingExecutor::handle_request(Retry& retry, SiteId site, const abi::Access& access) {
  const std::vector<ItemSnapshot>& answers = retry.description.inputs.requested_items;
  const uint64_t index = retry.runs.at(site).request_count++;
  if (index == answers.size() && !retry.pending_request && !retry.deferred_result) {
    retry.pending_request = access;
    retry.remote.withdraw_offers();
    source_->set_request_site(retry.get_id(), site);
    listener_->handle_access_request(retry.get_id(), access);
  } else if (access == (index < answers.size() ? answers[index].access : retry.pending_request)) {
    answer_requests(retry);
  } else {
    stop_run(retry, site);
    ++retry.divergence_count;
    retry.failures.add_failure(site, make_divergence_failure(retry.description));
  }
}

void RetryingExecutor::answer_requests(Retry& retry) {
  const std::vector<ItemSnapshot>& answers = retry.description.inputs.requested_items;
  for (auto& [site, run] : retry.runs) {
    if (run.answer_count < std::min<uint64_t>(run.request_count, answers.size())) {
      const ItemSnapshot& answer = answers[run.answer_count++];
      site == get_local_site() ? ForwardingExecutor::resume_task(retry.get_id(), answer)
                               : retry.remote.answer_request(site, answer);
    }
  }
}

void RetryingExecutor::handle_task_result(TaskResult result) {
  if (!source_->is_retriable(result.id)) {
    return listener_->handle_task_result(std::move(result));
  }
  Retry* retry = find_retry(result.id);
  if (result.error.empty()) {
    health_.record_success(Duration(result.run_time_ns));
  } else if (retry == nullptr) {
    retry = &add_retry(result.id, /*has_local_run=*/true);
  }
  retry != nullptr ? handle_result(*retry, get_local_site(), std::move(result)) : forward_result(std::move(result));
}

void RetryingExecutor::forward_result(TaskResult result) {
  if (on_result_) {
    on_result_(result);
  }
  listener_->handle_task_result(std::move(result));
}

bool RetryingExecutor::should_await_server(const Retry& retry, const TaskResult& local_result) const {
  const Task& task = retry.description.inputs.task;
  return std::ranges::any_of(std::views::values(retry.runs), [&](const Run& run) {
    return run.expected_time >= kMinAwaitedTime && run.age <= kAwaitedTimeFactor * run.expected_time &&
           Duration(local_result.run_time_ns) >= kMinAwaitingSlowdown * run.expected_time &&
           source_->get_peak_run_time(task.program, task.microthread) == Duration();
  });
}

void RetryingExecutor::handle_result(Retry& retry, SiteId site, TaskResult result) {
  const Run run = std::move(retry.runs.extract(site).mapped());
  const auto& [task, answers] = retry.description.inputs;
  if (site != get_local_site() && !retry.runs.empty() && is_declined(result)) {
    result = {.error = "the task avoids this site", .error_kind = TaskErrorKind::kSiteFault};
  }
  // The listener expects no result while it fetches an item, and a transaction commits only what its run has read.
  const bool is_complete = !retry.pending_request && (!result.error.empty() || run.request_count == answers.size());
  // The listener repairs damage, and splits a fused task or a batch to find the call that fails.
  const bool is_for_listener =
      result.error.empty() || result.error_kind == TaskErrorKind::kDamage ||
      (result.error_kind != TaskErrorKind::kSiteFault && (task.is_fused() || !task.followers.empty()));
  const Duration run_time(result.run_time_ns);
  const bool has_succeeded = is_complete && result.error.empty();
  if (retry.deferred_result && !has_succeeded) {
    return deliver_result(retry, *std::move(retry.deferred_result));
  }
  if (retry.deferred_result) {
    result.run_time_ns = retry.deferred_result->run_time_ns;  // As in record_wasted_run().
    on_overdue_run_(task.program, task.microthread, Duration(result.run_time_ns));
  } else if (has_succeeded && site == get_local_site() && should_await_server(retry, result)) {
    retry.deferred_result = std::move(result);
    return platform_.reach_fault_point("retry.result_deferred");
  }
  if (is_complete && is_for_listener) {
    if (site != get_local_site() && result.error.empty()) {
      source_->set_result_site(task.id, site, run_time);
      record_wasted_run(retry, site, result);
    } else if (retry.round_count > 0 && retry.start_time >= backoff_end_time_) {
      // An offer that the backoff has delayed may only have been too late, so it does not extend the backoff.
      backoff_end_time_ = platform_.loop.get_time() + kBackoffTime * get_backoff_factor(membership_.get_view());
    }
    if (result.error.empty() && !retry.local_error.empty() && !retry.runs.contains(get_local_site())) {
      health_.record_failure(retry.start_time, retry.local_run_time, retry.local_error);
    }
    deliver_result(retry, std::move(result));
    return;
  }
  if (result.error.empty()) {
    ++retry.divergence_count;
    result = make_divergence_failure(retry.description);
  }
  if (site == get_local_site()) {
    retry.local_error = result.error;
    retry.local_run_time += run.age;
  }
  const bool is_repeated = !retry.failures.add_failure(site, std::move(result));
  platform_.reach_fault_point("retry.run_failed");
  if (retry.runs.empty() && !retry.pending_request && !is_repeated) {
    start_round(retry);
  }
}

void RetryingExecutor::record_wasted_run(const Retry& retry, SiteId server, TaskResult& result) {
  platform_.trace.add_count("retry_completed_count", 1);
  platform_.reach_fault_point("retry.completed");
  if (const auto local = retry.runs.find(get_local_site()); local != retry.runs.end() && !health_.is_daemon_busy()) {
    const Duration age = local->second.age;
    health_.record_overdue_run(
        retry.start_time, age - local->second.queue_time,
        fmt::format("{} had not ended after {} ms, and took {} ms on {}", retry.description.microthread_name, age / 1ms,
                    Duration(result.run_time_ns) / 1ms, describe_site(membership_.get_view(), server)));
    on_overdue_run_(retry.description.inputs.task.program, retry.description.inputs.task.microthread, age);
    // Placement derives this site's load and speed from the run times of its frames.
    result.run_time_ns = std::max<uint64_t>(result.run_time_ns, age.count());
  }
}

void RetryingExecutor::deliver_result(Retry& retry, TaskResult result) {
  NEAP_ASSERT(!retry.pending_request);
  result.id = retry.get_id();
  erase_retry(retry);
  forward_result(std::move(result));
}

}  // namespace neap
