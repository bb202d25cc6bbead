#include "execution/frames/site_handoff.h"

namespace neap {
namespace {

/// A continuation frame has no anchor. One with this in `anchor.high` has the site that it has left in `anchor.low`.
constexpr uint64_t kHandoffMarker = UINT64_MAX;
/// Replaces a site that may take the frame back.
constexpr SiteId kUnnamedSite = UINT64_MAX;

constexpr uint32_t kMaxAwaitedSuspensionPeriodS = 30;

/// A site that was slow once counts, since a result would otherwise be left unverified or undecided.
size_t count_briefly_suspended_sites(const View& view) {
  return std::ranges::count_if(*view.suspensions, [&view](const auto& entry) {
    return entry.second.period_s <= kMaxAwaitedSuspensionPeriodS && is_site_active(view, entry.first) &&
           !is_quarantined(view, entry.first);
  });
}

}  // namespace

SiteId find_previous_site(const Frame* frame) {
  return frame != nullptr && frame->header.anchor.high == kHandoffMarker ? frame->header.anchor.low : kNoSite;
}

void apply_site_choice(AttemptLink& link, const View& view, const Frame& frame, TaskResult& result) {
  if (!has_site_choice(result)) {
    return;
  }
  const SiteId local_site = view.shards.at(link.get_shard().get_id()).primary.site;
  std::map<SiteId, ShardId> shards_by_distance;
  for (const ShardId shard : list_working_shards(view, link.get_shard().get_kind(), link.get_site_filter())) {
    shards_by_distance.emplace(view.shards.at(shard).primary.site - local_site - 1, shard);
  }
  const size_t index =
      std::clamp<size_t>(shards_by_distance.size() + count_briefly_suspended_sites(view), 1, kSiteChoiceCount) - 1;
  const bool may_return = result.outputs.back().value.as_string_view() == kDeferredValue;
  result.outputs.pop_back();
  result.frames = {std::move(result.frames[index])};
  // The local site is the last in this order, so the sites form a ring, in which each gets as much as it sends.
  if (index > 0 && !shards_by_distance.empty() && result.frames.front().spec.slot_count == 0) {
    NewFrame chosen = std::move(std::exchange(result.frames, {}).front());
    FrameHeader header{chosen.id, std::move(chosen.spec), frame.depth + 1};
    header.key = link.get_shard().get_id();  // It has left its creator, and so does not go to its items.
    header.anchor.high = kHandoffMarker;
    header.anchor.low = may_return ? kUnnamedSite : local_site;
    link.send_to_peer(shards_by_distance.begin()->second, std::vector{ReadyFrame{std::move(header)}});
  }
}

}  // namespace neap
