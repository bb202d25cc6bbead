#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "platform/real/connection_error.h"
#include "platform/real/name_resolver.h"
#include "platform/real/tcp_socket.h"

namespace neap {

/// Resolves an address and tries its endpoints in turn, without waiting long for a silent one. Exactly one handler is
/// called, never inside start_dialing(), unless the dialer is destroyed first.
class TcpDialer : public std::enable_shared_from_this<TcpDialer> {
 public:
  TcpDialer(asio::io_context& context, NameResolver& resolver, std::function<void(TcpSocket)> on_connected,
            std::function<void(const ConnectionError&)> on_failed);

  void start_dialing(const Address& address);

 private:
  void resolve_address(const Address& address);
  void connect_next_endpoint();
  void finish_attempt(size_t index, std::error_code error);

  NameResolver& resolver_;
  asio::steady_timer attempt_timer_;
  std::deque<TcpSocket> sockets_;  ///< One for each endpoint that has been tried.
  std::function<void(TcpSocket)> on_connected_;
  std::function<void(const ConnectionError&)> on_failed_;
  std::vector<TcpEndpoint> endpoints_;
  size_t failure_count_ = 0;
  bool is_connected_ = false;
  std::error_code error_;
};

}  // namespace neap
