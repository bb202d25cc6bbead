#pragma once

#include <deque>

#include "platform/file_store.h"
#include "platform/simulation/simulated_host.h"

namespace neap {

/// One process's access to SimulatedDisk::files. Operations that arrive during a sync share the next one.
class SimulatedFileStore final : public FileStore {
 public:
  SimulatedFileStore(SimulatedHost& host, EventLoop& loop) : host_(host), sync_timer_(loop) {}

  std::vector<std::string> list_files() override;
  void write_file(std::string name, Buffer contents, WriteHandler on_written) override;
  void read_file(std::string name, ReadHandler on_read) override;
  void remove_file(std::string name) override;

 private:
  Buffer copy_contents(const Buffer& contents) const;
  void add_operation(size_t byte_count, Callback operation);
  void start_sync();

  SimulatedHost& host_;
  std::deque<Callback> operations_;
  size_t waiting_bytes_ = 0;
  Timer sync_timer_;
};

}  // namespace neap
