// A large value can be replicated as one record for each part, while its later parts still arrive.
#pragma once

#include <map>
#include <memory>

#include "base/hash.h"
#include "base/message.h"

namespace neap {

/// A record whose key starts with this holds an encoded ValuePart.
inline constexpr std::string_view kValuePartKeyPrefix = "\xfe";

struct PartedValue {
  Uid id;  ///< Random. The contents never change.
  uint64_t byte_count = 0;

  auto operator<=>(const PartedValue&) const = default;
};

struct ValuePart {
  PartedValue value;
  uint64_t offset = 0;
  Buffer data;  ///< Not empty, and inside the value.
};

/// Keeps the parts of each value in one allocation. Every replica does so as the parts arrive, so that a promotion
/// copies nothing.
class PartAssembler {
 public:
  /// Returns `part.data` as a slice of the allocation, which lasts as long as any such slice.
  Buffer place_part(const ValuePart& part);
  /// Calls place_part() if the record is a part.
  void place_record(std::string_view key, Message& value);

 private:
  struct Allocation {
    Buffer buffer;
    std::map<uint64_t, uint64_t> part_ends;  ///< By offset.
  };

  std::map<PartedValue, std::weak_ptr<Allocation>> allocations_;
  size_t pruned_count_ = 0;  ///< The size of `allocations_` after its expired entries were last removed.
};

}  // namespace neap
