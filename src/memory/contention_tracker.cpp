#include "memory/contention_tracker.h"

#include <cmath>

#include "parameters/contention.h"

namespace neap {
namespace {

/// Bounds each map. A contended item is found again within a few changes.
constexpr size_t kMaxItemCount = 4096;
/// Of a move that takes a frame away and back: the frame, its request, the referral, and the frame again.
constexpr int kSaveCountPerMove = 4;

double count_windows(Duration time) { return 1.0 * time / parameters::contention_window; }

}  // namespace

ContentionTracker::ChangeRate& ContentionTracker::get_rate(const ItemId& item) {
  if (rates_.size() >= kMaxItemCount) {
    rates_.clear();
  }
  return rates_.try_emplace(item, ChangeRate{.time = loop_.get_time()}).first->second;
}

double ContentionTracker::compute_change_count(const ChangeRate& rate) const {
  return rate.change_count * std::exp(-count_windows(loop_.get_time() - rate.time));
}

void ContentionTracker::add_changes(ChangeRate& rate, double count) const {
  rate.change_count = compute_change_count(rate) + count;
  rate.time = loop_.get_time();
}

bool ContentionTracker::record_change(const ItemId& item) {
  ChangeRate& rate = get_rate(item);
  add_changes(rate, 1);
  // On an overloaded site, items change less often, but so could they move. Steals would then add to the overload.
  const bool outpaces_moves = rate.change_count >= parameters::min_contended_change_count &&
                              rate.change_count * count_windows(kSaveCountPerMove * shard_.get_save_time()) >= 1;
  return outpaces_moves || rate.change_count >= parameters::min_saturated_change_count;
}

void ContentionTracker::record_arrival(const ItemId& item, uint64_t move_count, size_t queue_length) {
  homes_.erase(item);
  ChangeRate& rate = get_rate(item);
  const uint64_t previous_move_count = std::exchange(rate.move_count, move_count);
  const bool has_returned = previous_move_count > 0 && previous_move_count < move_count;
  const double moves_per_window = static_cast<double>(has_returned ? move_count - previous_move_count : 1) /
                                  std::max(count_windows(loop_.get_time() - rate.time), 1.0);
  add_changes(rate, moves_per_window + static_cast<double>(queue_length));
}

bool ContentionTracker::is_contended(const ItemId& item, size_t queue_length) const {
  const auto entry = rates_.find(item);
  // An owner whose tasks do not run must not attract more.
  return entry != rates_.end() && loop_.get_time() - entry->second.time < parameters::contention_window &&
         compute_change_count(entry->second) + static_cast<double>(queue_length) >=
             parameters::min_contended_change_count;
}

bool ContentionTracker::has_sent_referral() const {
  return loop_.get_time() < last_referral_time_ + parameters::referral_retention_time;
}

void ContentionTracker::set_home(const ItemId& item, ShardId home) {
  if (homes_.size() >= kMaxItemCount) {
    homes_.clear();
  }
  homes_[item] = {home, loop_.get_time() + parameters::referral_lifetime};
}

ShardId ContentionTracker::find_home(const ItemId& item) const {
  const auto entry = homes_.find(item);
  return entry != homes_.end() && loop_.get_time() < entry->second.expiry_time ? entry->second.shard : kNoShard;
}

}  // namespace neap
