// The bodies of inputs and data sets whose digests hash to one catalog shard, each kept once (journal/body-store.md).
//
// A body is an item with a reserved name, and exists for as long as it has a pin. A pin's holder is a program or
// one version of a data set, and all its pins end together.
//
//   PinBody with no value -> BodyPinned  The shard has the body, or has taken it from the site's BodyStore.
//                         -> kNotFound   The client repeats the request with the value. For a short time, the requests
//                                        of other holders wait for that upload.
//
// A body whose last pin ends moves to the BodyStore of the primary's site. So the next night uploads it only if it has
// been evicted, or the shard has moved. It is replicated again before the new pin is acknowledged.
#pragma once

#include <map>

#include "catalog/part_table.h"
#include "catalog/responder.h"
#include "memory/item_space.h"
#include "program/tombstone_set.h"

namespace neap {

class PinnedBodies {
 public:
  struct Pin {
    catalog::BodyHolderKind holder_kind = catalog::BodyHolderKind::kProgram;
    std::optional<ItemId> archived_input;
  };

  struct ArchivedInput {
    ItemId id;
    Sha256Digest digest{};
    Buffer body;
  };

  /// The holders in `tombstones` get no further pins.
  PinnedBodies(MemoryServices& services, Shard& shard, ItemSpace& items, PartTable& parts, RecordJournal& journal,
               TombstoneSet& tombstones, const RecordMap& records);

  void pin_body(catalog::PinBody request, Responder responder);
  void release_pins(const Uid& holder);
  std::set<Uid> list_holders(catalog::BodyHolderKind kind) const;
  /// Returns the inputs of `program` that are archived with their bodies from this shard, in the order of their
  /// digests.
  std::vector<ArchivedInput> list_archived_inputs(const ProgramUid& program) const;

 private:
  /// The digest, and the index of the archived input or 0.
  using PinKey = std::pair<Sha256Digest, uint64_t>;

  struct Body {
    size_t pin_count = 0;
    std::unique_ptr<BodyExchange::Handle> offer;
  };

  /// A missing body that is being uploaded or read from the BodyStore. It is soft state: requests are repeated.
  struct Arrival {
    explicit Arrival(EventLoop& loop) : timer(loop) {}

    std::optional<Uid> uploader;
    Timer timer;
    BodyStore::Handle load;
    std::vector<std::pair<catalog::PinBody, Responder>> requests;
  };

  /// Returns null if the shard lacks the body.
  const Buffer* find_body(const Sha256Digest& digest) const;
  void store_body(const Sha256Digest& digest, const Buffer& value);
  void add_pin(const Uid& holder, const PinKey& key, const Pin& pin);
  void await_body(catalog::PinBody request, Responder responder);
  /// Serves the requests that wait for the body again. `value` comes from the BodyStore.
  void end_arrival(Sha256Digest digest, const std::optional<Buffer>& value = std::nullopt);

  MemoryServices& services_;
  Shard& shard_;
  ItemSpace& items_;
  PartTable& parts_;
  RecordJournal& journal_;
  TombstoneSet& tombstones_;
  std::map<Uid, std::map<PinKey, Pin>> pins_;  ///< By holder.
  std::map<Sha256Digest, Body> bodies_;
  std::map<Sha256Digest, Arrival> arrivals_;
};

}  // namespace neap
