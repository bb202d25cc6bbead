#pragma once

#include <map>

#include "scheduler/anchor_precopier.h"
#include "scheduler/local_parts.h"
#include "scheduler/steal_messages.h"

namespace neap {

/// Carries out the transfers of a site's orders. An anchor leaves when no frame of it runs. A large body goes ahead: by
/// a precopy while the anchor runs on, or else by a push while its frames are held. A collection stalls until its last
/// pushed body has arrived, so collections take the link in turn, the one with the most cores first.
///
/// A transfer is soft state. If the site fails, the remaining anchors stay in their shard.
class Migrator {
 public:
  /// Called when the receivers have all anchors of an order.
  using EndHandler = std::function<void(const TransferEnd& end)>;

  Migrator(Platform& platform, Messenger& messenger, Dispatcher& dispatcher, LocalParts& parts, EndHandler on_end)
      : platform_(platform),
        messenger_(messenger),
        parts_(parts),
        on_end_(std::move(on_end)),
        precopier_(platform, dispatcher, [this] { send_anchors(); }) {}

  /// `order` has a transfer, and replaces any earlier one of its collection.
  void start_transfers(const TransferOrder& order);
  void cancel_transfers(const CollectionId& collection);
  /// Sends the anchors whose frames have ended. It must be called before frames are dispatched.
  void send_anchors();
  bool has_transfers() const { return !migrations_.empty(); }

 private:
  struct Migration {
    uint64_t plan_id = 0;
    TimePoint start_time;
    std::vector<Transfer> unsent_transfers;
    /// For each receiver: its chunks that are on their way, plus 1 until the last one is sent.
    std::map<SiteId, int> pending_counts = {};
    size_t byte_count = 0;
    float core_share = 0;  ///< The attempt's peak.
  };

  struct HeldAnchor {
    TransferEnd end;
    ItemId anchor;
    ShardId shard = kNoShard;
    SiteId receiver = kNoSite;
    ShardId receiver_shard = kNoShard;
  };

  /// Returns whether a migration of more cores than `core_share` occupies the link.
  bool is_link_reserved(float core_share);
  void send_migration(const CollectionId& collection, Migration& migration);
  void send_chunk(const TransferEnd& end, Migration& migration, Transfer& transfer, FrameRunner& runner);
  /// Returns whether `anchor` must run on, since its precopy has yet to start or to catch up.
  bool advance_precopy(const CollectionId& collection, Migration& migration, const Transfer& transfer,
                       FrameRunner& runner, const ItemId& anchor);
  void count_bytes(Migration& migration, size_t byte_count) const;
  /// These hold the frames of the anchor, and give it away once the receiver has its body.
  void hand_over_anchor(const HeldAnchor& held, FrameRunner& runner);
  void push_anchor(const HeldAnchor& held, FrameRunner& runner);
  void give_anchor(const HeldAnchor& held);
  /// Returns null if the attempt has ended or has been restored since.
  FrameRunner* find_holder(const HeldAnchor& held) const;
  void end_chunk(const TransferEnd& end, SiteId receiver);
  void end_migrations();

  Platform& platform_;
  Messenger& messenger_;
  LocalParts& parts_;
  EndHandler on_end_;
  AnchorPrecopier precopier_;
  std::map<CollectionId, Migration> migrations_;
  Timer end_timer_{platform_.loop};
  Timer reservation_timer_{platform_.loop};
};

}  // namespace neap
