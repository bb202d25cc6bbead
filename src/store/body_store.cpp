#include "store/body_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/assert.h"
#include "base/injected_defect.h"
#include "parameters/body_store.h"
#include "platform/cache_files.h"

namespace neap {
namespace {

/// What a file takes beyond its contents: its checksums, its padding and its directory entry.
constexpr uint64_t kFileOverheadBytes = 4096;
constexpr uint64_t kMaxStartedWriteBytes = uint64_t{16} << 20U;
/// The share of the memory cap that may wait for a digest or for the disk.
constexpr uint64_t kBacklogDivisor = 4;
/// Stands in for the cap where none is enforced.
constexpr uint64_t kDefaultMemoryCapBytes = uint64_t{1} << 30U;
constexpr Duration kTrimInterval = std::chrono::milliseconds(250);

uint64_t count_file_bytes(uint64_t byte_count) { return byte_count + kFileOverheadBytes; }

}  // namespace

struct BodyStore::Load {
  Sha256Digest digest{};
  std::string file_name;
  LoadHandler on_loaded;  ///< Null once it has been called.
  Handle pin;
  Handle verification;
};

BodyStore::BodyStore(Platform& platform, FileStore* files)
    : platform_(platform),
      files_(files),
      calculator_(platform.loop),
      trim_timer_(platform.loop),
      stall_timer_(platform.loop) {
  if (files != nullptr) {
    add_existing_files();
  }
}

BodyStore::~BodyStore() = default;

// A file's name is the prefix and DIGEST-SIZE-UNIX_MS. The time of the write orders the files after a restart.
void BodyStore::add_existing_files() {
  std::multimap<uint64_t, std::pair<Sha256Digest, Entry>> files_by_time;
  for (const std::string& name : files_->list_files()) {
    if (!name.starts_with(kCacheFilePrefix)) {
      continue;
    }
    const std::vector<std::string> fields = absl::StrSplit(name.substr(kCacheFilePrefix.size()), '-');
    Entry entry{.file_name = name};
    uint64_t unix_ms = 0;
    if (const std::optional<Sha256Digest> digest = parse_digest(fields[0]);
        digest && fields.size() == 3 && absl::SimpleAtoi(fields[1], &entry.byte_count) &&
        absl::SimpleAtoi(fields[2], &unix_ms)) {
      files_by_time.emplace(unix_ms, std::pair(*digest, std::move(entry)));
    }
  }
  for (auto& [unix_ms, file] : files_by_time) {
    auto& [digest, entry] = file;
    if (entries_.contains(digest)) {
      evict_file(digest);  // A crash has undone its removal.
    }
    entry.use_number = ++last_use_number_;
    disk_order_[entry.use_number] = digest;
    disk_bytes_ += count_file_bytes(entry.byte_count);
    entries_[digest] = std::move(entry);
  }
  trim_disk(parameters::body_store_disk_bytes);
}

BodyStore::Handle BodyStore::add_body(const Sha256Digest& digest, Buffer body) {
  NEAP_ASSERT(!body.empty());
  body.add_checksums();
  Handle pin = make_pin(digest);
  Entry& entry = entries_.at(digest);
  if (entry.byte_count != body.size() && !entry.file_name.empty()) {
    evict_file(digest);  // The size in its name is damaged.
  }
  entry.byte_count = body.size();
  entry.body = std::move(body);
  if (files_ != nullptr && entry.file_name.empty() && !entry.is_write_queued && has_backlog_space(entry.byte_count)) {
    entry.is_write_queued = true;
    add_pin(digest);
    backlog_bytes_ += entry.byte_count;
    write_queue_.push_back(digest);
    start_writes();
  }
  return pin;
}

void BodyStore::add_unnamed_body(const Buffer& body) {
  if (!has_backlog_space(body.size())) {
    return;
  }
  backlog_bytes_ += body.size();
  const auto job = naming_jobs_.emplace(naming_jobs_.end());
  *job = calculator_.compute_digest(body, [this, body, job](std::optional<Sha256Digest> digest) {
    backlog_bytes_ -= body.size();
    naming_jobs_.erase(job);
    if (digest) {
      add_body(*digest, body);
    }
  });
}

void BodyStore::remove_body(const Sha256Digest& digest) {
  if (const auto found = entries_.find(digest); found != entries_.end() && found->second.pin_count == 0) {
    const bool has_file = !found->second.file_name.empty();
    evict_from_memory(digest);
    if (has_file) {
      evict_file(digest);
    }
  }
}

bool BodyStore::has_body(const Sha256Digest& digest) const {
  const auto found = entries_.find(digest);
  return found != entries_.end() &&
         (!found->second.body.empty() || (!found->second.file_name.empty() && !is_disk_stalled_));
}

std::optional<Buffer> BodyStore::find_body(const Sha256Digest& digest) {
  const auto found = entries_.find(digest);
  if (found == entries_.end() || found->second.body.empty()) {
    return std::nullopt;
  }
  if (!found->second.body.is_intact()) {
    platform_.logger.warn("checksum mismatch in cached body {}", format_digest(digest));
    platform_.reach_fault_point("store.damaged_in_memory");
    evict_from_memory(digest);
    return std::nullopt;
  }
  platform_.trace.add_count("cached_body_memory_bytes", found->second.byte_count);
  platform_.reach_fault_point("store.found");
  return found->second.body;
}

BodyStore::Handle BodyStore::load_body(const Sha256Digest& digest, LoadHandler on_loaded) {
  const auto found = entries_.find(digest);
  if (found == entries_.end() || found->second.file_name.empty() || is_disk_stalled_) {
    return nullptr;
  }
  auto load = std::make_shared<Load>(Load{digest, found->second.file_name, std::move(on_loaded), make_pin(digest)});
  started_reads_.push_back(load);
  if (!stall_timer_.is_pending()) {
    stall_timer_.start(parameters::body_store_read_timeout, [this] { handle_stalled_disk(); });
  }
  files_->read_file(load->file_name, [this](std::optional<Buffer> contents) {
    const std::shared_ptr<Load> oldest = started_reads_.front().lock();  // A FileStore reads in order.
    started_reads_.pop_front();
    is_disk_stalled_ = false;
    stall_timer_.cancel();
    if (!started_reads_.empty()) {
      stall_timer_.start(parameters::body_store_read_timeout, [this] { handle_stalled_disk(); });
    }
    if (oldest && oldest->on_loaded) {
      handle_read(oldest, std::move(contents));
    }
  });
  return load;
}

void BodyStore::handle_read(const std::shared_ptr<Load>& load, std::optional<Buffer> contents) {
  // The checksums in a file do not show that it has the right name.
  auto finish_load = [this, weak_load = std::weak_ptr(load), contents](std::optional<Sha256Digest> digest) {
    const std::shared_ptr<Load> verified = weak_load.lock();
    const bool is_valid = contents && (digest == verified->digest || NEAP_HAS_DEFECT("unverified_cache_file"));
    if (is_valid) {
      platform_.trace.add_count("cached_body_disk_bytes", contents->size());
      platform_.reach_fault_point("store.loaded");
    } else if (entries_.at(verified->digest).file_name == verified->file_name) {
      platform_.logger.warn("cached body {} is missing or damaged, and is fetched again", verified->file_name);
      platform_.reach_fault_point("store.damaged_on_disk");
      evict_file(verified->digest);
    }
    verified->pin.reset();
    std::exchange(verified->on_loaded, nullptr)(is_valid ? contents : std::nullopt);
  };
  if (!contents || contents->empty()) {
    return finish_load(std::nullopt);
  }
  load->verification = calculator_.compute_digest(*contents, std::move(finish_load));
}

void BodyStore::handle_stalled_disk() {
  is_disk_stalled_ = true;
  platform_.reach_fault_point("store.read_timed_out");
  // No handler can start a read while the disk counts as stalled.
  for (const std::weak_ptr<Load>& weak_load : started_reads_) {
    if (const std::shared_ptr<Load> load = weak_load.lock(); load && load->on_loaded) {
      load->pin.reset();
      std::exchange(load->on_loaded, nullptr)(std::nullopt);
    }
  }
}

BodyStore::Handle BodyStore::make_pin(const Sha256Digest& digest) {
  add_pin(digest);
  return {this, [digest](BodyStore* store) { store->remove_pin(digest); }};
}

void BodyStore::add_pin(const Sha256Digest& digest) {
  if (Entry& entry = entries_[digest]; entry.pin_count++ == 0) {
    unpinned_memory_bytes_ -= entry.body.size();
    memory_order_.erase(entry.use_number);
    disk_order_.erase(entry.use_number);
  }
}

void BodyStore::remove_pin(const Sha256Digest& digest) {
  Entry& entry = entries_.at(digest);
  if (--entry.pin_count > 0) {
    return;
  }
  entry.use_number = ++last_use_number_;
  entry.use_time = platform_.loop.get_time();
  if (!entry.file_name.empty()) {
    disk_order_[entry.use_number] = digest;
  }
  if (!entry.body.empty()) {
    memory_order_[entry.use_number] = digest;
    unpinned_memory_bytes_ += entry.body.size();
    trim_timer_.start({}, [this] { trim_memory(); });
  } else if (entry.file_name.empty()) {
    entries_.erase(digest);
  }
}

void BodyStore::evict_from_memory(Sha256Digest digest) {
  Entry& entry = entries_.at(digest);
  if (memory_order_.erase(entry.use_number) > 0) {
    unpinned_memory_bytes_ -= entry.body.size();
  }
  entry.body = {};
  if (entry.pin_count == 0 && entry.file_name.empty()) {
    entries_.erase(digest);
  }
}

void BodyStore::evict_file(Sha256Digest digest) {
  Entry& entry = entries_.at(digest);
  files_->remove_file(std::exchange(entry.file_name, {}));
  disk_bytes_ -= count_file_bytes(entry.byte_count);
  disk_order_.erase(entry.use_number);
  if (entry.pin_count == 0 && entry.body.empty()) {
    entries_.erase(digest);
  }
}

bool BodyStore::trim_disk(uint64_t max_disk_bytes) {
  while (disk_bytes_ > max_disk_bytes && !disk_order_.empty()) {
    evict_file(disk_order_.begin()->second);
    platform_.reach_fault_point("store.file_evicted");
  }
  return disk_bytes_ <= max_disk_bytes;
}

uint64_t BodyStore::get_memory_cap() {
  if (memory_cap_bytes_ == 0) {
    const uint64_t cap_bytes = platform_.get_memory_usage().cap_bytes;
    memory_cap_bytes_ = cap_bytes == 0 ? kDefaultMemoryCapBytes : cap_bytes;
  }
  return memory_cap_bytes_;
}

bool BodyStore::has_backlog_space(uint64_t byte_count) {
  return backlog_bytes_ == 0 || backlog_bytes_ + byte_count <= get_memory_cap() / kBacklogDivisor;
}

void BodyStore::trim_memory() {
  const double max_bytes = parameters::body_store_memory_fraction * static_cast<double>(get_memory_cap());
  const TimePoint min_use_time = platform_.loop.get_time() - parameters::body_store_memory_timeout;
  while (!memory_order_.empty()) {
    const Sha256Digest digest = memory_order_.begin()->second;
    if (static_cast<double>(unpinned_memory_bytes_) <= max_bytes && entries_.at(digest).use_time > min_use_time &&
        !platform_.is_under_memory_pressure()) {
      return trim_timer_.start(kTrimInterval, [this] { trim_memory(); });
    }
    evict_from_memory(digest);
  }
}

void BodyStore::start_writes() {
  const uint64_t quota_bytes = parameters::body_store_disk_bytes;
  for (; !write_queue_.empty() && started_write_bytes_ < kMaxStartedWriteBytes; write_queue_.pop_front()) {
    const Sha256Digest digest = write_queue_.front();
    Entry& entry = entries_.at(digest);
    const uint64_t file_bytes = count_file_bytes(entry.byte_count);
    if (entry.body.empty() || file_bytes > quota_bytes || !trim_disk(quota_bytes - file_bytes)) {
      entry.is_write_queued = false;
      backlog_bytes_ -= entry.byte_count;
      remove_pin(digest);
      continue;
    }
    const auto unix_ms = static_cast<uint64_t>(platform_.loop.get_unix_time_ms());
    entry.file_name = fmt::format("{}{}-{}-{}", kCacheFilePrefix, format_digest(digest), entry.byte_count, unix_ms);
    disk_bytes_ += file_bytes;
    started_write_bytes_ += file_bytes;
    files_->write_file(entry.file_name, entry.body, [this, digest, name = entry.file_name](const std::string& error) {
      handle_write(digest, name, error);
    });
  }
}

void BodyStore::handle_write(const Sha256Digest& digest, const std::string& file_name, const std::string& error) {
  Entry& entry = entries_.at(digest);
  const uint64_t file_bytes = count_file_bytes(entry.byte_count);
  entry.is_write_queued = false;
  backlog_bytes_ -= entry.byte_count;
  started_write_bytes_ -= file_bytes;
  if (error.empty()) {
    platform_.trace.add_count("cached_body_written_bytes", entry.byte_count);
    platform_.reach_fault_point("store.written");
  } else if (entry.file_name == file_name) {
    platform_.logger.debug("body {} is not cached: {}", format_digest(digest), error);
    evict_file(digest);
    // Other files need the space more, so the store shrinks for as long as its writes fail.
    trim_disk(disk_bytes_ - std::min(disk_bytes_, 2 * file_bytes));
  }
  remove_pin(digest);
  start_writes();
}

}  // namespace neap
