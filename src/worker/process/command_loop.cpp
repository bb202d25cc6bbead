#include "worker/process/command_loop.h"

#include <linux/futex.h>
#include <malloc.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <x86gprintrin.h>

#include "base/codec.h"
#include "worker/process/command_runner.h"
#include "worker/process/fault_handler.h"
#include "worker/process/module_state.h"

namespace neap {
namespace {

constexpr timespec kMemoryReleaseTimeout{.tv_sec = 2};
/// A read fault maps this much of a file, whereas a write fault maps one page.
constexpr size_t kFaultAroundBytes = 64U << 10U;

template <class Value>
Value read_value(Decoder& decoder) {
  Value value;
  decoder(value);
  return value;
}

}  // namespace

RunOutcome CommandLoop::run_command(TaskRunner& runner, ThreadTeam& team, CommandKind kind, bool is_recalled,
                                    Decoder& decoder) {
  switch (kind) {
    case CommandKind::kStartTask: {
      auto command = read_value<StartTask>(decoder);
      if (is_recalled) {
        return TaskResult{.id = command.task.id};
      }
      team.mark_running(command.task.priority);
      open_output_blocks(command.task);
      return runner.start_task(std::move(command.task), std::move(command.answers));
    }
    case CommandKind::kResumeTask: {
      auto command = read_value<ResumeTask>(decoder);
      team.mark_running(0);
      return runner.resume_task(command.task, std::move(command.snapshot));
    }
    case CommandKind::kCancelTask: {
      const auto command = read_value<CancelTask>(decoder);
      runner.cancel_task(command.task);
      return TaskResult{.id = command.task};
    }
  }
  throw DecodeError("the command kind is invalid");
}

void CommandLoop::open_output_blocks(Task& task) {
  for (OutputBlock& block : task.output_blocks) {
    const auto storage = body_arena_.subspan(block.storage.data() - read_only_body_arena_.data(), block.storage.size());
    if (const size_t index = (storage.data() - body_arena_.data()) / kBodyBlockStrideBytes;
        !is_block_writable_.test(index)) {
      check_system_call(::mprotect(storage.data(), storage.size(), PROT_READ | PROT_WRITE), "mprotect");
      is_block_writable_.set(index);
    }
    block.storage = Buffer::borrow_from(storage);
    for (size_t offset = 0; offset < block.expected_size; offset += kFaultAroundBytes) {
      [[maybe_unused]] const std::byte value = *static_cast<const volatile std::byte*>(&storage[offset]);
    }
  }
}

std::vector<BlockWrite> CommandLoop::take_block_writes(TaskResult& result) const {
  std::vector<BlockWrite> block_writes;
  for (uint32_t index = 0; index < result.writes.size(); ++index) {
    std::optional<Buffer>& body = result.writes[index].body;
    if (body && reinterpret_cast<uintptr_t>(body->data()) - reinterpret_cast<uintptr_t>(body_arena_.data()) <
                    body_arena_.size()) {
      const std::span<const uint64_t> checksums = body->get_checksums();
      block_writes.push_back({index, static_cast<uint32_t>(body->size()), {checksums.begin(), checksums.end()}});
      body = Buffer();
    }
  }
  return block_writes;
}

CommandLoop::CommandLoop(SharedWorkerState& shared_state, GateTable& gates, SharedArena& arena,
                         std::span<std::byte> site_arena, std::span<std::byte> body_arena)
    : shared_state_(shared_state),
      gates_(gates),
      arena_(arena),
      read_only_body_arena_(site_arena.last(body_arena.size())),
      body_arena_(body_arena),
      channel_(shared_state.reports, shared_state.commands, arena, {.arena = site_arena, .is_trusted = true}),
      timestamp_tick_ns_(shared_state.timestamp_tick_ns) {}

void CommandLoop::send_report(const Message& report) {
  channel_.queue_message(report);
  for (channel_.flush_messages(); channel_.has_unsent_bytes(); channel_.flush_messages()) {
    wait_for_site(WaitState::kWaitingForSpace, nullptr);
  }
}

void CommandLoop::run_commands(const abi::Module& module, ThreadTeam& team) {
  wake_site();  // For the ModuleLoadReport, since the first command may wait at a gate.
  const auto measure_call = [this](uint32_t /*microthread*/) {
    const uint64_t begin_ticks = std::exchange(call_begin_ticks_, __rdtsc());
    return convert_to_ns(begin_ticks, call_begin_ticks_);
  };
  TaskRunner runner(module, measure_call, [](auto suspend) { ModuleState::get_instance()->suspend_call(suspend); });
  if (neap_has_command_runner()) {
    runner.leave_item_checks_to_module();
  }
  while (true) {
    if (ModuleState::get_instance()->has_exceeded_leak_limit()) {
      exit_with_fault(FaultKind::kLeakedMemory);
    }
    if (run_next_command(runner, team)) {
      has_released_memory_ = false;
    } else {
      wait_for_commands();  // The site frees this core in the CoreTable, unless it has another task.
    }
  }
}

bool CommandLoop::run_next_command(TaskRunner& runner, ThreadTeam& team) {
  // Receiving counts as run time, so that tasks whose inputs are slow to copy are not queued deeply.
  uint64_t begin_ticks = __rdtsc();
  const Message* command = channel_.receive_message();
  if (command == nullptr) {
    return false;
  }
  Decoder decoder(*command);
  const auto header = read_value<CommandHeader>(decoder);
  if (report_delay_ns_ > 0 && report_delay_ns_ + header.expected_duration_ns >= kMaxReportDelayNs) {
    wake_site();
    begin_ticks = __rdtsc();  // The site may have taken this core meanwhile.
  }
  if (shared_state_.own_gate != kNoGate) {
    team.mark_sleeping();
    gates_.wait_for_gate(shared_state_.own_gate);
    begin_ticks = __rdtsc();
  }
  uint64_t command_index = command_count_++;
  const bool is_recalled = !shared_state_.claimed_command_count.compare_exchange_strong(command_index, command_count_);
  call_begin_ticks_ = __rdtsc();
  RunOutcome outcome = run_command(runner, team, header.kind, is_recalled, decoder);
  const uint64_t end_ticks = __rdtsc();
  const uint64_t duration_ns = convert_to_ns(begin_ticks, end_ticks);
  const LoopStatistics loops = team.take_statistics();
  const uint64_t run_time_ns = convert_to_ns(begin_ticks, end_ticks + loops.extra_ticks);
  runner.add_run_time(outcome, run_time_ns);
  Encoder encoder;
  auto* result = std::get_if<TaskResult>(&outcome);
  if (result != nullptr) {
    result->useful_thread_count = loops.useful_thread_count;
    result->helper_time_ns = run_time_ns - std::min(run_time_ns, duration_ns);
  }
  const auto block_writes = result != nullptr ? take_block_writes(*result) : std::vector<BlockWrite>();
  encoder(outcome, block_writes);
  send_report(encoder.borrow_message());
  if (shared_state_.successor_gate != kNoGate && !channel_.has_unread_bytes()) {
    gates_.open_gate(shared_state_.successor_gate.exchange(kNoGate));
  }
  report_delay_ns_ += std::max<uint64_t>(duration_ns, kMinCommandNs);
  return true;
}

uint64_t CommandLoop::convert_to_ns(uint64_t begin_ticks, uint64_t end_ticks) const {
  // The counter can step back when the machine resumes from sleep.
  const auto tick_count = std::max<int64_t>(static_cast<int64_t>(end_ticks - begin_ticks), 0);
  return static_cast<uint64_t>(static_cast<double>(tick_count) * timestamp_tick_ns_);
}

void CommandLoop::wait_for_commands() {
  const bool may_release_memory = !has_released_memory_ || arena_.get_retained_bytes() > 0;
  if (!wait_for_site(WaitState::kWaitingForCommands, may_release_memory ? &kMemoryReleaseTimeout : nullptr)) {
    arena_.release_unused_memory();
    ::malloc_trim(0);
    has_released_memory_ = true;
  }
}

bool CommandLoop::wait_for_site(WaitState state, const timespec* timeout) {
  std::ignore = ::write(kSleepPipeDescriptor, "", 1);  // If the pipe is full, the site wakes anyway.
  report_delay_ns_ = 0;
  // The site changes a ring and then reads the state, so one side always sees the other's change.
  shared_state_.wait_state = state;
  const bool is_ready = state == WaitState::kWaitingForSpace ? channel_.can_send_bytes() : channel_.can_receive_bytes();
  const bool has_timed_out =
      !is_ready &&
      ::syscall(SYS_futex, &shared_state_.wait_state, FUTEX_WAIT, static_cast<uint32_t>(state), timeout) < 0 &&
      errno == ETIMEDOUT;
  shared_state_.wait_state = WaitState::kRunning;
  return !has_timed_out;
}

void CommandLoop::wake_site() {
  ::eventfd_write(kReportEventDescriptor, 1);
  report_delay_ns_ = 0;
}

}  // namespace neap
