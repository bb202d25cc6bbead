#include "worker/process/module_state.h"

#include <dlfcn.h>
#include <link.h>
#include <x86gprintrin.h>

#include "worker/module_loader.h"
#include "worker/process/module_allocator.h"
#include "worker/process/perturbed_call.h"

extern "C" void* __tls_get_addr(const size_t* module_and_offset);  // NOLINT: the x86-64 ABI's name.

namespace neap {
namespace {

constexpr int64_t kMaxLeakedBytes = 256 << 20;
/// About 1 s.
constexpr uint64_t kLongRepetitionTicks = 3'000'000'000;
/// About 20 µs. Shorter initializers are not reported.
constexpr uint64_t kMinReportedInitializerTicks = 60'000;

/// Returns for how long an initializer is repeated before its result is kept. A checked task runs both with the value
/// of a worker's first task and with its own, so its results differ if the value depends on the task.
uint64_t get_repetition_limit_ticks(Perturbation perturbation) {
  if (perturbation == Perturbation::kNone) {
    return kLongRepetitionTicks / 100;
  }
  return perturbation == Perturbation::kZerosAndKeptStatics ? 0 : kLongRepetitionTicks;
}

struct ModuleVariables {
  std::string_view path;
  std::vector<std::span<std::byte>> segments;
  std::span<std::byte> thread_local_block;
};

/// A callback of dl_iterate_phdr, which fills the ModuleVariables at `data`.
int find_module_variables(dl_phdr_info* library, size_t /*size*/, void* data) {
  auto& variables = *static_cast<ModuleVariables*>(data);
  if (library->dlpi_name != variables.path) {
    return 0;
  }
  const std::span headers(library->dlpi_phdr, library->dlpi_phnum);
  // The dynamic loader has made this start of a writable segment read-only.
  const auto relro = std::ranges::find(headers, Elf64_Word{PT_GNU_RELRO}, &Elf64_Phdr::p_type);
  for (const Elf64_Phdr& header : headers) {
    const uintptr_t begin = std::max(header.p_vaddr, relro != headers.end() ? relro->p_vaddr + relro->p_memsz : 0);
    const uintptr_t end = header.p_vaddr + header.p_memsz;
    if (header.p_type == PT_LOAD && (header.p_flags & PF_W) != 0 && begin < end) {
      variables.segments.emplace_back(reinterpret_cast<std::byte*>(library->dlpi_addr + begin), end - begin);
    } else if (header.p_type == PT_TLS) {
      const std::array<size_t, 2> index{library->dlpi_tls_modid, 0};
      variables.thread_local_block = {static_cast<std::byte*>(__tls_get_addr(index.data())), header.p_memsz};
    }
  }
  return 1;
}

}  // namespace

ModuleState::ModuleState(std::string path, ThreadTeam& team)
    : path_(std::move(path)), team_(team), static_heap_(memory_), report_threshold_ticks_(kLongRepetitionTicks) {
  set_static_heap(static_heap_);
}

const abi::Module& ModuleState::load_isolated_module(const std::string& path, ThreadTeam& team) {
  instance = new ModuleState(path, team);  // Never destroyed, since the dynamic loader has blocks in the static heap.
  instance->load_and_track_module();
  return instance->isolated_module_;
}

void ModuleState::load_and_track_module() {
  {
    Call loading_call{.initializer_depth = 1};
    call_ = &loading_call;
    allocation_policy = {.uses_static_heap = true};
    const ModuleCodeScope module_code(true);
    module_ = &load_module(path_);
    call_ = nullptr;
  }
  ModuleVariables variables{path_};
  ::dl_iterate_phdr(find_module_variables, &variables);
  for (const std::span<std::byte> segment : variables.segments) {
    memory_.add_protected_region(segment);
  }
  has_thread_local_block_ = !variables.thread_local_block.empty();
  memory_.add_compared_region(variables.thread_local_block);
  memory_.keep_changes();
  isolated_module_ = *module_;
  isolated_module_.run_microthread = [](uint32_t microthread, const abi::Invocation* invocation) {
    instance->run_call(microthread, *invocation);
  };
}

void ModuleState::run_call(uint32_t microthread, const abi::Invocation& invocation) {
  Call call;
  call_ = &call;
  const Perturbation perturbation = running_call.perturbation;
  allocation_policy = perturbation == Perturbation::kNone ? AllocationPolicy() : get_allocation_policy(perturbation);
  if (module_->abi_version < abi::kFirstVersionWithZeroPadding) {
    allocation_policy.fill_byte = 0;  // Most padding in such a module's items is copied from its heap.
  }
  select_loop_runner();
  errno = 0;
  std::exception_ptr escaped_exception;
  {
    const ModuleCodeScope module_code(true);
    try {
      if (perturbation == Perturbation::kNone) {
        module_->run_microthread(microthread, &invocation);
      } else {
        run_perturbed_call(*module_, microthread, invocation);
      }
    } catch (...) {
      escaped_exception = std::current_exception();
    }
    while (!call.destructors.empty()) {
      const Destructor destructor = call.destructors.back();
      call.destructors.pop_back();
      call.has_only_constant_changes = false;
      destructor.function(destructor.object);
    }
  }
  memory_.undo_changes();
  call_ = nullptr;
  leaked_bytes_ += allocation_policy.allocated_bytes;
  if (discarded_initializer_ticks_ > report_threshold_ticks_) {
    report_repeated_initializers(invocation);
  }
  if (escaped_exception) {
    std::rethrow_exception(escaped_exception);
  }
}

void ModuleState::select_loop_runner() {
  // Beside an open initializer, even that of a suspended call, a helper could wait for `mutex_` for ever.
  const bool needs_one_thread = has_thread_local_block_ || is_keeping_deferred_ || open_initializer_count_ > 0;
  running_call.loop_runner = needs_one_thread ? nullptr : &team_;
}

void ModuleState::report_repeated_initializers(const abi::Invocation& invocation) {
  constexpr std::string_view kLine =
      "every call repeats the slow initializer of a static local, because its value varies or the call has changed "
      "another global variable; define constant tables at namespace scope";
  invocation.host->add_log_line(invocation.task, {kLine.data(), kLine.size()});
  report_threshold_ticks_ = 8 * discarded_initializer_ticks_;
}

bool ModuleState::has_exceeded_leak_limit() const { return leaked_bytes_ > kMaxLeakedBytes; }

bool ModuleState::handle_write_fault(void* address) {
  // The fault is synchronous, and glibc's allocator never writes to tracked memory, so the handler can allocate.
  const ModuleCodeScope host_code(false);
  const std::scoped_lock lock(mutex_);
  return memory_.open_pages({static_cast<std::byte*>(address), 1});
}

void ModuleState::suspend_call(absl::FunctionRef<void()> suspend) {
  Call& call = *call_;
  const AllocationPolicy policy = allocation_policy;
  call.suspended_changes = memory_.copy_changed_pages();
  if (!call.suspended_changes.empty()) {
    memory_.undo_changes();
    suspended_calls_.insert(&call);
  }
  suspend();
  suspended_calls_.erase(&call);
  memory_.write_pages(std::exchange(call.suspended_changes, {}));
  allocation_policy = policy;
  call_ = &call;
}

bool ModuleState::is_module_variable(void* address) const {
  if (module_ != nullptr) {
    return memory_.is_protected(address);
  }
  dl_find_object library;
  return ::_dl_find_object(address, &library) == 0 && library.dlfo_link_map->l_name == path_;
}

void ModuleState::begin_initializer(const void* guard) {
  mutex_.lock();
  ++open_initializer_count_;
  select_loop_runner();
  Call& call = *call_;
  if (call.initializer_depth++ > 0) {
    return;
  }
  const uint64_t expected_digest = call.initializer.digest_after;
  call.has_only_constant_changes = call.has_only_constant_changes && memory_.compute_change_digest() == expected_digest;
  call.initializer = {guard, expected_digest};
  running_call.has_called_host = false;
  allocation_policy.uses_static_heap = true;
  // The initializer may copy uninitialized stack bytes, as padding for example, which must not seem to be a new value.
  fill_unused_stack(4U << 10U, 0);
  call.initializer_begin_ticks = __rdtsc();
}

void ModuleState::end_initializer(bool has_succeeded) {
  const std::scoped_lock lock(std::adopt_lock, mutex_);
  --open_initializer_count_;
  select_loop_runner();
  Call& call = *call_;
  if (--call.initializer_depth > 0) {
    return;
  }
  const ModuleCodeScope host_code(false);
  allocation_policy.uses_static_heap = false;
  InitializerRun& run = call.initializer;
  // The counter can step back when the machine resumes from sleep.
  run.duration_ticks = std::max<uint64_t>(__rdtsc(), call.initializer_begin_ticks) - call.initializer_begin_ticks;
  call.has_only_constant_changes = call.has_only_constant_changes && has_succeeded && !running_call.has_called_host;
  if (call.has_only_constant_changes) {
    run.digest_after = memory_.compute_change_digest();
    InitializerRecord& record = initializer_history_[{run.guard, run.digest_before}];
    record.add_run(run);
    call.has_only_constant_changes = !record.has_varied();
    if (!record.has_varied() &&
        record.get_repetition_ticks() >= get_repetition_limit_ticks(running_call.perturbation)) {
      is_keeping_deferred_ = team_.is_loop_split();
      if (!is_keeping_deferred_) {
        keep_changes();
      }
    }
  }
  if (!call.has_only_constant_changes && run.duration_ticks >= kMinReportedInitializerTicks) {
    discarded_initializer_ticks_ += run.duration_ticks;
  }
}

void ModuleState::keep_changes() {
  // A suspended call may have its own objects at the same addresses, so it continues from the old baseline.
  for (Call* suspended_call : suspended_calls_) {
    memory_.add_changed_baselines(suspended_call->suspended_changes);
    suspended_call->has_only_constant_changes = false;
  }
  memory_.keep_changes();
  call_->initializer.digest_after = 0;
  call_->destructors.clear();
}

void ModuleState::add_destructor(const Destructor& destructor) {
  const ModuleCodeScope host_code(false);
  const std::scoped_lock lock(mutex_);
  call_->destructors.push_back(destructor);
}

}  // namespace neap
