#include "platform/real/memory_cap.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <list>

#include "platform/real/process_memory.h"
#include "platform/storage.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

#ifdef __SANITIZE_THREAD__  // It leaves too little address space for two files of 1 TiB.
constexpr size_t kMaxSpillFileBytes = size_t{1} << 36U;
#else
constexpr size_t kMaxSpillFileBytes = size_t{1} << 40U;
#endif
/// For what is allocated between two samples, and for a disk transaction. It is at most half of the cap.
constexpr uint64_t kReservedBytes = uint64_t{192} << 20U;
/// The share of the cap that spilled pages may occupy before they are evicted, and its upper bound.
constexpr uint64_t kMappedSpillPercent = 15;
constexpr uint64_t kMaxMappedSpillBytes = uint64_t{48} << 20U;
/// The part of the spill threshold that cold buffers may not use. It is between a quarter and three quarters of that.
constexpr uint64_t kHotReservedBytes = uint64_t{512} << 20U;
constexpr uint64_t kSamplesPerCap = 64;
/// A site that spills accepts no further replica with less free disk space, so that it can still serve those it has.
constexpr uint64_t kReservedDiskBytes = uint64_t{1} << 30U;
constexpr Duration kMinSampleInterval = 3ms;
/// Unreported reads map no more than this.
constexpr uint64_t kMaxMappedBytesPerMs = uint64_t{8} << 20U;
constexpr Duration kCleanupInterval = 1s;
/// The free blocks of the spill files stay for one to two times this long, so that the next flushes reuse them.
constexpr Duration kSpillRetentionTime = 10s;

}  // namespace

MemoryCap::MemoryCap(RealEventLoop& loop, SharedArena& memory_arena, std::filesystem::path data_directory,
                     uint64_t cap_bytes)
    : loop_(loop),
      memory_arena_(memory_arena),
      data_directory_(std::move(data_directory)),
      cap_bytes_(cap_bytes),
      monitor_([this](const std::stop_token& stop) { run_monitor(stop); }) {
  set_spill_allocator(this);
}

MemoryCap::~MemoryCap() { set_spill_allocator(nullptr); }

void MemoryCap::count_unsampled_bytes(size_t size) {
  unsampled_bytes_ += size;
  if (unsampled_bytes_ > cap_bytes_ / kSamplesPerCap) {
    enforce_cap();
  }
}

void MemoryCap::count_read(size_t size) {
  if (has_spill_arena_) {
    count_unsampled_bytes(size);
  }
}

bool MemoryCap::has_memory_for(size_t size, BufferUse use) {
  const uint64_t quarter_bytes = get_spill_threshold() / 4;
  return !is_over_spill_threshold(
      size + (use == BufferUse::kHot ? 0 : std::clamp(kHotReservedBytes, quarter_bytes, 3 * quarter_bytes)));
}

std::optional<Buffer> MemoryCap::allocate_spilled_buffer(size_t size, BufferUse use) {
  count_unsampled_bytes(size);
  use = is_disk_short_ ? BufferUse::kHot : use;
  if (has_memory_for(size, use)) {
    return std::nullopt;
  }
  try {
    if (std::optional<Buffer> buffer = open_spill_arena(use).allocate_buffer(size)) {
      if (!is_sampling_often_) {
        spill_started_.notify_one();
      }
      return buffer;
    }
    throw std::system_error(EFBIG, std::generic_category());
  } catch (const std::system_error& error) {
    if (has_memory_for(size, BufferUse::kHot)) {
      return std::nullopt;
    }
    // The caller may be in the middle of a protocol step, so it gets memory and the site stops after that step.
    loop_.post_callback(
        [message = fmt::format("cannot spill {} bytes to data directory {} under the memory cap of {} bytes: {}", size,
                               data_directory_.string(), cap_bytes_, error.what())] { throw StorageError(message); });
    return std::nullopt;
  }
}

MemoryUsage MemoryCap::get_usage() const {
  return {.cap_bytes = cap_bytes_,
          .resident_bytes = resident_bytes_,
          .spilled_bytes = get_spilled_bytes(),
          .evicted_bytes = evicted_bytes_,
          .available_bytes =
              get_spill_threshold() - std::min(get_unevictable_bytes() + get_spilled_bytes(), get_spill_threshold()),
          .is_full = (get_spilled_bytes(BufferUse::kHot) > 0 || is_over_spill_threshold(get_spilled_bytes())) &&
                     std::filesystem::space(data_directory_).available < kReservedDiskBytes};
}

uint64_t MemoryCap::get_eviction_threshold() const {
  return cap_bytes_ - std::min(cap_bytes_ / 2, kReservedBytes + 2 * (cap_bytes_ / kSamplesPerCap));
}

