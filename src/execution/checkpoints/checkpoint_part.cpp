#include "execution/checkpoints/checkpoint_part.h"

#include "execution/frames/frame_graph.h"

namespace neap {
namespace {

/// Has an overload for each type that can reach it, so that a new message type does not compile until it is listed.
class ShardTranslator {
 public:
  explicit ShardTranslator(const ShardSuccessors& successors) : successors_(successors) {}

  template <class T>
  void translate_encoded(Message& message) const {
    auto value = decode<T>(message);
    translate_value(value);
    message = encode(value);
  }

 private:
  void translate_values(auto&... values) const { (translate_value(values), ...); }

  template <class T>
  void translate_value(std::vector<T>& values) const {
    for (T& value : values) {
      translate_value(value);
    }
  }

  template <class... Alternatives>
  void translate_value(std::variant<Alternatives...>& value) const {
    std::visit([this](auto& content) { this->translate_value(content); }, value);
  }

  void translate_value(ShardId& shard) const { shard = successors_.resolve_shard(shard); }
  void translate_value(PermissionRequest& request) const { translate_value(request.requester); }
  void translate_value(RelayRequest& relayed) const { translate_value(relayed.request); }
  void translate_value(PermissionGrant& grant) const { translate_values(grant.owner, grant.body_sources.shards); }
  void translate_value(CacheableGrant& cacheable) const { translate_value(cacheable.grant); }
  void translate_value(ItemReferral& referral) const { translate_value(referral.home); }
  void translate_value(KeyedSlotToken& token) const { translate_value(token.neighbour_shard); }
  void translate_value(MovedAnchor& anchor) const { translate_value(anchor.neighbour_shards); }

  void translate_value(ItemState& state) const {
    translate_values(state.grantor, state.owner, state.registered_owner, state.queue, state.holders,
                     state.awaited_releases);
  }

  void translate_value(OwnerMessage& message) const {
    translate_value(message.origin);
    if (auto* payload = std::get_if<Message>(&message.content)) {
      translate_encoded<AnchorPayload>(*payload);
    }
  }

  void translate_value(OwnershipTransfer& transfer) const {
    translate_value(transfer.queue);
    translate_encoded<MovedAnchor>(transfer.attachment);
  }

  // These name shards only in handles.
  static void translate_value(OwnerNotice& /*notice*/) {}
  static void translate_value(FreeNotice& /*notice*/) {}
  static void translate_value(Revocation& /*revocation*/) {}
  static void translate_value(PermissionRelease& /*release*/) {}
  static void translate_value(ReleasedMarks& /*released*/) {}
  static void translate_value(SalvagedItem& /*item*/) {}
  static void translate_value(SalvageEnd& /*end*/) {}
  static void translate_value(SlotToken& /*token*/) {}
  static void translate_value(ReadyFrame& /*frame*/) {}
  static void translate_value(ItemUse& /*use*/) {}
  static void translate_value(ProducerPause& /*pause*/) {}

  const ShardSuccessors& successors_;
};

}  // namespace

void translate_shards(CheckpointPart& part, const ShardSuccessors& successors) {
  const ShardTranslator translator(successors);
  for (auto& [key, value] : part.records) {
    if (key.front() == FrameGraph::kItemKeyByte && key.back() == ItemTable::kState) {
      translator.translate_encoded<ItemState>(value);
    } else if (key.front() == FrameGraph::kItemKeyByte && key.back() == ItemTable::kParked) {
      translator.translate_encoded<OwnerMessage>(value);
    }
  }
  for (auto& [sender, message] : part.messages) {
    sender = successors.resolve_shard(sender);
    translator.translate_encoded<AttemptMessage>(message);
  }
}

}  // namespace neap
