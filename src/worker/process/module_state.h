// Keeps the variables of a module from carrying state between calls of its microthreads.
//
// The variables are the module's writable segment, its thread-local block, what its static initializers allocate or
// map, and the settings of the standard streams. Their baseline is their value after loading. When a call returns, the
// static locals and thread-local objects that it constructed are destroyed, and the baseline is restored. While a call
// is suspended, its changes are set aside.
//
// So each call initializes the static locals that it uses. No result is kept, since nothing can show that an
// initializer neither depends on its task nor changes anything but its own variable. The threads of a parallel loop run
// initializers one at a time. They would each have their own thread-local block, so a module with one runs its loops on
// one thread. journal/module-state.md has the alternatives and the costs.
#pragma once

#include <absl/functional/function_ref.h>

#include <ctime>
#include <exception>
#include <map>
#include <string>

#include "worker/process/static_heap.h"
#include "worker/process/stream_state.h"
#include "worker/process/thread_team.h"
#include "worker/running_call.h"

namespace neap {

/// The state that library functions keep for the running call.
struct LibraryState {
  /// The running initializers of libraries' own variables, from the outermost one that the module has caused. They
  /// count as host code, because nothing undoes their changes.
  uint32_t initializer_depth = 0;
  char* strtok_position = nullptr;
  std::tm calendar_time{};           ///< The result of gmtime and localtime.
  std::array<char, 26> time_text{};  ///< The result of asctime and ctime.
};

inline thread_local constinit LibraryState library_state;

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
  bool is_loading_module() const { return module_ == nullptr; }
  StaticHeap& get_static_heap() { return static_heap_; }
  void begin_initializer();
  void end_initializer();
  void add_destructor(const Destructor& destructor);
  /// `pages` will be unmapped when the call ends.
  void add_mapping(std::span<std::byte> pages);
  /// Undoes add_mapping() for `pages`, and returns whether it had included any of them.
  bool remove_mapping(std::span<std::byte> pages);

 private:
  struct Call {
    std::vector<Destructor> destructors;
    std::map<std::byte*, std::byte*> mapping_begins;  ///< By the mappings' ends.
    uint32_t initializer_depth = 0;
    uint64_t initializer_begin_ticks = 0;
    const abi::Invocation* invocation = nullptr;  ///< Set while `exit_point` is valid.
    std::array<void*, 5> exit_point{};            ///< The buffer of __builtin_setjmp.
  };

  ModuleState(std::string path, ThreadTeam& team);

  void load_and_track_module();
  void run_call(uint32_t microthread, const abi::Invocation& invocation);
  void select_loop_runner();
  void run_module_code(Call& call, uint32_t microthread, const abi::Invocation& invocation);
  [[noreturn]] static void handle_termination();
  void report_repeated_initializers(const abi::Invocation& invocation);

  static inline ModuleState* instance = nullptr;

  std::string path_;
  ThreadTeam& team_;
  /// Held during each initializer, and wherever else a thread of a parallel loop changes this object.
  std::recursive_mutex mutex_;
  uint32_t open_initializer_count_ = 0;
  bool has_thread_local_block_ = false;
  TrackedMemory memory_;
  StaticHeap static_heap_;
  StreamState baseline_streams_;
  LibraryState baseline_library_state_;
  const abi::Module* module_ = nullptr;
  abi::Module isolated_module_;
  Call* call_ = nullptr;
  std::terminate_handler default_terminate_handler_;
  uint64_t discarded_initializer_ticks_ = 0;
  uint64_t report_threshold_ticks_;
  // Both change only when a call ends, so each worker makes progress.
  int64_t leaked_bytes_ = 0;
  bool has_exhausted_mappings_ = false;
};

}  // namespace neap
