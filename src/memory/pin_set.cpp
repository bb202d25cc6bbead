#include "memory/pin_set.h"

#include "base/assert.h"

namespace neap {

void PinSet::add_pin(const Pin& pin) {
  const bool is_new = pins_.try_emplace(pin.item->id, pin).second;
  NEAP_ASSERT(is_new);
  pin.space->pin_item(*pin.item, pin.permission);
  named_pin_count_ += pin.item->id.kind == ItemKind::kNamed ? 1 : 0;
}

const PinSet::Pin* PinSet::find_pin(const ItemId& id) const {
  const auto found = pins_.find(id);
  return found == pins_.end() ? nullptr : &found->second;
}

void PinSet::unpin_item(const Pin& pin) {
  pin.space->unpin_item(*pin.item, pin.permission);
  named_pin_count_ -= pin.item->id.kind == ItemKind::kNamed ? 1 : 0;
}

void PinSet::release_pin(const ItemId& id) { unpin_item(pins_.extract(id).mapped()); }

void PinSet::release_read_pins() {
  for (auto entry = pins_.begin(); entry != pins_.end();) {
    if (const Pin& pin = entry->second; pin.permission == Permission::kRead && !pin.is_reservation) {
      unpin_item(pin);
      entry = pins_.erase(entry);
    } else {
      ++entry;
    }
  }
}

void PinSet::release_pins() {
  for (const auto& [id, pin] : pins_) {
    unpin_item(pin);
  }
  pins_.clear();
}

bool PinSet::is_contended() const {
  return std::ranges::any_of(pins_, [](const auto& entry) {
    const Item& item = *entry.second.item;
    return item.has_waiting_request();
  });
}

}  // namespace neap
