#include "checkpoint/transfer.h"

#include "base/codec.h"

namespace neap::checkpoint {

void SiteContext::send_payload(SiteId receiver, const Uid& program, Payload payload) const {
  const Priority priority = std::holds_alternative<BlockReply>(payload) ? Priority::kBackground : Priority::kControl;
  Message message = encode(Envelope{program, std::move(payload)});
  if (receiver != membership.get_local_process().site) {
    platform.trace.add_count("sent_checkpoint_bytes", message.get_byte_count());
  }
  messenger.send_message(receiver, Service::kCheckpoint, priority, std::move(message));
}

}  // namespace neap::checkpoint
