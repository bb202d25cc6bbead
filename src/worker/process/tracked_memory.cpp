#include "worker/process/tracked_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "base/system_call.h"
#include "worker/process/address_range.h"

namespace neap {
namespace {

constexpr size_t kPageBytes = 4096;
/// Closing and opening a page costs about as much as this many comparisons.
constexpr size_t kMaxUnchangedComparisonCount = 128;

std::byte* get_page_start(std::byte* address) { return address - reinterpret_cast<uintptr_t>(address) % kPageBytes; }

int set_protection(std::span<std::byte> range, int protection) {
  std::byte* start = get_page_start(range.data());
  return ::mprotect(start, range.data() + range.size() - start, protection);
}

bool is_changed(const std::byte* page, const std::vector<std::byte>& baseline) {
  return std::memcmp(page, baseline.data(), baseline.size()) != 0;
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

bool TrackedMemory::open_pages(std::span<std::byte> range) {
  const std::span<std::byte> region = find_region(range.data());
  if (region.empty() || set_protection(range, PROT_READ | PROT_WRITE) != 0) {
    return false;
  }
  for (std::byte* page = get_page_start(range.data()); has_baseline_ && page < range.data() + range.size();
       page += kPageBytes) {
    std::byte* begin = std::max(page, region.data());
    baselines_.try_emplace(begin, begin, std::min(page + kPageBytes, region.data() + region.size()));
  }
  return true;
}

void TrackedMemory::close_pages() {
  for (const std::span<std::byte> region : protected_regions_) {
    check_system_call(set_protection(region, PROT_READ), "mprotect");
  }
  std::erase_if(baselines_, [this](const auto& entry) { return is_protected(entry.first); });
  unchanged_comparison_count_ = 0;
}

void TrackedMemory::keep_changes() {
  close_pages();
  for (auto& [page, baseline] : baselines_) {
    std::memcpy(baseline.data(), page, baseline.size());
  }
  has_baseline_ = true;
}

void TrackedMemory::restore_open_pages() {
  for (const auto& [page, baseline] : baselines_) {
    if (is_changed(page, baseline)) {
      std::memcpy(page, baseline.data(), baseline.size());
    } else {
      ++unchanged_comparison_count_;
    }
  }
  if (unchanged_comparison_count_ > kMaxUnchangedComparisonCount * baselines_.size() &&
      std::ranges::any_of(baselines_, [this](const auto& entry) { return is_protected(entry.first); })) {
    close_pages();
  }
}

uint64_t TrackedMemory::compute_change_digest() const {
  uint64_t digest = 0;
  for (const auto& [page, baseline] : baselines_) {
    if (is_changed(page, baseline)) {
      digest = extend_checksum(digest + reinterpret_cast<uintptr_t>(page), {page, baseline.size()});
    }
  }
  return digest;
}

TrackedMemory::PageImages TrackedMemory::copy_changed_pages() const {
  PageImages images;
  add_changed_baselines(images);
  for (auto& [page, image] : images) {
    std::memcpy(image.data(), page, image.size());
  }
  return images;
}

void TrackedMemory::add_changed_baselines(PageImages& images) const {
  for (const auto& [page, baseline] : baselines_) {
    if (is_changed(page, baseline)) {
      images.try_emplace(page, baseline);
    }
  }
}

void TrackedMemory::write_pages(const PageImages& images) {
  for (const auto& [page, image] : images) {
    if (!baselines_.contains(page)) {
      open_pages({page, image.size()});
    }
    std::memcpy(page, image.data(), image.size());
  }
}

}  // namespace neap
