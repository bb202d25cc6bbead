// Sends a continuation frame with a large read of a named item or an input to the site that fetches that item for the
// whole pool (journal/shared-reads.md).
//
// That site, the item's *home*, follows from a rendezvous hash, so all sites and programs agree on it without a
// message, and a join or a leave changes it for few items. A frame is routed once, just before it would fetch. Steals
// then correct the loads, and take the frames of one item together.
//
// Item sizes are not known before a fetch, so they are those of the microthread's earlier tasks here. A frame stays if
// this site has read the item before, or is expected to read it so often that the fetch costs little. All of this is
// soft state, and affects only speed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "execution/attempt_link.h"

namespace neap {

/// Returns a value that is equal for frames that declare the same reads of shared items, and 0 if there are none.
uint64_t hash_shared_reads(const FrameSpec& spec);

class ReadRouter {
 public:
  ReadRouter(const Membership& membership, AttemptLink& link) : membership_(membership), link_(link) {}

  /// `items` are the declared ones of a task that has run here.
  void record_task(const FrameSpec& spec, std::span<const ItemSnapshot> items, Duration run_time);
  /// Returns the shard to which a ready frame with `spec` should move, or kNoShard.
  ShardId route_frame(const FrameSpec& spec);
  /// Returns whether frames of `microthread` have stayed because none of its tasks has shown the sizes of their reads.
  bool lacks_sizes(uint32_t microthread) const {
    const auto profile = profiles_.find(microthread);
    return profile != profiles_.end() && profile->second.run_time == Duration();
  }

 private:
  static constexpr size_t kMaxAccessCount = 8;
  static constexpr size_t kRecentFrameCount = 8;

  /// What the tasks of one microthread have read.
  struct Profile {
    std::array<uint32_t, kMaxAccessCount> byte_counts{};  ///< By the index of the access.
    Duration run_time{};                                  ///< 0 until a task with a shared read has run.
    std::array<uint64_t, kRecentFrameCount> recent_hashes{};
    uint64_t frame_count = 0;
    double new_read_fraction = 1;  ///< Of the frames whose hash_shared_reads() is not among `recent_hashes`.
  };

  struct Candidate {
    SiteId site = kNoSite;
    ShardId shard = kNoShard;
    double worker_count = 0;
  };

  static bool is_routable(const FrameSpec& spec);
  uint32_t& get_routed_count(const abi::Access& read);
  const Candidate* find_home(const abi::Access& read);

  const Membership& membership_;
  AttemptLink& link_;
  absl::flat_hash_map<uint32_t, Profile> profiles_;
  /// By the key of a read: how many of its frames have left, or UINT32_MAX once one has stayed.
  absl::flat_hash_map<uint64_t, uint32_t> routed_counts_;
  std::vector<Candidate> candidates_;
  /// The view number and the hash of the site filter that `candidates_` is for.
  std::optional<std::pair<uint64_t, uint64_t>> candidates_key_;
};

}  // namespace neap
