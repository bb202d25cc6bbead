// Each holder reports one unit of progress once its state exists.
#include "module/parts.h"

namespace neap::bench {
namespace {

constexpr uint32_t kItemsPerTask = 16;
constexpr size_t kItemWordCount = kHeldItemBytes / sizeof(uint64_t);

uint64_t check_item(uint64_t seed, Read<uint64_t> words) {
  uint64_t index = 0;
  return words.size() == kItemWordCount &&
         std::ranges::all_of(words, [&](uint64_t word) { return word == mix_words(seed, index++); });
}

void release_items(Context& context, Answer answer, uint64_t seed, const std::vector<Item<uint64_t>>& items,
                   Await<char> /*release*/) {
  const SlotArray<uint64_t> terms = create_sum(context, answer, items.size());
  for (size_t index = 0; index < items.size(); ++index) {
    context.spawn<check_item>(terms[index], mix_words(seed, index), items[index]);
  }
}

/// A chain of updates of `anchor`, so that one site creates all the items.
void create_items(Context& context, Write<char> anchor, Answer answer, uint64_t seed, uint32_t item_count,
                  std::vector<Item<uint64_t>> items) {
  for (uint32_t count = 0; count < kItemsPerTask && items.size() < item_count; ++count) {
    const Write<uint64_t> words = context.replace(context.create_item<uint64_t>(), kItemWordCount);
    const uint64_t item_seed = mix_words(seed, items.size());
    for (size_t index = 0; index < kItemWordCount; ++index) {
      words[index] = mix_words(item_seed, index);
    }
    items.push_back(words.get_item());
  }
  if (items.size() < item_count) {
    return context.update<create_items>(anchor.get_item(), answer, seed, item_count, items);
  }
  context.spawn<release_items>(answer, seed, items, context.get_named_item(kReleaseItemName));
  context.add_progress(1);
}

uint64_t compare_tokens(uint64_t early_token, uint64_t late_token) { return early_token == late_token; }

void release_frames(Context& context, uint64_t seed, const std::vector<Slot<uint64_t>>& late_slots,
                    Await<char> /*release*/) {
  for (size_t index = 0; index < late_slots.size(); ++index) {
    context.send(late_slots[index], mix_words(seed, index));
  }
}

void create_frames(Context& context, Answer answer, uint64_t seed, uint64_t frame_count) {
  const SlotArray<uint64_t> terms = create_sum(context, answer, frame_count);
  std::vector<Slot<uint64_t>> late_slots;
  for (size_t index = 0; index < frame_count; ++index) {
    const auto [early_slot, late_slot] = context.create_frame<compare_tokens>(terms[index]);
    context.send(early_slot, mix_words(seed, index));
    late_slots.push_back(late_slot);
  }
  context.spawn<release_frames>(seed, late_slots, context.get_named_item(kReleaseItemName));
  context.add_progress(1);
}

void start_holder(Context& context, Answer answer, const HeldStateSpec& spec, uint32_t holder) {
  const uint64_t seed = run_padding(mix_words(spec.seed, holder), spec.padding_steps);
  if (holder < spec.holder_count) {
    context.update<create_items>(context.create_item<char>(1), answer, seed, spec.items_per_holder,
                                 std::vector<Item<uint64_t>>());
  } else {
    create_frames(context, answer, seed, spec.frames_per_holder);
  }
}

}  // namespace

void start_held_state(Context& context, Answer answer, const HeldStateSpec& spec) {
  const SlotArray<uint64_t> terms = create_sum(context, answer, 2 * spec.holder_count);
  for (uint32_t holder = 0; holder < terms.size(); ++holder) {
    context.spawn<start_holder>(terms[holder], spec, holder);
  }
  context.add_progress(0, terms.size());
}

}  // namespace neap::bench
