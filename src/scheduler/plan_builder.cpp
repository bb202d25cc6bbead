#include "scheduler/plan_builder.h"

#include "placement/estimators.h"

namespace neap {
namespace {

/// What an anchor's frames, its directory entry and the redirection of its tokens cost.
constexpr double kAnchorOverheadBytes = 4096;
/// The readers of a common item soon read others, or end. At their full bytes, their edges make plans move so many
/// anchors that the program slows down (journal/shared-reads.md).
constexpr double kPathEdgeWeight = 0.125;
constexpr double kMinPrefetchTimeoutS = 3;
/// Among other work, a spanning collection is planned as if this fraction of its rounds remained. With nearly no load,
/// it would gather on one site and run its last rounds slowly.
constexpr double kMinSpanningFraction = 0.05;

}  // namespace

PlanBuilder::PlanBuilder(const SnapshotRequest& request, std::span<const Participant> participants,
                         const placement::Parameters& parameters)
    : request_(request), participants_(participants) {
  snapshot_.is_coupled = request.collection.key != kIndependentAnchors;
  for (const Participant& participant : participants) {
    snapshot_.sites.push_back(participant.site);
    snapshot_.age_s = std::max(snapshot_.age_s, participant.part.age_s);
  }
  add_anchors();
  subtract_part_loads(parameters.default_work_s);
  placement::estimate_unmeasured_work(snapshot_, parameters);
  add_edges();
  for (const placement::Anchor& anchor : snapshot_.anchors) {
    collection_work_s_ += static_cast<float>(anchor.work_s);
  }
  double other_work_s = 0;
  double foreign_work_s = 0;
  double mean_load_s = 0;
  for (const placement::Site& site : snapshot_.sites) {
    other_work_s += site.load_s * site.get_capacity();
    double foreign_load_s = 0;
    for (const placement::PartLoad& part : site.part_loads) {
      foreign_load_s += part.collection_hash != request.collection.get_hash() ? part.load_s : 0;
    }
    foreign_work_s += std::min(foreign_load_s, site.load_s) * site.get_capacity();
    mean_load_s += site.load_s / static_cast<double>(snapshot_.sites.size());
  }
  for (placement::Site& site : snapshot_.sites) {
    placement::discount_smaller_collections(site, {request.collection.get_hash(), collection_work_s_}, mean_load_s,
                                            parameters);
  }
  snapshot_.contention =
      other_work_s > 0 ? other_work_s / (other_work_s + snapshot_.remaining_fraction * collection_work_s_) : 0;
  snapshot_.foreign_fraction = other_work_s > 0 ? snapshot_.contention * foreign_work_s / other_work_s : 0;
  if (const double min_fraction = kMinSpanningFraction * snapshot_.foreign_fraction;
      request.is_spanning && snapshot_.remaining_fraction < min_fraction) {
    // The number of rounds that remain stays the same.
    snapshot_.total_round_count *= std::exchange(snapshot_.remaining_fraction, min_fraction) / min_fraction;
  }
}

void PlanBuilder::add_anchors() {
  // An anchor that moves between two replies is in both.
  absl::btree_map<ItemId, std::pair<const AnchorLoad*, uint32_t>> entries;
  absl::flat_hash_map<ItemId, double> reader_counts;
  for (uint32_t site = 0; site < participants_.size(); ++site) {
    for (const AnchorLoad& load : participants_[site].part.anchors) {
      entries[load.id] = {&load, site};
      ++reader_counts[load.read_item.value_or(ReadItem()).id];
    }
  }
  double work_s = 0;
  double remaining_work_s = 0;
  double settled_sum_s = 0;
  double progress_step_sum = 0;
  for (const auto& [load, site] : std::views::values(entries)) {
    work_s += load->work_s;
    remaining_work_s += load->work_s * load->remaining_fraction;
    progress_step_sum += load->work_s * load->progress_step;
    settled_sum_s += participants_[site].part.settled_s;
    loads_.push_back(load);
    const ReadItem read_item = load->read_item.value_or(ReadItem());
    snapshot_.anchors.push_back(
        {site, load->work_s, load->work_s / static_cast<float>(load->thread_count),
         load->body_bytes + read_item.byte_count / reader_counts[read_item.id] + kAnchorOverheadBytes});
  }
  snapshot_.remaining_fraction = work_s > 0 ? remaining_work_s / work_s : 1;
  snapshot_.settled_s = settled_sum_s / static_cast<double>(std::max<size_t>(loads_.size(), 1));
  snapshot_.total_round_count = progress_step_sum > 0 ? work_s / progress_step_sum : 0;
  for (size_t index = 0; index < loads_.size() && !snapshot_.is_coupled; ++index) {
    const double factor = loads_[index]->remaining_fraction / snapshot_.remaining_fraction;
    snapshot_.anchors[index].work_s *= factor;
    snapshot_.anchors[index].span_s *= factor;
  }
}

void PlanBuilder::add_edges() {
  const auto get_id = [](const AnchorLoad* load) { return load->id; };
  for (uint32_t anchor = 0; anchor < loads_.size(); ++anchor) {
    std::vector<ItemId> neighbours = loads_[anchor]->joined_neighbours;
    for (const uint64_t index : loads_[anchor]->neighbour_indexes) {
      neighbours.push_back(get_sibling(loads_[anchor]->id, index));
    }
    for (const ItemId& id : neighbours) {
      if (const auto found = std::ranges::lower_bound(loads_, id, {}, get_id);
          found != loads_.end() && (*found)->id == id && *found != loads_[anchor]) {
        placement::add_edge(snapshot_, anchor, found - loads_.begin(), loads_[anchor]->token_bytes);
      }
    }
  }
  placement::remove_hub_edges(snapshot_, 2 * kMaxNeighbourCount);
  add_read_edges();
}

void PlanBuilder::add_read_edges() {
  struct Users {
    std::optional<uint32_t> writer;
    std::vector<std::pair<uint32_t, double>> readers;  ///< With their mean bytes for each round.
  };
  absl::btree_map<uint32_t, Users> items;
  for (uint32_t anchor = 0; anchor < loads_.size(); ++anchor) {
    const RecentItems& recent = loads_[anchor]->recent_items;
    const double read_count = static_cast<double>(
        std::ssize(recent.entries) - std::ranges::count(recent.entries, 0U, &RecentItems::Entry::version_hash));
    for (const auto [item_hash, version_hash] : recent.entries) {
      if (version_hash == 0) {
        items[item_hash].writer = anchor;
      } else {
        items[item_hash].readers.emplace_back(anchor, recent.new_bytes / read_count);
      }
    }
  }
  for (uint32_t anchor = 0; anchor < loads_.size() && !items.empty(); ++anchor) {
    if (const auto item = items.find(hash_item_id(loads_[anchor]->id)); item != items.end()) {
      item->second.writer = anchor;
    }
  }
  // An item crosses a link once for each further site that reads it. A path through its readers has as many cut edges,
  // if each site's readers are consecutive. A few readers of an item that is being rewritten are its writer's
  // neighbours.
  for (const auto& [writer, readers] : std::views::values(items)) {
    const bool is_star = writer && readers.size() <= kMaxNeighbourCount;
    for (size_t index = is_star ? 0 : 1; index < readers.size(); ++index) {
      const auto [reader, byte_count] = readers[index];
      if (const uint32_t other = is_star ? *writer : readers[index - 1].first; other != reader) {
        placement::add_edge(snapshot_, reader, other, (is_star ? 1 : kPathEdgeWeight) * byte_count);
      }
    }
  }
}

void PlanBuilder::subtract_part_loads(double default_work_s) {
  for (const placement::Anchor& anchor : snapshot_.anchors) {
    if (placement::Site& site = snapshot_.sites[anchor.site]; site.core_count > 0) {
      const double load_s =
          (anchor.work_s > 0 ? snapshot_.remaining_fraction * anchor.work_s : default_work_s) / site.get_capacity();
      site.load_s = std::max(site.load_s - load_s, 0.0);
      site.spanning_load_s -= participants_[anchor.site].part.peer_shards.empty() ? 0 : load_s;
      site.spanning_load_s = std::clamp(site.spanning_load_s, 0.0, site.load_s);
    }
  }
}

std::vector<TransferOrder> PlanBuilder::make_orders(const placement::Plan& plan) const {
  std::vector<TransferOrder> orders(
      participants_.size(),
      {.plan_id = request_.plan_id,
       .collection = request_.collection,
       .collection_work_s = plan.reason == placement::Reason::kIncomplete ? 0 : collection_work_s_});
  if (!plan.is_accepted()) {
    return orders;
  }
  std::map<std::pair<uint32_t, uint32_t>, std::vector<ItemId>> transfers;
  bool is_prefetched = false;
  std::vector<std::array<double, 2>> byte_counts(orders.size());
  for (size_t index = 0; index < loads_.size(); ++index) {
    const placement::Anchor& anchor = snapshot_.anchors[index];
    const uint32_t receiver = plan.assignment[index];
    orders[receiver].load_s += snapshot_.remaining_fraction * anchor.work_s / snapshot_.sites[receiver].get_capacity();
    if (receiver != anchor.site) {
      transfers[{anchor.site, receiver}].push_back(loads_[index]->id);
      if (const auto& read_item = loads_[index]->read_item; read_item && read_item->id.kind == ItemKind::kInput) {
        orders[receiver].inputs.insert(read_item->id);
        is_prefetched = plan.reason != placement::Reason::kEvacuation;
      }
      byte_counts[anchor.site][0] += anchor.byte_count;
      byte_counts[receiver][1] += anchor.byte_count;
    }
  }
  for (auto& [sites, anchors] : transfers) {
    const Participant& receiver = participants_[sites.second];
    orders[sites.first].transfers.push_back({receiver.id, receiver.part.main_shard, std::move(anchors)});
    orders[sites.second].senders.insert(participants_[sites.first].id);
  }
  for (size_t site = 0; site < orders.size(); ++site) {
    orders[site].is_spanning = snapshot_.is_coupled && plan.new_part_count + snapshot_.missing_part_count > 1;
    orders[site].transfer_time_s = std::ranges::max(byte_counts[site]) / snapshot_.sites[site].bytes_per_s;
    orders[site].stall_s = plan.stall_s;
    orders[site].main_shard = participants_[site].part.main_shard;
    if (is_prefetched && (!participants_[site].part.anchors.empty() || !orders[site].senders.empty())) {
      orders[site].prefetch_timeout_s = kMinPrefetchTimeoutS + 2 * plan.stall_s;
    }
  }
  return orders;
}

}  // namespace neap
