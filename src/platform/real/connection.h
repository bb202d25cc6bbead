// One TCP connection: kConnecting, kAuthenticating (TLS), kAwaitingVersion, kAwaitingHello, kEstablished, kClosed.
//
// After TLS, both ends send kVersion. The dialer sends its ConnectionHello, the acceptor answers with its own, and an
// end sends messages once it has the other's ConnectionHello.
//
// To close without loss, an end stops taking messages, sends those it has, and sends kClose. An end that receives
// kClose does the same, and sends kCloseAck when it has handled all received messages. An end that has both sent and
// received kCloseAck closes the socket: all its messages were handled, so a new connection cannot overtake them.
#pragma once

#include "platform/real/delay_queue.h"
#include "platform/real/frame_reader.h"
#include "platform/real/frame_writer.h"
#include "platform/real/handshake_pool.h"
#include "platform/real/tcp_dialer.h"
#include "platform/real/tls_network.h"

namespace neap {

class Connection;

class ConnectionObserver {
 public:
  virtual ~ConnectionObserver() = default;

  virtual ConnectionHello create_hello(const Connection& connection) = 0;
  virtual void handle_established(Connection& connection) = 0;
  virtual void handle_message(Connection& connection, PortMessage content) = 0;
  /// `error` is null after a close without loss. This is the last call for `connection`.
  virtual void handle_closed(Connection& connection, const ConnectionError* error) = 0;
};

/// What the connections of one network share. A closed connection no longer uses it.
struct ConnectionContext {
  RealEventLoop& loop;
  ConnectionObserver& observer;
  NetworkOptions options;
  TlsContext tls{options.key};
  LinkShaper egress{options.link_mbit};
  LinkShaper ingress{options.link_mbit};
  /// Two threads, so that a site's own dials never wait behind a storm of newcomers.
  HandshakePool inbound_handshakes{loop};
  HandshakePool outbound_handshakes{loop};
  NameResolver resolver{loop};
  /// The connections that have been used since their buffers were last released.
  std::vector<std::weak_ptr<Connection>> buffer_holders{};
  TimePoint buffer_release_time{};
  /// Until then, the site exchanges tokens or batches, so its large transfers keep to their TransferWindows.
  TimePoint transfer_limit_end_time{};
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  /// The connection queues messages, and does nothing else, until it is started.
  Connection(ConnectionContext& context, Address peer_name);

  void start_outbound();
  void start_inbound(TcpSocket socket);

  const Address& get_peer_name() const { return peer_name_; }
  void set_peer_name(Address peer_name) { peer_name_ = std::move(peer_name); }
  /// Present once the connection has been established.
  const std::optional<ConnectionHello>& get_peer_hello() const { return peer_hello_; }
  bool is_outbound() const { return is_outbound_; }
  bool is_closing() const { return is_closing_; }
  TimePoint get_last_activity_time() const { return last_activity_time_; }
  size_t get_queued_bytes(Priority priority) const { return writer_.get_pending_byte_count(priority); }

  /// Requires !is_closing(). Fails the connection to a client if its send queue is full.
  void send_message(Port port, Priority priority, Message message);
  /// Fails the connection if it has reached NetworkOptions::max_retransmission_count. It is cheap to call often.
  void check_retransmissions();
  /// Starts a close without loss.
  void start_closing();
  /// Closes at once and tells the observer. Does nothing if the connection is closed.
  void fail_connection(const ConnectionError& error);
  /// Writes what the socket takes without blocking, and closes without telling the observer.
  void abandon_connection();

 private:
  enum class State : uint8_t { kConnecting, kAuthenticating, kAwaitingVersion, kAwaitingHello, kEstablished, kClosed };
  using Step = void (Connection::*)();

  /// Every entry from the event loop goes through run_step(), which turns exceptions into a failure.
  void run_step(Step step);
  void schedule_step(Timer& timer, Duration delay, Step step);
  void wait_for_socket(TcpSocket::wait_type type, bool& is_waiting, Step step);

  void start_tls(TcpSocket socket);
  void start_handshake_step();
  void finish_handshake_step(const HandshakePool::Result& result);
  void send_version();
  void expire_handshake();
  void send_hello();
  void receive_hello(const Message& message);

  void read_input();
  void receive_signal(WireFrameHeader frame);
  void receive_message(ReceivedMessage received, TimePoint now);
  void deliver_due_messages();
  void deliver_messages_until(TimePoint time);

  void schedule_write();
  void write_output();
  /// Selects the send timeout. It repeats itself while the peer's window is closed or the connection is in use.
  void check_peer_window();
  void encrypt_frames();
  void write_close_frames();
  void retain_buffers();
  void release_resources();

  ConnectionContext& context_;
  Address peer_name_;
  State state_ = State::kConnecting;
  bool is_outbound_ = false;
  std::optional<ConnectionHello> peer_hello_;
  Duration emulated_latency_{};
  TimePoint last_activity_time_;
  TimePoint retransmission_check_time_;

  std::shared_ptr<TcpDialer> dialer_;
  TcpSocket socket_;
  std::optional<TlsStream> tls_;
  FrameReader reader_;
  FrameWriter writer_;
  DelayQueue delayed_;

  Timer handshake_timer_{context_.loop};
  Timer read_timer_{context_.loop};
  Timer write_timer_{context_.loop};
  Timer pacing_timer_{context_.loop};
  Timer delivery_timer_{context_.loop};
  Timer window_timer_{context_.loop};
  uint64_t checked_sent_bytes_ = 0;  ///< As of the last check_peer_window().
  bool is_peer_window_closed_ = false;
  bool is_waiting_to_read_ = false;
  bool is_waiting_to_write_ = false;
  bool is_in_handshake_step_ = false;  ///< Then `tls_` and `socket_` belong to a HandshakePool.
  bool holds_buffers_ = false;

  bool is_closing_ = false;
  bool has_sent_close_ = false;
  bool has_received_close_ = false;
  bool has_sent_close_ack_ = false;
  bool has_received_close_ack_ = false;
};

}  // namespace neap
