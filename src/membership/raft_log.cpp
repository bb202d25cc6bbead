#include "membership/raft_log.h"

#include "base/assert.h"

namespace neap {

LogPosition RaftLog::get_last_position() const {
  return tail.empty() ? committed : LogPosition{.term = tail.back().term, .index = committed.index + tail.size()};
}

bool RaftLog::contains(const LogPosition& position) const {
  if (position.index <= committed.index) {
    return true;
  }
  const size_t offset = position.index - committed.index - 1;
  return offset < tail.size() && tail[offset].term == position.term;
}

bool RaftLog::merge_entries(uint64_t previous_index, const std::vector<RaftEntry>& entries) {
  NEAP_ASSERT(previous_index <= committed.index);
  const size_t committed_count = committed.index - previous_index;
  bool has_changed = false;
  for (size_t offset = 0; committed_count + offset < entries.size(); ++offset) {
    const RaftEntry& entry = entries[committed_count + offset];
    if (offset == tail.size() || tail[offset].term != entry.term) {
      tail.resize(offset);
      tail.push_back(entry);
      has_changed = true;
    }
  }
  return has_changed;
}

std::vector<RaftEntry> RaftLog::commit_entries(uint64_t index) {
  if (index <= committed.index) {
    return {};
  }
  NEAP_ASSERT(index - committed.index <= tail.size());
  const auto end = tail.begin() + static_cast<ptrdiff_t>(index - committed.index);
  std::vector<RaftEntry> entries(std::make_move_iterator(tail.begin()), std::make_move_iterator(end));
  tail.erase(tail.begin(), end);
  committed = {.term = entries.back().term, .index = index};
  committed_voters = entries.back().voters;
  return entries;
}

}  // namespace neap
