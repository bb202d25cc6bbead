#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <x86intrin.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <stdexcept>
#include <string>
#include <vector>

#include "script.h"

namespace neap::script {
namespace {

/// In a mapping that bypasses the C library, because a worker undoes the changes to any other.
int& live_task_count = *reinterpret_cast<int*>(
    ::syscall(SYS_mmap, nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1L, 0L));

/// getpid() returns a constant in a worker, but glibc stores the main thread's true id in a mutex that it holds.
pid_t get_true_process_id() {
  pthread_mutex_t mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  ::pthread_mutex_lock(&mutex);
  const pid_t owner = mutex.__data.__owner;
  ::pthread_mutex_unlock(&mutex);
  return owner;
}

[[gnu::noinline]] int recurse_deeply(uint64_t depth) {
  volatile char frame[1024];
  frame[0] = 1;
  return depth == 0 ? 0 : recurse_deeply(depth - 1) + frame[0];
}

/// glibc's private alias of clock_gettime, which the module inspection does not refuse.
extern "C" int call_clock_gettime(clockid_t clock, timespec* time) __asm__("__clock_gettime");

void read_clock(clockid_t clock) {
  timespec time{};
  call_clock_gettime(clock, &time);
}

class Interpreter {
 public:
  explicit Interpreter(const abi::Invocation& invocation) : host_(*invocation.host), task_(invocation.task) {
    ++live_task_count;
  }
  ~Interpreter() { --live_task_count; }

  /// Returns false if the host has ended the task.
  bool run_step(const Step& step) {
    abi::Access access = step.access;
    if (access.item.high == kLatestItem) {
      access.item = latest_item_;
      access.item.index += step.access.item.index;
    }
    std::vector<uint32_t> words((step.size + 3) / 4, static_cast<uint32_t>(step.value));
    const abi::Bytes bytes{words.data(), step.size};
    const abi::FrameSpec spec{static_cast<uint32_t>(step.value), step.slot_count, bytes, &access, 1};
    abi::ItemView view;
    switch (step.operation) {
      case Operation::kRead:
        return read_item(access);
      case Operation::kWrite:
        access.mode = std::max(access.mode, abi::AccessMode::kWrite);
        [[fallthrough]];
      case Operation::kWriteReadOnly:
        return host_.access_item(task_, &access, &view) && set_first_byte(view, step.value);
      case Operation::kOverrunItem:
        return host_.access_item(task_, &access, &view) && std::memset(view.data, 0, step.size) != nullptr;
      case Operation::kCreate:
        return host_.create_item(task_, access.item.kind, &latest_item_);
      case Operation::kReplace:
        return host_.replace_item(task_, &access.item, step.size, &view) && set_first_byte(view, step.value);
      case Operation::kDelta:
        return host_.apply_delta(task_, &access.item, access.mode, access.begin, bytes);
      case Operation::kSeal:
        return host_.seal_item(task_, &access.item);
      case Operation::kFree:
        return host_.free_item(task_, &access.item);
      case Operation::kResolve:
        return host_.resolve_item(task_, access.item.kind, bytes, &latest_item_);
      case Operation::kFrame:
        return host_.create_frame(task_, &spec, &latest_slot_);
      case Operation::kUpdate:
        return host_.create_update(task_, &spec);
      case Operation::kToken:
        return host_.send_token(task_, &latest_slot_, bytes);
      case Operation::kKeyedToken:
        return host_.send_keyed_token(task_, &access.item, 7, &spec, 1, bytes);
      case Operation::kOutput:
        return host_.emit_output(task_, {std::string(step.value, 'k').data(), step.value}, bytes);
      case Operation::kProgress:
        return host_.add_progress(task_, step.value, step.size);
      case Operation::kFail:
        host_.fail_task(task_, bytes);
        return true;  // The later steps must have no effect.
      default:
        run_local_step(step);
        return true;
    }
  }

