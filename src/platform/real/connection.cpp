#include "platform/real/connection.h"

#include "base/assert.h"
#include "base/codec.h"
#include "platform/network_handlers.h"

namespace neap {
namespace {

/// A connection yields to the loop after this much work.
constexpr size_t kReadBudgetBytes = size_t{256} << 10;
constexpr int kMaxWriteCountPerStep = 4;
constexpr size_t kWriteBytes = size_t{64} << 10;
constexpr size_t kMaxPackedBytesPerWrite = size_t{1} << 20;
/// A peer's window does not close after less, so a connection that carries only heartbeats seldom needs a check.
constexpr size_t kMinWindowBytes = size_t{16} << 10;
constexpr Duration kRetransmissionCheckInterval = std::chrono::milliseconds(500);
constexpr Duration kTransferLimitTime = std::chrono::milliseconds(50);
/// A connection's buffers take about 200 KiB, and allocating them for each message would double its cost in user space.
constexpr Duration kBufferRetentionTime = std::chrono::milliseconds(100);

Duration get_link_rtt(const NetworkOptions& options) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double, std::milli>(options.link_rtt_ms));
}

}  // namespace

Connection::Connection(ConnectionContext& context, Address peer_name)
    : context_(context),
      peer_name_(std::move(peer_name)),
      socket_(context.loop.get_io_context()),
      reader_(context.ingress),
      writer_(context.egress) {}

void Connection::start_outbound() {
  is_outbound_ = true;
  schedule_step(handshake_timer_, context_.options.handshake_timeout, &Connection::expire_handshake);
  dialer_ = std::make_shared<TcpDialer>(
      context_.loop.get_io_context(), context_.resolver, [this](TcpSocket socket) { start_tls(std::move(socket)); },
      [this](const ConnectionError& error) { fail_connection(error); });
  dialer_->start_dialing(peer_name_);
}

void Connection::start_inbound(TcpSocket socket) {
  schedule_step(handshake_timer_, context_.options.handshake_timeout, &Connection::expire_handshake);
  start_tls(std::move(socket));
}

void Connection::send_message(Port port, Priority priority, Message message) {
  NEAP_ASSERT(!is_closing_);
  if (port == Port::kSite && priority == Priority::kBulk) {
    context_.transfer_limit_end_time = context_.loop.get_time() + kTransferLimitTime;
  }
  if (const size_t limit = context_.options.max_send_queue_bytes;
      writer_.get_pending_byte_count() > limit && is_client_name(peer_name_)) {
    return fail_connection({DisconnectReason::kReset, fmt::format("the send queue exceeds {} bytes", limit)});
  }
  writer_.append_message(port, priority, std::move(message));
  if (state_ == State::kEstablished) {
    schedule_write();
  }
}

void Connection::check_retransmissions() {
  const TimePoint now = context_.loop.get_time();
  if (state_ == State::kEstablished && now >= retransmission_check_time_) {
    retransmission_check_time_ = now + kRetransmissionCheckInterval;
    if (const unsigned count = get_retransmission_count(socket_); count >= context_.options.max_retransmission_count) {
      fail_connection({DisconnectReason::kReset, fmt::format("{} retransmissions were not acknowledged", count)});
    }
  }
}

void Connection::start_closing() {
  NEAP_ASSERT(state_ == State::kEstablished);
  is_closing_ = true;
  schedule_write();
}

void Connection::fail_connection(const ConnectionError& error) {
  if (state_ == State::kClosed) {
    return;
  }
  const auto self = shared_from_this();
  release_resources();
  const bool is_handshake_failure = !peer_hello_ && error.get_reason() == DisconnectReason::kReset;
  const ConnectionError reported(is_handshake_failure ? DisconnectReason::kUnreachable : error.get_reason(),
                                 error.what());
  context_.observer.handle_closed(*this, &reported);
}

void Connection::abandon_connection() {
  if (state_ == State::kEstablished) {
    encrypt_frames();
    tls_->flush_output();
  }
  release_resources();
}

