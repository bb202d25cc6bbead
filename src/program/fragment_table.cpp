#include "program/fragment_table.h"

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

/// Both are followed by the origin.
constexpr std::string_view kFragmentPrefix = "!fragment";
constexpr std::string_view kCountsPrefix = "!counts";

uint64_t get_count(const std::map<ShardId, uint64_t>& counts, ShardId peer) {
  const auto entry = counts.find(peer);
  return entry == counts.end() ? 0 : entry->second;
}

}  // namespace

FragmentTable::FragmentTable(RecordJournal& journal, const RecordMap& records) : journal_(journal) {
  for (const auto& [key, value] : select_records(records, std::string(kFragmentPrefix))) {
    const auto fragment = decode<ItemFragment>(value);
    fragments_[fragment.item].emplace_back(read_key_part<ShardId>(key, kFragmentPrefix.size()), fragment);
    ++fragment_count_;
  }
  for (const auto& [key, value] : select_records(records, std::string(kCountsPrefix))) {
    counts_[read_key_part<ShardId>(key, kCountsPrefix.size())] = decode<ChannelCounts>(value);
  }
}

void FragmentTable::add_fragment(ShardId origin, ItemFragment fragment) {
  journal_.put_record(make_record_key(kFragmentPrefix, origin, fragment_count_++), encode(fragment));
  Fragments& fragments = fragments_[fragment.item];
  fragments.emplace_back(origin, std::move(fragment));
}

void FragmentTable::add_counts(ShardId origin, ChannelCounts counts) {
  journal_.put_record(make_record_key(kCountsPrefix, origin), encode(counts));
  counts_[origin] = std::move(counts);
}

void FragmentTable::assemble_items(const ItemHandler& on_item) const {
  for (const auto& [item, fragments] : fragments_) {
    assemble_item(fragments, on_item);
  }
}

void FragmentTable::assemble_item(const Fragments& fragments, const ItemHandler& on_item) const {
  const auto find_value = [&](bool is_read_copy) {
    return std::ranges::find_if(fragments, [&](const auto& entry) {
      const auto* value = std::get_if<FragmentValue>(&entry.second.content);
      return value != nullptr && (value->delta_mode == Permission::kRead) == is_read_copy &&
             is_current(entry.first, entry.second);
    });
  };
  // A read copy is the last resort, since the directory may have continued from a stale replica.
  const auto owned_value = find_value(false);
  const auto base = owned_value != fragments.end() ? owned_value : find_value(true);
  if (base == fragments.end()) {
    return;
  }
  const ShardId owner = base->first;
  const auto& value = std::get<FragmentValue>(base->second.content);
  if (!std::ranges::all_of(value.delta_holders, [&](ShardId holder) { return are_consistent(owner, holder); })) {
    return;
  }
  DeltaSet merged;
  for (const auto& [origin, fragment] : fragments) {
    const auto* deltas = std::get_if<DeltaSet>(&fragment.content);
    if (deltas != nullptr && (origin == owner || std::ranges::count(value.delta_holders, origin) > 0) &&
        is_current(origin, fragment) && merged.merge_set(*deltas, value.delta_mode)) {
      return;  // Racing range writes leave the value undefined.
    }
  }
  on_item(base->second.item, value, merged);
}

bool FragmentTable::are_consistent(ShardId first, ShardId second) const {
  const auto has_sent_received_packets = [this](ShardId sender, ShardId receiver) {
    return get_count(counts_.at(receiver).received_counts, sender) <=
           get_count(counts_.at(sender).sent_counts, receiver);
  };
  return counts_.contains(first) && counts_.contains(second) &&
         counts_.at(first).reset_view_number == counts_.at(second).reset_view_number &&
         has_sent_received_packets(first, second) && has_sent_received_packets(second, first);
}

bool FragmentTable::is_current(ShardId origin, const ItemFragment& fragment) const {
  const auto& packet = fragment.packet;
  return !packet || (are_consistent(origin, packet->receiver) &&
                     get_count(counts_.at(packet->receiver).received_counts, origin) <= packet->index);
}

void FragmentTable::erase_records() {
  journal_.erase_prefix(std::string(kFragmentPrefix));
  journal_.erase_prefix(std::string(kCountsPrefix));
  fragments_.clear();
  counts_.clear();
  fragment_count_ = 0;
}

}  // namespace neap
