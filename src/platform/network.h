#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/message.h"

namespace neap {

inline constexpr uint32_t kWireProtocolVersion = 10;
/// The network splits a larger message into fragments. A peer that announces a larger fragment is disconnected.
inline constexpr size_t kMaxMessageBytes = size_t{256} << 20;
inline constexpr std::chrono::milliseconds kHandshakeOverloadDelay{100};
inline constexpr std::chrono::seconds kHandshakeOverloadPeriod{1};
inline constexpr std::chrono::milliseconds kBusyNoticeInterval{250};

/// A site's advertised "host:port". A peer that does not listen (a client) appears under a name that is unique to its
/// connection, and can be sent to only while that connection lasts.
using Address = std::string;

/// Selects the receiving handler.
enum class Port : uint8_t { kSite, kClient, kBusyNotice };

/// No message is queued behind one of another priority. Control messages go first, and the others share what is left.
enum class Priority : uint8_t { kControl, kBulk, kBackground };
inline constexpr size_t kPriorityCount = 3;

enum class DisconnectReason : uint8_t {
  kRefused,      ///< The host answered that nothing listens on the port.
  kReset,        ///< An established connection broke.
  kUnreachable,  ///< Name resolution, connection or handshake failed or timed out.
  kRejected,     ///< The peer has another cluster key or wire protocol version.
};

struct BusyNotice {
  std::vector<Address> receivers;
  Message message;
};

/// Authenticated, encrypted messaging. Connections open on demand; idle ones close without loss or notification.
///
/// Messages of one priority to one address arrive in order and at most once. If some are lost, the sender's disconnect
/// handler is eventually called, and messages sent later may still arrive. Handlers never run inside send_message().
///
/// A message may have any size and any number of attachments. The send queue of a site never overflows: senders of
/// bulk data wait until it is short (see Messenger::has_send_capacity()).
class Network {
 public:
  using MessageHandler = std::function<void(const Address& sender, Message message)>;
  using DisconnectHandler =
      std::function<void(const Address& peer, DisconnectReason reason, const std::string& detail)>;

  virtual ~Network() = default;

  virtual const Address& get_local_address() const = 0;
  /// Returns whether a message to `peer` would need no handshake.
  virtual bool is_connected(const Address& peer) const = 0;
  /// Returns whether a handshake has waited kHandshakeOverloadDelay for the CPU within kHandshakeOverloadPeriod.
  /// Silence is then weak evidence of a failure, and further connections would prolong it.
  virtual bool is_overloaded() const = 0;
  virtual void send_message(const Address& receiver, Port port, Priority priority, Message message) = 0;
  /// Returns the bytes of `priority` for `peer` that have yet to be written to a socket.
  virtual size_t get_queued_bytes(const Address& /*peer*/, Priority /*priority*/) const { return 0; }
  /// Has `notice` sent on Port::kBusyNotice every kBusyNoticeInterval while the event loop computes without handling
  /// new events. It replaces the previous notice.
  virtual void set_busy_notice(const BusyNotice& /*notice*/) {}
  /// A DecodeError that escapes from `handler` closes the sender's connection and is logged.
  virtual void set_message_handler(Port port, MessageHandler handler) = 0;
  virtual void add_disconnect_handler(DisconnectHandler handler) = 0;
};

}  // namespace neap
