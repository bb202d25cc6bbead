#pragma once

#include <functional>
#include <memory>

#include "membership/view.h"
#include "platform/event_loop.h"
#include "transfer/transfer_request.h"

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

  /// Returns whether the send queue of `priority` to `receiver` is below its limit, and no tokens wait for it.
  virtual bool has_send_capacity(SiteId /*receiver*/, Priority /*priority*/) const { return true; }
  /// Calls `start` when it is the turn of `request`, which may be inside this call: see transfer_scheduler.h.
  /// send_message() never waits, so a sender of bulk data calls this for each message.
  ///
  /// For an outgoing transfer, `start` may send one message, and the result is null if it has been called. For an
  /// incoming one, `start` requests the data, and the caller keeps the result until that has arrived. Such a result
  /// must not outlive the messenger.
  [[nodiscard]] virtual PendingSend schedule_transfer(const TransferRequest& /*request*/, Callback start) {
    start();
    return nullptr;
  }
  /// Reports bulk data that has crossed the link without schedule_transfer(), so that lower classes yield to it.
  virtual void record_transfer(TransferDirection /*direction*/, TransferClass /*transfer_class*/,
                               size_t /*byte_count*/) {}
  /// Gives the link to a checkpoint that is late: see transfer_scheduler.h.
  [[nodiscard]] virtual MovePause pause_moves(TransferDirection /*direction*/) { return nullptr; }

  /// As schedule_transfer(), for an outgoing message of unknown size to which no other class yields.
  [[nodiscard]] PendingSend await_send_capacity(SiteId receiver, Priority priority, Callback send) {
    return schedule_transfer(
        {TransferDirection::kOutgoing,
         priority == Priority::kBackground ? TransferClass::kAwaited : TransferClass::kTokens, receiver},
        std::move(send));
  }
};

}  // namespace neap
