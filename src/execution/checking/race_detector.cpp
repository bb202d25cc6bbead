#include "execution/checking/race_detector.h"

#include <fmt/core.h>

namespace neap {

void FrameNumberSet::append_run(const Run& run) {
  if (!runs_.empty() && run.first <= runs_.back().second) {
    runs_.back().second = std::max(runs_.back().second, run.second);
  } else {
    runs_.push_back(run);
  }
}

void FrameNumberSet::append_number(uint32_t number) { append_run({number, number + 1}); }

FrameNumberSet FrameNumberSet::make_union(const FrameNumberSet& other) const {
  std::vector<Run> runs(runs_.size() + other.runs_.size());
  std::ranges::merge(runs_, other.runs_, runs.begin());
  FrameNumberSet result;
  for (const Run& run : runs) {
    result.append_run(run);
  }
  return result;
}

std::optional<uint32_t> FrameNumberSet::find_missing_number(const FrameNumberSet& subset) const {
  for (const auto& [begin, end] : subset.runs_) {
    const auto run = std::ranges::upper_bound(runs_, begin, {}, &Run::second);
    if (run == runs_.end() || run->first > begin) {
      return begin;
    }
    if (run->second < end) {
      return run->second;
    }
  }
  return std::nullopt;
}

void RaceDetector::WaitingFrame::add_ancestors(SharedSet ancestors) {
  while (!ancestor_parts.empty() && ancestor_parts.back()->get_run_count() <= 2 * ancestors->get_run_count()) {
    if (ancestor_parts.back() != ancestors) {
      ancestors = std::make_shared<FrameNumberSet>(ancestors->make_union(*ancestor_parts.back()));
    }
    ancestor_parts.pop_back();
  }
  ancestor_parts.push_back(std::move(ancestors));
}

std::optional<std::string> RaceDetector::add_frame(const FrameId& frame, uint32_t microthread,
                                                   std::span<const abi::Access> accesses,
                                                   std::span<const FrameId> successors) {
  access_count_ += accesses.size();
  if (access_count_ > kMaxAccessCount) {
    return fmt::format("the race check is limited to {} item accesses: check a smaller input", kMaxAccessCount);
  }
  const auto entry = waiting_frames_.extract(frame);
  const auto [depth, parts, awaited_items] =
      entry ? entry.mapped() : WaitingFrame{1, {std::make_shared<FrameNumberSet>()}};
  SharedSet ancestors = parts.back();
  for (const SharedSet& part : std::span(parts).first(parts.size() - 1)) {
    ancestors = std::make_shared<FrameNumberSet>(ancestors->make_union(*part));
  }
  for (const ItemId& item : awaited_items) {
    if (const auto creator = creator_ancestors_.find(item); creator != creator_ancestors_.end()) {
      ancestors = std::make_shared<FrameNumberSet>(ancestors->make_union(*creator->second));
    }
  }
  if (!accesses.empty()) {
    // A frame counts as its own ancestor, so its accesses do not race with each other.
    auto extended = std::make_shared<FrameNumberSet>(*ancestors);
    extended->append_number(accessors_.size());
    ancestors = std::move(extended);
    accessors_.push_back({.depth = depth, .microthread = microthread});
  }
  for (const abi::Access& access : accesses) {
    if (const auto race = record_access(normalize_access(access), *ancestors)) {
      return describe_race(*race, access.item, microthread_names_);
    }
    if (access.item.kind == ItemKind::kNamed && is_write(access.mode)) {
      creator_ancestors_.try_emplace(access.item, ancestors);
    }
  }
  for (const FrameId& id : successors) {
    WaitingFrame& successor = waiting_frames_[id];
    successor.depth = std::max(successor.depth, depth + 1);
    successor.add_ancestors(ancestors);
  }
  return std::nullopt;
}

std::optional<Race> RaceDetector::record_access(const abi::Access& access, const FrameNumberSet& ancestors) {
  auto& ranges_by_mode = item_accessors_[access.item];
  for (const auto& [mode, ranges] : ranges_by_mode) {
    if (!is_conflict(mode, access.mode)) {
      continue;
    }
    for (const auto& [begin, segment] : ranges.find_overlaps(access.begin, access.end)) {
      if (const auto number = ancestors.find_missing_number(segment.value)) {
        return Race{accessors_[*number], mode, accessors_.back(), access.mode};
      }
    }
  }
  if (access.mode == AccessMode::kWrite) {
    ranges_by_mode.clear();  // A later access that races with one of these also races with this write.
  }
  const uint32_t number = accessors_.size() - 1;
  FrameNumberSet added;
  added.append_number(number);
  ranges_by_mode[access.mode].overlay_value(
      access.begin, access.end, added,
      [number](FrameNumberSet& numbers, const FrameNumberSet&) { numbers.append_number(number); });
  return std::nullopt;
}

}  // namespace neap
