#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "platform/network_handlers.h"
#include "platform/simulation/simulated_event_loop.h"
#include "platform/simulation/simulated_socket.h"

namespace neap {

/// The sockets of one simulated process. It sends to a peer on one socket, and receives on all.
class SimulatedNetwork final : public NetworkHandlers {
 public:
  using SocketPointer = std::shared_ptr<SimulatedSocket>;

  /// These bytes of a message cost CPU time when it is sent and when it is delivered. The others do as they cross the
  /// link, since a real site handles other events between the frames of a large message.
  static constexpr size_t kUnstreamedBytes = size_t{256} << 10U;

  SimulatedNetwork(SimulatedHost& host, SimulatedEventLoop& loop);

  const Address& get_local_address() const override { return host_.get_advertised_address(); }
  bool is_overloaded() const override;
  bool is_connected(const Address& peer) const override;
  void send_message(const Address& receiver, Port port, Priority priority, Message message) override;
  size_t get_queued_bytes(const Address& peer, Priority priority) const override;
  void set_busy_notice(const BusyNotice& notice) override { busy_notice_ = notice; }

  /// Occupies the event loop for `cpu_time`, and sends busy notices meanwhile.
  void charge_step(Duration cpu_time);

  /// Closes all sockets (see SimulatedSocket::close_socket) and drops all later messages.
  void close_sockets(Duration linger);
  void reset_sockets(const SimulatedHost& peer);

  /// Ensures that no message of an earlier connection with `peer_name` arrives after one of a new connection.
  void reset_half_open_sockets(const Address& peer_name);
  SocketPointer accept_socket(SimulatedHost& peer);
  void receive_message(const SocketPointer& socket, Port port, Message message);
  void charge_bytes(size_t byte_count);
  void remove_socket(const SocketPointer& socket, DisconnectReason reason, const std::string& detail);

 private:
  SocketPointer add_socket(SimulatedHost* peer, const Address& peer_name);
  void charge_message(size_t byte_count);
  void schedule_busy_notice();
  void send_busy_notice(const Address& receiver);
  void reset_sockets_of_other_hosts(SimulatedSocket& current);
  void post_disconnect(const Address& peer, DisconnectReason reason, const std::string& detail);

  SimulatedHost& host_;
  SimulatedEventLoop& loop_;
  std::multimap<Address, SocketPointer> sockets_;
  absl::flat_hash_map<Address, SimulatedSocket*> sending_sockets_;
  BusyNotice busy_notice_;
  Timer busy_timer_;
  bool has_ambiguous_peer_name_ = false;
  bool is_closed_ = false;
};

}  // namespace neap