 private:
  void run_local_step(const Step& step) {
    switch (step.operation) {
      case Operation::kSpin:
        for (const uint64_t begin = __rdtsc(); __rdtsc() - begin < step.value;) {
        }
        break;
      case Operation::kLeakMemory: {
        static char* volatile leaked_block;
        leaked_block = new char[step.size];
        std::fill_n(leaked_block, step.size, 1);
        break;
      }
      case Operation::kUseMemory: {
        char* volatile block = new char[step.size];
        std::fill_n(block, step.size, 1);
        delete[] block;
        break;
      }
      case Operation::kPrint:
        std::printf("printed %g\n", 0.5);
        std::fprintf(stderr, "printed %d\n", 2);
        break;
      case Operation::kSort: {
        std::vector<int> numbers(10'000);
        std::qsort(numbers.data(), numbers.size(), sizeof(int), [](const void*, const void*) { return 0; });
        break;
      }
      case Operation::kEmitProcessId:
        emit_text(std::to_string(get_true_process_id()));
        break;
      case Operation::kEmitEnvironment:
        for (char** variable = environ; *variable != nullptr; ++variable) {
          emit_text(*variable);
        }
        break;
      case Operation::kEmitMxcsr:
        emit_text(std::to_string(_mm_getcsr()));
        break;
      case Operation::kSetMxcsr:
        _mm_setcsr(step.value);
        break;
      case Operation::kEmitLiveTaskCount:
        emit_text(std::to_string(live_task_count));
        break;
      case Operation::kReadInCatchBlock:
        read_in_catch_block(step);
        break;
      case Operation::kThrow:
        throw std::out_of_range("index 9 is invalid");
      case Operation::kWriteNull:
        *reinterpret_cast<volatile int*>(step.value) = 1;
        break;
      case Operation::kOverflowStack:
        recurse_deeply(step.value - 1);
        break;
      case Operation::kAbort:
        std::abort();
      case Operation::kExit:
        std::exit(static_cast<int>(step.value));
      case Operation::kOpenFile:
        ::open("/dev/null", O_RDONLY);
        break;
      case Operation::kCreateSocket:
        ::socket(AF_INET, SOCK_STREAM, 0);
        break;
      case Operation::kMapFile:
        ::syscall(SYS_mmap, nullptr, sizeof(int), PROT_READ, MAP_PRIVATE, step.value, 0L);
        break;
      case Operation::kReadClock:
        read_clock(static_cast<clockid_t>(step.value));
        break;
      case Operation::kOverwriteMemory:
        std::memset(reinterpret_cast<void*>(step.value), static_cast<int>(step.slot_count), step.size);
        break;
      default:
        throw std::invalid_argument("unknown operation");
    }
  }

  bool emit_text(std::string_view text) { return host_.emit_output(task_, {}, {text.data(), text.size()}); }

  bool read_item(const abi::Access& access) {
    abi::ItemView view;
    if (!host_.access_item(task_, &access, &view)) {
      return false;
    }
    check_alignment(view);
    const std::string_view body(static_cast<const char*>(view.data), view.size);
    return emit_text(view.exists ? body.substr(access.begin, access.end - access.begin) : "absent");
  }

  void read_in_catch_block(const Step& step) {
    try {
      try {
        throw std::runtime_error(std::to_string(step.value));
      } catch (...) {
        read_item(step.access);
        throw;
      }
    } catch (const std::exception& error) {
      emit_text(error.what());
    }
  }

  static void check_alignment(const abi::ItemView& view) {
    if (reinterpret_cast<uintptr_t>(view.data) % 16 != 0) {
      throw std::logic_error("the view is misaligned");
    }
  }

  static bool set_first_byte(const abi::ItemView& view, uint64_t value) {
    check_alignment(view);
    std::fill_n(static_cast<char*>(view.data), std::min<size_t>(view.size, 1), static_cast<char>(value));
    return true;
  }

  const abi::Host& host_;
  abi::Task* task_;
  abi::ItemId latest_item_;
  abi::SlotId latest_slot_;
};

void run_script(uint32_t /*microthread*/, const abi::Invocation* invocation) {
  Interpreter interpreter(*invocation);
  for (uint32_t index = 0; index < invocation->slot_count; ++index) {
    invocation->host->emit_output(invocation->task, {}, invocation->slots[index]);
  }
  for (size_t offset = 0; offset < invocation->arguments.size; offset += sizeof(Step)) {
    Step step;
    std::memcpy(&step, static_cast<const char*>(invocation->arguments.data) + offset, sizeof step);
    if (!interpreter.run_step(step)) {
      return;
    }
  }
}

constexpr std::array<const char*, kMicrothreadCount> kNames{"entry", "first", "second"};
constexpr abi::Module kModule{abi::kVersion, kMicrothreadCount, kNames.data(), run_script};

}  // namespace
}  // namespace neap::script

extern "C" const neap::abi::Module* neap_get_module(uint32_t /*cpu_level*/) { return &neap::script::kModule; }
