#include "platform/real/tcp_dialer.h"

#include <asio/post.hpp>

namespace neap {
namespace {

/// The connection attempt delay of RFC 8305.
constexpr std::chrono::milliseconds kAttemptDelay(250);

}  // namespace

TcpDialer::TcpDialer(asio::io_context& context, NameResolver& resolver, std::function<void(TcpSocket)> on_connected,
                     std::function<void(const ConnectionError&)> on_failed)
    : resolver_(resolver),
      attempt_timer_(context),
      on_connected_(std::move(on_connected)),
      on_failed_(std::move(on_failed)) {}

void TcpDialer::start_dialing(const Address& address) {
  asio::post(attempt_timer_.get_executor(), [weak = weak_from_this(), address] {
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
  if (failure_count_ == endpoints_.size()) {
    const bool is_refused = error_ == asio::error::connection_refused;
    on_failed_({is_refused ? DisconnectReason::kRefused : DisconnectReason::kUnreachable, error_.message()});
    return;
  }
  const size_t index = sockets_.size();
  if (index == endpoints_.size()) {
    return;
  }
  TcpSocket& socket = sockets_.emplace_back(attempt_timer_.get_executor());
  if (const std::error_code error = open_socket(socket, endpoints_[index].protocol())) {
    finish_attempt(index, error);
    return;
  }
  // Otherwise this socket's ephemeral port could keep a site on the same host from binding its own port.
  socket.set_option(TcpSocket::reuse_address(true));
  socket.async_connect(endpoints_[index], [weak = weak_from_this(), index](std::error_code error) {
    if (const auto self = weak.lock(); self && !self->is_connected_) {
      self->finish_attempt(index, error);
    }
  });
  if (index + 1 < endpoints_.size()) {
    attempt_timer_.expires_after(kAttemptDelay);
    attempt_timer_.async_wait([weak = weak_from_this(), index](std::error_code error) {
      if (const auto self = weak.lock(); self && !error && !self->is_connected_ && self->sockets_.size() == index + 1) {
        self->connect_next_endpoint();
      }
    });
  }
}

void TcpDialer::finish_attempt(size_t index, std::error_code error) {
  // TCP connects a socket to itself if it is given the closed local port that it dials.
  if (!error && sockets_[index].local_endpoint(error) == endpoints_[index]) {
    error = asio::error::connection_refused;
  }
  if (!error) {
    is_connected_ = true;
    TcpSocket socket = std::move(sockets_[index]);
    sockets_.clear();
    on_connected_(std::move(socket));
    return;
  }
  // A refusal says more than the failure of another address family.
  if (error_ != asio::error::connection_refused) {
    error_ = error;
  }
  sockets_[index].close(error);
  ++failure_count_;
  connect_next_endpoint();
}

}  // namespace neap
