// One site's immutable bodies, named by their SHA-256 digests (journal/body-store.md).
//
// A body is in memory, in a file, or both. add_body() keeps it in memory and writes the file in the background, so it
// outlives the program, a leave and a restart. A pinned body is never evicted. Unpinned ones leave the memory and the
// disk in least-recently-used order: the memory at a share of the cap, under pressure or when idle, and the disk at its
// quota or when a write fails.
//
// The store knows no item, version or permission. Its caller knows which digest is current, and asks only for bytes.
//
// Invariants: a body that the store returns has matched its checksums (from memory) or its digest (from a file) since
// the request. A body that fails is forgotten, and the caller fetches it from another site. No copy here counts as
// saved.
#pragma once

#include <list>
#include <map>

#include "platform/platform.h"
#include "store/digest_calculator.h"

namespace neap {

class BodyStore {
 public:
  /// A pin or an operation, which ends when the handle is destroyed. It must not outlive the store.
  using Handle = std::shared_ptr<const void>;
  /// `body` is empty if the file is missing or damaged, or if the disk has stalled.
  using LoadHandler = absl::AnyInvocable<void(std::optional<Buffer> body)>;

  /// With no `files`, bodies are kept in memory only. The store uses the names that start with kCacheFilePrefix.
  BodyStore(Platform& platform, FileStore* files);
  BodyStore(const BodyStore&) = delete;
  BodyStore& operator=(const BodyStore&) = delete;
  ~BodyStore();

  /// `digest` is that of `body`, which is not empty. Returns a pin.
  Handle add_body(const Sha256Digest& digest, Buffer body);
  /// Adds `body` once its digest has been computed. It is ignored if too many bytes wait for that or for the disk.
  void add_unnamed_body(const Buffer& body);
  /// Forgets the body unless it is pinned.
  void remove_body(const Sha256Digest& digest);

  /// Returns whether find_body() or load_body() is likely to succeed.
  bool has_body(const Sha256Digest& digest) const;
  /// Returns the body if it is in memory and intact.
  std::optional<Buffer> find_body(const Sha256Digest& digest);
  /// Reads and verifies the body's file. Returns null if there is none. `on_loaded` may destroy the handle.
  [[nodiscard]] Handle load_body(const Sha256Digest& digest, LoadHandler on_loaded);

  DigestCalculator& get_digest_calculator() { return calculator_; }
  uint64_t get_disk_bytes() const { return disk_bytes_; }
  uint64_t get_unpinned_memory_bytes() const { return unpinned_memory_bytes_; }

 private:
  struct Entry {
    uint64_t byte_count = 0;
    Buffer body;            ///< Empty unless it is in memory.
    std::string file_name;  ///< Empty unless the file exists or is being written.
    uint32_t pin_count = 0;
    bool is_write_queued = false;
    uint64_t use_number = 0;  ///< The key in `memory_order_` and `disk_order_`.
    TimePoint use_time;
  };
  struct Load;

  void add_existing_files();
  void add_pin(const Sha256Digest& digest);
  void remove_pin(const Sha256Digest& digest);
  Handle make_pin(const Sha256Digest& digest);
  /// Erases the entry if nothing is left of it, as evict_file() does.
  void evict_from_memory(Sha256Digest digest);
  void evict_file(Sha256Digest digest);
  /// Evicts unpinned files until at most `max_disk_bytes` are used, and returns whether that was possible.
  bool trim_disk(uint64_t max_disk_bytes);
  void trim_memory();
  uint64_t get_memory_cap();
  bool has_backlog_space(uint64_t byte_count);
  void start_writes();
  void handle_write(const Sha256Digest& digest, const std::string& file_name, const std::string& error);
  void handle_read(const std::shared_ptr<Load>& load, std::optional<Buffer> contents);
  void handle_stalled_disk();

  Platform& platform_;
  FileStore* files_;
  DigestCalculator calculator_;
  std::map<Sha256Digest, Entry> entries_;
  /// The unpinned bodies in memory and on disk, from the least recently used.
  std::map<uint64_t, Sha256Digest> memory_order_;
  std::map<uint64_t, Sha256Digest> disk_order_;
  uint64_t last_use_number_ = 0;
  uint64_t memory_cap_bytes_ = 0;  ///< 0 until it is first needed.
  uint64_t unpinned_memory_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
  /// Each has a pin until it is written. They wait here, since a read would wait behind them in the FileStore.
  std::deque<Sha256Digest> write_queue_;
  std::list<Handle> naming_jobs_;
  uint64_t backlog_bytes_ = 0;  ///< Of `write_queue_`, the started writes and `naming_jobs_`.
  uint64_t started_write_bytes_ = 0;
  std::deque<std::weak_ptr<Load>> started_reads_;
  bool is_disk_stalled_ = false;
  Timer trim_timer_;
  Timer stall_timer_;
};

}  // namespace neap
