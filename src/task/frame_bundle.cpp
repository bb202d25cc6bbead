#include "task/frame_bundle.h"

#include "base/codec.h"

namespace neap {
namespace {

/// A site commits fewer frames within about 10 ms.
constexpr size_t kMinBundledFrameCount = 8192;
constexpr size_t kMaxBundleLength = 512;
constexpr size_t kMaxAccessCount = 64;

bool can_bundle(const NewFrame& frame) {
  const FrameSpec& spec = frame.spec;
  return spec.slot_count == 0 && !is_bundle(spec) && spec.arguments.size() < kMinAttachmentBytes &&
         spec.accesses.size() <= kMaxAccessCount;
}

std::vector<abi::Access> list_bundle_accesses(std::span<const NewFrame> frames) {
  std::vector<abi::Access> accesses;
  for (const NewFrame& frame : frames) {
    for (const abi::Access& access : frame.spec.accesses) {
      if (accesses.empty() || access.item.directory_shard > accesses.front().item.directory_shard) {
        accesses = {abi::Access{access.item}};
      }
    }
  }
  return accesses;
}

}  // namespace

void bundle_frames(std::vector<NewFrame>& frames) {
  size_t remaining_count = frames.size() < kMinBundledFrameCount ? 0 : std::ranges::count_if(frames, can_bundle);
  if (remaining_count < kMinBundledFrameCount) {
    return;
  }
  // Each bundle gets an equal share of the pool, so their lengths are equal too.
  size_t remaining_bundle_count = (remaining_count - 1) / kMaxBundleLength + 1;
  std::vector<NewFrame> contents;
  for (NewFrame& frame : std::exchange(frames, {})) {
    (can_bundle(frame) ? contents : frames).push_back(std::move(frame));
    if (!contents.empty() && contents.size() == remaining_count / remaining_bundle_count) {
      frames.push_back({derive_uid(contents.front().id, UINT64_MAX),
                        {kBundleMicrothread, 0, encode(contents).header, list_bundle_accesses(contents)}});
      remaining_count -= contents.size();
      --remaining_bundle_count;
      contents.clear();
    }
  }
}

std::optional<std::vector<NewFrame>> unbundle_frames(const FrameSpec& bundle) try {
  auto frames = decode<std::vector<NewFrame>>({.header = bundle.arguments});
  const bool is_valid = bundle.slot_count == 0 && !frames.empty() && frames.size() <= kMaxBundleLength &&
                        std::ranges::all_of(frames, can_bundle) && bundle.accesses == list_bundle_accesses(frames);
  return is_valid ? std::optional(std::move(frames)) : std::nullopt;
} catch (const DecodeError&) {
  return std::nullopt;
}

}  // namespace neap
