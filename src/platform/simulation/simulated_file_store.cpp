#include "platform/simulation/simulated_file_store.h"

#include <ranges>

namespace neap {

std::vector<std::string> SimulatedFileStore::list_files() {
  const auto names = std::views::keys(host_.get_disk().files);
  return {names.begin(), names.end()};
}

Buffer SimulatedFileStore::copy_contents(const Buffer& contents) const {
  return host_.get_options().has_private_memory ? contents.clone_storage() : contents;
}

void SimulatedFileStore::write_file(std::string name, Buffer contents, WriteHandler on_written) {
  add_operation(contents.size(), [this, name, contents, on_written = std::move(on_written)]() mutable {
    if (host_.get_disk().is_full) {
      on_written("no space left on the disk");
    } else if (!contents.is_intact()) {
      on_written("checksum mismatch in memory");
    } else {
      host_.get_disk().files[name] = copy_contents(contents);
      on_written("");
    }
  });
}

void SimulatedFileStore::read_file(std::string name, ReadHandler on_read) {
  const auto& files = host_.get_disk().files;
  add_operation(files.contains(name) ? files.at(name).size() : 0,
                [this, &files, name, on_read = std::move(on_read)]() mutable {
                  const bool is_readable = files.contains(name) && files.at(name).is_intact();
                  on_read(is_readable ? std::optional(copy_contents(files.at(name))) : std::nullopt);
                });
}

void SimulatedFileStore::remove_file(std::string name) {
  add_operation(0, [this, name] { host_.get_disk().files.erase(name); });
}

void SimulatedFileStore::add_operation(size_t byte_count, Callback operation) {
  waiting_bytes_ += byte_count;
  operations_.push_back(std::move(operation));
  if (operations_.size() == 1) {
    start_sync();
  }
}

void SimulatedFileStore::start_sync() {
  const HostOptions& options = host_.get_options();
  const std::chrono::duration<double> transfer_time(static_cast<double>(std::exchange(waiting_bytes_, 0)) /
                                                    options.disk_bytes_per_s);
  const Duration delay = options.sync_latency + std::chrono::ceil<Duration>(transfer_time);
  sync_timer_.start(delay, [this, operation_count = operations_.size()] {
    for (size_t index = 0; index < operation_count; ++index) {
      operations_.front()();
      operations_.pop_front();
    }
    if (!operations_.empty()) {
      start_sync();
    }
  });
}

}  // namespace neap
