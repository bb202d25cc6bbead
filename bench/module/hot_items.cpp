// A round fans its updates out in a tree, and their count comes back through a tree of sums.
#include "module/parts.h"

namespace neap::bench {
namespace {

constexpr uint64_t kRoundFanOut = 16;

struct Round {
  HotItemsSpec spec;
  Collection<uint64_t> arrays;
  uint64_t index;

  Item<uint64_t> get_source(size_t array) const { return arrays[index * kHotArrayCount + array]; }
  Item<uint64_t> get_target(size_t array) const { return get_source(kHotArrayCount + array); }
};

HotArray compute_delta(uint64_t state, uint64_t padding_steps, const uint64_t* source) {
  const uint64_t addend = run_padding(state, padding_steps);
  HotArray delta;
  for (size_t index = 0; index < kHotArrayLength; ++index) {
    delta[index] = compute_delta_word(source, index, addend);
  }
  return delta;
}

uint64_t accumulate_delta(uint64_t state, uint64_t padding_steps, Read<uint64_t> source, Accumulate<uint64_t> target) {
  target.apply(0, compute_delta(state, padding_steps, source.data()));
  return 1;
}

uint64_t write_byte_range(uint64_t state, const HotItemsSpec& spec, uint32_t index, Read<uint64_t> source,
                          WriteRange<uint8_t> target) {
  std::vector<uint8_t> range(spec.get_range_bytes());
  compute_range(source.data(), index * range.size(), run_padding(state, spec.padding_steps), range);
  target.apply(index * range.size(), range);
  return 1;
}

uint64_t add_delta(CommutativeWrite<uint64_t> target, std::span<const uint64_t> delta) {
  std::ranges::transform(target, delta, target.begin(), std::plus());
  return 1;
}

/// The write is a frame of its own, so that the padding does not hold the target.
void send_delta(Context& context, Answer count, uint64_t state, const HotItemsSpec& spec, Read<uint64_t> source,
                Item<uint64_t> target) {
  const HotArray delta = compute_delta(state, spec.padding_steps, source.data());
  if (spec.variant == HotVariant::kUpdate) {
    context.update<add_delta>(count, target, delta);
  } else {
    context.spawn<add_delta>(count, target, delta);
  }
}

void spawn_update(Context& context, Answer count, const Round& round, uint32_t index) {
  const HotUpdate update = generate_update(round.spec.seed, round.index, index);
  const Item<uint64_t> source = round.get_source(update.source);
  const Item<uint64_t> target = round.get_target(update.target);
  if (round.spec.variant == HotVariant::kAccumulate) {
    context.spawn<accumulate_delta>(count, update.state, round.spec.padding_steps, source, target);
  } else if (round.spec.variant == HotVariant::kWriteRange) {
    context.spawn<write_byte_range>(count, update.state, round.spec, index, source, Item<uint8_t>(target.get_id()));
  } else {
    context.spawn<send_delta>(count, update.state, round.spec, source, target);
  }
}

void spawn_updates(Context& context, Answer count, const Round& round, uint32_t begin, uint32_t end) {
  const uint64_t leaf_group_count = (end - begin + kRoundFanOut - 1) / kRoundFanOut;
  const uint64_t fan_out = leaf_group_count == 1 ? kRoundFanOut : std::min(leaf_group_count, kRoundFanOut);
  split_range(context, count, begin, end, fan_out, [&](Answer term, uint32_t part_begin, uint32_t part_end) {
    if (part_end - part_begin == 1) {
      spawn_update(context, term, round, part_begin);
    } else {
      context.spawn<spawn_updates>(term, round, part_begin, part_end);
    }
  });
}

std::vector<Item<uint64_t>> list_sources(const Round& round) {
  std::vector<Item<uint64_t>> sources(kHotArrayCount);
  for (size_t array = 0; array < kHotArrayCount; ++array) {
    sources[array] = round.get_source(array);
  }
  return sources;
}

/// Adds the sources of `round` to `digest`, and frees those of the round before. No update waits for this.
uint64_t hash_round(Context& context, const Round& round, const std::vector<Read<uint64_t>>& sources, uint64_t digest) {
  for (size_t array = 0; array < kHotArrayCount; ++array) {
    digest = absorb_array(digest, sources[array]);
    if (round.index > 0) {
      context.free(Round{round.spec, round.arrays, round.index - 1}.get_source(array));
    }
  }
  return digest;
}

/// `digest` covers the arrays and the update counts of all earlier rounds.
void start_round(Context& context, Answer answer, const Round& round, uint64_t digest, uint64_t previous_update_count) {
  digest += previous_update_count;
  if (round.index == round.spec.round_count) {
    return context.spawn<hash_round>(answer, round, list_sources(round), digest);
  }
  for (size_t array = 0; array < kHotArrayCount; ++array) {
    context.replace(round.get_target(array), kHotArrayLength);
  }
  const auto [next_digest, count] =
      context.create_frame<start_round>(answer, Round{round.spec, round.arrays, round.index + 1});
  context.spawn<hash_round>(next_digest, round, list_sources(round), digest);
  spawn_updates(context, count, round, 0, round.spec.updates_per_round);
}

}  // namespace

void start_hot_items(Context& context, Answer answer, const HotItemsSpec& spec) {
  const Round round{spec, context.create_collection<uint64_t>(), 0};
  for (const Item<uint64_t>& source : list_sources(round)) {
    context.replace(source, kHotArrayLength);
  }
  context.spawn<start_round>(answer, round, uint64_t{0}, uint64_t{0});
}

}  // namespace neap::bench
