#include "checkpoint/transfer.h"

#include "base/codec.h"

namespace neap::checkpoint {

void SiteContext::send_payload(SiteId receiver, const Uid& program, Payload payload, Priority priority) const {
  Message message = encode(Envelope{program, std::move(payload)});
  if (receiver != membership.get_local_process().site) {
    platform.trace.add_count("sent_checkpoint_bytes", message.get_byte_count());
  }
  messenger.send_message(receiver, Service::kCheckpoint, priority, std::move(message));
}

void SiteContext::send_block(const BlockTransferKey& key, std::optional<Buffer> contents) {
  PendingSend pending_send =
      messenger.await_send_capacity(key.peer, Priority::kBackground, [this, key, contents = std::move(contents)] {
        send_payload(key.peer, key.program, BlockReply{key.block, contents}, Priority::kBackground);
        unsent_blocks.erase(key);
      });
  if (pending_send) {
    unsent_blocks[key] = std::move(pending_send);
  }
}

}  // namespace neap::checkpoint
