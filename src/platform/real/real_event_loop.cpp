#include "platform/real/real_event_loop.h"

#include <absl/cleanup/cleanup.h>
#include <absl/random/random.h>
#include <poll.h>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>

#include "platform/timer_queue.h"

namespace neap {
namespace {

/// One event usually starts a chain of zero-delay timers. Polling the sockets between them would cost more than they
/// do.
constexpr Duration kMaxUnpolledTime = std::chrono::microseconds(100);

class DescriptorWatch : public std::enable_shared_from_this<DescriptorWatch> {
 public:
  DescriptorWatch(asio::io_context& context, int descriptor, std::function<void()> on_readable)
      : descriptor_(context, descriptor), on_readable_(std::move(on_readable)) {}

  void wait_for_event() {
    descriptor_.async_wait(asio::posix::stream_descriptor::wait_read,
                           [self = shared_from_this()](std::error_code error) {
                             if (self->descriptor_.is_open()) {
                               self->handle_event(error);
                             }
                           });
  }

  /// Deregisters at once, since the caller may close the descriptor and reuse its number inside the handler.
  void stop_watching() { descriptor_.release(); }

 private:
  void handle_event(std::error_code error) {
    if (error) {
      throw std::system_error(error, "cannot watch the file descriptor");
    }
    // Asio reuses the state of a removed descriptor, and can complete this wait with that descriptor's queued event.
    if (pollfd entry{.fd = descriptor_.native_handle(), .events = POLLIN}; ::poll(&entry, 1, 0) > 0) {
      on_readable_();
    }
    if (descriptor_.is_open()) {
      wait_for_event();
    }
  }

  asio::posix::stream_descriptor descriptor_;
  std::function<void()> on_readable_;
};

struct SignalWatch : std::enable_shared_from_this<SignalWatch> {
  SignalWatch(asio::io_context& context, std::function<void(int)> handler)
      : signals(context), on_signal(std::move(handler)) {}

  void wait_for_signal() {
    signals.async_wait([weak = weak_from_this()](std::error_code error, int signal_number) {
      if (const auto self = weak.lock(); self && !error) {
        self->wait_for_signal();
        self->on_signal(signal_number);
      }
    });
  }

  asio::signal_set signals;
  std::function<void(int)> on_signal;
};

}  // namespace

// All timers share one Asio timer. Expired ones run in passes, and Asio polls the sockets between two passes.
struct RealEventLoop::State {
  void post_pass() {
    if (!std::exchange(is_pass_pending, true)) {
      asio::post(context, [this] { run_pass(); });
    }
  }

  void schedule_pass(TimePoint now) {
    const auto deadline = timers.find_next_deadline();
    if (is_pass_pending || !deadline) {
      return;
    }
    if (*deadline <= now) {
      post_pass();
    } else if (*deadline < wakeup_deadline) {
      wakeup_deadline = *deadline;
      wakeup.expires_at(*deadline);
      wakeup.async_wait([this](std::error_code error) {
        if (!error) {
          wakeup_deadline = TimePoint::max();
          post_pass();
        }
      });
    }
  }

  void run_pass() {
    const absl::Cleanup schedule_next = [this] {
      is_pass_pending = false;
      schedule_pass(std::chrono::steady_clock::now());
    };
    const TimePoint start = std::chrono::steady_clock::now();
    for (TimePoint now = start;
         now - start < kMaxUnpolledTime && timers.find_next_deadline().value_or(TimePoint::max()) <= now;
         now = std::chrono::steady_clock::now()) {
      while (Callback callback = timers.take_expired_callback(now)) {
        callback();
      }
    }
  }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  asio::steady_timer wakeup{context};
  TimePoint wakeup_deadline = TimePoint::max();
  bool is_pass_pending = false;
  absl::BitGen random;
  TimerQueue timers;
};

RealEventLoop::RealEventLoop() : state_(std::make_unique<State>()) {}

RealEventLoop::~RealEventLoop() = default;

void RealEventLoop::run_loop() {
  state_->context.run();
  state_->context.restart();
}

void RealEventLoop::stop_loop() { state_->context.stop(); }

bool RealEventLoop::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = compute_deadline(get_time(), timeout);
  while (!predicate()) {
    if (state_->context.run_one_until(deadline) == 0) {
      if (state_->context.stopped()) {
        state_->context.restart();
      }
      return predicate();
    }
  }
  return true;
}

void RealEventLoop::post_callback(Callback callback) { asio::post(state_->context, std::move(callback)); }

RealEventLoop::Watch RealEventLoop::watch_descriptor(int descriptor, std::function<void()> on_readable) {
  auto watch = std::make_shared<DescriptorWatch>(state_->context, descriptor, std::move(on_readable));
  watch->wait_for_event();
  return {watch.get(), [watch](void*) { watch->stop_watching(); }};
}

RealEventLoop::Watch RealEventLoop::watch_signals(const std::vector<int>& signal_numbers,
                                                  std::function<void(int)> on_signal) {
  auto watch = std::make_shared<SignalWatch>(state_->context, std::move(on_signal));
  for (const int signal_number : signal_numbers) {
    watch->signals.add(signal_number);
  }
  watch->wait_for_signal();
  return watch;
}

asio::io_context& RealEventLoop::get_io_context() { return state_->context; }

TimePoint RealEventLoop::get_time() const { return std::chrono::steady_clock::now(); }

int64_t RealEventLoop::get_unix_time_ms() const {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now().time_since_epoch()).count();
}

uint64_t RealEventLoop::generate_random() { return state_->random(); }

Duration RealEventLoop::get_cpu_time() const {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

EventLoop::TimerId RealEventLoop::schedule_timer(Duration delay, Callback callback) {
  const TimePoint now = get_time();
  const TimerId id = state_->timers.add_timer(compute_deadline(now, delay), std::move(callback));
  state_->schedule_pass(now);
  return id;
}

void RealEventLoop::cancel_timer(TimerId id) { state_->timers.cancel_timer(id); }

}  // namespace neap
