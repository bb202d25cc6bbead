// Lets a large value cross the client's link, the gateway, the backup's link and both disks at the same time.
//
// A client sends the value in PutPart requests, each of which is saved as a record. Its PutItem or PutInput then names
// the value. The parts stay, and stand in for the item's body record until the body changes, so nothing is written
// twice. Parts that no write claims expire. A write that finds a part missing is refused, and the client sends the
// value whole.
//
// Invariant: after every batch, a body has either its own record, or a link to a value that has all its parts.
#pragma once

#include <map>
#include <optional>

#include "platform/platform.h"
#include "program/record_journal.h"
#include "task/item_id.h"

namespace neap {

class PartTable {
 public:
  /// Unclaimed parts are erased one to two of these periods after the value's latest part.
  static constexpr Duration kExpiryInterval = std::chrono::seconds(10);

  PartTable(Platform& platform, Shard& shard, const RecordMap& records);

  /// Returns the records of the shared items among `records`, with a body record for each link.
  RecordMap restore_item_records(const RecordMap& records) const;

  void add_part(ValuePart part);
  /// Returns nothing if a part is missing, or the value is already linked.
  std::optional<Buffer> find_unlinked_value(const PartedValue& value) const;
  /// `body` comes from find_unlinked_value(), and has just become the body of `item`.
  void link_value(const PartedValue& value, const Buffer& body, const ItemId& item);
  /// `mutations` already has those of the shared items. Replaces the bodies that have links, and adds this table's
  /// changes.
  void collect_changes(std::vector<Mutation>& mutations);

 private:
  struct Parts {
    std::map<uint64_t, Buffer> buffers;  ///< By offset.
    bool is_linked = false;
    bool is_recent = true;
  };

  struct Link {
    PartedValue value;
    /// Until the next batch. Any later write of the body record ends the link.
    Buffer new_body;
  };

  std::optional<Buffer> join_parts(const PartedValue& value) const;
  void erase_value(PartedValue value);
  void schedule_expiry();

  Platform& platform_;
  Shard& shard_;
  RecordJournal journal_;
  std::map<PartedValue, Parts> values_;
  std::map<std::string, Link> links_;  ///< By the key of the body record.
  std::vector<std::string> new_link_keys_;
  Timer expiry_timer_;
};

}  // namespace neap
