#include "catalog/pinned_bodies.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "memory/input_reference.h"
#include "memory/record_key.h"

namespace neap {
namespace {

/// Followed by the holder and the PinKey.
constexpr const char* kKeyPrefix = "#";
/// Other holders wait this long for an upload, and longer for a large body: its time at a sixth of an office link.
constexpr Duration kMinUploadTimeout = std::chrono::seconds(1);
constexpr Duration kUploadTimePerByte = std::chrono::nanoseconds(50);
/// Beyond these, a client is told to upload the body itself.
constexpr size_t kMaxArrivalCount = 4096;
constexpr size_t kMaxWaitingRequestCount = 256;

catalog::Failure make_missing_body_failure(const Sha256Digest& digest) {
  return {catalog::Failure::Code::kNotFound, fmt::format("no body has the digest {}", format_digest(digest))};
}

}  // namespace

PinnedBodies::PinnedBodies(MemoryServices& services, Shard& shard, ItemSpace& items, PartTable& parts,
                           RecordJournal& journal, TombstoneSet& tombstones, const RecordMap& records)
    : services_(services), shard_(shard), items_(items), parts_(parts), journal_(journal), tombstones_(tombstones) {
  constexpr size_t kDigestOffset = 1 + sizeof(Uid);
  for (const auto& [key, value] : select_records(records, kKeyPrefix)) {
    add_pin(read_key_part<Uid>(key, 1),
            {read_key_part<Sha256Digest>(key, kDigestOffset),
             read_key_part<uint64_t>(key, kDigestOffset + sizeof(Sha256Digest))},
            decode<Pin>(value));
  }
}

const Buffer* PinnedBodies::find_body(const Sha256Digest& digest) const {
  const Item* item = items_.find_item(make_body_item_id(digest));
  return item != nullptr && item->state.value.exists && !item->body.empty() ? &item->body : nullptr;
}

void PinnedBodies::store_body(const Sha256Digest& digest, const Buffer& value) {
  items_.set_value(items_.get_item(make_body_item_id(digest)), value);
  services_.body_store.remove_body(digest);  // The replica has it now.
  services_.platform.reach_fault_point("body.stored");
}

void PinnedBodies::add_pin(const Uid& holder, const PinKey& key, const Pin& pin) {
  const Sha256Digest& digest = key.first;
  Body& body = bodies_[digest];
  body.pin_count += pins_[holder].emplace(key, pin).second ? 1 : 0;
  if (const Buffer* value = body.offer ? nullptr : find_body(digest)) {
    body.offer = services_.body_exchange.offer_body(
        make_body_version(digest), *value, [this, digest] { shard_.report_damage("body " + format_digest(digest)); });
  }
}

void PinnedBodies::pin_body(catalog::PinBody request, Responder responder) {
  const catalog::BodyPinned reply{count_lossy_recoveries(services_.membership.get_view().recovery)};
  if (tombstones_.contains({request.holder})) {
    return responder(reply);  // The holder's final request fails.
  }
  const Sha256Digest digest = request.digest;
  if (find_body(digest) == nullptr) {
    std::optional<Buffer> value = request.value;
    if (request.parted_value) {
      value = parts_.find_unlinked_value(*request.parted_value);
      if (!value) {
        return responder(make_missing_body_failure(digest));
      }
    } else if (value->empty()) {
      value = services_.body_store.find_body(digest);
      if (!value) {
        return await_body(std::move(request), std::move(responder));
      }
    }
    store_body(digest, *value);
    if (request.parted_value) {
      parts_.link_value(*request.parted_value, *value, make_body_item_id(digest));
    }
  }
  const PinKey key(digest, request.archived_input.value_or(ItemId()).index);
  const Pin pin{request.holder_kind, request.archived_input};
  add_pin(request.holder, key, pin);
  journal_.put_record(make_record_key(kKeyPrefix, request.holder, key.first, key.second), encode(pin));
  services_.platform.reach_fault_point("body.pinned");
  responder(reply);
  end_arrival(digest);
}

void PinnedBodies::await_body(catalog::PinBody request, Responder responder) {
  const Sha256Digest digest = request.digest;
  if (!arrivals_.contains(digest) && arrivals_.size() < kMaxArrivalCount) {
    BodyStore::Handle load = services_.body_store.load_body(
        digest, [this, digest](const std::optional<Buffer>& value) { end_arrival(digest, value); });
    if (load) {
      arrivals_.try_emplace(digest, services_.platform.loop).first->second.load = std::move(load);
    } else if (request.uploadable_byte_count > 0) {
      Arrival& arrival = arrivals_.try_emplace(digest, services_.platform.loop).first->second;
      arrival.uploader = request.holder;
      arrival.timer.start(kMinUploadTimeout + kUploadTimePerByte * request.uploadable_byte_count,
                          [this, digest] { end_arrival(digest); });
    }
  }
  const auto arrival = arrivals_.find(digest);
  if (arrival == arrivals_.end() || arrival->second.uploader == request.holder ||
      arrival->second.requests.size() == kMaxWaitingRequestCount) {
    return responder(make_missing_body_failure(digest));
  }
  arrival->second.requests.emplace_back(std::move(request), std::move(responder));
}

void PinnedBodies::end_arrival(Sha256Digest digest, const std::optional<Buffer>& value) {
  auto arrival = arrivals_.extract(digest);
  if (arrival.empty()) {
    return;
  }
  // After one timeout, no request waits for another upload: the delays would add up.
  const bool has_timed_out = arrival.mapped().uploader && find_body(digest) == nullptr;
  for (auto& [request, responder] : arrival.mapped().requests) {
    if (has_timed_out) {
      responder(make_missing_body_failure(digest));
    } else {
      request.value = value.value_or(Buffer());
      pin_body(std::move(request), std::move(responder));
    }
  }
}

void PinnedBodies::release_pins(const Uid& holder) {
  tombstones_.insert({holder});  // Even with no pin: the client of an expired upload may still be sending them.
  const auto pins = pins_.extract(holder);
  if (pins.empty()) {
    return;
  }
  journal_.erase_prefix(make_record_key(kKeyPrefix, holder));
  for (const auto& [key, pin] : pins.mapped()) {
    const Sha256Digest& digest = key.first;
    if (--bodies_.at(digest).pin_count > 0) {
      continue;
    }
    bodies_.erase(digest);
    if (const Buffer* value = find_body(digest)) {
      services_.body_store.add_body(digest, *value);
      items_.set_value(items_.get_item(make_body_item_id(digest)), std::nullopt);
    }
  }
  services_.platform.reach_fault_point("body.released");
}

std::set<Uid> PinnedBodies::list_holders(catalog::BodyHolderKind kind) const {
  std::set<Uid> holders;
  for (const auto& [holder, pins] : pins_) {
    if (pins.begin()->second.holder_kind == kind) {
      holders.insert(holder);
    }
  }
  return holders;
}

std::vector<PinnedBodies::ArchivedInput> PinnedBodies::list_archived_inputs(const ProgramUid& program) const {
  std::vector<ArchivedInput> inputs;
  if (const auto pins = pins_.find(program); pins != pins_.end()) {
    for (const auto& [key, pin] : pins->second) {
      if (const Buffer* value = pin.archived_input ? find_body(key.first) : nullptr) {
        inputs.push_back({*pin.archived_input, key.first, *value});
      }
    }
  }
  return inputs;
}

}  // namespace neap
