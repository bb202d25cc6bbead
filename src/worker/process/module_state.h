// Keeps the variables of a module from carrying state between calls of its microthreads.
//
// The variables are the module's writable segment, its thread-local block, and what its static initializers allocate.
// Their baseline is their value after loading. When a call returns, the static locals and thread-local objects that it
// constructed are destroyed, and the baseline is restored. While a call is suspended, its changes are set aside.
//
// So each call initializes the static locals that it uses. An initializer's result joins the baseline only once its
// repetitions have taken about 10 ms, all with the same result, in a call whose only changes are such results.
// The threads of a parallel loop run initializers one at a time. They would each have their own thread-local block, so
// a module with one runs its loops on one thread. journal/module-state.md has the alternatives and the costs.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <string>

#include "worker/process/initializer_history.h"
#include "worker/process/static_heap.h"
#include "worker/process/thread_team.h"
#include "worker/running_call.h"

namespace neap {

class ModuleState {
 public:
  struct Destructor {
    void (*function)(void*);
    void* object;
  };

  /// As load_module(), but the result's calls are isolated from each other. A process calls it once, after
  /// install_fault_handlers().
  static const abi::Module& load_isolated_module(const std::string& path, ThreadTeam& team);
  /// Returns null before load_isolated_module().
  static ModuleState* get_instance() { return instance; }

  /// For the handler of SIGSEGV. Returns whether the instruction that wrote to `address` can be repeated.
  bool handle_write_fault(void* address);
  /// Sets the changes of the running call aside while `suspend` lets other calls run.
  void suspend_call(absl::FunctionRef<void()> suspend);
  /// Whether the process should be replaced. Undoing a change, such as an insertion into a global map, leaks memory.
  bool has_exceeded_leak_limit() const;

  // For the replacements of the C++ runtime's functions, while RunningCall::is_in_module is set.
  bool is_module_variable(void* address) const;
  void begin_initializer(const void* guard);
  void end_initializer(bool has_succeeded);
  void add_destructor(const Destructor& destructor);

 private:
  struct Call {
    std::vector<Destructor> destructors;
    uint32_t initializer_depth = 0;
    InitializerRun initializer;  ///< The outermost one that is running, or the last.
    uint64_t initializer_begin_ticks = 0;
    /// Whether all changes so far are the results of initializers that seem independent of the task.
    bool has_only_constant_changes = true;
    TrackedMemory::PageImages suspended_changes;
  };

  ModuleState(std::string path, ThreadTeam& team);

  void load_and_track_module();
  void run_call(uint32_t microthread, const abi::Invocation& invocation);
  void select_loop_runner();
  void keep_changes();
  void report_repeated_initializers(const abi::Invocation& invocation);

  static inline ModuleState* instance = nullptr;

  std::string path_;
  ThreadTeam& team_;
  /// Held during each initializer, and wherever else a thread of a parallel loop changes this object.
  std::recursive_mutex mutex_;
  uint32_t open_initializer_count_ = 0;
  bool has_thread_local_block_ = false;
  /// An initializer's result was not kept because other threads were running, so calls use one until a result is kept.
  bool is_keeping_deferred_ = false;
  TrackedMemory memory_;
  StaticHeap static_heap_;
  const abi::Module* module_ = nullptr;
  abi::Module isolated_module_;
  Call* call_ = nullptr;
  std::set<Call*> suspended_calls_;  ///< Those that have changes.
  InitializerHistory initializer_history_;
  uint64_t discarded_initializer_ticks_ = 0;
  uint64_t report_threshold_ticks_;
  int64_t leaked_bytes_ = 0;
};

}  // namespace neap
