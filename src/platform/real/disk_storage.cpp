#include "platform/real/disk_storage.h"

#include <atomic>
#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>

#include "base/assert.h"
#include "platform/real/lmdb_store.h"
#include "platform/real/site_file_store.h"

namespace neap {
namespace {

/// LMDB holds a copy of a transaction's values, so a group takes no further batch once it has this size.
constexpr size_t kMaxGroupBytes = size_t{16} << 20;
constexpr Duration kScrubStepInterval = std::chrono::milliseconds(250);

/// Group commit: a writer thread puts the batches that arrived during one transaction into the next.
class DiskStorage final : public Storage {
 public:
  DiskStorage(RealEventLoop& loop, const std::filesystem::path& data_directory, Duration scrub_pause,
              Duration probe_interval)
      : loop_(loop),
        scrub_pause_(scrub_pause),
        probe_interval_(probe_interval),
        store_(data_directory),
        files_(open_site_file_store(loop, data_directory)),
        writer_([this](const std::stop_token& stop) { run_writer(stop); }) {}

  void scan_prefix(std::string_view prefix, const Visitor& visitor) override { store_.scan_prefix(prefix, visitor); }

  void write_batch(std::vector<Mutation> mutations, Callback on_synced) override {
    size_t byte_count = sizeof(Batch);
    for (const Mutation& mutation : mutations) {
      NEAP_ASSERT(mutation.is_within_limits());
      byte_count += sizeof(Mutation) + mutation.key.size() + mutation.value.get_byte_count();
    }
    add_batch({std::move(mutations), byte_count}, std::move(on_synced));
  }

  void read_record(std::string key, ReadHandler on_read) override {
    const auto read = std::make_shared<Read>(Read{std::move(key)});
    add_batch({.byte_count = sizeof(Batch), .read = read},
              [read, on_read = std::move(on_read)]() mutable { on_read(std::move(read->value)); });
  }

  uint64_t get_synced_batch_count() const override { return synced_batch_count_; }

  uint64_t get_file_id() const override { return file_id_; }
  FileStore& get_file_store() override { return *files_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Read {
    std::string key;
    std::optional<Message> value;
  };
  struct Batch {
    std::vector<Mutation> mutations;
    size_t byte_count = 0;
    std::shared_ptr<Read> read;
  };
  struct Group {
    std::vector<Mutation> mutations;
    std::vector<std::shared_ptr<Read>> reads;
    size_t batch_count = 0;
  };

  void add_batch(Batch batch, Callback on_synced) {
    callbacks_->push_back(std::move(on_synced));
    std::unique_lock lock(mutex_);
    queue_.push_back(std::move(batch));
    lock.unlock();
    queue_changed_.notify_all();
  }

  void run_writer(const std::stop_token& stop) {
    try {
      while (const auto group = take_group(stop)) {
        if (group->batch_count > 0) {
          if (store_.commit_mutations(group->mutations, Clock::now() - write_time_ >= probe_interval_)) {
            write_time_ = Clock::now();
          }
          for (const std::shared_ptr<Read>& read : group->reads) {
            read->value = find_record(store_, read->key);
          }
          synced_batch_count_ += group->batch_count;
          post_completions(group->batch_count);
        }
        if (Clock::now() >= scrub_time_) {
          const Duration pause = store_.scrub_records() ? kScrubStepInterval : scrub_pause_;
          scrub_time_ = Clock::now() + pause;
        }
      }
    } catch (const StorageError& error) {
      // A copy of `error` would share its text through a reference count in libstdc++, which TSan cannot see.
      loop_.post_callback([message = std::string(error.what())] { throw StorageError(message); });
    }
  }

  /// Returns an empty group when a scrub is due, and nothing once `stop` is requested and the queue is empty.
  std::optional<Group> take_group(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    if (!queue_changed_.wait_until(lock, stop, scrub_time_, [this] { return !queue_.empty(); }) &&
        stop.stop_requested()) {
      return std::nullopt;
    }
    Group group;
    size_t byte_count = 0;
    for (; !queue_.empty() && byte_count < kMaxGroupBytes; queue_.pop_front()) {
      std::ranges::move(queue_.front().mutations, std::back_inserter(group.mutations));
      if (queue_.front().read) {
        group.reads.push_back(std::move(queue_.front().read));
      }
      byte_count += queue_.front().byte_count;
      ++group.batch_count;
    }
    return group;
  }

  void post_completions(size_t batch_count) {
    loop_.post_callback([weak = std::weak_ptr(callbacks_), batch_count] {
      // A callback may destroy the storage.
      for (size_t index = 0; index < batch_count && !weak.expired(); ++index) {
        Callback callback = std::move(weak.lock()->front());
        weak.lock()->pop_front();
        if (callback) {
          callback();
        }
      }
    });
  }

  RealEventLoop& loop_;
  const Duration scrub_pause_;
  const Duration probe_interval_;
  Clock::time_point write_time_ = Clock::now();
  Clock::time_point scrub_time_ = Clock::now() + scrub_pause_;
  LmdbStore store_;
  const uint64_t file_id_ = store_.read_file_id();
  std::unique_ptr<FileStore> files_;
  /// One for each unsynced batch. Only the loop's thread runs or destroys them.
  const std::shared_ptr<std::deque<Callback>> callbacks_ = std::make_shared<std::deque<Callback>>();

  std::atomic<uint64_t> synced_batch_count_ = 0;
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::deque<Batch> queue_;
  std::jthread writer_;
};

}  // namespace

std::unique_ptr<Storage> open_disk_storage(RealEventLoop& loop, const std::filesystem::path& data_directory,
                                           Duration scrub_pause, Duration probe_interval) {
  return std::make_unique<DiskStorage>(loop, data_directory, scrub_pause, probe_interval);
}

}  // namespace neap
