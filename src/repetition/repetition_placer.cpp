#include "repetition/repetition_placer.h"

#include "base/assert.h"
#include "base/overloaded.h"
#include "membership/working_sites.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using namespace repetition;

constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kMinHeartbeatTimeout = 10s;
/// Multiplies both for a kRequiredAudit. A busy site holds many for a long time, and nothing waits for them.
constexpr int kUnawaitedTimeFactor = 8;
/// A message may get only this fraction of a link.
constexpr int kTransferTimeFactor = 6;
/// The link may be slower than its estimate, and a timeout would send the inputs again.
constexpr int kLargeAuditTimeFactor = 16;
constexpr uint32_t kMaxDoublingCount = 6;
/// A sample may wait for its inputs during two generations of a lineage log.
constexpr Duration kSampleInputTimeout = 20s;

}  // namespace

RepetitionPlacer::RepetitionPlacer(Platform& platform, Membership& membership, Messenger& messenger,
                                   AuditCounters& counters)
    : platform_(platform), membership_(membership), messenger_(messenger), counters_(counters) {
  membership.add_view_handler(
      [this](const ViewChange& /*change*/) { visit_repetitions(&RemoteRepetition::handle_view_change); });
}

SiteId RepetitionPlacer::find_working_backup(ShardId shard) const {
  const View& view = get_view();
  const auto config = view.shards.find(shard);
  const SiteId backup = config == view.shards.end() ? kNoSite : config->second.backup.site;
  return backup != get_local_site() && is_working_site(view, backup) ? backup : kNoSite;
}

SiteId RepetitionPlacer::find_next_working_site(SiteId previous_site, const std::set<SiteId>& excluded_sites) const {
  const View& view = get_view();
  auto site = view.sites.upper_bound(previous_site);
  for (size_t step = 0; step < view.sites.size(); ++step, ++site) {
    site = site == view.sites.end() ? view.sites.begin() : site;
    if (!excluded_sites.contains(site->first) && is_working_site(view, site->first)) {
      return site->first;
    }
  }
  return kNoSite;
}

uint64_t RepetitionPlacer::allocate_id() {
  return derive_uid({get_local_site(), membership_.get_local_process().incarnation}, ++id_count_).low | 1U;
}

void RepetitionPlacer::send_sample(SiteId server, Start start) {
  NEAP_ASSERT(start.purpose == RepetitionPurpose::kSample && server != get_local_site());
  start.timeout_ns = kSampleInputTimeout.count();
  const uint64_t id = allocate_id();
  Channel{messenger_, server, id, id, /*is_server=*/false, &counters_}.send_start(std::move(start));
}

void RepetitionPlacer::handle_message(SiteId server, Envelope envelope) {
  if (const auto found = repetitions_.find(envelope.request_id); found != repetitions_.end()) {
    found->second->handle_message(server, std::move(envelope));
  }
}

void RepetitionPlacer::visit_repetitions(void (RemoteRepetition::*visitor)()) {
  for (auto entry = repetitions_.begin(); entry != repetitions_.end();) {
    const uint64_t id = entry->first;
    (entry->second->*visitor)();
    entry = repetitions_.upper_bound(id);
  }
}

void RepetitionPlacer::schedule_heartbeats() {
  if (!heartbeat_timer_.is_pending()) {
    heartbeat_timer_.start(kHeartbeatInterval, [this] { visit_repetitions(&RemoteRepetition::check_heartbeats); });
  }
}

RemoteRepetition::RemoteRepetition(RepetitionPlacer& placer, Listener& listener, bool is_audit)
    : placer_(placer), listener_(listener), is_audit_(is_audit) {
  placer_.repetitions_[id_] = this;
}

RemoteRepetition::~RemoteRepetition() {
  withdraw_offers();
  while (!runs_.empty()) {
    cancel_run(runs_.begin()->first);
  }
  placer_.repetitions_.erase(id_);
}

Channel RemoteRepetition::get_channel(SiteId server) const {
  const auto run = runs_.find(server);
  return {placer_.messenger_,
          server,
          id_,
          run == runs_.end() ? 0 : run->second.id,
          /*is_server=*/false,
          is_audit_ ? &placer_.counters_ : nullptr};
}

void RemoteRepetition::send_offers(std::vector<SiteId> servers, Offer offer) {
  for (const SiteId server : std::exchange(offered_sites_, std::move(servers))) {
    if (std::ranges::count(offered_sites_, server) == 0) {
      get_channel(server).send_content(Cancellation{});
    }
  }
  for (const SiteId server : offered_sites_) {
    NEAP_ASSERT(!runs_.contains(server));
    offer.is_first_choice = server == offered_sites_.front();
    get_channel(server).send_content(offer);
  }
}

