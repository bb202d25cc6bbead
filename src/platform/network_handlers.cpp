#include "platform/network_handlers.h"

#include "base/codec.h"

namespace neap {

Address make_client_name(std::string_view origin, uint64_t connection_id) {
  return fmt::format("{}#{}", origin, connection_id);
}

bool is_client_name(const Address& address) { return address.find('#') != Address::npos; }

void NetworkHandlers::set_message_handler(Port port, MessageHandler handler) {
  message_handlers_.at(static_cast<size_t>(port)) = std::move(handler);
}

void NetworkHandlers::add_disconnect_handler(DisconnectHandler handler) {
  disconnect_handlers_.push_back(std::move(handler));
}

std::optional<std::string> NetworkHandlers::dispatch_message(const Address& sender, Port port, Message message) {
  if (!message.is_intact()) {
    logger_.warn("checksum mismatch in a message from {}: it is dropped", sender);
    return "checksum mismatch";
  }
  try {
    if (const MessageHandler& handler = message_handlers_.at(static_cast<size_t>(port))) {
      handler(sender, std::move(message));
    }
    return std::nullopt;
  } catch (const DecodeError& error) {
    logger_.error("malformed message from {}: {}", sender, error.what());
    return fmt::format("malformed message: {}", error.what());
  }
}

void NetworkHandlers::dispatch_disconnect(const Address& peer, DisconnectReason reason, const std::string& detail) {
  logger_.debug("disconnected from {}: {}", peer, detail);
  for (const DisconnectHandler& handler : disconnect_handlers_) {
    handler(peer, reason, detail);
  }
}

}  // namespace neap
