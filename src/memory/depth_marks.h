// The depth rule, which makes the output of a program independent of its schedule.
//
// A frame's depth is 1 + the largest depth of its creator and its slot senders, so it is the same in every schedule,
// and a frame is deeper than all that happen before it. An access must be deeper than every earlier conflicting access
// by another frame. Conflicting accesses therefore take effect in depth order in every run that succeeds.
#pragma once

#include <neap/abi.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "memory/interval_map.h"
#include "task/item_id.h"

namespace neap {

/// The top bits of a program tag distinguish the attempts of a durable program, whose marks on named items outlast
/// them. Other programs use the tag of attempt 1 throughout, since their checkpoints contain marks.
inline constexpr unsigned kTagAttemptBitCount = 7;

/// `attempt_number` must be from 1 to 2^kTagAttemptBitCount.
inline uint64_t make_program_tag(const ProgramUid& program, uint64_t attempt_number) {
  return program.low ^ ((attempt_number - 1) << (64 - kTagAttemptBitCount));
}

/// Returns the same value for the tags of all attempts of a program.
inline uint64_t strip_attempt_bits(uint64_t program_tag) { return program_tag << kTagAttemptBitCount; }

/// An awaiting access is a read, and a write covers the whole item.
abi::Access normalize_access(const abi::Access& access);
/// Returns whether normalized accesses of two frames conflict if their ranges overlap.
bool is_conflict(AccessMode first, AccessMode second);

/// The frame that makes an access.
struct Accessor {
  /// The value of `frame_tag` in a mark that several frames of equal depth have made.
  static constexpr uint64_t kSeveralFrames = 0;

  uint64_t depth = 0;
  uint64_t frame_tag = kSeveralFrames;
  uint32_t microthread = 0;

  bool operator==(const Accessor&) const = default;
};

/// Two conflicting accesses that no chain of tokens orders.
struct Race {
  Accessor first;
  AccessMode first_mode = AccessMode::kRead;
  Accessor second;
  AccessMode second_mode = AccessMode::kRead;
};

/// The mark of a write, or of no access if `writer.depth` is 0. A write is marked when its frame commits, so that frame
/// makes no further access and its tag is not kept.
struct WriteMark {
  uint64_t program_tag = 0;
  Accessor writer;
};

/// For one item: the deepest access so far in each mode and byte range. Programs that share a named item are told
/// apart by `program_tag`, and never conflict with each other.
class DepthMarks {
 public:
  DepthMarks() = default;
  explicit DepthMarks(const WriteMark& mark);

  /// Returns a mark from which equivalent marks can be constructed, if there is one.
  std::optional<WriteMark> get_sole_write() const;
  std::optional<Race> find_race(uint64_t program_tag, const abi::Access& access, const Accessor& accessor) const;
  /// Returns whether any mark changed.
  bool record_access(uint64_t program_tag, const abi::Access& access, const Accessor& accessor);

  /// Returns the marks against which a holder of a `mode` permission checks its accesses.
  DepthMarks select_conflicting(AccessMode mode) const;
  /// Adds the `mode` marks that such a holder returned.
  void merge_mode(const DepthMarks& other, AccessMode mode);
  /// Erases the marks of the programs for which `is_erased` holds, and returns whether there were any.
  bool erase_programs(const std::function<bool(uint64_t program_tag)>& is_erased);
  bool empty() const { return layers_.empty(); }

  /// Each grant carries the marks of a round's range writes, so a run of marks with one accessor takes a few bytes
  /// each.
  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  struct Layer {
    uint64_t program_tag = 0;
    AccessMode mode = AccessMode::kRead;
    IntervalMap<Accessor> accessors;
  };

  /// Past a bound, replaces the largest layer by its deepest mark. That never hides a race. It can cause a
  /// false one, so describe_race() then names the limit.
  void limit_mark_count();

  std::vector<Layer> layers_;
};

/// Returns the name of `microthread` in the module's table `names`, which is empty until the entry frame has run.
std::string get_microthread_name(const std::vector<std::string>& names, uint32_t microthread);
std::string describe_race(const Race& race, const ItemId& item, const std::vector<std::string>& microthread_names);

}  // namespace neap
