#include "platform/simulation/simulated_socket.h"

#include "platform/simulation/simulated_network.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

constexpr Duration kRetransmissionInterval = std::chrono::milliseconds(200);
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kFramingBytes = 32;
/// After TCP's round trip, TLS and the hello take two more.
constexpr int kHandshakeFlightCount = 4;

}  // namespace

SimulatedSocket::SimulatedSocket(SimulatedHost& host, SimulatedHost* peer_host, Address peer_name)
    : simulator_(host.simulator_), host_(host), peer_host_(peer_host), peer_name_(std::move(peer_name)) {}

void SimulatedSocket::start_connecting() { schedule_advance(2 * generate_latency()); }

void SimulatedSocket::send_message(Port port, Priority priority, Message message) {
  const size_t byte_count = kFramingBytes + message.get_byte_count();
  Stream& stream = streams_.at(static_cast<size_t>(priority));
  host_.traffic_.max_queued_bytes = std::max(host_.traffic_.max_queued_bytes, stream.waiting_bytes);
  stream.waiting.push_back({port, std::move(message), byte_count});
  stream.waiting_bytes += byte_count;
  transmit_when_ready(priority);
}

void SimulatedSocket::close_socket(Duration linger) {
  is_open_ = false;
  const TimePoint now = simulator_.get_time();
  TimePoint reset_arrival = now + generate_latency();
  for (Stream& stream : streams_) {
    stream.waiting.clear();
    stream.waiting_bytes = 0;
    stream.in_flight.remove_if([&](const Packet& packet) { return packet.arrival - now >= linger; });
    if (!stream.in_flight.empty()) {
      reset_arrival = std::max(reset_arrival, stream.in_flight.back().arrival + Duration(1));
    }
  }
  if (const auto peer = find_open_peer()) {
    peer->reset_arrival_ = reset_arrival;
    peer->schedule_advance(reset_arrival - now);
  }
}

void SimulatedSocket::fail_socket(DisconnectReason reason, const std::string& detail) {
  if (is_open_) {
    close_socket(Duration::zero());
    host_.get_network().remove_socket(shared_from_this(), reason, detail);
  }
}

std::shared_ptr<SimulatedSocket> SimulatedSocket::find_open_peer() const {
  auto peer = peer_.lock();
  return peer && peer->is_open_ ? peer : nullptr;
}

bool SimulatedSocket::is_path_open(const SimulatedHost& sender, const SimulatedHost& receiver) const {
  return sender.is_powered() && receiver.is_powered() && !simulator_.is_link_blocked(sender, receiver);
}

Duration SimulatedSocket::generate_latency() {
  const HostOptions& local = host_.get_options();
  const HostOptions& remote = peer_host_ != nullptr ? peer_host_->get_options() : local;
  return local.latency + remote.latency + simulator_.generate_duration(local.jitter + remote.jitter);
}

void SimulatedSocket::transmit_when_ready(Priority priority) {
  Stream& stream = streams_.at(static_cast<size_t>(priority));
  while (is_connected_ && !stream.waiting.empty() && !stream.is_transmission_scheduled) {
    const Duration delay = stream.transmission_end - LinkShaper::kLookahead - simulator_.get_time();
    if (delay <= Duration::zero()) {
      transmit_chunk(priority);
      continue;
    }
    stream.is_transmission_scheduled = true;
    simulator_.schedule_timer(delay, [self = shared_from_this(), &stream, priority] {
      stream.is_transmission_scheduled = false;
      self->transmit_when_ready(priority);
    });
  }
}

void SimulatedSocket::transmit_chunk(Priority priority) {
  Stream& stream = streams_.at(static_cast<size_t>(priority));
  const TimePoint now = simulator_.get_time();
  for (size_t budget = kChunkBytes; budget > 0 && !stream.waiting.empty();) {
    Packet& packet = stream.waiting.front();
    const size_t byte_count = std::min(budget, packet.unsent_byte_count);
    budget -= byte_count;
    if (constexpr size_t kTailBytes = SimulatedNetwork::kUnstreamedBytes + kFramingBytes;
        packet.unsent_byte_count > kTailBytes) {
      const size_t streamed_bytes = std::min(byte_count, packet.unsent_byte_count - kTailBytes);
      host_.get_network().charge_bytes(streamed_bytes);
      if (find_open_peer()) {
        peer_host_->get_network().charge_bytes(streamed_bytes);
      }
    }
    packet.unsent_byte_count -= byte_count;
    stream.waiting_bytes -= byte_count;
    stream.transmission_end = std::max(host_.egress_.reserve_transmission(now, priority, byte_count),
                                       peer_host_->ingress_.reserve_transmission(now, priority, byte_count));
    if (packet.unsent_byte_count == 0) {
      packet.arrival = std::max(stream.transmission_end + generate_latency(),
                                stream.in_flight.empty() ? now : stream.in_flight.back().arrival);
      schedule_advance(packet.arrival - now);
      stream.in_flight.splice(stream.in_flight.end(), stream.waiting, stream.waiting.begin());
    }
  }
}

