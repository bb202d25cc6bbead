// Sorts random keys with an all-to-all shuffle: each mapper writes one item for each reducer.
// Usage: neap run shuffle.so -- [partition_count] [keys_per_mapper]
#include <neap/neap.h>

#include <algorithm>

using Bucket = neap::Item<uint32_t>;

struct SortedRange {
  uint64_t key_count;
  uint64_t key_sum;
  uint64_t checksum;  ///< The sum of each key times its rank in the range.
};

uint32_t generate_key(uint64_t index) { return (index * index * 0x9e3779b97f4a7c15U) >> 32U; }

void partition_keys(neap::Context& context, unsigned mapper, uint64_t key_count,
                    const std::vector<neap::SlotArray<Bucket>>& reducers) {
  std::vector<std::vector<uint32_t>> buckets(reducers.size());
  for (uint64_t index = 0; index < key_count; ++index) {
    const uint32_t key = generate_key(mapper * key_count + index);
    buckets[(key * buckets.size()) >> 32U].push_back(key);
  }
  for (size_t reducer = 0; reducer < reducers.size(); ++reducer) {
    context.send(reducers[reducer][mapper], context.create_item(buckets[reducer]));
  }
}

SortedRange sort_buckets(neap::Context& context, const std::vector<neap::Read<uint32_t>>& buckets) {
  std::vector<uint32_t> keys;
  for (const neap::Read<uint32_t>& bucket : buckets) {
    keys.insert(keys.end(), bucket.begin(), bucket.end());
    context.free(bucket.get_item());
  }
  std::ranges::sort(keys);
  SortedRange range{};
  for (const uint32_t key : keys) {
    range.key_sum += key;
    range.checksum += key * range.key_count++;
  }
  return range;
}

/// A frame declares its accesses when it is created, so the reducer is spawned once all its buckets are known.
void start_reducer(neap::Context& context, neap::Slot<SortedRange> result, neap::Tokens<Bucket> buckets) {
  context.spawn<sort_buckets>(result, std::vector<Bucket>(buckets.begin(), buckets.end()));
}

void print_checksum(neap::Context& context, neap::Tokens<SortedRange> ranges) {
  uint64_t key_count = 0;
  uint64_t checksum = 0;
  for (const SortedRange& range : ranges) {
    checksum += range.checksum + key_count * range.key_sum;
    key_count += range.key_count;
  }
  context.print("keys: ", key_count, "\nchecksum: ", checksum, "\n");
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const unsigned partition_count = arguments.get(0, 16U);
  const auto results = context.create_frame<print_checksum>(neap::SlotCount(partition_count));
  std::vector<neap::SlotArray<Bucket>> reducers;
  reducers.reserve(partition_count);
  for (unsigned reducer = 0; reducer < partition_count; ++reducer) {
    reducers.push_back(context.create_frame<start_reducer>(results[reducer], neap::SlotCount(partition_count)));
  }
  for (unsigned mapper = 0; mapper < partition_count; ++mapper) {
    context.spawn<partition_keys>(mapper, arguments.get(1, 100'000U), reducers);
  }
}
