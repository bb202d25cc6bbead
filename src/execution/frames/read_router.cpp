#include "execution/frames/read_router.h"

#include <cmath>

#include "parameters/execution.h"

namespace neap {
namespace {

constexpr uint32_t kLocalRead = UINT32_MAX;
constexpr size_t kMaxReadCount = 65536;
constexpr uint64_t kMaxSampleCount = 32;
/// The move of a frame and the return of its token cost about as much as the transfer of this many bytes.
constexpr uint32_t kMinRoutedBytes = 128U << 10U;
/// A shorter task counts as this long, since its move would take a large part of its time.
constexpr Duration kMinRunTime = std::chrono::milliseconds(1);

bool is_shared_read(const abi::Access& access) {
  return access.mode == AccessMode::kRead && is_shared_item(access.item);
}

/// The index of an input depends only on its key, so the programs that share a data set agree on the result.
uint64_t make_read_key(const abi::Access& read) {
  return derive_uid({read.item.kind == ItemKind::kInput ? read.item.index : read.item.low, read.begin}, 0).low;
}

}  // namespace

uint64_t hash_shared_reads(const FrameSpec& spec) {
  uint64_t hash = 0;
  for (const abi::Access& access : spec.accesses) {
    hash += is_shared_read(access) ? make_read_key(access) : 0;
  }
  return hash;
}

bool ReadRouter::is_routable(const FrameSpec& spec) {
  return spec.accesses.size() <= kMaxAccessCount && std::ranges::any_of(spec.accesses, is_shared_read) &&
         std::ranges::none_of(spec.accesses, abi::is_write, &abi::Access::mode);
}

uint32_t& ReadRouter::get_routed_count(const abi::Access& read) {
  if (routed_counts_.size() >= kMaxReadCount) {
    routed_counts_.clear();
  }
  return routed_counts_[make_read_key(read)];
}

void ReadRouter::record_task(const FrameSpec& spec, std::span<const ItemSnapshot> items, Duration run_time) {
  if (!is_routable(spec)) {
    return;
  }
  Profile& profile = profiles_[spec.microthread];
  profile.run_time =
      std::max(profile.run_time == Duration() ? run_time : (7 * profile.run_time + run_time) / 8, kMinRunTime);
  for (const ItemSnapshot& item : items) {
    const auto end = static_cast<uint32_t>(std::min<size_t>(item.access.end, item.get_item_size()));
    const auto access = std::ranges::find(spec.accesses, item.access);
    if (is_shared_read(item.access) && end >= size_t{item.access.begin} + kMinRoutedBytes &&
        access != spec.accesses.end()) {
      profile.byte_counts.at(access - spec.accesses.begin()) = end - item.access.begin;
      get_routed_count(item.access) = kLocalRead;
    }
  }
}

ShardId ReadRouter::route_frame(const FrameSpec& spec) {
  if (!is_routable(spec)) {
    return kNoShard;
  }
  Profile& profile = profiles_[spec.microthread];
  const uint64_t hash = hash_shared_reads(spec);
  const bool is_new = std::ranges::count(profile.recent_hashes, hash) == 0;
  profile.recent_hashes.at(profile.frame_count++ % kRecentFrameCount) = hash;
  profile.new_read_fraction += ((is_new ? 1 : 0) - profile.new_read_fraction) /
                               static_cast<double>(std::min(profile.frame_count, kMaxSampleCount));

  const abi::Access* largest_read = nullptr;
  uint32_t byte_count = 0;
  for (size_t index = 0; index < spec.accesses.size(); ++index) {
    if (const abi::Access& access = spec.accesses[index]; profile.byte_counts.at(index) > byte_count &&
                                                          is_shared_read(access) &&
                                                          get_routed_count(access) != kLocalRead) {
      largest_read = &access;
      byte_count = profile.byte_counts.at(index);
    }
  }
  if (largest_read == nullptr) {
    return kNoShard;
  }
  // The frames that follow each other with one item, or that have left for it, predict how many a fetch would serve.
  uint32_t& routed_count = get_routed_count(*largest_read);
  const double fetch_share = std::min(profile.new_read_fraction, 1 / (routed_count + 1.0)) *
                             link_.get_platform().estimate_transfer_time(byte_count) / profile.run_time;
  const Candidate* home = fetch_share > parameters::max_shared_fetch_share ? find_home(*largest_read) : nullptr;
  if (home == nullptr || home->site == link_.get_local_site()) {
    routed_count = kLocalRead;
    return kNoShard;
  }
  ++routed_count;
  return home->shard;
}

const ReadRouter::Candidate* ReadRouter::find_home(const abi::Access& read) {
  const View& view = membership_.get_view();
  if (const std::pair key(view.number, link_.get_site_filter_hash()); std::exchange(candidates_key_, key) != key) {
    candidates_.clear();
    for (const ShardId shard : list_working_shards(view, link_.get_shard().get_kind(), link_.get_site_filter())) {
      const SiteId site = view.shards.at(shard).primary.site;
      candidates_.push_back({site, shard, 1.0 * view.sites.at(site).worker_count});
    }
  }
  // The least of exponential variables falls on each site in proportion to its rate.
  const auto draw_exponential = [key = make_read_key(read)](const Candidate& candidate) {
    const double uniform = (static_cast<double>(derive_uid({key, candidate.site}, 0).low) + 1) * 0x1p-64;
    return -std::log(uniform) / candidate.worker_count;
  };
  const Candidate* home = nullptr;
  double least_value = INFINITY;
  for (const Candidate& candidate : candidates_) {
    if (const double value = draw_exponential(candidate); value < least_value) {
      least_value = value;
      home = &candidate;
    }
  }
  return home;
}

}  // namespace neap
