#include "platform/real/tcp_socket.h"

#include <fmt/core.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <charconv>

#include "base/assert.h"

namespace neap {
namespace {

/// Bounds the unsent bulk data in the kernel that a control message can find ahead of it.
constexpr int kMaxUnsentBytes = 128 << 10;
constexpr int kKeepaliveProbeCount = 5;

void set_socket_option(TcpSocket& socket, int level, int name, int value) {
  const int status = ::setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
  NEAP_ASSERT(status == 0);
}

tcp_info read_tcp_info(TcpSocket& socket) {
  tcp_info info{};
  socklen_t byte_count = sizeof(info);
  const int status = ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &byte_count);
  NEAP_ASSERT(status == 0);
  return info;
}

int round_up_to_seconds(Duration duration) {
  return static_cast<int>(std::chrono::ceil<std::chrono::seconds>(duration).count());
}

}  // namespace

HostPort parse_address(const Address& address) {
  const size_t colon = address.rfind(':');
  HostPort result{address.substr(0, colon)};
  const bool has_brackets = result.host.starts_with('[') && result.host.ends_with(']');
  if (has_brackets) {
    result.host = result.host.substr(1, result.host.size() - 2);
  }
  if (colon != Address::npos && !result.host.empty() &&
      result.host.find_first_of(has_brackets ? "# " : "# :") == Address::npos) {
    const char* end = address.data() + address.size();
    const auto parsed = std::from_chars(address.data() + colon + 1, end, result.port);
    if (parsed.ec == std::errc() && parsed.ptr == end) {
      return result;
    }
  }
  throw std::runtime_error(fmt::format("invalid address '{}': expected HOST:PORT with a port up to 65535", address));
}

Address format_address(const HostPort& address) {
  return address.host.find(':') == Address::npos ? fmt::format("{}:{}", address.host, address.port)
                                                 : fmt::format("[{}]:{}", address.host, address.port);
}

void configure_socket(TcpSocket& socket, Duration dead_peer_timeout) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  set_send_timeout(socket, dead_peer_timeout);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, round_up_to_seconds(dead_peer_timeout / 2));
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL,
                    round_up_to_seconds(dead_peer_timeout / 2 / kKeepaliveProbeCount));
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void set_send_timeout(TcpSocket& socket, Duration timeout) {
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
                    static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
}

bool is_peer_window_closed(TcpSocket& socket) {
  // `tcpi_probes` counts unanswered probes, and one may be in flight.
  const tcp_info info = read_tcp_info(socket);
  int unsent_bytes = 0;
  return ::ioctl(socket.native_handle(), SIOCOUTQNSD, &unsent_bytes) == 0 && unsent_bytes > 0 &&
         info.tcpi_unacked == 0 && info.tcpi_probes <= 1;
}

unsigned get_retransmission_count(TcpSocket& socket) { return read_tcp_info(socket).tcpi_retransmits; }

}  // namespace neap
