#include "worker/process/module_state.h"

#include <cxxabi.h>
#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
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

/// False on the helper threads of parallel loops.
thread_local constinit bool is_calling_thread = false;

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
    : path_(std::move(path)),
      team_(team),
      static_heap_(memory_),
      default_terminate_handler_(std::set_terminate(handle_termination)),
      report_threshold_ticks_(kLongRepetitionTicks) {
  is_calling_thread = true;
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
  baseline_streams_ = {};
  baseline_library_state_ = library_state;
  memory_.set_baseline();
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
  library_state = baseline_library_state_;
  std::exception_ptr escaped_exception;
  {
    const ModuleCodeScope module_code(true);
    try {
      run_module_code(call, microthread, invocation);
    } catch (...) {
      escaped_exception = std::current_exception();
    }
    call.invocation = nullptr;
    while (!call.destructors.empty()) {
      const Destructor destructor = call.destructors.back();
      call.destructors.pop_back();
      destructor.function(destructor.object);
    }
    baseline_streams_.restore_settings();
    while (!call.mapping_begins.empty()) {
      const auto [end, begin] = *call.mapping_begins.begin();
      remove_mapping({begin, end});
      ::munmap(begin, end - begin);
    }
  }
  memory_.undo_changes();
  call_ = nullptr;
  leaked_bytes_ += allocation_policy.allocated_bytes;
  has_exhausted_mappings_ = memory_.has_exhausted_mappings();
  if (discarded_initializer_ticks_ > report_threshold_ticks_) {
    report_repeated_initializers(invocation);
  }
  if (escaped_exception) {
    std::rethrow_exception(escaped_exception);
  }
}

void ModuleState::run_module_code(Call& call, uint32_t microthread, const abi::Invocation& invocation) {
  call.invocation = &invocation;
  // glibc's longjmp would also run the cleanup handlers of calls that are suspended in pthread_once.
  if (__builtin_setjmp(call.exit_point.data()) != 0) {
    library_state = {};
    running_call.is_in_module = true;
    while (call.initializer_depth > 0) {
      end_initializer();
    }
    __cxxabiv1::__cxa_end_catch();  // Frees the exception, if the runtime has caught it.
  } else if (running_call.perturbation == Perturbation::kNone) {
    module_->run_microthread(microthread, &invocation);
  } else {
    run_perturbed_call(*module_, microthread, invocation);
  }
}

// The SDK throws once the host has ended a call, for example to replay it later. If that exception cannot leave a
// noexcept function, the call's remaining stack frames are dropped, and their heap blocks count as leaked.
void ModuleState::handle_termination() {
  Call* call = is_calling_thread && !instance->team_.is_loop_running() ? instance->call_ : nullptr;
  // Every function of the host fails once it has ended the call.
  if (call != nullptr && call->invocation != nullptr &&
      !call->invocation->host->add_progress(call->invocation->task, 0, 0)) {
    __builtin_longjmp(call->exit_point.data(), 1);
  }
  instance->default_terminate_handler_();
  std::abort();
}

void ModuleState::select_loop_runner() {
  // Beside an open initializer, even that of a suspended call, a helper could wait for `mutex_` for ever.
  const bool needs_one_thread = has_thread_local_block_ || open_initializer_count_ > 0;
  running_call.loop_runner = needs_one_thread ? nullptr : &team_;
}

void ModuleState::report_repeated_initializers(const abi::Invocation& invocation) {
  constexpr std::string_view kLine =
      "every call repeats the slow initializer of a static local; define constant tables at namespace scope";
  invocation.host->add_log_line(invocation.task, {kLine.data(), kLine.size()});
  report_threshold_ticks_ = 8 * discarded_initializer_ticks_;
}

bool ModuleState::has_exceeded_leak_limit() const { return leaked_bytes_ > kMaxLeakedBytes || has_exhausted_mappings_; }

bool ModuleState::handle_write_fault(void* address) {
  // The fault is synchronous, and glibc's allocator never writes to tracked memory, so the handler can allocate.
  const ModuleCodeScope host_code(false);
  const std::scoped_lock lock(mutex_);
  return memory_.open_pages({static_cast<std::byte*>(address), 1});
}

void ModuleState::suspend_call(absl::FunctionRef<void()> suspend) {
  Call& call = *call_;
  const AllocationPolicy policy = allocation_policy;
  const LibraryState own_library_state = library_state;
  const int error_number = errno;
  const StreamState streams;
  baseline_streams_.restore_settings();
  const TrackedMemory::PageImages changes = memory_.copy_changed_pages();
  if (!changes.empty()) {
    memory_.undo_changes();
  }
  suspend();
  memory_.write_pages(changes);
  streams.restore_settings();
  allocation_policy = policy;
  library_state = own_library_state;
  errno = error_number;
  call_ = &call;
  select_loop_runner();
}

bool ModuleState::is_module_variable(void* address) const {
  if (module_ != nullptr) {
    return memory_.is_protected(address);
  }
  dl_find_object library;
  return ::_dl_find_object(address, &library) == 0 && library.dlfo_link_map->l_name == path_;
}

void ModuleState::begin_initializer() {
  mutex_.lock();
  ++open_initializer_count_;
  select_loop_runner();
  if (call_->initializer_depth++ == 0) {
    allocation_policy.uses_static_heap = true;
    call_->initializer_begin_ticks = __rdtsc();
  }
}

void ModuleState::end_initializer() {
  const std::scoped_lock lock(std::adopt_lock, mutex_);
  --open_initializer_count_;
  select_loop_runner();
  if (--call_->initializer_depth > 0) {
    return;
  }
  allocation_policy.uses_static_heap = false;
  // The counter can step back when the machine resumes from sleep.
  const uint64_t tick_count =
      std::max<uint64_t>(__rdtsc(), call_->initializer_begin_ticks) - call_->initializer_begin_ticks;
  if (tick_count >= kMinReportedInitializerTicks) {
    discarded_initializer_ticks_ += tick_count;
  }
}

void ModuleState::add_mapping(std::span<std::byte> pages) {
  const ModuleCodeScope host_code(false);
  const std::scoped_lock lock(mutex_);
  call_->mapping_begins[std::to_address(pages.end())] = pages.data();
}

bool ModuleState::remove_mapping(std::span<std::byte> pages) {
  const ModuleCodeScope host_code(false);
  const std::scoped_lock lock(mutex_);
  auto& begins = call_->mapping_begins;
  std::byte* const removed_end = std::to_address(pages.end());
  bool has_overlap = false;
  for (auto entry = begins.upper_bound(pages.data()); entry != begins.end() && entry->second < removed_end;) {
    const auto [end, begin] = *entry;
    entry = begins.erase(entry);
    has_overlap = true;
    if (begin < pages.data()) {
      begins[pages.data()] = begin;
    }
    if (removed_end < end) {
      begins[end] = removed_end;
    }
  }
  return has_overlap;
}

void ModuleState::add_destructor(const Destructor& destructor) {
  const ModuleCodeScope host_code(false);
  const std::scoped_lock lock(mutex_);
  call_->destructors.push_back(destructor);
}

}  // namespace neap
