#pragma once

#include <spdlog/logger.h>

#include <memory>

#include "platform/network.h"
#include "platform/real/cluster_key.h"
#include "platform/real/real_event_loop.h"

namespace neap {

/// Totals over all peers. The bytes are those of the frames, after packing and without TLS and TCP.
struct MessageCounters {
  uint64_t sent_count = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_count = 0;
  uint64_t received_bytes = 0;
};

struct NetworkOptions {
  ClusterKey key;
  /// "host:port" or "[ipv6]:port"; port 0 selects a free port. Empty for a client, which does not listen.
  Address listen_address;
  /// The address under which peers reach this site. The default is `listen_address` with the bound port, and with the
  /// machine's host name instead of a wildcard host.
  Address advertised_address;

  /// Emulated round trip. A connection uses the larger setting of its two ends.
  double link_rtt_ms = 0;
  /// Emulated bandwidth: the site's total, each way; 0 is unlimited.
  double link_mbit = 0;
  /// If set, the network adds its messages to it. It must outlive the network.
  MessageCounters* counters = nullptr;

  /// Bounds name resolution, connection and handshake together.
  Duration handshake_timeout = std::chrono::seconds(10);
  /// A connection breaks when the peer's machine has accepted no data or keepalive probe for this long.
  Duration dead_peer_timeout = std::chrono::seconds(20);
  /// Replaces `dead_peer_timeout` while a site's machine answers but its process reads nothing, as in a long step of
  /// its event loop.
  Duration busy_peer_timeout = std::chrono::minutes(10);
  /// A new message resets a connection that has had this many retransmission timeouts in a row, and opens another. TCP
  /// doubles its timeout from 0.2 s, so it would otherwise stay silent for up to 13 s after a partition has healed.
  unsigned max_retransmission_count = 5;
  /// A connection between two sites closes, without loss, after this long with no message.
  Duration idle_timeout = std::chrono::seconds(60);
  /// This many of the most recently used ones stay open, since they forward the first messages of the next program.
  size_t retained_connection_count = 48;
  /// Above this count, the least recently used connections between sites close after 1/6 of `idle_timeout`.
  size_t soft_max_connection_count = 256;
  /// While this many inbound handshakes wait for the CPU, further connections wait in the listen backlog.
  size_t max_queued_handshake_count = 256;
  /// Above this count of incomplete inbound handshakes, the oldest is closed, so silent peers cannot block others.
  size_t max_unauthenticated_count = 1024;
  /// A message to a client resets its connection if more than this is already queued for it.
  size_t max_send_queue_bytes = 4 * kMaxMessageBytes;
  /// Busy notices stop when one step of the loop has lasted this long, since it may be endless. The limit doubles
  /// whenever such a step ends after all.
  Duration max_busy_time = std::chrono::seconds(60);
  /// Only tests change this.
  uint32_t wire_protocol_version = kWireProtocolVersion;
};

/// Returns a Network over TCP and TLS 1.3, to be used and destroyed on the thread that runs `loop` (or while no thread
/// runs it), but not destroyed inside one of its own handlers. It never raises SIGPIPE.
///
/// Messages on a connection that this end opened appear under the address that was given to send_message(). Throws
/// std::runtime_error if an address in `options` is malformed or cannot be bound.
std::unique_ptr<Network> create_tls_network(RealEventLoop& loop, spdlog::logger& logger, const NetworkOptions& options);

}  // namespace neap
