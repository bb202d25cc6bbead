#include "replication/shard.h"

#include "replication/follower_machine.h"

#include "base/codec.h"

namespace neap {

bool is_decodable(const Message& value) {
  return value.header.is_intact() && std::ranges::all_of(value.attachments, [](const Buffer& attachment) {
           return attachment.size() >= kMinAttachmentBytes || attachment.is_intact();
         });
}

std::unique_ptr<FollowerMachine> StateMachineFactory::create_follower_machine(FollowedShard& /*shard*/) {
  return nullptr;
}

}  // namespace neap
