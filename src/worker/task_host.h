#pragma once

#include "task/chunk_hashes.h"
#include "worker/parallel_loop.h"
#include "worker/running_call.h"
#include "worker/task_items.h"

namespace neap {

/// Runs the microthread of `task` on the current stack, as its abi::Host, and returns its buffered effects or its
/// error. Calls `request_snapshot` for each access that is not covered, which may throw TaskError to end the task. The
/// result has no run time. `hashes` receives the bytes that the task releases. For `are_bodies_private`, see TaskItems.
TaskResult run_microthread(const abi::Module& module, const Task& task, TaskItems::RequestFunction request_snapshot,
                           ChunkHashes& hashes, bool are_bodies_private = false);

/// A rounding mode or flush-to-zero flag left by an earlier call would make results depend on the schedule.
void reset_floating_point_state();

/// Calls a function of `Host` for the module. No exception may cross into a module, which has its own C++ runtime.
template <class Host, auto kFunction, class... Arguments>
bool call_host(abi::Task* task, Arguments... arguments) {
  const ModuleCodeScope host_code(false);
  Host& host = *reinterpret_cast<Host*>(task);
  if (!host.has_failed()) {
    try {
      (host.*kFunction)(arguments...);
    } catch (const std::exception& error) {
      host.record_error(error.what());
    }
  }
  return !host.has_failed();
}

/// Makes one call of `microthread`, with `host` as its abi::Task.
template <class Host>
void invoke_microthread(const abi::Module& module, uint32_t microthread, const abi::Host& functions, Host& host,
                        const Buffer& arguments, std::span<const abi::Bytes> slots) {
  const abi::Invocation invocation{&functions, reinterpret_cast<abi::Task*>(&host),
                                   abi::Bytes{arguments.data(), arguments.size()}, slots.data(),
                                   static_cast<uint32_t>(slots.size())};
  reset_floating_point_state();
  try {
    module.run_microthread(microthread, &invocation);
  } catch (const std::exception& error) {
    host.record_error(fmt::format("uncaught exception: {}", error.what()));
  } catch (...) {
    host.record_error("uncaught exception that is not a std::exception");
  }
}

std::vector<std::string> get_microthread_names(const abi::Module& module);

/// Returns a result that has only the error `reason`, preceded by the microthread's name if `names` has it.
TaskResult make_failed_result(const Task& task, std::span<const std::string> names, std::string_view reason);
/// Returns the failure of a task whose input has a checksum mismatch.
TaskResult make_damaged_result(const abi::Module& module, const Task& task);

}  // namespace neap
