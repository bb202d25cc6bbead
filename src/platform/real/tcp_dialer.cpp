#include "platform/real/tcp_dialer.h"

#include <asio/post.hpp>

namespace neap {

TcpDialer::TcpDialer(asio::io_context& context, NameResolver& resolver, std::function<void(TcpSocket)> on_connected,
                     std::function<void(const ConnectionError&)> on_failed)
    : resolver_(resolver), socket_(context), on_connected_(std::move(on_connected)), on_failed_(std::move(on_failed)) {}

void TcpDialer::start_dialing(const Address& address) {
  asio::post(socket_.get_executor(), [weak = weak_from_this(), address] {
    if (const auto self = weak.lock()) {
      self->resolve_address(address);
    }
  });
}

void TcpDialer::resolve_address(const Address& address) {
  HostPort target;
  try {
    target = parse_address(address);
  } catch (const std::runtime_error& error) {
    on_failed_({DisconnectReason::kUnreachable, error.what()});
    return;
  }
  if (const auto numeric_host = asio::ip::make_address(target.host, error_); !error_) {
    endpoints_.emplace_back(numeric_host, target.port);
    connect_next_endpoint();
    return;
  }
  resolver_.resolve_host(target.host,
                         [weak = weak_from_this(), port = target.port](const NameResolver::Result& result) {
                           if (const auto self = weak.lock()) {
                             self->error_ = result.error;
                             for (const asio::ip::address& host : result.addresses) {
                               self->endpoints_.emplace_back(host, port);
                             }
                             self->connect_next_endpoint();
                           }
                         });
}

void TcpDialer::connect_next_endpoint() {
  if (next_endpoint_index_ == endpoints_.size()) {
    const bool is_refused = error_ == asio::error::connection_refused;
    on_failed_({is_refused ? DisconnectReason::kRefused : DisconnectReason::kUnreachable, error_.message()});
    return;
  }
  const TcpEndpoint& endpoint = endpoints_[next_endpoint_index_++];
  if (const std::error_code error = open_socket(socket_, endpoint.protocol())) {
    finish_attempt(error);
    return;
  }
  // Otherwise this socket's ephemeral port could keep a site on the same host from binding its own port.
  socket_.set_option(TcpSocket::reuse_address(true));
  socket_.async_connect(endpoint, [weak = weak_from_this()](std::error_code error) {
    if (const auto self = weak.lock()) {
      self->finish_attempt(error);
    }
  });
}

void TcpDialer::finish_attempt(std::error_code error) {
  // TCP connects a socket to itself if it is given the closed local port that it dials.
  if (!error && socket_.local_endpoint(error) == endpoints_[next_endpoint_index_ - 1]) {
    error = asio::error::connection_refused;
  }
  if (!error) {
    on_connected_(std::move(socket_));
    return;
  }
  // A refusal says more than the failure of another address family.
  if (error_ != asio::error::connection_refused) {
    error_ = error;
  }
  socket_.close(error);
  connect_next_endpoint();
}

}  // namespace neap
