#include "site/client_service.h"

#include "base/overloaded.h"
#include "client/primary_routes.h"

namespace neap {
namespace {

using client_protocol::Readiness;
using client_protocol::Reply;

constexpr size_t kMaxUnreleasedBytes = size_t{128} << 20;
constexpr size_t kMemberSampleCount = 16;
/// Above every valid request, and below the size of a record, in which a field of the request may be stored.
constexpr size_t kMaxRequestBytes = size_t{2} * abi::kMaxItemBytes;
constexpr size_t kMaxAddressBytes = 1024;

std::optional<client_protocol::Error> validate_request_size(const client_protocol::Request& request,
                                                            size_t byte_count) {
  const auto make_error = [](std::string_view subject, size_t size, size_t max_size) {
    return client_protocol::Error{ClientError::Code::kInvalid,
                                  fmt::format("{} has {} bytes, but must have at most {}", subject, size, max_size)};
  };
  const size_t address_bytes =
      std::visit(Overloaded{[](const client_protocol::LeaveCluster& leave) { return leave.address.size(); },
                            [](const client_protocol::ReadmitSite& readmission) { return readmission.address.size(); },
                            [](const auto& /*other*/) { return size_t{0}; }},
                 request);
  if (address_bytes > kMaxAddressBytes) {
    return make_error("the address", address_bytes, kMaxAddressBytes);
  }
  if (byte_count > kMaxRequestBytes) {
    return make_error("the request", byte_count, kMaxRequestBytes);
  }
  return std::nullopt;
}

/// Site ids are random, so the active sites that follow `seed` are a random sample, and a stable one.
std::vector<Address> sample_members(const View& view, uint64_t seed) {
  std::vector<Address> addresses;
  // The always-on sites outlast a drain. They come last, since a client forgets the members that it added first.
  for (const bool is_always_on : {false, true}) {
    const size_t max_count = addresses.size() + kMemberSampleCount;
    auto site = view.sites.lower_bound(seed);
    for (size_t step = 0; step < view.sites.size() && addresses.size() < max_count; ++step, ++site) {
      if (site == view.sites.end()) {
        site = view.sites.begin();
      }
      if (site->second.state == SiteState::kActive && site->second.is_always_on == is_always_on) {
        addresses.push_back(site->second.address);
      }
    }
  }
  return addresses;
}

std::optional<Uid> find_cluster_id(const View& view) {
  return view.number > 0 ? std::optional(view.cluster_id) : std::nullopt;
}

Reply convert_reply(catalog::Reply reply) {
  const auto* failure = std::get_if<catalog::Failure>(&reply);
  if (failure == nullptr) {
    return reply;
  }
  switch (failure->code) {
    case catalog::Failure::Code::kNotFound:
      return client_protocol::Error{ClientError::Code::kNotFound, failure->message};
    case catalog::Failure::Code::kInvalidRequest:
      return client_protocol::Error{ClientError::Code::kInvalid, failure->message};
    case catalog::Failure::Code::kLost:
      return client_protocol::Error{ClientError::Code::kLost, failure->message};
    case catalog::Failure::Code::kOutcomeUnknown:
      break;
  }
  return client_protocol::Error{ClientError::Code::kOutcomeUnknown, failure->message};
}

}  // namespace

ClientService::ClientService(Platform& platform, Engine& engine, StatusService& status_service,
                             SiteLifeCycle& life_cycle)
    : platform_(platform), engine_(engine), status_service_(status_service), life_cycle_(life_cycle) {
  platform.network.set_message_handler(Port::kClient, std::bind_front(&ClientService::handle_message, this));
  platform.network.add_disconnect_handler(
      [this](const Address& peer, DisconnectReason, const std::string&) { handle_disconnect(peer); });
}

size_t ClientService::get_open_call_count() const {
  size_t call_count = 0;
  for (const auto& [client, connection] : connections_) {
    call_count += connection.calls.size();
  }
  return call_count;
}

void ClientService::announce_leave() {
  for (const auto& [client, connection] : connections_) {
    handle_ping(client, {.member_sample_seed = platform_.loop.generate_random()});
  }
}

void ClientService::handle_message(const Address& client, const Message& message) {
  std::visit(Overloaded{[&](const client_protocol::Ping& ping) { handle_ping(client, ping); },
                        [&](client_protocol::Call&& call) {
                          if (auto error = validate_request_size(call.request, message.get_byte_count())) {
                            send_to_client(client, client_protocol::Answer{call.id, *std::move(error)});
                          } else {
                            handle_call(client, std::move(call));
                          }
                        },
                        [&](const client_protocol::Release& release) { handle_release(client, release.id); }},
             client_protocol::decode_client_message(message));
}

void ClientService::handle_ping(const Address& client, const client_protocol::Ping& ping) {
  connections_.try_emplace(client);  // For announce_leave().
  client_protocol::Pong pong{
      .readiness = Readiness::kDegraded,
      .unix_time_ms = platform_.loop.get_unix_time_ms(),
      .member_addresses = sample_members(status_service_.get_known_view(), ping.member_sample_seed),
      .cluster_id = find_cluster_id(status_service_.get_known_view()),
      .recovery_count = status_service_.get_known_view().recovery.earlier_history_ids.size()};
  if (!life_cycle_.is_member()) {
    pong.readiness = Readiness::kNotAdmitted;
    pong.reason = describe_join();
  } else if (life_cycle_.is_leaving()) {
    pong.reason = "is leaving";
  } else if (status_service_.get_quorum_monitor().check_isolation()) {
    pong.reason = "cannot reach a quorum of voters";
  } else {
    pong.readiness = Readiness::kReady;
  }
  for (const CallId id : ping.calls_to_explain) {
    if (const OpenCall* call = find_call(client, id); call != nullptr && call->engine_request) {
      pong.stall_reasons[id] = engine_.explain_request(*call->engine_request);
    }
  }
  send_to_client(client, std::move(pong));
}

void ClientService::handle_call(const Address& client, client_protocol::Call call) {
  const CallId id = call.id;
  Connection& connection = connections_[client];
  if (connection.calls.contains(id)) {
    return;
  }
  if (connection.calls.size() >= client_protocol::kMaxOpenCallCount) {
    send_to_client(client, client_protocol::Refusal{id, "has too many open requests from this client"});
    return;
  }
  if (std::holds_alternative<catalog::Request>(call.request) && !life_cycle_.is_member()) {
    send_to_client(client, client_protocol::Refusal{id, describe_join()});
    return;
  }
  if (const auto cluster_id = find_cluster_id(status_service_.get_known_view());
      cluster_id && call.cluster_id && cluster_id != call.cluster_id) {
    send_to_client(client, client_protocol::Refusal{id, "belongs to another cluster"});
    return;
  }
  if (const View& view = status_service_.get_known_view();
      view.number > 0 && view.recovery.earlier_history_ids.size() < call.recovery_count) {
    send_to_client(client, client_protocol::Refusal{id, "has data from before a `neap recover`"});
    return;
  }
  platform_.reach_fault_point("site.call_accepted");
  OpenCall& open_call = connection.calls[id];
  open_call.serial_number = ++last_serial_number_;
  open_call.routed_shard = find_routed_shard(call.request);
  const auto submit_to_engine = [&](catalog::Request& request) {
    open_call.engine_request = engine_.submit_request(std::move(request), [this, client, id](catalog::Reply reply) {
      answer_call(client, id, convert_reply(std::move(reply)));
    });
  };
  const auto request_status = [&](client_protocol::GetStatus) {
    open_call.status_request = status_service_.request_status(
        [this, client, id](const ClusterStatus& status) { answer_call(client, id, status); });
  };
  const auto request_leave = [&](const client_protocol::LeaveCluster& request) {
    answer_call(client, id, leave_cluster(request));
  };
  const auto answer_if_open = [this, client, id, serial_number = last_serial_number_](Reply reply) {
    if (const OpenCall* current = find_call(client, id);
        current != nullptr && current->serial_number == serial_number) {
      answer_call(client, id, std::move(reply));
    }
  };
  const auto request_readmission = [&](const client_protocol::ReadmitSite& request) {
    if (ReadmissionService* service = life_cycle_.get_readmission_service()) {
      service->handle_request(request, answer_if_open);
    } else {
      answer_if_open(client_protocol::Error{ClientError::Code::kInvalid, "the local runtime has no site to readmit"});
    }
  };
  const auto request_recovery = [&](const client_protocol::RecoverCluster& request) {
    if (RecoveryService* service = life_cycle_.get_recovery_service(); service == nullptr) {
      answer_call(client, id, RecoveryPlan{});
    } else if (service->is_busy()) {
      answer_call(client, id,
                  client_protocol::Error{ClientError::Code::kUnavailable, "another recovery is being planned"});
    } else {
      open_call.is_recovery = true;
      service->handle_request(request, answer_if_open);
    }
  };
  std::visit(Overloaded{submit_to_engine, request_status, request_leave, request_recovery, request_readmission},
             call.request);
}

void ClientService::handle_release(const Address& client, CallId id) {
  const OpenCall* call = find_call(client, id);
  if (call == nullptr) {
    return;
  }
  cancel_work(*call);
  Connection& connection = connections_.at(client);
  connection.unreleased_bytes -= call->unreleased_bytes;
  connection.unsent_answers.erase(id);
  connection.calls.erase(id);
  send_large_answers(client, connection);
}

void ClientService::handle_disconnect(const Address& client) {
  if (const auto connection = connections_.extract(client)) {
    for (const auto& [id, call] : connection.mapped().calls) {
      cancel_work(call);
    }
  }
}

std::string ClientService::describe_join() const {
  const std::string wait = life_cycle_.describe_wait();
  return wait.empty() ? "is not a member of the cluster" : "is not a member of the cluster: " + wait;
}

Reply ClientService::leave_cluster(const client_protocol::LeaveCluster& request) {
  const Address& local_address = platform_.network.get_local_address();
  if (request.address != local_address) {
    return client_protocol::Error{
        ClientError::Code::kInvalid,
        fmt::format("address {} leads to the site that advertises {}", request.address, local_address)};
  }
  life_cycle_.begin_leave();
  return catalog::Done{};
}

ClientService::OpenCall* ClientService::find_call(const Address& client, CallId id) {
  const auto connection = connections_.find(client);
  if (connection == connections_.end()) {
    return nullptr;
  }
  const auto call = connection->second.calls.find(id);
  return call == connection->second.calls.end() ? nullptr : &call->second;
}

void ClientService::cancel_work(const OpenCall& call) {
  if (call.engine_request) {
    engine_.cancel_request(*call.engine_request);
  }
  if (call.status_request) {
    status_service_.cancel_request(*call.status_request);
  }
  if (call.is_recovery) {
    life_cycle_.get_recovery_service()->cancel_request();
  }
}

client_protocol::Route ClientService::find_route(ShardId shard) const {
  const View& view = status_service_.get_known_view();
  const auto config = view.shards.find(shard);
  const SiteInfo* primary = config == view.shards.end() ? nullptr : view.find_site(config->second.primary.site);
  if (primary == nullptr || primary->address == platform_.network.get_local_address()) {
    return {};
  }
  client_protocol::Route route{primary->address};
  for (auto entry = view.shards.begin(); entry != view.shards.end() && entry->first <= kCatalogShardCount; ++entry) {
    if (entry->second.primary.site == primary->process.site) {
      route.shards.push_back(entry->first);
    }
  }
  return route;
}

void ClientService::answer_call(const Address& client, CallId id, Reply reply) {
  platform_.reach_fault_point("site.call_answered");
  Connection& connection = connections_.at(client);
  Message answer = encode_site_message(
      client_protocol::Answer{id, std::move(reply), find_route(connection.calls.at(id).routed_shard)});
  if (answer.get_byte_count() < client_protocol::kLargeAnswerBytes) {
    connection.calls.erase(id);
    client_protocol::send_message(platform_.network, client, std::move(answer));
    return;
  }
  connection.calls.at(id) = {};
  connection.unsent_answers.emplace(id, std::move(answer));
  send_large_answers(client, connection);
}

void ClientService::send_large_answers(const Address& client, Connection& connection) {
  while (!connection.unsent_answers.empty() && connection.unreleased_bytes < kMaxUnreleasedBytes) {
    const auto answer = connection.unsent_answers.extract(connection.unsent_answers.begin());
    const size_t byte_count = answer.mapped().get_byte_count();
    connection.calls.at(answer.key()).unreleased_bytes = byte_count;
    connection.unreleased_bytes += byte_count;
    client_protocol::send_message(platform_.network, client, std::move(answer.mapped()));
  }
}

void ClientService::send_to_client(const Address& client, const client_protocol::SiteMessage& message) {
  client_protocol::send_message(platform_.network, client, encode_site_message(message));
}

}  // namespace neap