void RemoteRepetition::start_run(SiteId server, Start start) {
  NEAP_ASSERT(is_audit(start.purpose) == is_audit_ && start.terms.has_value() == is_audit_);
  std::erase(offered_sites_, server);
  const int time_factor = start.purpose == RepetitionPurpose::kRequiredAudit ? kUnawaitedTimeFactor : 1;
  const size_t input_bytes = start.inputs.rest.get_byte_count();
  const bool is_large_audit = is_audit_ && input_bytes > placer_.platform_.limits->max_queued_bytes;
  const Duration transfer_time =
      placer_.platform_.estimate_transfer_time(input_bytes) * (is_large_audit ? kLargeAuditTimeFactor : 1);
  Run& run = runs_[server] = {.id = placer_.allocate_id(),
                              .timeout = (time_factor * kMinHeartbeatTimeout + kTransferTimeFactor * transfer_time) *
                                         (1U << std::min(timeout_count_, kMaxDoublingCount)),
                              .heartbeat_interval = time_factor * kHeartbeatInterval};
  start.timeout_ns = run.timeout.count();
  const Channel channel = get_channel(server);
  Callback send_start = [this, &run, channel, start = std::move(start)]() mutable {
    run.is_sent = true;
    start.purpose = is_awaited_ ? RepetitionPurpose::kAwaitedAudit : start.purpose;
    channel.send_start(std::move(start));
  };
  if (is_large_audit) {
    run.pending_start = placer_.messenger_.schedule_transfer(
        {TransferDirection::kOutgoing, TransferClass::kPausableCopy, server, input_bytes}, std::move(send_start));
  } else if (is_audit_) {
    run.pending_start = placer_.messenger_.await_send_capacity(server, channel.get_priority(), std::move(send_start));
  } else {
    send_start();
  }
  placer_.schedule_heartbeats();
}

void RemoteRepetition::answer_request(SiteId server, ItemSnapshot answer) {
  Run& run = runs_.at(server);
  NEAP_ASSERT(run.answer_count < run.request_count);
  ++run.answer_count;
  run.timeout += kTransferTimeFactor * placer_.platform_.estimate_transfer_time(answer.body.size());
  get_channel(server).send_content(std::move(answer));
}

void RemoteRepetition::cancel_run(SiteId server) {
  if (has_run(server)) {
    get_channel(server).send_content(Cancellation{});
    runs_.erase(server);
  }
}

void RemoteRepetition::abandon_run(SiteId server) {
  cancel_run(server);
  listener_.handle_loss(server);
}

void RemoteRepetition::mark_awaited() {
  is_awaited_ = true;
  for (auto& [server, run] : runs_) {
    run.heartbeat_interval = kHeartbeatInterval;
    send_heartbeat(server);
  }
}

bool RemoteRepetition::are_runs_queued() const {
  return std::ranges::all_of(std::views::values(runs_), &Run::is_queued);
}

void RemoteRepetition::send_heartbeat(SiteId server) const {
  if (const Run& run = runs_.at(server); run.is_sent) {
    get_channel(server).send_content(Heartbeat{.sent_count = run.answer_count, .is_awaited = is_awaited_});
  }
}

void RemoteRepetition::check_heartbeats() {
  SiteId lost_server = kNoSite;
  for (auto& [server, run] : runs_) {
    placer_.schedule_heartbeats();
    run.silence += run.is_sent ? kHeartbeatInterval : Duration();
    if (run.silence > run.timeout || !placer_.get_view().is_site_live(server)) {
      lost_server = server;
    } else if (run.silence >= run.heartbeat_interval) {
      send_heartbeat(server);
    }
  }
  // The listener may destroy this object, so further ones wait for the next check.
  if (lost_server != kNoSite) {
    timeout_count_ += placer_.get_view().is_site_live(lost_server) ? 1 : 0;
    abandon_run(lost_server);
  }
}

void RemoteRepetition::handle_view_change() {
  const auto lost =
      std::ranges::find_if(runs_, [this](const auto& entry) { return !placer_.get_view().is_site_live(entry.first); });
  lost != runs_.end() ? abandon_run(lost->first) : listener_.handle_view_change();
}

void RemoteRepetition::handle_message(SiteId server, Envelope envelope) {
  if (envelope.run_id == 0) {
    if (std::ranges::count(offered_sites_, server) == 0) {
      return;
    }
    if (const auto* acceptance = std::get_if<Acceptance>(&envelope.content)) {
      listener_.handle_acceptance(server, Duration(acceptance->run_time_ns));
    } else if (auto* completion = std::get_if<Completion>(&envelope.content); completion != nullptr && is_audit_) {
      listener_.handle_completion(server, std::move(completion->digests), std::nullopt);
    }
    return;
  }
  const auto entry = runs_.find(server);
  if (entry == runs_.end() || entry->second.id != envelope.run_id) {
    return;
  }
  Run& run = entry->second;
  run.silence = {};
  std::visit(Overloaded{[&](Fragment& fragment) { run.assembler.add_fragment(std::move(fragment)); },
                        [&](ItemRequest& request) {
                          ++run.request_count;
                          listener_.handle_item_request(server, request.access);
                        },
                        [&](Completion& completion) {
                          auto result = completion.result
                                            ? run.assembler.complete_payload(*std::move(completion.result))
                                            : std::nullopt;
                          if (!is_audit_ && !result) {
                            return abandon_run(server);
                          }
                          runs_.erase(entry);
                          listener_.handle_completion(server, std::move(completion.digests), std::move(result));
                        },
                        [&](Heartbeat& heartbeat) {
                          run.is_queued = heartbeat.is_queued;
                          if (heartbeat.sent_count != run.request_count) {
                            abandon_run(server);
                          }
                        },
                        [&](auto& /*cancellation*/) {
                          runs_.erase(entry);
                          listener_.handle_loss(server);
                        }},
             envelope.content);
}

}  // namespace neap
