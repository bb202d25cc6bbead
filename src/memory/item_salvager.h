#pragma once

#include "memory/item_fragment.h"
#include "memory/local_access.h"

namespace neap {

/// Returns shared items to their directories after a shard reset, which has dropped every message under way.
class ItemSalvager {
 public:
  ItemSalvager(const ItemSpaceContext& context, ItemEntries& entries, ItemRouter& router, LocalAccess& access)
      : context_(context), entries_(entries), router_(router), access_(access) {}

  /// Before any other use of the ItemSpace: voids all permissions and requests, and sends the owned items to their
  /// directories. A directory holds back requests for the others until a SalvagedItem or SalvageEnd arrives.
  /// Returns this shard's fragments of the items whose deltas are in several shards, and a directory's read copies.
  [[nodiscard]] std::vector<ItemFragment> reset_coherence();
  /// At the directory: becomes the owner of `id`, with `deltas` applied to `value`, if the item awaits its salvage.
  void restore_item(const ItemId& id, const FragmentValue& value, const DeltaSet& deltas);

  void handle_message(ShardId sender, SalvagedItem& salvaged);
  void handle_message(ShardId sender, SalvageEnd& end);

 private:
  void mark_lost(Item& item);

  const ItemSpaceContext& context_;
  ItemEntries& entries_;
  ItemRouter& router_;
  LocalAccess& access_;
};

}  // namespace neap
