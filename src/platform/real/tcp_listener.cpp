#include "platform/real/tcp_listener.h"

#include <poll.h>
#include <asio/ip/host_name.hpp>

namespace neap {
namespace {

constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(250);
/// Hundreds of new connections in one pass of the loop would delay probes.
constexpr int kMaxAcceptCountPerPass = 4;

bool has_peer_closed(int descriptor) {
  pollfd entry{.fd = descriptor, .events = POLLRDHUP};
  return ::poll(&entry, 1, 0) > 0;
}

}  // namespace

TcpListener::TcpListener(RealEventLoop& loop, spdlog::logger& logger, const Address& address, AcceptHandler on_accepted)
    : logger_(logger),
      on_accepted_(std::move(on_accepted)),
      acceptor_(std::make_shared<asio::ip::tcp::acceptor>(loop.get_io_context())),
      retry_timer_(loop) {
  const auto [host, port] = parse_address(address);
  try {
    const TcpEndpoint endpoint =
        *asio::ip::tcp::resolver(loop.get_io_context()).resolve(host, std::to_string(port)).begin();
    if (const std::error_code error = open_socket(*acceptor_, endpoint.protocol())) {
      throw std::system_error(error);
    }
    acceptor_->set_option(TcpSocket::reuse_address(true));
    acceptor_->bind(endpoint);
    acceptor_->listen();
    address_ = format_address(
        {endpoint.address().is_unspecified() ? asio::ip::host_name() : host, acceptor_->local_endpoint().port()});
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), fmt::format("cannot listen on {}", address));
  }
  wait_for_connection();
}

void TcpListener::set_accepting(bool is_accepting) {
  is_accepting_ = is_accepting;
  wait_for_connection();
}

void TcpListener::wait_for_connection() {
  if (!is_accepting_ || std::exchange(is_waiting_, true)) {
    return;
  }
  acceptor_->async_wait(TcpSocket::wait_read, [this, acceptor = std::weak_ptr(acceptor_)](std::error_code) {
    if (!acceptor.expired()) {
      is_waiting_ = false;
      accept_connections();
    }
  });
}

void TcpListener::accept_connections() {
  for (int count = 0; is_accepting_ && count < kMaxAcceptCountPerPass;) {
    TcpEndpoint origin;
    auto size = static_cast<socklen_t>(origin.capacity());
    const int descriptor = ::accept4(acceptor_->native_handle(), origin.data(), &size, SOCK_CLOEXEC | SOCK_NONBLOCK);
    if (descriptor >= 0 && has_peer_closed(descriptor)) {
      ::close(descriptor);  // It timed out in the backlog, and its handshake would make the next ones time out too.
    } else if (descriptor >= 0) {
      ++count;
      on_accepted_(TcpSocket(acceptor_->get_executor(), origin.protocol(), descriptor),
                   format_address({origin.address().to_string(), origin.port()}));
    } else if (errno == EAGAIN || errno == ECONNABORTED) {
      break;
    } else {
      // Without a free descriptor the socket stays readable, so waiting on it would spin.
      logger_.warn("cannot accept a connection on {}: {}", address_, std::generic_category().message(errno));
      retry_timer_.start(kAcceptRetryDelay, [this] { wait_for_connection(); });
      return;
    }
  }
  wait_for_connection();
}

}  // namespace neap
