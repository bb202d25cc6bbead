// The table of connections.
//
// All messages to a peer use one connection, its sender; messages are received on all. Two sites that dial each other
// at once therefore keep two connections and need no tie-break. While the sender closes, new messages wait in a
// successor that dials afterwards. After a failure, the peer may still hold unread messages of the old connection: it
// drops them once a connection with a higher serial number has delivered one.
#include "platform/real/tls_network.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/resource.h>

#include <deque>

#include "platform/network_handlers.h"
#include "platform/real/busy_notifier.h"
#include "platform/real/connection.h"
#include "platform/real/tcp_listener.h"

namespace neap {
namespace {

constexpr int kExcessIdleTimeoutDivisor = 6;
constexpr Duration kMinWarningInterval = std::chrono::seconds(1);
constexpr Duration kHandshakeQueuePollInterval = std::chrono::milliseconds(5);

/// Peers that have not proved the key get at most half of the process's descriptors.
size_t get_max_unauthenticated_count(const NetworkOptions& options) {
  rlimit limit{.rlim_cur = RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(options.max_unauthenticated_count, limit.rlim_cur / 2);
}

class TlsNetwork final : public NetworkHandlers, private ConnectionObserver {
 public:
  TlsNetwork(RealEventLoop& loop, spdlog::logger& logger, const NetworkOptions& options)
      : NetworkHandlers(logger), logger_(logger), context_{loop, *this, options}, instance_id_(loop.generate_random()) {
    if (options.listen_address.empty()) {
      return;
    }
    listener_.emplace(loop, logger, options.listen_address, [this](TcpSocket socket, const Address& origin) {
      accept_connection(std::move(socket), origin);
    });
    local_address_ = options.advertised_address.empty() ? listener_->get_address() : options.advertised_address;
    if (parse_address(local_address_).port == 0) {
      throw std::runtime_error(fmt::format("invalid advertised address '{}': the port is 0", local_address_));
    }
  }

  ~TlsNetwork() override {
    for (const auto& connection : connections_) {
      connection->abandon_connection();
    }
  }

  const Address& get_local_address() const override { return local_address_; }

  bool is_overloaded() const override {
    return context_.inbound_handshakes.is_overloaded() || context_.outbound_handshakes.is_overloaded();
  }

  bool is_connected(const Address& peer) const override {
    const auto entry = peers_.find(peer);
    const Connection* sender = entry == peers_.end() ? nullptr : entry->second.sender;
    return sender != nullptr && sender->get_peer_hello() && !sender->is_closing();
  }

  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    if (MessageCounters* counters = context_.options.counters) {
      ++counters->sent_count;
    }
    if (const auto peer = peers_.find(receiver); peer != peers_.end() && peer->second.sender != nullptr) {
      peer->second.sender->check_retransmissions();
    }
    if (is_client_name(receiver) && !peers_.contains(receiver)) {
      post_disconnect(receiver, {DisconnectReason::kReset, "the client's connection has ended"});
    } else {
      select_connection(receiver).send_message(port, priority, std::move(message));
    }
  }

  size_t get_queued_bytes(const Address& peer, Priority priority) const override {
    size_t byte_count = 0;
    if (const auto entry = peers_.find(peer); entry != peers_.end()) {
      for (const Connection* connection : entry->second.connections) {
        byte_count += connection->get_queued_bytes(priority);
      }
    }
    return byte_count;
  }

  void set_busy_notice(const BusyNotice& notice) override {
    if (!busy_notifier_) {
      busy_notifier_ = std::make_unique<BusyNotifier>(context_.loop, context_.options);
    }
    busy_notifier_->set_notice(notice);
  }

 private:
  struct Peer {
    std::vector<Connection*> connections;
    Connection* sender = nullptr;
    Connection* successor = nullptr;
    uint64_t instance_id = 0;
    /// The highest serial number that has delivered a message, for each of the peer's names for this site.
    absl::flat_hash_map<Address, uint64_t> serial_numbers;
  };

  Connection* create_connection(const Address& peer_name) {
    return connections_.insert(std::make_shared<Connection>(context_, peer_name)).first->get();
  }

  Connection& select_connection(const Address& receiver) {
    Peer& peer = peers_[receiver];
    if (peer.sender == nullptr) {
      peer.sender = peer.connections.emplace_back(create_connection(receiver));
      peer.sender->start_outbound();
    } else if (peer.sender->is_closing() && peer.successor == nullptr) {
      peer.successor = peer.connections.emplace_back(create_connection(receiver));
    }
    return peer.successor != nullptr ? *peer.successor : *peer.sender;
  }

  void accept_connection(TcpSocket socket, const Address& origin) {
    unauthenticated_connections_.emplace_back(create_connection(origin))->start_inbound(std::move(socket));
    if (unauthenticated_connections_.size() > get_max_unauthenticated_count(context_.options)) {
      unauthenticated_connections_.front()->fail_connection(
          {DisconnectReason::kUnreachable, "too many handshakes are incomplete"});
    }
    limit_handshake_queue();
  }

  void limit_handshake_queue() {
    const bool is_full =
        context_.inbound_handshakes.get_pending_step_count() >= context_.options.max_queued_handshake_count;
    listener_->set_accepting(!is_full);
    if (is_full) {
      handshake_queue_timer_.start(kHandshakeQueuePollInterval, [this] { limit_handshake_queue(); });
    }
  }

  ConnectionHello create_hello(const Connection& connection) override {
    return {local_address_, connection.get_peer_name(), instance_id_, ++last_serial_number_};
  }

  void handle_established(Connection& connection) override {
    const ConnectionHello& hello = *connection.get_peer_hello();
    if (!connection.is_outbound()) {
      std::erase(unauthenticated_connections_, &connection);
      // A connection to an alias of this process must not replace one to another process that has its address.
      const Address& site_name = hello.instance_id == instance_id_ ? hello.receiver_name : hello.advertised_address;
      connection.set_peer_name(hello.advertised_address.empty()
                                   ? make_client_name(connection.get_peer_name(), ++last_serial_number_)
                                   : site_name);
      peers_[connection.get_peer_name()].connections.push_back(&connection);
    }
    Peer& peer = peers_.at(connection.get_peer_name());
    for (Connection* other : std::vector(peer.connections)) {
      if (other->get_peer_hello() && other->get_peer_hello()->instance_id != hello.instance_id) {
        other->fail_connection({DisconnectReason::kReset, "another process now has the peer's address"});
      }
    }
    if (std::exchange(peer.instance_id, hello.instance_id) != hello.instance_id) {
      peer.serial_numbers.clear();
    }
    if (peer.sender == nullptr) {
      peer.sender = &connection;
    }
    schedule_idle_check();
  }

  void handle_message(Connection& connection, PortMessage content) override {
    const ConnectionHello& hello = *connection.get_peer_hello();
    uint64_t& serial_number = peers_.at(connection.get_peer_name()).serial_numbers[hello.receiver_name];
    if (hello.serial_number < serial_number) {
      connection.fail_connection({DisconnectReason::kReset, "the peer has reconnected"});
      return;
    }
    serial_number = hello.serial_number;
    if (MessageCounters* counters = context_.options.counters) {
      ++counters->received_count;
    }
    if (const auto error = dispatch_message(connection.get_peer_name(), content.port, std::move(content.message))) {
      connection.fail_connection({DisconnectReason::kReset, *error});
    }
  }

  void handle_closed(Connection& connection, const ConnectionError* error) override {
    if (connection.is_outbound() || connection.get_peer_hello()) {
      remove_from_peer(connection);
      if (error != nullptr) {
        post_disconnect(connection.get_peer_name(), *error);
      }
    } else {
      std::erase(unauthenticated_connections_, &connection);
      log_failed_handshake(connection.get_peer_name(), *error);
    }
    connections_.erase(&connection);
  }

  void remove_from_peer(Connection& connection) {
    Peer& peer = peers_.at(connection.get_peer_name());
    std::erase(peer.connections, &connection);
    if (peer.connections.empty()) {
      peers_.erase(connection.get_peer_name());
    } else if (peer.successor == &connection) {
      peer.successor = nullptr;
    } else if (peer.sender == &connection) {
      peer.sender = std::exchange(peer.successor, nullptr);
      if (peer.sender != nullptr) {
        peer.sender->start_outbound();
      }
    }
  }

  void log_failed_handshake(const Address& origin, const ConnectionError& error) {
    auto level = spdlog::level::debug;
    if (error.get_reason() == DisconnectReason::kRejected && context_.loop.get_time() >= next_warning_time_) {
      level = spdlog::level::warn;
      next_warning_time_ = context_.loop.get_time() + kMinWarningInterval;
    }
    logger_.log(level, "rejected a connection from {}: {}", origin, error.what());
  }

  void post_disconnect(const Address& peer_name, const ConnectionError& error) {
    disconnects_.emplace_back(peer_name, error);
    if (!disconnect_timer_.is_pending()) {
      disconnect_timer_.start(Duration::zero(), [this] {
        for (const auto& [name, cause] : std::exchange(disconnects_, {})) {
          dispatch_disconnect(name, cause.get_reason(), cause.what());
        }
      });
    }
  }

  void schedule_idle_check() {
    const bool has_excess = connections_.size() > context_.options.soft_max_connection_count;
    const Duration delay = context_.options.idle_timeout / (has_excess ? kExcessIdleTimeoutDivisor : 2);
    const TimePoint time = context_.loop.get_time() + delay;
    // A client's name lasts only as long as its connection, so neither end closes that.
    if (listener_ && connections_.size() > context_.options.retained_connection_count &&
        (!idle_timer_.is_pending() || time < idle_check_time_)) {
      idle_check_time_ = time;
      idle_timer_.start(delay, [this] { close_idle_connections(); });
    }
  }

  void close_idle_connections() {
    std::vector<Connection*> candidates;
    for (const auto& connection : connections_) {
      if (connection->get_peer_hello() && !connection->is_closing() && !is_client_name(connection->get_peer_name())) {
        candidates.push_back(connection.get());
      }
    }
    std::ranges::sort(candidates, std::greater(), &Connection::get_last_activity_time);
    const TimePoint now = context_.loop.get_time();
    for (size_t rank = context_.options.retained_connection_count; rank < candidates.size(); ++rank) {
      const int divisor = rank < context_.options.soft_max_connection_count ? 1 : kExcessIdleTimeoutDivisor;
      if (now - candidates[rank]->get_last_activity_time() >= context_.options.idle_timeout / divisor) {
        logger_.debug("closing the idle connection with {}", candidates[rank]->get_peer_name());
        candidates[rank]->start_closing();
      }
    }
    schedule_idle_check();
  }

  spdlog::logger& logger_;
  ConnectionContext context_;
  uint64_t instance_id_;
  uint64_t last_serial_number_ = 0;
  Address local_address_;
  std::optional<TcpListener> listener_;
  absl::flat_hash_set<std::shared_ptr<Connection>> connections_;
  absl::flat_hash_map<Address, Peer> peers_;
  std::deque<Connection*> unauthenticated_connections_;  ///< Inbound ones, oldest first.
  Timer handshake_queue_timer_{context_.loop};
  TimePoint next_warning_time_;
  std::vector<std::pair<Address, ConnectionError>> disconnects_;
  Timer disconnect_timer_{context_.loop};
  Timer idle_timer_{context_.loop};
  TimePoint idle_check_time_;
  std::unique_ptr<BusyNotifier> busy_notifier_;
};

}  // namespace

std::unique_ptr<Network> create_tls_network(RealEventLoop& loop, spdlog::logger& logger,
                                            const NetworkOptions& options) {
  return std::make_unique<TlsNetwork>(loop, logger, options);
}

}  // namespace neap
