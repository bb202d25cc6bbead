#include "client/client_protocol.h"

#include "base/codec.h"

namespace neap::client_protocol {
namespace {

constexpr size_t kMaxControlMessageBytes = size_t{32} << 10;

}  // namespace

Message encode_client_message(const ClientMessage& message) { return encode(message); }

Message encode_site_message(const SiteMessage& message) { return encode(message); }

ClientMessage decode_client_message(const Message& message) { return decode<ClientMessage>(message); }

SiteMessage decode_site_message(const Message& message) { return decode<SiteMessage>(message); }

void send_message(Network& network, const Address& receiver, Message message) {
  const Priority priority = message.get_byte_count() <= kMaxControlMessageBytes ? Priority::kControl : Priority::kBulk;
  network.send_message(receiver, Port::kClient, priority, std::move(message));
}

}  // namespace neap::client_protocol
