#include "task/item_id.h"

#include <fmt/core.h>

#include "task/body_names.h"

namespace neap {

ItemId make_named_item_id(std::string_view name) {
  const Uid hash = hash_text(name);
  if (name.starts_with(kBodyNamePrefix)) {
    return {kBodyItemIdHigh, hash.low, hash.high, ItemKind::kNamed, get_catalog_shard(hash)};
  }
  return {hash.high, hash.low, 0, ItemKind::kNamed, get_catalog_shard(hash)};
}

ItemId make_input_item_id(const ProgramUid& program, std::string_view key) {
  const uint64_t index = hash_text(key).low;
  return {program.high, program.low, index, ItemKind::kInput, get_catalog_shard(derive_uid(program, index))};
}

uint32_t get_element_size(AccessMode mode) {
  switch (mode) {
    case AccessMode::kAdd32:
    case AccessMode::kMinInt32:
    case AccessMode::kMaxInt32:
    case AccessMode::kMinFloat32:
    case AccessMode::kMaxFloat32:
      return 4;
    case AccessMode::kAdd64:
    case AccessMode::kMinInt64:
    case AccessMode::kMaxInt64:
    case AccessMode::kMinFloat64:
    case AccessMode::kMaxFloat64:
      return 8;
    case AccessMode::kAdd256:
      return 32;
    default:
      return 1;
  }
}

std::string describe_item(const ItemId& item) {
  const uint64_t short_id = item.high >> 32U;
  switch (item.kind) {
    case ItemKind::kElement:
      return fmt::format("element {} of collection {:08x}", item.index, short_id);
    case ItemKind::kNamed:
      return fmt::format("named item {:08x}", short_id);
    case ItemKind::kInput:
      return fmt::format("input {:016x}", item.index);
    default:
      return fmt::format("item {:08x}", short_id);
  }
}

}  // namespace neap
