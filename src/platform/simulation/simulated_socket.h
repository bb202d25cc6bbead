// One end of a simulated connection.
//
// A message waits for its share of the two hosts' links, is in flight until its arrival time, and is then handed to the
// peer's process. Whatever finds its path blocked (the handshake, a message, or the news that the peer has closed) is
// retried like a TCP segment, until the path opens or the host's connection_timeout closes the socket.
#pragma once

#include <array>
#include <list>
#include <memory>
#include <optional>

#include "platform/simulation/simulated_host.h"

namespace neap {

/// Owned by its network while open, and by its pending simulator events.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  /// `peer_host` is null if no host has the address `peer_name`.
  SimulatedSocket(SimulatedHost& host, SimulatedHost* peer_host, Address peer_name);

  const Address& get_peer_name() const { return peer_name_; }
  const SimulatedHost* get_peer_host() const { return peer_host_; }
  TimePoint get_handshake_end() const { return handshake_end_; }
  bool is_half_open() const { return is_connected_ && !find_open_peer(); }
  size_t get_queued_bytes(Priority priority) const { return streams_.at(static_cast<size_t>(priority)).waiting_bytes; }

  void start_connecting();
  void send_message(Port port, Priority priority, Message message);
  /// Closes without telling the local process. Messages in flight that arrive within `linger` are still delivered.
  void close_socket(Duration linger);
  /// Closes and tells the local process. Does nothing if the socket is closed.
  void fail_socket(DisconnectReason reason, const std::string& detail);

 private:
  struct Packet {
    Port port;
    Message message;
    size_t unsent_byte_count = 0;
    TimePoint arrival;
  };
  struct Stream {
    std::list<Packet> waiting;
    std::list<Packet> in_flight;
    size_t waiting_bytes = 0;
    TimePoint transmission_end;
    bool is_transmission_scheduled = false;
  };

  std::shared_ptr<SimulatedSocket> find_open_peer() const;
  bool is_path_open(const SimulatedHost& sender, const SimulatedHost& receiver) const;
  Duration generate_latency();
  void transmit_when_ready(Priority priority);
  void transmit_chunk(Priority priority);
  void schedule_advance(Duration delay);
  void advance_state();
  void schedule_retry();
  /// These return false if the path is blocked.
  bool try_handshake();
  bool try_delivery(Stream& stream);

  Simulator& simulator_;
  SimulatedHost& host_;
  SimulatedHost* peer_host_;
  Address peer_name_;
  std::weak_ptr<SimulatedSocket> peer_;
  std::array<Stream, kPriorityCount> streams_;
  std::optional<TimePoint> blocked_since_;
  TimePoint handshake_end_ = TimePoint::max();
  TimePoint reset_arrival_ = TimePoint::max();
  bool is_open_ = true;
  bool is_connected_ = false;
  bool is_retry_scheduled_ = false;
};

}  // namespace neap
