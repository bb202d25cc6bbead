#include "execution/frames/element_reclaimer.h"

namespace neap {

ElementReclaimer::ElementReclaimer(Platform& platform, ItemSpace& items, AnchorTable& anchors, ElementRanges ranges)
    : platform_(platform), items_(items), anchors_(anchors), ranges_(std::move(ranges)) {
  // Candidates are soft state. The item space finds those again that have an entry, but an anchor may have none.
  for (const ItemId& id : anchors_.list_ids()) {
    add_candidate(id);
  }
}

void ElementReclaimer::add_candidate(const ItemId& id) {
  if (!items_.get_reclaimer().owns_absent_element(id)) {
    return;
  }
  old_candidates_.erase(id);
  young_candidates_.insert(id);
  if (is_generation_full()) {
    items_.schedule_service();
  }
}

void ElementReclaimer::reclaim_candidates() {
  if (!is_generation_full()) {
    return;
  }
  for (const ItemId& id : std::exchange(old_candidates_, std::exchange(young_candidates_, {}))) {
    if (anchors_.get_frame_count(id) > 0 || is_reclaimed(id)) {
      continue;
    }
    if (const std::optional<AbsentElement> state = items_.get_reclaimer().release_element(id)) {
      ranges_.insert_element(id, {*state, anchors_.take_anchor(id).attachment.fired_keys});
      platform_.reach_fault_point("element.reclaimed");
    }
  }
}

std::optional<AbsentElement> ElementReclaimer::restore_element(const ItemId& id) {
  if (!is_reclaimed(id)) {
    return std::nullopt;
  }
  ElementRanges::Element element = ranges_.take_element(id);
  anchors_.put_attachment(id, {std::move(element.fired_keys)});
  add_candidate(id);
  platform_.reach_fault_point("element.restored");
  return element.state;
}

}  // namespace neap
