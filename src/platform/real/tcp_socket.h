#pragma once

#include <asio/ip/tcp.hpp>

#include "platform/event_loop.h"
#include "platform/network.h"

namespace neap {

using TcpSocket = asio::ip::tcp::socket;
using TcpEndpoint = asio::ip::tcp::endpoint;

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

/// Throws std::runtime_error unless `address` is "host:port" or "[ipv6]:port".
HostPort parse_address(const Address& address);
Address format_address(const HostPort& address);

/// Opens a TCP socket or acceptor that child processes do not inherit, which Asio's open() does not ensure.
template <class Socket>
std::error_code open_socket(Socket& socket, const asio::ip::tcp& protocol) {
  const int descriptor = ::socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  if (descriptor < 0) {
    return {errno, std::generic_category()};
  }
  socket.assign(protocol, descriptor);
  return {};
}

/// Sets the options for low latency and for dead-peer detection.
void configure_socket(TcpSocket& socket, Duration dead_peer_timeout);

/// Sets the time after which the connection breaks if the peer's machine accepts no data, even if its window is closed.
void set_send_timeout(TcpSocket& socket, Duration timeout);

/// Returns whether data waits for the peer's process to read, while its machine answers the window probes.
bool is_peer_window_closed(TcpSocket& socket);

/// Returns how often in a row the retransmission timer of `socket` has expired. A full receive window does not count.
unsigned get_retransmission_count(TcpSocket& socket);

}  // namespace neap
