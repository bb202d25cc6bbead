// The decoders of the protocols. The first byte of an input selects the message type.
#include "base/assert.h"
#include "catalog/gateway.h"
#include "client/client_protocol.h"
#include "fuzz/random_value.h"
#include "membership/overlay_router.h"
#include "membership/site_transport.h"
#include "membership/view_delta.h"
#include "memory/body_messages.h"
#include "platform/real/frame.h"
#include "program/shard_messages.h"
#include "replication/protocol.h"
#include "scheduler/steal_messages.h"
#include "site/site_messages.h"

namespace neap::fuzz {
namespace {

/// A message is refused with DecodeError, or its value survives a round trip.
template <class T>
bool check_message(const Message& message) {
  Message canonical;
  try {
    canonical = encode(decode<T>(message));
  } catch (const DecodeError&) {
    return false;
  }
  NEAP_ASSERT(encode(decode<T>(canonical)) == canonical);
  return true;
}

template <class... Types>
constexpr std::array kCodecsOf{std::pair(&generate_message<Types>, &check_message<Types>)...};

constexpr auto kCodecs =
    kCodecsOf<ConnectionHello, SiteTransport::Envelope, OverlayRouter::Packet, MembershipMessage, ViewDelta,
              replication::Envelope, replication::LogPart, ShardMessage, AnchorPayload, SchedulerMessage,
              Gateway::GatewayMessage, BodyMessage, status_protocol::StatusMessage, recovery_protocol::RecoveryMessage,
              client_protocol::ClientMessage, client_protocol::SiteMessage>;

std::string generate_input(Random& random) {
  const size_t type = random() % kCodecs.size();
  return static_cast<char>(type) + format_input(kCodecs.at(type).first(random));
}

bool run_input(std::string_view input) {
  return !input.empty() &&
         kCodecs.at(static_cast<uint8_t>(input[0]) % kCodecs.size()).second(parse_input(input.substr(1)));
}

}  // namespace

const Target kMessagesTarget{"messages", generate_input, run_input, 500'000};

}  // namespace neap::fuzz
