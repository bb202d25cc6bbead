#pragma once

#include <spdlog/logger.h>

#include <array>
#include <list>
#include <optional>

#include "platform/network.h"

namespace neap {

inline constexpr size_t kPortCount = 3;

/// Returns the name of connection number `connection_id` from a peer at `origin` that does not listen.
Address make_client_name(std::string_view origin, uint64_t connection_id);
bool is_client_name(const Address& address);

/// The part of a Network that stores and calls its handlers.
class NetworkHandlers : public Network {
 public:
  explicit NetworkHandlers(spdlog::logger& logger) : logger_(logger) {}

  void set_message_handler(Port port, MessageHandler handler) final;
  void add_disconnect_handler(DisconnectHandler handler) final;

 protected:
  /// Drops the message if `port` has no handler. Returns a description if the message is damaged or malformed.
  [[nodiscard]] std::optional<std::string> dispatch_message(const Address& sender, Port port, Message message);
  void dispatch_disconnect(const Address& peer, DisconnectReason reason, const std::string& detail);

 private:
  spdlog::logger& logger_;
  std::array<MessageHandler, kPortCount> message_handlers_;
  std::list<DisconnectHandler> disconnect_handlers_;  ///< A list, since a handler may add another.
};

}  // namespace neap
