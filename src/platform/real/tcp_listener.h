#pragma once

#include <spdlog/logger.h>

#include "platform/real/real_event_loop.h"
#include "platform/real/tcp_socket.h"

namespace neap {

/// A listening socket.
class TcpListener {
 public:
  using AcceptHandler = std::function<void(TcpSocket socket, const Address& origin)>;

  /// Throws std::runtime_error if `address` cannot be bound.
  TcpListener(RealEventLoop& loop, spdlog::logger& logger, const Address& address, AcceptHandler on_accepted);

  /// The address with the bound port, and with the machine's host name instead of a wildcard host.
  const Address& get_address() const { return address_; }
  /// While false, connections wait in the kernel's backlog.
  void set_accepting(bool is_accepting);

 private:
  void wait_for_connection();
  void accept_connections();

  spdlog::logger& logger_;
  AcceptHandler on_accepted_;
  std::shared_ptr<asio::ip::tcp::acceptor> acceptor_;  ///< Its expiry tells a queued handler that the listener is gone.
  Address address_;
  Timer retry_timer_;
  bool is_accepting_ = true;
  bool is_waiting_ = false;
};

}  // namespace neap
