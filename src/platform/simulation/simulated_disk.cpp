#include "platform/simulation/simulated_disk.h"

#include <algorithm>

namespace neap {

bool SimulatedDisk::apply_batch(const std::vector<Mutation>& mutations) {
  if (is_full && std::ranges::count(mutations, Mutation::Kind::kPut, &Mutation::kind) > 0) {
    return false;
  }
  for (const Mutation& mutation : mutations) {
    switch (mutation.kind) {
      case Mutation::Kind::kPut:
        records.insert_or_assign(mutation.key, mutation.value);
        break;
      case Mutation::Kind::kErase:
        records.erase(mutation.key);
        break;
      case Mutation::Kind::kErasePrefix:
        auto record = records.lower_bound(mutation.key);
        while (record != records.end() && record->first.starts_with(mutation.key)) {
          record = records.erase(record);
        }
        break;
    }
  }
  return true;
}

}  // namespace neap
