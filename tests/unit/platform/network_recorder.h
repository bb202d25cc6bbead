#pragma once

#include <vector>

#include "platform/network.h"

namespace neap {

inline Message make_text_message(std::string_view text) { return {Buffer::copy_from(text), {}}; }

/// Returns a buffer whose bytes depend on their offset and on `byte_count`.
inline Buffer make_pattern_buffer(size_t byte_count) {
  Buffer buffer = Buffer::allocate(byte_count);
  for (size_t offset = 0; offset < byte_count; ++offset) {
    buffer.get_mutable_data()[offset] = static_cast<std::byte>((offset + byte_count) % 251);
  }
  return buffer;
}

/// Records all that a network reports on Port::kSite.
struct NetworkRecorder {
  explicit NetworkRecorder(Network& recorded_network) : network(recorded_network) {
    network.set_message_handler(Port::kSite, [this](const Address& sender, Message message) {
      senders.push_back(sender);
      texts.emplace_back(message.header.as_string_view());
      messages.push_back(std::move(message));
    });
    network.add_disconnect_handler([this](const Address& peer, DisconnectReason reason, const std::string& detail) {
      disconnected_peers.push_back(peer);
      reasons.push_back(reason);
      details.push_back(detail);
    });
  }
  NetworkRecorder(const NetworkRecorder&) = delete;
  NetworkRecorder& operator=(const NetworkRecorder&) = delete;

  Address get_address() const { return network.get_local_address(); }
  void send_text(const Address& receiver, std::string_view text) {
    network.send_message(receiver, Port::kSite, Priority::kControl, make_text_message(text));
  }
  void send_bulk(const Address& receiver, const Buffer& body) {
    network.send_message(receiver, Port::kSite, Priority::kBulk, {Buffer::copy_from("bulk"), {body}});
  }

  Network& network;
  std::vector<Address> senders;
  std::vector<std::string> texts;
  std::vector<Message> messages;
  std::vector<Address> disconnected_peers;
  std::vector<DisconnectReason> reasons;
  std::vector<std::string> details;
};

}  // namespace neap
