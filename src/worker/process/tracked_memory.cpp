#include "worker/process/tracked_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "base/system_call.h"
#include "worker/process/address_range.h"

namespace neap {
namespace {

/// Closing and opening a page costs about as much as this many comparisons.
constexpr size_t kMaxUnchangedComparisonCount = 128;
/// Each adds two mappings. The default of vm.max_map_count is 65,530.
constexpr size_t kMaxIsolatedRangeCount = 16'000;

std::byte* get_page_start(std::byte* address) { return address - reinterpret_cast<uintptr_t>(address) % kPageBytes; }

int set_protection(std::span<std::byte> range, int protection) {
  std::byte* start = get_page_start(range.data());
  return ::mprotect(start, range.data() + range.size() - start, protection);
}

std::span<const std::byte> get_contents(const std::vector<std::byte>& baseline) {
  return baseline.empty() ? kZeroPage : std::span<const std::byte>(baseline);
}

bool is_changed(const std::byte* page, std::span<const std::byte> contents) {
  return std::memcmp(page, contents.data(), contents.size()) != 0;
}

}  // namespace

void TrackedMemory::add_compared_region(std::span<std::byte> region) {
  if (!region.empty() && !is_protected(region.data())) {
    baselines_.try_emplace(region.data(), region.begin(), region.end());
  }
}

std::span<std::byte> TrackedMemory::find_region(const void* address) const {
  const auto region = std::ranges::find_if(protected_regions_,
                                           [address](auto candidate) { return contains_address(candidate, address); });
  return region != protected_regions_.end() ? *region : std::span<std::byte>();
}

/// Returns whole pages that include `range` and reach the nearest open page of `region`, or `range` if there is none.
std::span<std::byte> TrackedMemory::extend_to_open_page(std::span<std::byte> range, std::span<std::byte> region) const {
  std::byte* end = range.data() + range.size();
  std::span<std::byte> extended;
  const auto next = baselines_.lower_bound(range.data());
  if (next != baselines_.end() && contains_address(region, next->first)) {
    extended = {range.data(), std::max(end, next->first)};
  }
  if (next != baselines_.begin() && contains_address(region, std::prev(next)->first)) {
    const std::span downward(get_page_start(std::prev(next)->first) + kPageBytes, end);
    extended = extended.empty() || downward.size() < extended.size() ? downward : extended;
  }
  return extended.empty() ? range : extended;
}

bool TrackedMemory::has_exhausted_mappings() const { return isolated_range_count_ >= kMaxIsolatedRangeCount; }

bool TrackedMemory::open_pages(std::span<std::byte> range) {
  const std::span<std::byte> region = find_region(range.data());
  if (region.empty()) {
    return false;
  }
  range = {get_page_start(range.data()), get_page_start(&range.back()) + kPageBytes};
  if (const auto extended = extend_to_open_page(range, region); has_exhausted_mappings()) {
    range = extended;
  } else if (extended.size() != range.size()) {
    ++isolated_range_count_;
  }
  // The copy comes first, since the other threads of a parallel loop can write as soon as a page is writable.
  for (std::byte* page = range.data(); page < range.data() + range.size(); page += kPageBytes) {
    const std::span bytes(std::max(page, region.data()), std::min(page + kPageBytes, region.data() + region.size()));
    const auto [baseline, is_new] = baselines_.try_emplace(bytes.data());
    if (is_new && has_baseline_ && (bytes.size() < kPageBytes || is_changed(page, kZeroPage))) {
      baseline->second.assign(bytes.begin(), bytes.end());
    }
  }
  return set_protection(range, PROT_READ | PROT_WRITE) == 0;
}

void TrackedMemory::close_pages() {
  for (const std::span<std::byte> region : protected_regions_) {
    check_system_call(set_protection(region, PROT_READ), "mprotect");
  }
  std::erase_if(baselines_, [this](const auto& entry) { return is_protected(entry.first); });
  unchanged_comparison_count_ = 0;
}

void TrackedMemory::set_baseline() {
  close_pages();
  for (auto& [page, baseline] : baselines_) {
    std::memcpy(baseline.data(), page, baseline.size());
  }
  has_baseline_ = true;
}

void TrackedMemory::restore_open_pages() {
  for (const auto& [page, baseline] : baselines_) {
    if (const auto contents = get_contents(baseline); is_changed(page, contents)) {
      std::ranges::copy(contents, page);
    } else {
      ++unchanged_comparison_count_;
    }
  }
  if (unchanged_comparison_count_ > kMaxUnchangedComparisonCount * baselines_.size() &&
      std::ranges::any_of(baselines_, [this](const auto& entry) { return is_protected(entry.first); })) {
    close_pages();
  }
}

TrackedMemory::PageImages TrackedMemory::copy_changed_pages() const {
  PageImages images;
  for (const auto& [page, baseline] : baselines_) {
    if (const auto contents = get_contents(baseline); is_changed(page, contents)) {
      images.try_emplace(page, page, page + contents.size());
    }
  }
  return images;
}

void TrackedMemory::write_pages(const PageImages& images) {
  for (const auto& [page, image] : images) {
    const bool is_page_open = baselines_.contains(page) || open_pages({page, image.size()});
    NEAP_ASSERT(is_page_open);
    std::memcpy(page, image.data(), image.size());
  }
}

}  // namespace neap
