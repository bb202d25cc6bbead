#include "client/client_session.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "catalog/request_routing.h"

namespace neap {
namespace {

using client_protocol::is_catalog_request_of;
using client_protocol::Request;
using Code = ClientError::Code;

/// Half of the site's limit, which also counts calls whose release is still on its way.
constexpr size_t kMaxOpenCallCount = client_protocol::kMaxOpenCallCount / 2;
constexpr size_t kMaxLongPollCount = kMaxOpenCallCount / 2;
constexpr size_t kMaxOpenBytes = size_t{128} << 20;
/// The site is asked why a call is stalled during this last part of the call's timeout.
constexpr Duration kExplanationPeriod = std::chrono::seconds(1);
constexpr size_t kMaxExplainedCallCount = 64;
/// How long a status request looks for a member before it settles for a site that is not admitted.
constexpr Duration kMemberSearchDuration = std::chrono::milliseconds(500);
constexpr const char* kSupersededReason = "its data is from before a `neap recover`";

bool is_mutation(const Request& request) {
  return std::holds_alternative<client_protocol::LeaveCluster>(request) ||
         is_catalog_request_of<catalog::PutItem, catalog::DeleteItem, catalog::OpenUpload, catalog::CreateProgram,
                               catalog::PutInput, catalog::StartProgram, catalog::CancelProgram, catalog::RemoveProgram,
                               catalog::ReportFailure, catalog::PinBody>(request);
}

/// Returns the name and the id of an item write, or null pointers.
std::pair<const std::string*, catalog::WriteId*> find_write_fields(Request& request) {
  auto* catalog_request = std::get_if<catalog::Request>(&request);
  if (auto* put = std::get_if<catalog::PutItem>(catalog_request)) {
    return {&put->name, &put->write_id};
  }
  if (auto* deletion = std::get_if<catalog::DeleteItem>(catalog_request)) {
    return {&deletion->name, &deletion->write_id};
  }
  if (auto* open = std::get_if<catalog::OpenUpload>(catalog_request)) {
    return {&open->name, &open->write_id};
  }
  return {};
}

/// Returns `request` if it is one that the cluster answers only after a wait, or null.
auto* find_long_poll(auto& request) {
  auto* poll = std::get_if<catalog::GetProgram>(std::get_if<catalog::Request>(&request));
  return poll != nullptr && poll->wait_ms > 0 ? poll : nullptr;
}

}  // namespace

ClientSession::ClientSession(EventLoop& loop, Network& network, const SessionOptions& options)
    : loop_(loop),
      network_(network),
      is_discovery_enabled_(options.is_discovery_enabled),
      cluster_id_(options.cluster_id),
      recovery_memory_(options.recovery_memory),
      selector_(loop, network, options.seed_addresses),
      routes_(loop, network),
      tick_timer_(loop),
      client_id_{loop.generate_random(), loop.generate_random()} {
  network.set_message_handler(Port::kClient, std::bind_front(&ClientSession::handle_message, this));
  network.add_disconnect_handler(std::bind_front(&ClientSession::handle_disconnect, this));
}

void ClientSession::send_request(Request request, Duration timeout, ReplyHandler on_reply) {
  const CallId id = ++last_call_id_;
  PendingCall& call = calls_[id] = {std::move(request), std::move(on_reply), loop_.get_time(), timeout};
  if (auto* catalog_request = std::get_if<catalog::Request>(&call.request)) {
    call.shard = get_request_shard(*catalog_request);
    std::visit(
        [this](auto& fields) {
          if constexpr (requires { fields.client_unix_ms; }) {
            fields.client_unix_ms = loop_.get_unix_time_ms();
          }
        },
        *catalog_request);
  }
  queued_calls_.insert(id);
  if (!tick_timer_.is_pending()) {
    tick_timer_.start(SiteSelector::kTickInterval, [this] { handle_tick(); });
  }
  if (calls_.size() == 1) {
    selector_.prepare_for_call();
  }
  send_queued_calls();
}

void ClientSession::fail_calls(Code code, const std::string& reason) {
  // Reply handlers may add calls, which are not affected.
  const CallId last_id = last_call_id_;
  while (!calls_.empty() && calls_.begin()->first <= last_id) {
    fail_call(calls_.begin()->first, code, reason);
  }
}

void ClientSession::handle_message(const Address& sender, const Message& message) {
  std::visit(Overloaded{[&](const client_protocol::Pong& pong) { handle_pong(sender, pong); },
                        [&](const client_protocol::Refusal& refusal) { handle_refusal(sender, refusal); },
                        [&](client_protocol::Answer&& answer) {
                          if (message.get_byte_count() >= client_protocol::kLargeAnswerBytes) {
                            send_release(sender, answer.id);
                          }
                          if (calls_.contains(answer.id) && is_discovery_enabled_ && !answer.route.address.empty()) {
                            routes_.record_route(answer.route, message.get_byte_count());
                          }
                          handle_answer(sender, std::move(answer));
                        }},
             client_protocol::decode_site_message(message));
}

std::string ClientSession::check_history(const client_protocol::Pong& pong) {
  if (!pong.cluster_id) {
    return {};
  }
  cluster_id_ = cluster_id_.value_or(*pong.cluster_id);
  if (pong.cluster_id != cluster_id_) {
    return "it belongs to another cluster, " + format_uid(*pong.cluster_id);
  }
  if (!recovery_count_) {
    recovery_count_ = recovery_memory_ ? recovery_memory_->load_count(*cluster_id_) : 0;
  }
  if (pong.recovery_count > *recovery_count_) {
    recovery_count_ = pong.recovery_count;
    if (recovery_memory_) {
      recovery_memory_->save_count(*cluster_id_, pong.recovery_count);
    }
  }
  if (pong.recovery_count == *recovery_count_) {
    return {};
  }
  return recovery_memory_ ? fmt::format("{}; if a backup from before it was restored, remove {}", kSupersededReason,
                                        recovery_memory_->describe_location(*cluster_id_))
                          : kSupersededReason;
}

void ClientSession::ignore_site(const Address& site, const std::string& reason) {
  routes_.avoid_site(site);
  requeue_open_calls(site, true);
  selector_.handle_disconnect(site, DisconnectReason::kReset, reason);
}

void ClientSession::handle_pong(const Address& sender, const client_protocol::Pong& pong) {
  if (const std::string reason = check_history(pong); !reason.empty()) {
    ignore_site(sender, reason);
    selector_.reconnect_while_idle();
    send_queued_calls();
    return;
  }
  const Address previous_site = selector_.get_selected_address();
  selector_.handle_pong(sender, pong);
  if (is_discovery_enabled_) {
    selector_.add_members(pong.member_addresses);
  }
  for (const auto& [id, reason] : pong.stall_reasons) {
    if (const auto call = calls_.find(id); call != calls_.end()) {
      call->second.stall_reason =
          reason.empty() || pong.reason.empty() ? reason : fmt::format("{}; site {} {}", reason, sender, pong.reason);
    }
  }
  if (selector_.get_selected_address() != previous_site && !previous_site.empty()) {
    routes_.avoid_site(previous_site);
    requeue_open_calls(previous_site, true);
  }
  if (routes_.handle_pong(sender, pong) && sender != selector_.get_selected_address()) {
    requeue_open_calls(sender, true);
  }
  send_queued_calls();
}

void ClientSession::handle_answer(const Address& sender, client_protocol::Answer answer) {
  const auto entry = calls_.find(answer.id);
  if (entry == calls_.end()) {
    return;
  }
  PendingCall& call = entry->second;
  if (sender != call.site && !call.site.empty()) {
    send_release(call.site, answer.id);
  }
  if (const auto* outdated = std::get_if<catalog::OutdatedWrite>(std::get_if<catalog::Reply>(&answer.reply));
      outdated != nullptr && call.locked_name) {
    min_write_times_unix_ms_[find_routed_shard(call.request)] = outdated->min_unix_time_ms;
    if (call.unrefused_copy_count == 1 && !outdated->has_other_copy && sender == call.site) {
      call.unrefused_copy_count = 0;
      locked_names_.erase(*std::exchange(call.locked_name, std::nullopt));
      requeue_call(answer.id, call);
      return send_queued_calls();
    }
    answer.reply = client_protocol::Error{
        Code::kOutcomeUnknown, "the write is too old for the cluster to tell whether it was already applied"};
  }
  // A removal leaves no record by which the cluster could recognize its repetition.
  auto* error = std::get_if<client_protocol::Error>(&answer.reply);
  if (error != nullptr && call.unrefused_copy_count > 1 &&
      is_catalog_request_of<catalog::RemoveProgram>(call.request)) {
    if (error->code == Code::kNotFound) {
      answer.reply = catalog::Done{};
    } else if (error->code == Code::kInvalid) {
      error->code = Code::kOutcomeUnknown;  // Another copy may arrive after the program has ended.
    }
  }
  if (error != nullptr && call.unrefused_copy_count > 1 && error->code == Code::kNotFound &&
      is_catalog_request_of<catalog::CancelProgram>(call.request)) {
    error->code = Code::kOutcomeUnknown;  // Another copy may have cancelled the program before its removal.
  }
  finish_call(answer.id, std::move(answer.reply));
  send_queued_calls();
}

void ClientSession::handle_refusal(const Address& sender, const client_protocol::Refusal& refusal) {
  const auto entry = calls_.find(refusal.id);
  if (entry == calls_.end()) {
    return;
  }
  --entry->second.unrefused_copy_count;
  entry->second.stall_reason = fmt::format("site {} {}", sender, refusal.reason);
  if (sender == entry->second.site) {
    routes_.avoid_site(sender);
    requeue_call(refusal.id, entry->second);
  }
}

void ClientSession::handle_disconnect(const Address& peer, DisconnectReason reason, const std::string& detail) {
  const bool was_awaiting_seeds = selector_.awaits_unlisted_seeds();
  routes_.avoid_site(peer);
  requeue_open_calls(peer, false);
  selector_.handle_disconnect(peer, reason, detail);
  fail_calls_if_rejected();
  if (!calls_.empty()) {
    selector_.prepare_for_call();
    if (was_awaiting_seeds) {
      send_queued_calls();
    }
  } else {
    selector_.reconnect_while_idle();
  }
}

void ClientSession::handle_tick() {
  fail_calls_if_rejected();
  if (calls_.empty()) {
    return;
  }
  tick_timer_.start(SiteSelector::kTickInterval, [this] { handle_tick(); });
  std::vector<CallId> expired_calls;
  std::vector<CallId> calls_to_explain;
  std::set<Address> routed_sites;
  for (const auto& [id, call] : calls_) {
    if (!call.site.empty() && call.site != selector_.get_selected_address()) {
      routed_sites.insert(call.site);
    }
    const Duration remaining = call.timeout - (loop_.get_time() - call.start_time);
    if (remaining <= Duration::zero()) {
      expired_calls.push_back(id);
    } else if (remaining <= kExplanationPeriod && calls_to_explain.size() < kMaxExplainedCallCount) {
      calls_to_explain.push_back(id);
    }
  }
  for (const CallId id : expired_calls) {
    const PendingCall& call = calls_.at(id);
    const std::string problem = routed_sites.contains(call.site) ? fmt::format("site {} has not answered", call.site)
                                                                 : selector_.describe_problem();
    fail_call(id, Code::kUnavailable,
              fmt::format("timed out after {:g} s: {}", std::chrono::duration<double>(call.timeout).count(),
                          call.stall_reason.empty() ? problem : call.stall_reason));
  }
  for (const Address& site : routed_sites) {
    if (routes_.handle_tick(site, calls_to_explain)) {
      requeue_open_calls(site, true);
    }
  }
  selector_.handle_tick(std::move(calls_to_explain));
  send_queued_calls();
}

void ClientSession::fail_calls_if_rejected() {
  if (const std::optional<std::string> rejection = selector_.find_rejection()) {
    fail_calls(Code::kRejected, *rejection);
  }
}

void ClientSession::send_queued_calls() {
  if (selector_.get_selected_address().empty() || selector_.awaits_unlisted_seeds()) {
    return;
  }
  OpenCalls open_calls;
  if (!queued_calls_.empty()) {
    for (const auto& [id, call] : calls_) {
      if (!call.site.empty()) {
        open_calls.add_call(call);
      }
    }
  }
  for (auto next = queued_calls_.begin(); next != queued_calls_.end();) {
    const CallId id = *next++;
    PendingCall& call = calls_.at(id);
    if (!is_sendable(call) || !admit_call(call, open_calls) || !assign_write_id(call)) {
      continue;
    }
    Message message =
        encode_client_message(client_protocol::Call{id, call.request, cluster_id_, recovery_count_.value_or(0)});
    queued_calls_.erase(id);
    open_calls.add_call(call);
    call.open_bytes = message.get_byte_count();
    open_bytes_ += call.open_bytes;
    ++call.unrefused_copy_count;
    call.stall_reason.clear();
    const Address* primary = routes_.find_route(find_routed_shard(call.request));
    call.site = primary != nullptr ? *primary : selector_.get_selected_address();
    client_protocol::send_message(network_, call.site, std::move(message));
  }
}

void ClientSession::OpenCalls::add_call(const PendingCall& call) {
  if (find_long_poll(call.request) != nullptr) {
    ++long_poll_count;
  } else {
    awaited_shards.insert(call.shard);
  }
}

bool ClientSession::admit_call(PendingCall& call, const OpenCalls& open_calls) const {
  const bool has_room = calls_.size() - queued_calls_.size() < kMaxOpenCallCount && open_bytes_ < kMaxOpenBytes;
  if (catalog::GetProgram* poll = find_long_poll(call.request)) {
    const int64_t queued_ms = (loop_.get_time() - call.start_time) / std::chrono::milliseconds(1);
    if (queued_ms < poll->wait_ms && (!has_room || open_calls.long_poll_count >= kMaxLongPollCount)) {
      call.was_held_back = true;
      return false;
    }
    if (std::exchange(call.was_held_back, false) || open_calls.long_poll_count >= kMaxLongPollCount) {
      poll->wait_ms -= std::min<int64_t>(queued_ms, poll->wait_ms);
    }
  }
  // One call for each shard may exceed the limits, so that an unavailable shard holds back only its own calls.
  return has_room || !open_calls.awaited_shards.contains(call.shard);
}

bool ClientSession::is_sendable(const PendingCall& call) const {
  if (selector_.get_readiness() != client_protocol::Readiness::kNotAdmitted) {
    return true;
  }
  return !std::holds_alternative<catalog::Request>(call.request) &&
         (selector_.get_candidate_count() == 1 || loop_.get_time() - call.start_time >= kMemberSearchDuration);
}

bool ClientSession::assign_write_id(PendingCall& call) {
  const auto [name, write_id] = find_write_fields(call.request);
  if (name == nullptr || call.locked_name) {
    return true;
  }
  if (!locked_names_.insert(*name).second) {
    return false;
  }
  call.locked_name = *name;
  *write_id = {client_id_, ++last_sequence_number_, selector_.get_site_unix_time_ms()};
  if (const auto min_time = min_write_times_unix_ms_.find(find_routed_shard(call.request));
      min_time != min_write_times_unix_ms_.end()) {
    write_id->unix_time_ms = std::max(write_id->unix_time_ms, min_time->second);
  }
  return true;
}

void ClientSession::requeue_call(CallId id, PendingCall& call) {
  open_bytes_ -= std::exchange(call.open_bytes, 0);
  call.site.clear();
  queued_calls_.insert(id);
}

void ClientSession::requeue_open_calls(const Address& site, bool is_connected) {
  for (auto& [id, call] : calls_) {
    if (call.site == site) {
      if (is_connected) {
        send_release(site, id);
      }
      requeue_call(id, call);
    }
  }
}

void ClientSession::send_release(const Address& site, CallId id) {
  client_protocol::send_message(network_, site, encode_client_message(client_protocol::Release{id}));
}

void ClientSession::fail_call(CallId id, Code code, const std::string& reason) {
  const PendingCall& call = calls_.at(id);
  if (!call.site.empty()) {
    send_release(call.site, id);
  }
  if (call.unrefused_copy_count > 0 && is_mutation(call.request)) {
    code = Code::kOutcomeUnknown;
  }
  finish_call(id, client_protocol::Error{code, reason});
}

void ClientSession::finish_call(CallId id, client_protocol::Reply reply) {
  PendingCall call = std::move(calls_.extract(id).mapped());
  queued_calls_.erase(id);
  open_bytes_ -= call.open_bytes;
  if (call.locked_name) {
    locked_names_.erase(*call.locked_name);
  }
  if (calls_.empty()) {
    selector_.reset_silence_limit();
  }
  call.on_reply(std::move(reply));
}

}  // namespace neap
