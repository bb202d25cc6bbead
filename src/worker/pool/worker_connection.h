#pragma once

#include "base/codec.h"
#include "platform/real/real_event_loop.h"
#include "worker/pool/body_arena.h"
#include "worker/pool/child_process.h"
#include "worker/pool/module_cache.h"
#include "worker/pool/worker_exit.h"
#include "worker/pool/worker_pool.h"

namespace neap {

/// Creates the arena that workers map, on the first call, and makes it the process's arena.
SharedArena& get_site_arena();

/// The site's end of one worker process (see worker/ring/worker_protocol.h).
class WorkerConnection {
 public:
  /// Starts the process. Throws std::system_error.
  WorkerConnection(const WorkerPoolOptions& options, CachedModule& module, const BodyArena& body_arena,
                   const FileDescriptor& pool_state_file, uint32_t core_table_index);

  /// The handlers may destroy the connection.
  void watch_events(RealEventLoop& loop, const std::function<void()>& on_report, std::function<void()> on_exit);

  template <class Command>
  void queue_command(const CommandHeader& header, const Command& command) {
    Encoder encoder;
    encoder(header, command);
    channel_.queue_message(encoder.borrow_message());
    ++command_count_;
  }

  /// Publishes the queued commands that fit. The worker's next report event is the time to publish more.
  void flush_commands();
  /// Returns the next untrusted report, valid until the next call, or null. Throws DecodeError.
  const Message* receive_report();
  pid_t get_process_id() const { return process_->get_id(); }
  void resume_process() const { process_->resume_process(); }
  void set_preempting(bool is_preempting) { process_->set_preempting(is_preempting); }
  void set_own_gate(GateIndex gate) { shared_state_.own_gate = gate; }
  void set_successor_gate(GateIndex gate) { shared_state_.successor_gate = gate; }
  /// Claims the newest `count` commands and returns true, if exactly those are the ones that the worker has not begun.
  bool recall_commands(uint64_t count) {
    uint64_t begun_count = command_count_ - count;
    return shared_state_.claimed_command_count.compare_exchange_strong(begun_count, command_count_);
  }

  /// Returns the memory that ends with the worker: its own, its arena and its command's.
  uint64_t measure_memory_bytes() const;
  std::optional<Duration> measure_cpu_time() const { return process_->measure_cpu_time(); }

  /// Only after `on_exit`.
  WorkerExit classify_exit() { return classify_worker_exit(process_->wait_for_exit(), shared_state_.fault); }
  /// Ends the events. The connection may then only be destroyed.
  std::unique_ptr<ChildProcess> release_process();

 private:
  WorkerConnection(const WorkerPoolOptions& options, CachedModule& module, const BodyArena& body_arena,
                   const FileDescriptor& pool_state_file, uint32_t core_table_index, const FileDescriptor& state_file,
                   FileDescriptor arena_file);

  void wake_worker(WaitState satisfied_wait);

  MemoryMapping state_mapping_;
  MemoryMapping arena_mapping_;
  SharedWorkerState& shared_state_;
  RingChannel channel_;
  uint64_t command_count_ = 0;
  FileDescriptor report_event_;
  FileDescriptor sleep_pipe_;
  FileDescriptor arena_file_;
  std::unique_ptr<ChildProcess> process_;
  RealEventLoop::Watch report_watch_;
  RealEventLoop::Watch sleep_watch_;
  RealEventLoop::Watch exit_watch_;
};

}  // namespace neap