void Connection::run_step(Step step) {
  if (state_ == State::kClosed || is_in_handshake_step_) {
    return;
  }
  const auto self = shared_from_this();
  retain_buffers();
  try {
    (this->*step)();
  } catch (const ConnectionError& error) {
    deliver_messages_until(TimePoint::max());  // They were received before the failure.
    fail_connection(error);
  } catch (const DecodeError& error) {
    fail_connection({DisconnectReason::kReset, fmt::format("protocol violation: {}", error.what())});
  }
}

void Connection::schedule_step(Timer& timer, Duration delay, Step step) {
  timer.start(delay, [this, step] { run_step(step); });
}

void Connection::wait_for_socket(TcpSocket::wait_type type, bool& is_waiting, Step step) {
  if (!std::exchange(is_waiting, true)) {
    socket_.async_wait(type, [self = shared_from_this(), &is_waiting, step](std::error_code) {
      is_waiting = false;
      self->run_step(step);
    });
  }
}

void Connection::start_tls(TcpSocket socket) {
  dialer_.reset();
  socket_ = std::move(socket);
  configure_socket(socket_, context_.options.dead_peer_timeout);
  tls_.emplace(context_.tls, socket_.native_handle(), is_outbound_);
  state_ = State::kAuthenticating;
  start_handshake_step();
}

void Connection::start_handshake_step() {
  is_in_handshake_step_ = true;
  (is_outbound_ ? context_.outbound_handshakes : context_.inbound_handshakes)
      .start_step(*tls_, std::bind_front(&Connection::finish_handshake_step, shared_from_this()));
}

void Connection::finish_handshake_step(const HandshakePool::Result& result) {
  is_in_handshake_step_ = false;
  if (state_ == State::kClosed) {
    release_resources();
  } else if (result.error) {
    fail_connection(*result.error);
  } else if (result.is_authenticated) {
    run_step(&Connection::send_version);
  } else {
    wait_for_socket(TcpSocket::wait_read, is_waiting_to_read_, &Connection::start_handshake_step);
    run_step(&Connection::write_output);
  }
}

void Connection::send_version() {
  state_ = State::kAwaitingVersion;
  tls_->write_bytes(WireFrameHeader(WireFrameKind::kVersion, context_.options.wire_protocol_version).as_span());
  if (is_outbound_) {
    send_hello();
  }
  write_output();
  read_input();
}

void Connection::expire_handshake() {
  const std::chrono::duration<double> timeout = context_.options.handshake_timeout;
  fail_connection({DisconnectReason::kUnreachable,
                   fmt::format("{} timed out after {:g} s", tls_ ? "handshake" : "connection", timeout.count())});
}

void Connection::send_hello() {
  ConnectionHello hello = context_.observer.create_hello(*this);
  hello.link_rtt_ns = get_link_rtt(context_.options).count();
  // A writer of its own puts the hello ahead of the messages that are already queued.
  LinkShaper unlimited_link;
  FrameWriter writer(unlimited_link);
  writer.append_message(Port::kSite, Priority::kControl, encode(hello));
  while (writer.write_frame(*tls_, context_.loop.get_time()) > 0) {
  }
}

void Connection::receive_hello(const Message& message) {
  peer_hello_ = decode<ConnectionHello>(message);
  emulated_latency_ = std::max(get_link_rtt(context_.options), Duration(peer_hello_->link_rtt_ns)) / 2;
  state_ = State::kEstablished;
  handshake_timer_.cancel();
  context_.observer.handle_established(*this);
  if (!is_outbound_) {
    send_hello();
  }
  schedule_write();
}

