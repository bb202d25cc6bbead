#include "checkpoint/transfer.h"

#include "base/codec.h"
#include "checkpoint/block_priority.h"
#include "checkpoint/intervals.h"

namespace neap::checkpoint {

void SiteContext::send_payload(SiteId receiver, const Uid& program, Payload payload, Priority priority) const {
  Message message = encode(Envelope{program, std::move(payload)});
  if (receiver != membership.get_local_process().site) {
    platform.trace.add_count("sent_checkpoint_bytes", message.get_byte_count());
  }
  messenger.send_message(receiver, Service::kCheckpoint, priority, std::move(message));
}

void SiteContext::send_block(const BlockTransferKey& key, TransferClass transfer_class,
                             std::optional<Buffer> contents) {
  const Priority priority = get_block_priority(key.block);
  const TransferRequest request{TransferDirection::kOutgoing,
                                priority == Priority::kBulk ? TransferClass::kTokens : transfer_class, key.peer,
                                contents ? contents->size() : 0};
  PendingSend pending_send =
      messenger.schedule_transfer(request, [this, key, priority, contents = std::move(contents)] {
        send_payload(key.peer, key.program, BlockReply{key.block, contents}, priority);
        unsent_blocks.erase(key);
      });
  if (pending_send) {
    unsent_blocks[key] = {transfer_class, std::move(pending_send)};
  }
}

MovePause SiteContext::pause_moves(TransferDirection direction, TransferClass transfer_class,
                                   TimePoint start_time) const {
  const bool is_slow = platform.loop.get_time() >= start_time + CheckpointIntervals(*platform.limits).move_pause_delay;
  return transfer_class == TransferClass::kUrgentCopy && is_slow ? messenger.pause_moves(direction) : nullptr;
}

BlockMap SiteContext::collect_replica_blocks(const ReplicaRange& range) const {
  BlockMap blocks;
  scan_replica(range, [&blocks](std::string_view /*key*/, const Message& value) {
    for (const Buffer& attachment : value.attachments) {
      for (const Buffer& block : slice_buffer(attachment)) {
        blocks.emplace(compute_block_id(block), block);
      }
    }
  });
  return blocks;
}

}  // namespace neap::checkpoint
