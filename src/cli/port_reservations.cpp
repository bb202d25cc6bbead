#include "cli/port_reservations.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "platform/real/tcp_socket.h"

namespace neap::cli {
namespace {

constexpr uint16_t kMinPort = 10000;
constexpr uint16_t kMaxPort = 32767;
constexpr int kMaxAttemptCount = 1000;

}  // namespace

uint16_t PortReservations::reserve_free_port() {
  // Random ports make it unlikely that a new cluster takes those of a stopped one.
  std::random_device generator;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const uint16_t port = std::uniform_int_distribution(kMinPort, kMaxPort)(generator);
    if (try_reserve_port(port)) {
      return port;
    }
  }
  throw std::runtime_error(fmt::format("found no free TCP port from {} to {}", kMinPort, kMaxPort));
}

void PortReservations::reserve_site_address(const std::string& address) {
  // An abstract socket name is exclusive among the commands that have yet to start their sites.
  sockaddr_un name = {.sun_family = AF_UNIX};
  fmt::format_to_n(&name.sun_path[1], sizeof name.sun_path - 1, "neap-cluster-up/{}", address);
  const auto [host, port] = parse_address(address);
  const sockaddr_in endpoint = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(host.c_str())}};
  const int descriptor = open_socket(AF_INET);
  const int is_enabled = 1;
  if (bind(open_socket(AF_UNIX), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0 ||
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) != 0 ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&endpoint), sizeof endpoint) != 0) {
    throw fmt::system_error(errno, "cannot start a site at {}", address);
  }
}

int PortReservations::open_socket(int family) {
  const int descriptor = sockets_.emplace_back(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0)).get_number();
  if (descriptor < 0) {
    throw fmt::system_error(errno, "cannot create a socket");
  }
  return descriptor;
}

bool PortReservations::try_reserve_port(uint16_t port) {
  const int descriptor = open_socket(AF_INET);
  // Without SO_REUSEADDR, bind() fails if any other socket has the port. Setting the option afterwards admits a
  // listener, which sets it before its bind(), but not another reservation.
  const sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
  const int is_enabled = 1;
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) == 0) {
    return true;
  }
  sockets_.pop_back();
  return false;
}

}  // namespace neap::cli