void Connection::read_input() {
  const TimePoint now = context_.loop.get_time();
  size_t budget_bytes = kReadBudgetBytes;
  // Once the buffered input is used up, the socket is nearly always empty too. If not, the wait below ends at once.
  for (bool has_input = true; has_input && state_ != State::kClosed; has_input = tls_->has_buffered_input()) {
    FrameReader::Event event = reader_.read_event(*tls_, now, budget_bytes);
    last_activity_time_ = now;
    if (MessageCounters* counters = context_.options.counters) {
      counters->received_bytes += reader_.take_read_byte_count();
    }
    if (auto* received = std::get_if<ReceivedMessage>(&event)) {
      receive_message(std::move(*received), now);
    } else if (const auto* frame = std::get_if<WireFrameHeader>(&event)) {
      receive_signal(*frame);
    } else {
      break;
    }
  }
  deliver_due_messages();
  if (state_ == State::kClosed) {
    return;
  }
  if (delayed_.get_byte_count() > context_.options.max_send_queue_bytes) {
    schedule_step(read_timer_, delayed_.get_next_delivery_time() - now, &Connection::read_input);
  } else if (budget_bytes == 0) {
    schedule_step(read_timer_, Duration::zero(), &Connection::read_input);  // OpenSSL may have buffered the rest.
  } else {
    wait_for_socket(TcpSocket::wait_read, is_waiting_to_read_, &Connection::read_input);
  }
}

void Connection::receive_signal(WireFrameHeader frame) {
  const WireFrameKind kind = frame.get_kind();
  if (kind == WireFrameKind::kVersion && state_ == State::kAwaitingVersion) {
    if (frame.get_value() != context_.options.wire_protocol_version) {
      throw ConnectionError(DisconnectReason::kRejected,
                            fmt::format("the peer has wire protocol version {}, but this build has version {}",
                                        frame.get_value(), context_.options.wire_protocol_version));
    }
    state_ = State::kAwaitingHello;
  } else if (kind == WireFrameKind::kClose && state_ == State::kEstablished) {
    has_received_close_ = true;
    start_closing();
  } else if (kind == WireFrameKind::kCloseAck && has_sent_close_) {
    has_received_close_ack_ = true;
    write_output();  // The close must complete before the end of file is read.
  } else {
    throw DecodeError(fmt::format("unexpected frame of kind {}", static_cast<int>(kind)));
  }
}

void Connection::receive_message(ReceivedMessage received, TimePoint now) {
  const TimePoint delivery_time = received.arrival + emulated_latency_;
  if (state_ == State::kAwaitingHello) {
    receive_hello(received.content.message);
  } else if (state_ != State::kEstablished) {
    throw DecodeError("a message precedes the version frame");
  } else if (delivery_time <= now) {
    context_.observer.handle_message(*this, std::move(received.content));
  } else {
    delayed_.add_message(delivery_time, std::move(received.content));
  }
}

void Connection::deliver_due_messages() {
  if (delayed_.is_empty()) {
    return;
  }
  deliver_messages_until(context_.loop.get_time());
  if (state_ == State::kClosed) {
    return;
  }
  if (!delayed_.is_empty()) {
    schedule_step(delivery_timer_, delayed_.get_next_delivery_time() - context_.loop.get_time(),
                  &Connection::deliver_due_messages);
  } else if (has_received_close_) {
    schedule_write();
  }
}

void Connection::deliver_messages_until(TimePoint time) {
  while (state_ != State::kClosed && !delayed_.is_empty() && delayed_.get_next_delivery_time() <= time) {
    context_.observer.handle_message(*this, delayed_.take_message());
  }
}

void Connection::schedule_write() {
  if (!write_timer_.is_pending() && !is_waiting_to_write_) {
    schedule_step(write_timer_, Duration::zero(), &Connection::write_output);
  }
}

void Connection::write_output() {
  // Frames are encrypted only when the earlier ones have left, so that a later control message can still go first.
  bool is_flushed = tls_->flush_output();
  for (int count = 0; count < kMaxWriteCountPerStep && is_flushed && state_ == State::kEstablished; ++count) {
    encrypt_frames();
    write_close_frames();
    if (tls_->get_output_byte_count() == 0) {
      break;
    }
    is_flushed = tls_->flush_output();
  }
  if (state_ == State::kEstablished && !window_timer_.is_pending() &&
      tls_->get_sent_byte_count() > checked_sent_bytes_ + kMinWindowBytes) {
    schedule_step(window_timer_, context_.options.dead_peer_timeout / 4, &Connection::check_peer_window);
  }
  const auto next_write_time = writer_.find_next_write_time();
  if (!is_flushed) {
    wait_for_socket(TcpSocket::wait_write, is_waiting_to_write_, &Connection::write_output);
  } else if (has_sent_close_ack_ && has_received_close_ack_) {
    release_resources();
    context_.observer.handle_closed(*this, nullptr);
  } else if (next_write_time && state_ == State::kEstablished) {
    // An emulated link that is busy gets several frames for each wake-up, like a real one.
    const Duration delay = *next_write_time - context_.loop.get_time();
    schedule_step(pacing_timer_, delay > Duration::zero() ? delay + LinkShaper::kLookahead / 2 : delay,
                  &Connection::write_output);
  }
}

