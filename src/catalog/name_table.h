#pragma once

#include <list>
#include <map>
#include <set>

#include "catalog/part_table.h"
#include "catalog/pinned_bodies.h"
#include "catalog/responder.h"
#include "catalog/upload_table.h"
#include "catalog/write_history.h"
#include "memory/item_space.h"

namespace neap {

/// Clients' access to the names of one catalog shard. The shard takes part in coherence like a frame would: it obtains
/// a copy to answer a read, and ownership to apply a write, so the write commits together with its WriteHistory entry.
class NameTable {
 public:
  NameTable(ItemSpace& items, UploadTable& uploads, PartTable& parts, PinnedBodies& bodies, RecordJournal& journal,
            const RecordMap& records);

  void put_item(const catalog::PutItem& request, Responder responder);
  void delete_item(const catalog::DeleteItem& request, Responder responder);
  void read_item(const catalog::GetItem& request, Responder responder);
  catalog::ItemList list_items(const std::string& start_after);
  catalog::Reply open_upload(const catalog::OpenUpload& request);
  /// Deletes the chunks and the pins of an upload that are in this shard.
  void erase_chunks(const Uid& upload_id);
  /// Returns the uploads with a chunk or a pin in this shard.
  std::set<Uid> list_chunk_uploads() const;
  /// Erases those of `upload_ids` that are open in this shard, or have their manifest in it.
  void erase_live_uploads(std::set<Uid>& upload_ids);
  void register_name(const std::string& name);

 private:
  /// The metadata belongs to the value that a client put, and lapses when a program changes it.
  struct NameEntry {
    Uid version;
    std::string metadata;
    bool is_known_to_program =
        false;  ///< Then the entry outlives a delete, since the program may write the item again.
  };

  using Action = absl::AnyInvocable<void(Item& item)>;

  /// A request that waits for its permission. It is soft state: after a failover the request is sent again.
  struct Operation : ItemWaiter {
    Operation(NameTable& name_table, Action item_action) : table(name_table), action(std::move(item_action)) {}
    void handle_permission(Item* item) override;

    NameTable& table;
    Action action;
    std::list<Operation>::iterator position;
  };

  void run_with_permission(const std::string& name, Permission permission, Action action);
  /// Calls `apply_write` with the write permission, unless the write has been applied before.
  void write_item(const std::string& name, const catalog::WriteId& write_id,
                  std::function<catalog::Reply(Item& item)> apply_write, Responder responder);
  /// Stores `value`, or with nullopt deletes the name.
  catalog::Reply store_value(const std::string& name, Item& item, const std::optional<Buffer>& value,
                             const std::string& metadata);
  std::string get_metadata(const std::string& name, const Item& item) const;
  void update_entry(const std::string& name, const Item& item, const std::string& metadata);

  ItemSpace& items_;
  UploadTable& uploads_;
  PartTable& parts_;
  PinnedBodies& bodies_;
  RecordJournal& journal_;
  WriteHistory write_history_;
  std::map<std::string, NameEntry> names_;
  std::list<Operation> operations_;
};

}  // namespace neap
