#include "platform/simulation/simulated_network.h"

#include "base/hash.h"
#include "platform/simulation/simulator.h"

namespace neap {

SimulatedNetwork::SimulatedNetwork(SimulatedHost& host, SimulatedEventLoop& loop)
    : NetworkHandlers(host.logger_), host_(host), loop_(loop), busy_timer_(host.simulator_) {}

bool SimulatedNetwork::is_connected(const Address& peer) const {
  const auto entry = sending_sockets_.find(peer);
  return entry != sending_sockets_.end() && entry->second->get_handshake_end() <= host_.simulator_.get_time();
}

bool SimulatedNetwork::is_overloaded() const { return host_.simulator_.get_time() < host_.overload_end_time_; }

void SimulatedNetwork::send_message(const Address& receiver, Port port, Priority priority, Message message) {
  const size_t byte_count = message.get_byte_count();
  if (is_closed_) {
    return;
  }
  ++host_.traffic_.sent_message_count;
  host_.traffic_.sent_byte_count += byte_count;
  charge_message(byte_count);
  if (const auto entry = sending_sockets_.find(receiver); entry != sending_sockets_.end()) {
    entry->second->send_message(port, priority, std::move(message));
  } else if (is_client_name(receiver)) {
    post_disconnect(receiver, DisconnectReason::kReset, "the client's connection has ended");
  } else {
    const SocketPointer socket = add_socket(host_.simulator_.find_host(receiver), receiver);
    socket->start_connecting();
    socket->send_message(port, priority, std::move(message));
  }
}

size_t SimulatedNetwork::get_queued_bytes(const Address& peer, Priority priority) const {
  const auto entry = sending_sockets_.find(peer);
  return entry != sending_sockets_.end() ? entry->second->get_queued_bytes(priority) : 0;
}

void SimulatedNetwork::charge_step(Duration cpu_time) {
  loop_.charge_cpu_time(cpu_time);
  schedule_busy_notice();
}

void SimulatedNetwork::schedule_busy_notice() {
  if (busy_timer_.is_pending() || loop_.get_busy_end_time() < host_.simulator_.get_time() + kBusyNoticeInterval) {
    return;
  }
  busy_timer_.start(kBusyNoticeInterval, [this] {
    for (const Address& receiver : busy_notice_.receivers) {
      send_busy_notice(receiver);
    }
    schedule_busy_notice();
  });
}

// A real notice has a connection of its own, which is not modelled.
void SimulatedNetwork::send_busy_notice(const Address& receiver) {
  Simulator& simulator = host_.simulator_;
  SimulatedHost* peer = simulator.find_host(receiver);
  if (is_closed_ || loop_.is_paused() || peer == nullptr || !peer->is_running() ||
      simulator.is_link_blocked(host_, *peer) || simulator.is_link_blocked(*peer, host_)) {
    return;
  }
  SimulatedNetwork& network = peer->get_network();
  network.loop_.schedule_timer(
      host_.get_options().latency + peer->get_options().latency,
      [&network, sender = make_client_name(host_.get_address(), 0), message = busy_notice_.message] {
        std::ignore = network.dispatch_message(sender, Port::kBusyNotice, message);
      });
}

void SimulatedNetwork::charge_message(size_t byte_count) {
  loop_.charge_cpu_time(host_.get_options().message_cpu_time);
  charge_bytes(std::min(byte_count, kUnstreamedBytes));
}

void SimulatedNetwork::charge_bytes(size_t byte_count) {
  loop_.charge_cpu_time(host_.get_options().kibibyte_cpu_time * static_cast<int64_t>(byte_count) / 1024);
}

void SimulatedNetwork::close_sockets(Duration linger) {
  is_closed_ = true;
  for (const auto& [peer_name, socket] : sockets_) {
    socket->close_socket(linger);
  }
}

void SimulatedNetwork::reset_sockets(const SimulatedHost& peer) {
  for (auto entry = sockets_.begin(); entry != sockets_.end();) {
    const SocketPointer socket = (entry++)->second;
    if (socket->get_peer_host() == &peer) {
      socket->fail_socket(DisconnectReason::kReset, "connection reset");
    }
  }
}

SimulatedNetwork::SocketPointer SimulatedNetwork::accept_socket(SimulatedHost& peer) {
  if (!peer.get_options().is_listening) {
    return add_socket(&peer, make_client_name(peer.get_address(), ++host_.next_socket_id_));
  }
  const Address& peer_name = &peer == &host_ ? peer.get_address() : peer.get_advertised_address();
  has_ambiguous_peer_name_ |= peer_name != peer.get_address();
  reset_half_open_sockets(peer_name);
  return add_socket(&peer, peer_name);
}

void SimulatedNetwork::reset_sockets_of_other_hosts(SimulatedSocket& current) {
  for (auto [entry, end] = sockets_.equal_range(current.get_peer_name()); entry != end;) {
    if (const SocketPointer socket = (entry++)->second; socket->get_peer_host() != current.get_peer_host()) {
      socket->fail_socket(DisconnectReason::kReset, "another process now has the peer's address");
    }
  }
  sending_sockets_.try_emplace(current.get_peer_name(), &current);
}

void SimulatedNetwork::reset_half_open_sockets(const Address& peer_name) {
  for (auto [entry, end] = sockets_.equal_range(peer_name); entry != end;) {
    const SocketPointer socket = (entry++)->second;
    if (socket->is_half_open()) {
      socket->fail_socket(DisconnectReason::kReset, "the peer has reconnected");
    }
  }
}

void SimulatedNetwork::receive_message(const SocketPointer& socket, Port port, Message message) {
  const size_t byte_count = message.get_byte_count();
  if (has_ambiguous_peer_name_) {
    reset_sockets_of_other_hosts(*socket);
  }
  ++host_.traffic_.received_message_count;
  host_.traffic_.received_byte_count += byte_count;
  host_.simulator_.add_to_trace(hash_bytes(message.header.as_span()).low + byte_count);
  loop_.schedule_timer(Duration::zero(), [this, socket, port, message = std::move(message)]() mutable {
    charge_message(message.get_byte_count());
    if (const auto error = dispatch_message(socket->get_peer_name(), port, std::move(message))) {
      socket->fail_socket(DisconnectReason::kReset, *error);
    }
  });
}

void SimulatedNetwork::remove_socket(const SocketPointer& socket, DisconnectReason reason, const std::string& detail) {
  const Address& peer_name = socket->get_peer_name();
  if (const auto entry = sending_sockets_.find(peer_name);
      entry != sending_sockets_.end() && entry->second == socket.get()) {
    sending_sockets_.erase(entry);
  }
  sockets_.erase(std::find_if(sockets_.lower_bound(peer_name), sockets_.end(),
                              [&](const auto& entry) { return entry.second == socket; }));
  post_disconnect(peer_name, reason, detail);
}

SimulatedNetwork::SocketPointer SimulatedNetwork::add_socket(SimulatedHost* peer, const Address& peer_name) {
  auto socket = std::make_shared<SimulatedSocket>(host_, peer, peer_name);
  sockets_.emplace(peer_name, socket);
  sending_sockets_.try_emplace(peer_name, socket.get());
  return socket;
}

void SimulatedNetwork::post_disconnect(const Address& peer, DisconnectReason reason, const std::string& detail) {
  loop_.schedule_timer(Duration::zero(), [this, peer, reason, detail] { dispatch_disconnect(peer, reason, detail); });
}

}  // namespace neap
