#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace neap {

/// Memory whose changes from a baseline can be found and undone.
///
/// Its pages are read-only. The first write to one faults and opens it: its baseline is copied, and it becomes
/// writable. Only open pages are compared, and they are closed once they have long been unchanged. So constant data
/// costs nothing, whatever its size, and data that every call writes costs no system call.
class TrackedMemory {
 public:
  /// The contents of pages, by address.
  using PageImages = std::map<std::byte*, std::vector<std::byte>>;

  /// `region` shares its pages with nothing else. It becomes read-only at the next keep_changes().
  void add_protected_region(std::span<std::byte> region) { protected_regions_.push_back(region); }
  /// For a region that shares its pages with other data. It counts as one page, which is always open.
  void add_compared_region(std::span<std::byte> region);

  bool is_protected(const void* address) const { return !find_region(address).empty(); }
  /// Opens the pages of `range`. Returns false if it is in no protected region, or the kernel refuses.
  bool open_pages(std::span<std::byte> range);

  /// Makes the current contents the baseline. The first call sets the first baseline, which the functions below need.
  void keep_changes();
  void undo_changes() {
    if (!baselines_.empty()) {
      restore_open_pages();
    }
  }
  /// Returns a hash of the changed pages, or 0 if there are none.
  uint64_t compute_change_digest() const;
  PageImages copy_changed_pages() const;
  /// Adds the baseline of each changed page that `images` lacks.
  void add_changed_baselines(PageImages& images) const;
  void write_pages(const PageImages& images);

 private:
  std::span<std::byte> find_region(const void* address) const;
  void restore_open_pages();
  void close_pages();

  std::vector<std::span<std::byte>> protected_regions_;
  PageImages baselines_;  ///< Of the open pages.
  bool has_baseline_ = false;
  size_t unchanged_comparison_count_ = 0;
};

}  // namespace neap