uint64_t MemoryCap::get_spill_threshold() const {
  return get_eviction_threshold() - std::min(cap_bytes_ / 100 * kMappedSpillPercent, kMaxMappedSpillBytes);
}

uint64_t MemoryCap::get_spilled_bytes(BufferUse use) const {
  const SharedArena* arena = spill_arenas_.at(static_cast<size_t>(use));
  return arena == nullptr ? 0 : arena->get_used_bytes();
}

SharedArena& MemoryCap::open_spill_arena(BufferUse use) {
  std::atomic<SharedArena*>& spill_arena = spill_arenas_.at(static_cast<size_t>(use));
  if (SharedArena* arena = spill_arena) {
    return *arena;
  }
  const std::scoped_lock lock(mutex_);
  if (spill_arena == nullptr) {
    std::string path = data_directory_ / "spill-XXXXXX";
    FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC), "mkostemp");
    check_system_call(::unlink(path.c_str()), "unlink");
    has_spill_arena_ = true;
    static auto& all_arenas = *new std::list<SharedArena>;  // Keeps them reachable.
    spill_arena = &all_arenas.emplace_back(std::move(file), kMaxSpillFileBytes, SharedArena::Backing::kDisk);
  }
  return *spill_arena;
}

void MemoryCap::visit_spill_arenas(void (SharedArena::*method)()) {
  for (SharedArena* arena : spill_arenas_) {
    if (arena != nullptr) {
      (arena->*method)();
    }
  }
}

Duration MemoryCap::compute_sample_interval() const {
  const uint64_t free_bytes = cap_bytes_ - std::min<uint64_t>(resident_bytes_, cap_bytes_);
  return std::clamp<Duration>(std::chrono::milliseconds(free_bytes / kMaxMappedBytesPerMs), kMinSampleInterval,
                              kCleanupInterval);
}

void MemoryCap::enforce_cap() {
  const std::scoped_lock lock(mutex_);
  unsampled_bytes_ = 0;
  const uint64_t room_bytes = get_spill_threshold() - std::min(get_unevictable_bytes(), get_spill_threshold());
  memory_arena_.limit_retained_memory(std::max(room_bytes, cap_bytes_ / kSamplesPerCap));
  const uint64_t arena_bytes = memory_arena_.get_committed_bytes() + get_external_bytes();
  ResidentMemory memory = read_resident_memory();
  unmapped_bytes_ = arena_bytes - std::min(arena_bytes, memory.shared_bytes);
  memory.shared_bytes += unmapped_bytes_;
  unevictable_bytes_ = memory.anonymous_bytes + memory.shared_bytes - arena_bytes;
  other_file_bytes_ = std::min(other_file_bytes_, memory.file_bytes);
  if (has_spill_arena_ && memory.get_total_bytes() > get_eviction_threshold() &&
      memory.file_bytes > other_file_bytes_ + cap_bytes_ / kSamplesPerCap) {
    visit_spill_arenas(&SharedArena::unmap_pages);
    const uint64_t previous_file_bytes = std::exchange(memory.file_bytes, read_resident_memory().file_bytes);
    other_file_bytes_ = std::min(previous_file_bytes, memory.file_bytes);
    evicted_bytes_ += previous_file_bytes - other_file_bytes_;
  }
  resident_bytes_ = memory.get_total_bytes();
}

void MemoryCap::run_monitor(const std::stop_token& stop) {
  auto cleanup_time = std::chrono::steady_clock::now();
  auto spill_cleanup_time = cleanup_time;
  while (!stop.stop_requested()) {
    const auto now = std::chrono::steady_clock::now();
    if (const uint64_t byte_count = read_resident_bytes().value_or(cap_bytes_) + unmapped_bytes_;
        now >= cleanup_time || byte_count > get_eviction_threshold()) {
      enforce_cap();
    } else {
      resident_bytes_ = byte_count;
    }
    if (now >= cleanup_time) {
      cleanup_time = now + kCleanupInterval;
      if (std::error_code error; !has_memory_for(0, BufferUse::kCold)) {
        is_disk_short_ = std::filesystem::space(data_directory_, error).available < kReservedDiskBytes;
      }
      if (now >= spill_cleanup_time || get_spilled_bytes() == 0) {
        spill_cleanup_time = now + kSpillRetentionTime;
        visit_spill_arenas(&SharedArena::release_unused_memory);
      }
      if (is_over_spill_threshold(cap_bytes_ / kSamplesPerCap)) {
        memory_arena_.release_unused_memory();
        ::malloc_trim(0);
      }
    }
    std::unique_lock lock(mutex_);
    is_sampling_often_ = get_spilled_bytes() > 0;
    spill_started_.wait_for(lock, stop, is_sampling_often_ ? compute_sample_interval() : kCleanupInterval,
                            [this] { return !is_sampling_often_ && get_spilled_bytes() > 0; });
  }
}

}  // namespace neap