void SimulatedSocket::schedule_advance(Duration delay) {
  simulator_.schedule_timer(delay, [self = shared_from_this()] { self->advance_state(); });
}

void SimulatedSocket::advance_state() {
  bool is_blocked = is_open_ && !is_connected_ && !try_handshake();
  for (Stream& stream : streams_) {
    is_blocked |= !try_delivery(stream);
  }
  if (reset_arrival_ <= simulator_.get_time()) {
    if (is_path_open(*peer_host_, host_)) {
      fail_socket(DisconnectReason::kReset, "connection reset by peer");
    }
    is_blocked = true;
  }
  if (is_blocked && is_open_) {
    schedule_retry();
  } else {
    blocked_since_.reset();
  }
}

void SimulatedSocket::schedule_retry() {
  if (!blocked_since_) {
    blocked_since_ = simulator_.get_time();
  }
  const Duration remaining = host_.get_options().connection_timeout - (simulator_.get_time() - *blocked_since_);
  if (remaining <= Duration::zero()) {
    fail_socket(is_connected_ ? DisconnectReason::kReset : DisconnectReason::kUnreachable, "connection timed out");
  } else if (!std::exchange(is_retry_scheduled_, true)) {
    simulator_.schedule_timer(std::min(remaining, kRetransmissionInterval), [self = shared_from_this()] {
      self->is_retry_scheduled_ = false;
      self->advance_state();
    });
  }
}

bool SimulatedSocket::try_handshake() {
  if (peer_host_ == nullptr) {
    fail_socket(DisconnectReason::kUnreachable, "host not found");
    return true;
  }
  if (!is_path_open(host_, *peer_host_) || !is_path_open(*peer_host_, host_) || peer_host_->is_paused()) {
    return false;
  }
  if (!peer_host_->is_running() || !peer_host_->get_options().is_listening) {
    fail_socket(DisconnectReason::kRefused, "connection refused");
    return true;
  }
  host_.get_network().reset_half_open_sockets(peer_name_);
  const auto peer = peer_host_->get_network().accept_socket(host_);
  peer_ = peer;
  peer->peer_ = weak_from_this();
  TimePoint handshake_end = simulator_.get_time();
  for (SimulatedHost* host : {&host_, peer_host_}) {
    ++host->traffic_.handshake_count;
    host->handshake_end_times_.resize(host->get_options().handshake_thread_count);
    TimePoint& end_time = *std::ranges::min_element(host->handshake_end_times_);
    end_time = std::max(end_time, simulator_.get_time()) + host->get_options().handshake_cpu_time;
    handshake_end = std::max(handshake_end, end_time);
    if (end_time > simulator_.get_time() + kHandshakeOverloadDelay) {
      host->overload_end_time_ = end_time + kHandshakeOverloadPeriod;
    }
  }
  handshake_end += kHandshakeFlightCount * generate_latency();
  for (SimulatedSocket* socket : {this, peer.get()}) {
    socket->is_connected_ = true;
    socket->handshake_end_ = handshake_end;
    for (Stream& stream : socket->streams_) {
      stream.transmission_end = handshake_end;
    }
  }
  transmit_when_ready(Priority::kControl);
  transmit_when_ready(Priority::kBulk);
  transmit_when_ready(Priority::kBackground);
  return true;
}

bool SimulatedSocket::try_delivery(Stream& stream) {
  while (!stream.in_flight.empty() && stream.in_flight.front().arrival <= simulator_.get_time()) {
    if (!is_path_open(host_, *peer_host_)) {
      return false;
    }
    if (const auto peer = find_open_peer()) {
      Packet& packet = stream.in_flight.front();
      if (host_.get_options().has_private_memory || peer_host_->get_options().has_private_memory) {
        packet.message = packet.message.clone_storage();
      }
      peer_host_->get_network().receive_message(peer, packet.port, std::move(packet.message));
    }
    stream.in_flight.pop_front();
  }
  return true;
}

}  // namespace neap
