#include "supervisor/control_socket.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <asio/local/datagram_protocol.hpp>

namespace neap {
namespace {

using Endpoint = asio::local::datagram_protocol::endpoint;

constexpr size_t kMaxDatagramBytes = 256;
constexpr timeval kReplyTimeout{.tv_sec = 10};

int open_socket() { return ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); }

Endpoint make_endpoint(const std::filesystem::path& path) {
  if (path.native().size() >= sizeof(sockaddr_un::sun_path)) {
    throw fmt::system_error(ENAMETOOLONG, "control socket {}", path.string());
  }
  return {path.string()};
}

bool connect_socket(const FileDescriptor& socket, const Endpoint& endpoint) {
  return ::connect(socket.get_number(), endpoint.data(), endpoint.size()) == 0;
}

}  // namespace

ControlSocket::ControlSocket(const std::filesystem::path& path) : path_(path), socket_(open_socket()) {
  const Endpoint endpoint = make_endpoint(path);
  if (std::filesystem::is_socket(path) && !connect_socket(FileDescriptor(open_socket()), endpoint) &&
      errno == ECONNREFUSED) {
    std::filesystem::remove(path);
  }
  if (::bind(get_descriptor(), endpoint.data(), endpoint.size()) != 0 || ::chmod(path.c_str(), 0666) != 0) {
    throw fmt::system_error(errno, "cannot create control socket {}", path.string());
  }
}

void ControlSocket::serve_request(const std::function<std::string(std::string_view)>& handle_request) const {
  std::array<char, kMaxDatagramBytes> request{};
  Endpoint sender;
  socklen_t sender_size = sender.capacity();
  const ssize_t byte_count =
      ::recvfrom(get_descriptor(), request.data(), request.size(), MSG_DONTWAIT, sender.data(), &sender_size);
  if (byte_count >= 0) {
    const std::string reply = handle_request(std::string_view(request.data(), byte_count));
    ::sendto(get_descriptor(), reply.data(), reply.size(), MSG_DONTWAIT | MSG_NOSIGNAL, sender.data(), sender_size);
  }
}

std::string send_control_request(const std::filesystem::path& path, std::string_view request) {
  const FileDescriptor socket(open_socket());
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    ::setsockopt(socket.get_number(), SOL_SOCKET, option, &kReplyTimeout, sizeof kReplyTimeout);
  }
  // Binding to no name makes the kernel choose one, which the reply needs.
  const sockaddr unnamed{.sa_family = AF_UNIX};
  std::array<char, kMaxDatagramBytes> reply{};
  const bool is_sent = ::bind(socket.get_number(), &unnamed, sizeof unnamed.sa_family) == 0 &&
                       connect_socket(socket, make_endpoint(path)) &&
                       ::send(socket.get_number(), request.data(), request.size(), 0) >= 0;
  const ssize_t byte_count = is_sent ? ::recv(socket.get_number(), reply.data(), reply.size(), 0) : -1;
  if (byte_count < 0) {
    throw fmt::system_error(errno, "no site answers at control socket {}", path.string());
  }
  return {reply.data(), static_cast<size_t>(byte_count)};
}

}  // namespace neap