void Connection::check_peer_window() {
  const NetworkOptions& options = context_.options;
  // A client that reads nothing must not hold a site's memory for long.
  const bool is_closed = !is_client_name(peer_name_) && is_peer_window_closed(socket_);
  if (std::exchange(is_peer_window_closed_, is_closed) != is_closed) {
    set_send_timeout(socket_, is_closed ? options.busy_peer_timeout : options.dead_peer_timeout);
  }
  const uint64_t sent_bytes = tls_->get_sent_byte_count();
  if (sent_bytes > std::exchange(checked_sent_bytes_, sent_bytes) + kMinWindowBytes || is_closed) {
    schedule_step(window_timer_, options.dead_peer_timeout / 4, &Connection::check_peer_window);
  }
}

void Connection::encrypt_frames() {
  if (writer_.get_pending_byte_count() > 0) {
    last_activity_time_ = context_.loop.get_time();
    if (TransferWindow& window = writer_.get_window(); window.get_free_bytes() < kWriteBytes) {
      window.record_sample(last_activity_time_, tls_->get_sent_byte_count(), read_path_sample(socket_.native_handle()));
    }
    const bool limits_transfers = last_activity_time_ < context_.transfer_limit_end_time;
    const size_t pending_bytes = writer_.get_pending_byte_count();
    for (size_t frame_bytes = 1; frame_bytes > 0 && tls_->get_output_byte_count() < kWriteBytes &&
                                 pending_bytes - writer_.get_pending_byte_count() < kMaxPackedBytesPerWrite;) {
      frame_bytes = writer_.write_frame(*tls_, last_activity_time_, limits_transfers);
      if (MessageCounters* counters = context_.options.counters) {
        counters->sent_bytes += frame_bytes;
      }
    }
  }
}

void Connection::write_close_frames() {
  if (is_closing_ && writer_.get_pending_byte_count() == 0 && !std::exchange(has_sent_close_, true)) {
    tls_->write_bytes(WireFrameHeader(WireFrameKind::kClose).as_span());
  }
  if (has_received_close_ && delayed_.is_empty() && !std::exchange(has_sent_close_ack_, true)) {
    tls_->write_bytes(WireFrameHeader(WireFrameKind::kCloseAck).as_span());
  }
}

// The release needs no timer, which would double the wake-ups of an idle site.
void Connection::retain_buffers() {
  if (last_activity_time_ >= context_.buffer_release_time) {
    context_.buffer_release_time = last_activity_time_ + kBufferRetentionTime;
    std::erase_if(context_.buffer_holders, [this](const std::weak_ptr<Connection>& entry) {
      const auto holder = entry.lock();
      if (holder && holder->last_activity_time_ + kBufferRetentionTime <= last_activity_time_) {
        holder->holds_buffers_ = false;
        holder->tls_->release_buffers();
      }
      return !holder || !holder->holds_buffers_;
    });
  }
  if (state_ > State::kAuthenticating && !std::exchange(holds_buffers_, true)) {
    context_.buffer_holders.push_back(weak_from_this());
  }
}

void Connection::release_resources() {
  state_ = State::kClosed;
  for (Timer* timer :
       {&handshake_timer_, &read_timer_, &write_timer_, &pacing_timer_, &delivery_timer_, &window_timer_}) {
    timer->cancel();
  }
  dialer_.reset();
  std::error_code ignored;
  if (is_in_handshake_step_) {
    socket_.shutdown(TcpSocket::shutdown_both, ignored);
  } else {
    socket_.close(ignored);
  }
}

}  // namespace neap
