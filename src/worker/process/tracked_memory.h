#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace neap {

inline constexpr size_t kPageBytes = 4096;
inline constexpr std::array<std::byte, kPageBytes> kZeroPage{};

/// Memory whose changes from a baseline can be found and undone.
///
/// Its pages are read-only. The first write to one faults and opens it: its baseline is copied, and it becomes
/// writable. Only open pages are compared, and they are closed once they have long been unchanged. So constant data
/// costs nothing, whatever its size, and data that every call writes costs no system call.
class TrackedMemory {
 public:
  /// The contents of pages, by address.
  using PageImages = std::map<std::byte*, std::vector<std::byte>>;

  /// `region` shares its pages with nothing else. It becomes read-only in set_baseline().
  void add_protected_region(std::span<std::byte> region) { protected_regions_.push_back(region); }
  /// For a region that shares its pages with other data. It counts as one page, which is always open.
  void add_compared_region(std::span<std::byte> region);

  bool is_protected(const void* address) const { return !find_region(address).empty(); }
  /// Opens the pages of `range`. Returns false if it is in no protected region, or the kernel refuses.
  bool open_pages(std::span<std::byte> range);

  /// Makes the current contents the baseline. It is called once, before the functions below.
  void set_baseline();
  void undo_changes() {
    if (!baselines_.empty()) {
      restore_open_pages();
    }
  }
  PageImages copy_changed_pages() const;
  void write_pages(const PageImages& images);
  /// Whether pages now open together with all pages up to the next open one, since the kernel limits the number of
  /// mappings. It may never merge those of closed pages again, so this lasts as long as the process.
  bool has_exhausted_mappings() const;

 private:
  std::span<std::byte> find_region(const void* address) const;
  std::span<std::byte> extend_to_open_page(std::span<std::byte> range, std::span<std::byte> region) const;
  void restore_open_pages();
  void close_pages();

  std::vector<std::span<std::byte>> protected_regions_;
  PageImages baselines_;  ///< Of the open pages. That of a whole page of zeros is empty.
  bool has_baseline_ = false;
  size_t isolated_range_count_ = 0;  ///< Of the ranges that were opened with no open neighbour.
  size_t unchanged_comparison_count_ = 0;
};

}  // namespace neap
