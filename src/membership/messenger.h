#pragma once

#include <functional>
#include <memory>

#include "membership/view.h"
#include "platform/event_loop.h"

namespace neap {

/// Selects the receiving layer.
enum class Service : uint8_t {
  kMembership,
  kReplication,
  kScheduler,
  kGateway,
  kStatus,
  kBody,
  kRecovery,
  kOffload,
  kOverlay,
  kAudit,
  kCheckpoint,
  kRetry
};

/// A send that waits for capacity. Destroying it cancels the send, which is legal inside its own callback.
using PendingSend = std::shared_ptr<Callback>;

/// Messaging between the sites of one cluster, by site id. A broken link between two live sites is relayed around.
///
/// Delivery is at most once, and in order for one receiver, service and priority except around an interruption. A
/// message to a site whose address is unknown here is dropped. Sending to the local site works. Handlers never run
/// inside a call.
class Messenger {
 public:
  using MessageHandler = std::function<void(const ProcessId& sender, Message message)>;
  using InterruptionHandler = std::function<void(SiteId peer)>;

  virtual ~Messenger() = default;

  virtual void send_message(SiteId receiver, Service service, Priority priority, Message message) = 0;
  virtual void set_message_handler(Service service, MessageHandler handler) = 0;
  /// `handler` learns that messages to or from `peer` may have been lost or reordered. It is a cue to resend early;
  /// protocols still need a timeout.
  virtual void add_interruption_handler(InterruptionHandler handler) = 0;

  /// Returns whether the send queue of `priority` to `receiver` is below its limit, and no other sender waits for it.
  /// send_message() ignores that limit, so a sender of bulk data asks before each message.
  virtual bool has_send_capacity(SiteId /*receiver*/, Priority /*priority*/) const { return true; }
  /// Calls `send`, which may send one message: inside this call if has_send_capacity(), and then returns null, or else
  /// after the senders that already wait.
  [[nodiscard]] virtual PendingSend await_send_capacity(SiteId /*receiver*/, Priority /*priority*/, Callback send) {
    send();
    return nullptr;
  }
};

}  // namespace neap
