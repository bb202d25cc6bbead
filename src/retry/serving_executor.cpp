#include "retry/serving_executor.h"

#include "base/overloaded.h"
#include "parameters/repetition.h"

namespace neap::retry {
namespace {

using namespace std::chrono_literals;

/// For an idle worker, if the microthread has never run here.
constexpr Duration kDefaultOverdueTime = 2s;
/// A run that exceeds this multiple of its estimate shows that the task is long, and not that its origin is slow.
constexpr int kPrecedenceFactor = 2;
constexpr Duration kWorkerStartTime = 100ms;
/// Before a run this long, a site must have been idle for a poll interval, since a stolen frame may be on its way.
constexpr Duration kLongRunTime = 25 * kPollInterval;
constexpr Duration kReservationTimeout = 50ms;
constexpr Duration kFragmentTimeout = 1min;
constexpr size_t kMaxOfferCount = 1024;
constexpr size_t kMaxServedTimeCount = 1024;

}  // namespace

ServingExecutor::ServingExecutor(Executor& executor, Platform& platform, Messenger& messenger,
                                 CatalogRequester send_request)
    : ForwardingExecutor(executor),
      platform_(platform),
      messenger_(messenger),
      send_request_(std::move(send_request)) {}

void ServingExecutor::set_listener(ExecutorListener* listener) {
  listener_ = listener;
  ForwardingExecutor::set_listener(this);
}

bool ServingExecutor::open_program(const ProgramUid& program, const Sha256Digest& module_digest) {
  if (!open_counts_.contains(program) && !ForwardingExecutor::open_program(program, module_digest)) {
    return false;
  }
  ++open_counts_[program];
  return true;
}

void ServingExecutor::close_program(const ProgramUid& program) {
  if (--open_counts_.at(program) == 0) {
    open_counts_.erase(program);
    ForwardingExecutor::close_program(program);
  }
}

void ServingExecutor::stop_serving() {
  is_stopped_ = true;
  offers_.clear();
  while (!runs_.empty()) {
    abandon_run(runs_.begin());
  }
}

void ServingExecutor::handle_message(const ProcessId& origin, Envelope envelope) {
  const Key key{origin, envelope.task};
  const Channel channel{messenger_, origin.site, envelope.task, envelope.run_id, /*is_server=*/true};
  const TimePoint now = platform_.loop.get_time();
  Content& content = envelope.content;
  if (const auto* offer = std::get_if<Offer>(&content)) {
    if (!is_stopped_ && offers_.size() < kMaxOfferCount) {
      offers_[key] = {*offer, now};
      accept_offer(!source_->has_ready_frames());
      update_state();
    }
    return;
  }
  offers_.erase(key);
  const bool begins_run = std::holds_alternative<Start>(content) || std::holds_alternative<Fragment>(content);
  if (const auto entry = runs_.find(key);
      begins_run && entry != runs_.end() && entry->second.channel.run_id != envelope.run_id) {
    erase_run(entry);
  }
  if (begins_run && !is_stopped_) {
    runs_.emplace(key, Run{channel, now, kFragmentTimeout});
  }
  if (const auto entry = runs_.find(key); entry != runs_.end() && entry->second.channel.run_id == envelope.run_id) {
    entry->second.heartbeat_time = now;
    handle_run_message(entry, std::move(content));
  } else if (!std::holds_alternative<Cancellation>(content)) {
    channel.send_content(Cancellation{});
  }
  if (key == accepted_key_ && reservation_timer_.is_pending()) {
    end_reservation();
  }
  update_state();
}

void ServingExecutor::handle_run_message(Runs::iterator entry, Content content) {
  Run& run = entry->second;
  std::visit(Overloaded{[&](Fragment& fragment) { run.assembler.add_fragment(std::move(fragment)); },
                        [&](Start& start) { start_run(entry, std::move(start)); },
                        [&](ItemSnapshot& snapshot) {
                          ++run.answer_count == run.request_count ? resume_task(run.task->id, std::move(snapshot))
                                                                  : abandon_run(entry);
                        },
                        [&](Heartbeat& heartbeat) {
                          run.task&& heartbeat.sent_count == run.answer_count
                              ? run.channel.send_content(
                                    Heartbeat{run.request_count, !run.start_time || is_task_queued(run.task->id)})
                              : abandon_run(entry);
                        },
                        [&](auto& /*cancellation*/) {
                          record_served_time(run);
                          erase_run(entry);
                        }},
             content);
}

Duration ServingExecutor::estimate_run_time(const ProgramUid& program, uint32_t microthread) const {
  const auto served = served_times_.find({program, microthread});
  return std::max(source_->get_peak_run_time(program, microthread),
                  served == served_times_.end() ? Duration() : served->second);
}

void ServingExecutor::record_served_time(const Run& run) {
  if (run.start_time && run.request_count == 0) {
    if (served_times_.size() >= kMaxServedTimeCount) {
      served_times_.clear();
    }
    Duration& time = served_times_[{run.task->program, run.task->microthread}];
    time = std::max(time, platform_.loop.get_time() - *run.start_time);
  }
}

bool ServingExecutor::is_due(const StoredOffer& stored, bool is_idle) const {
  const Offer& offer = stored.offer;
  const Duration age = Duration(offer.age_ns) + (platform_.loop.get_time() - stored.arrival_time);
  const Duration run_time = estimate_run_time(offer.program, offer.microthread);
  is_idle &= run_time < kLongRunTime || platform_.loop.get_time() >= last_busy_time_ + kPollInterval;
  return offer.has_no_run || (run_time == Duration() ? is_idle && age >= kDefaultOverdueTime
                                                     : age >= run_time * (is_idle ? parameters::idle_overdue_factor
                                                                                  : parameters::busy_overdue_factor));
}

void ServingExecutor::accept_offer(bool is_idle) {
  if (offers_.empty()) {
    return;
  }
  if (std::exchange(was_busy_, !has_capacity())) {
    last_busy_time_ = platform_.loop.get_time();
  }
  if (was_busy_) {
    return;
  }
  const auto due = std::ranges::find_if(offers_, [&](const auto& entry) { return is_due(entry.second, is_idle); });
  if (due != offers_.end()) {
    const Duration run_time = estimate_run_time(due->second.offer.program, due->second.offer.microthread);
    accepted_key_ = offers_.extract(due).key();
    Channel{messenger_, accepted_key_.first.site, accepted_key_.second, 0, /*is_server=*/true}.send_content(
        Acceptance{run_time.count()});
    reservation_timer_.start(kReservationTimeout, [this] { end_reservation(); });
    platform_.reach_fault_point("retry.accepted");
  }
}

void ServingExecutor::end_reservation() {
  reservation_timer_.cancel();
  handle_capacity_change();
}

void ServingExecutor::start_run(Runs::iterator entry, Start start) {
  Run& run = entry->second;
  const std::optional<Message> message = run.assembler.complete_payload(std::move(start.task));
  if (!message || run.task) {
    abandon_run(entry);
    return;
  }
  run.task = decode<Task>(*message);
  run.task->id = ++last_task_id_;
  run.task->priority = UINT8_MAX;
  run.module_digest = start.module_digest;
  run.is_required = start.is_only_run;
  run.timeout = Duration(start.timeout_ns);
  run.is_open = open_program(run.task->program, run.module_digest);
  run.is_open ? submit_runs() : fetch_module(*run.task);
}

void ServingExecutor::fetch_module(const Task& task) {
  send_request_(catalog::GetModule{task.program}, [this, id = task.id](const catalog::Reply& reply) {
    const auto entry = find_run(id);
    if (entry == runs_.end()) {
      return;
    }
    Run& run = entry->second;
    if (const auto* module = std::get_if<catalog::ItemReply>(&reply); module != nullptr && module->value.is_intact()) {
      add_module(run.module_digest, module->value);
    }
    run.is_open = open_program(run.task->program, run.module_digest);
    run.is_open ? submit_runs() : abandon_run(entry);
  });
}

bool ServingExecutor::has_waiting_run() const {
  return std::ranges::any_of(std::views::values(runs_), [](const Run& run) { return run.is_open && !run.start_time; });
}

void ServingExecutor::submit_runs() {
  for (auto& [key, run] : runs_) {
    if (run.is_open && !run.start_time && ForwardingExecutor::has_capacity()) {
      run.start_time = platform_.loop.get_time();
      submit_task(*run.task);
    }
  }
}

void ServingExecutor::handle_capacity_change() {
  submit_runs();
  accept_offer(/*is_idle=*/false);
  listener_->handle_capacity_change();
  accept_offer(!offers_.empty() && !source_->has_ready_frames());
}

ServingExecutor::Runs::iterator ServingExecutor::find_run(TaskId task) {
  return std::ranges::find_if(runs_,
                              [task](const auto& entry) { return entry.second.task && entry.second.task->id == task; });
}

void ServingExecutor::handle_access_request(TaskId task, const abi::Access& access) {
  if (task < kFirstTaskId) {
    listener_->handle_access_request(task, access);
    return;
  }
  Run& run = find_run(task)->second;
  ++run.request_count;
  run.channel.send_content(ItemRequest{access});
}

void ServingExecutor::handle_task_result(TaskResult result) {
  if (result.id < kFirstTaskId) {
    listener_->handle_task_result(std::move(result));
    return;
  }
  const auto entry = find_run(result.id);
  Run& run = entry->second;
  if (result.error.empty()) {
    record_served_time(run);
  }
  run.has_ended = true;
  result.anchor.steady_time_ns = 0;  // It would hide the slowness of the anchor's site.
  Message message = encode(result);
  if (message.is_intact()) {
    run.channel.send_content(Completion{run.channel.send_fragments(std::move(message))});
    erase_run(entry);
  } else {
    abandon_run(entry);
  }
  update_state();
}

void ServingExecutor::abandon_run(Runs::iterator entry) {
  entry->second.channel.send_content(Cancellation{});
  erase_run(entry);
}

void ServingExecutor::erase_run(Runs::iterator entry) {
  const Run run = std::move(runs_.extract(entry).mapped());
  if (run.start_time) {
    platform_.trace.add_count("retry_served_ns", (platform_.loop.get_time() - *run.start_time).count());
  }
  if (run.start_time && !run.has_ended) {
    interrupt_task(run.task->id);
    cancel_task(run.task->id);
  }
  if (run.is_open) {
    close_program(run.task->program);
  }
}

bool ServingExecutor::has_precedence(const Run& run) const {
  return run.is_required || !run.start_time ||
         platform_.loop.get_time() - *run.start_time <
             kWorkerStartTime + kPrecedenceFactor * estimate_run_time(run.task->program, run.task->microthread);
}

void ServingExecutor::update_state() {
  source_->set_reserved_worker_count(std::ranges::count_if(std::views::values(runs_), [this](const Run& run) {
    return run.start_time && run.request_count == run.answer_count && has_precedence(run);
  }));
  if ((!offers_.empty() || !runs_.empty()) && !poll_timer_.is_pending()) {
    poll_timer_.start(kPollInterval, [this] { poll_runs(); });
  }
}

void ServingExecutor::poll_runs() {
  const TimePoint now = platform_.loop.get_time();
  std::erase_if(offers_, [now](const auto& entry) { return now - entry.second.arrival_time > 2 * kMaxOfferInterval; });
  const bool has_ready_frames = source_->has_ready_frames();
  const bool is_worker_needed =
      has_ready_frames || std::ranges::any_of(std::views::values(offers_),
                                              [](const StoredOffer& stored) { return stored.offer.has_no_run; });
  for (auto next = runs_.begin(); next != runs_.end();) {
    const auto entry = next++;
    if (const Run& run = entry->second;
        now - run.heartbeat_time > run.timeout ||
        (is_worker_needed && !has_precedence(run) && !ForwardingExecutor::has_capacity())) {
      abandon_run(entry);
    }
  }
  submit_runs();
  accept_offer(!has_ready_frames);
  update_state();
}

}  // namespace neap::retry
