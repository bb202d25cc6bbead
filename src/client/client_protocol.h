// The messages between a client and a site on Port::kClient, versioned by kWireProtocolVersion.
//
//   Ping -> Pong       Precedes the first call to a site, and repeats while calls are open. Both are control messages,
//                      so a site that is busy with a long transfer still answers, and a paused one does not.
//   Call -> Answer     The site works on a call until it is answered or released, or the connection breaks.
//        -> Refusal    This copy of the call had no effect.
//   Release            The client has given up on the call, or has received its large answer. A site limits the bytes
//                      of unreleased answers, so that they cannot overflow the connection's send queue.
//
// A call keeps its id when it is sent again, so the first answer from any site completes it.
#pragma once

#include <neap/client.h>

#include <map>

#include "catalog/catalog_protocol.h"
#include "platform/network.h"

namespace neap::client_protocol {

using CallId = uint64_t;

/// The most calls that a site keeps open for one connection.
inline constexpr size_t kMaxOpenCallCount = 512;
/// An answer of at least this size stays open until the client releases it.
inline constexpr size_t kLargeAnswerBytes = size_t{512} << 10;

struct GetStatus {};  // -> ClusterStatus

/// Asks the receiving site, which must advertise `address`, to leave.
struct LeaveCluster {  // -> catalog::Done
  Address address;
};

/// Plans a recovery, and starts it if the plan is equivalent to `confirmed_plan`.
struct RecoverCluster {  // -> RecoveryPlan
  RecoveryPlan confirmed_plan;
};

struct ReadmitSite {  // -> catalog::Done
  Address address;
};

struct Error {
  ClientError::Code code = ClientError::Code::kInvalid;
  std::string message;
};

using Request = std::variant<catalog::Request, GetStatus, LeaveCluster, RecoverCluster, ReadmitSite>;
/// A catalog::Failure travels as an Error.
using Reply = std::variant<catalog::Reply, ClusterStatus, Error, RecoveryPlan>;

template <class... Types>
bool is_catalog_request_of(const Request& request) {
  const auto* catalog_request = std::get_if<catalog::Request>(&request);
  return catalog_request != nullptr && (std::holds_alternative<Types>(*catalog_request) || ...);
}

/// A client prefers the site with the highest value.
enum class Readiness : uint8_t {
  kNotAdmitted,  ///< Refuses catalog requests.
  kDegraded,     ///< Accepts all requests, but is leaving or cannot reach the voters.
  kReady,
};

struct Ping {
  uint64_t member_sample_seed = 0;  ///< Selects the members that the Pong lists.
  std::vector<CallId> calls_to_explain;
};

struct Call {
  CallId id = 0;
  Request request;
  std::optional<Uid> cluster_id;  ///< A site of another cluster refuses the call.
  uint64_t recovery_count = 0;    ///< So does a site that knows of fewer forced recoveries.
};

struct Release {
  CallId id = 0;
};

struct Pong {
  Readiness readiness = Readiness::kNotAdmitted;
  std::string reason;  ///< Why the site is not kReady.
  int64_t unix_time_ms = 0;
  std::vector<Address> member_addresses;
  std::map<CallId, std::string> stall_reasons;
  std::optional<Uid> cluster_id;  ///< Empty if the site has never joined one.
  uint64_t recovery_count = 0;    ///< Of the forced recoveries that the site knows.
};

/// A site, and the catalog shards of which it is the primary: see primary_routes.h.
struct Route {
  Address address;
  std::vector<ShardId> shards;
};

struct Answer {
  CallId id = 0;
  Reply reply;
  Route route;  ///< Empty unless calling that site would have saved a hop.
};

struct Refusal {
  CallId id = 0;
  std::string reason;
};

using ClientMessage = std::variant<Ping, Call, Release>;
using SiteMessage = std::variant<Pong, Answer, Refusal>;

Message encode_client_message(const ClientMessage& message);
Message encode_site_message(const SiteMessage& message);
/// Both throw DecodeError.
ClientMessage decode_client_message(const Message& message);
SiteMessage decode_site_message(const Message& message);

/// Sends `message` on Port::kClient, as a control message if it is small.
void send_message(Network& network, const Address& receiver, Message message);

}  // namespace neap::client_protocol
