#include "catalog/part_table.h"

#include "base/codec.h"
#include "memory/record_key.h"
#include "program/shared_items.h"

namespace neap {
namespace {

/// Followed by the key of the body record.
constexpr const char* kLinkKeyPrefix = "v";

}  // namespace

PartTable::PartTable(Platform& platform, Shard& shard, const RecordMap& records)
    : platform_(platform), shard_(shard), journal_(shard), expiry_timer_(platform.loop) {
  for (const auto& [key, record] : select_records(records, std::string(kValuePartKeyPrefix))) {
    auto part = decode<ValuePart>(record);
    values_[part.value].buffers.emplace(part.offset, std::move(part.data));
  }
  for (const auto& [key, record] : select_records(records, kLinkKeyPrefix)) {
    const auto value = decode<PartedValue>(record);
    links_[key.substr(1)] = {value};
    values_.at(value).is_linked = true;
    platform.reach_fault_point("parts.restored");
  }
  schedule_expiry();
}

RecordMap PartTable::restore_item_records(const RecordMap& records) const {
  const auto selected = select_records(records, SharedItems::kKeyPrefix);
  RecordMap item_records(selected.begin(), selected.end());
  for (const auto& [body_key, link] : links_) {
    const std::optional<Buffer> body = join_parts(link.value);
    const bool is_restored = body && item_records.emplace(body_key, encode(*body)).second;
    NEAP_ASSERT(is_restored);
  }
  return item_records;
}

void PartTable::add_part(ValuePart part) {
  Parts& parts = values_[part.value];
  parts.is_recent = true;
  if (parts.is_linked || parts.buffers.contains(part.offset)) {
    return;
  }
  parts.buffers[part.offset] = part.data = shard_.place_part(part);
  journal_.put_record(make_record_key(kValuePartKeyPrefix, part.value, part.offset), encode(part));
  schedule_expiry();
  platform_.reach_fault_point("parts.added");
}

std::optional<Buffer> PartTable::find_unlinked_value(const PartedValue& value) const {
  const auto parts = values_.find(value);
  return parts == values_.end() || parts->second.is_linked ? std::nullopt : join_parts(value);
}

std::optional<Buffer> PartTable::join_parts(const PartedValue& value) const {
  std::vector<Buffer> buffers;
  uint64_t end = 0;
  for (const auto& [offset, buffer] : values_.at(value).buffers) {
    if (offset != end) {
      return std::nullopt;
    }
    buffers.push_back(buffer);
    end += buffer.size();
  }
  return end == value.byte_count ? std::optional(Buffer::join_parts(buffers)) : std::nullopt;
}

void PartTable::link_value(const PartedValue& value, const Buffer& body, const ItemId& item) {
  const std::string body_key = make_record_key(SharedItems::kKeyPrefix, item, ItemTable::kBody);
  if (const auto replaced = links_.find(body_key); replaced != links_.end()) {
    erase_value(replaced->second.value);
  }
  links_[body_key] = {value, body};
  values_.at(value).is_linked = true;
  new_link_keys_.push_back(body_key);
  journal_.put_record(kLinkKeyPrefix + body_key, encode(value));
  platform_.reach_fault_point("parts.linked");
}

void PartTable::collect_changes(std::vector<Mutation>& mutations) {
  journal_.collect_changes(mutations);
  // The last mutation of a body record decides. A new body that has left the shard already may have none.
  std::set<std::string> ended_keys(new_link_keys_.begin(), new_link_keys_.end());
  for (Mutation& mutation : mutations) {
    for (auto link = links_.lower_bound(mutation.key); link != links_.end() && mutation.affects_key(link->first);
         ++link) {
      const std::vector<Buffer>& attachments = mutation.value.attachments;
      const Buffer& body = link->second.new_body;
      if (attachments.size() == 1 && attachments[0].data() == body.data() && attachments[0].size() == body.size()) {
        mutation = {Mutation::Kind::kErase, link->first};
        ended_keys.erase(link->first);
      } else {
        ended_keys.insert(link->first);
      }
    }
  }
  for (const std::string& body_key : std::exchange(new_link_keys_, {})) {
    links_.at(body_key).new_body = {};
  }
  // The journal would call the shard, which is not allowed here.
  for (const std::string& body_key : ended_keys) {
    const PartedValue value = links_.extract(body_key).mapped().value;
    values_.erase(value);
    mutations.push_back({Mutation::Kind::kErase, kLinkKeyPrefix + body_key});
    mutations.push_back({Mutation::Kind::kErasePrefix, make_record_key(kValuePartKeyPrefix, value)});
  }
}

void PartTable::erase_value(PartedValue value) {
  values_.erase(value);
  journal_.erase_prefix(make_record_key(kValuePartKeyPrefix, value));
}

void PartTable::schedule_expiry() {
  if (values_.size() == links_.size() || expiry_timer_.is_pending()) {
    return;
  }
  expiry_timer_.start(kExpiryInterval, [this] {
    for (auto next = values_.begin(); next != values_.end();) {
      if (auto& [value, parts] = *next++; !parts.is_linked && !std::exchange(parts.is_recent, false)) {
        erase_value(value);
        platform_.reach_fault_point("parts.expired");
      }
    }
    schedule_expiry();
  });
}

}  // namespace neap
