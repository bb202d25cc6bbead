#include "platform/simulation/simulated_storage.h"

#include "base/assert.h"
#include "platform/simulation/simulator.h"

namespace neap {

SimulatedStorage::SimulatedStorage(Simulator& simulator, SimulatedHost& host, EventLoop& loop)
    : simulator_(simulator), host_(host), loop_(loop), sync_timer_(loop) {}

void SimulatedStorage::scan_prefix(std::string_view prefix, const Visitor& visitor) {
  const SimulatedDisk& disk = host_.get_disk();
  for (auto record = disk.records.lower_bound(prefix);
       record != disk.records.end() && record->first.starts_with(prefix); ++record) {
    if (disk.is_corrupt) {
      throw StorageError(fmt::format("checksum mismatch on the disk of {}", host_.get_address()));
    }
    visitor(record->first, host_.get_options().has_private_memory ? record->second.clone_storage() : record->second);
  }
}

void SimulatedStorage::read_record(std::string key, ReadHandler on_read) {
  write_batch(
      {}, [this, key = std::move(key), on_read = std::move(on_read)]() mutable { on_read(find_record(*this, key)); });
}

void SimulatedStorage::write_batch(std::vector<Mutation> mutations, Callback on_synced) {
  NEAP_ASSERT(std::ranges::all_of(mutations, &Mutation::is_within_limits));
  unsynced_.push_back({std::move(mutations), std::move(on_synced)});
  start_sync();
}

void SimulatedStorage::apply_random_prefix() {
  const size_t batch_count = simulator_.generate_random() % (unsynced_.size() + 1);
  size_t index = 0;
  while (index < batch_count && copy_values(unsynced_[index]) &&
         host_.get_disk().apply_batch(unsynced_[index].mutations)) {
    ++index;
  }
}

bool SimulatedStorage::copy_values(Batch& batch) const {
  return !host_.get_options().has_private_memory || std::ranges::all_of(batch.mutations, [](Mutation& mutation) {
    mutation.value = mutation.value.clone_storage();
    return mutation.value.is_intact();
  });
}

void SimulatedStorage::start_sync() {
  if (sync_timer_.is_pending() || unsynced_.empty()) {
    return;
  }
  size_t byte_count = 0;
  for (const Batch& batch : unsynced_) {
    for (const Mutation& mutation : batch.mutations) {
      byte_count += mutation.key.size() + mutation.value.get_byte_count();
    }
  }
  const HostOptions& options = host_.get_options();
  const std::chrono::duration<double> write_time(static_cast<double>(byte_count) / options.disk_bytes_per_s);
  sync_timer_.start(options.sync_latency + simulator_.generate_duration(options.sync_latency) +
                        std::chrono::ceil<Duration>(write_time),
                    [this, batch_count = unsynced_.size()] { finish_sync(batch_count); });
}

void SimulatedStorage::finish_sync(size_t batch_count) {
  for (; batch_count > 0; --batch_count) {
    Batch& batch = unsynced_.front();
    if (!copy_values(batch)) {
      throw StorageError(fmt::format("checksum mismatch in a value for the disk of {}", host_.get_address()));
    }
    if (!host_.get_disk().apply_batch(batch.mutations)) {
      throw StorageError(fmt::format("no space left on the disk of {}", host_.get_address()));
    }
    if (batch.on_synced) {
      loop_.schedule_timer(Duration::zero(), std::move(batch.on_synced));
    }
    unsynced_.pop_front();
  }
  start_sync();
}

}  // namespace neap
