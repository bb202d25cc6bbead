#include "client/library/threaded_executor.h"

#include <deque>
#include <future>
#include <map>
#include <mutex>

#include <thread>

#include "worker/in_process_executor.h"

namespace neap {
namespace {

/// How long closing a program waits for its running task before it detaches the thread.
constexpr auto kTaskEndTimeout = std::chrono::seconds(1);

/// An InProcessExecutor for one program. Its thread shares the ownership, and destroys the executor.
class ProgramThread final : private ExecutorListener {
 public:
  static std::shared_ptr<ProgramThread> start_thread(RealEventLoop& site_loop, ExecutorListener& listener) {
    auto thread = std::make_shared<ProgramThread>(site_loop, listener);
    std::packaged_task<void()> run_thread([raw_thread = thread.get()] { raw_thread->run_loop(); });
    thread->loop_end_ = run_thread.get_future();
    thread->thread_ = std::thread([thread, run_thread = std::move(run_thread)]() mutable { run_thread(); });
    return thread;
  }

  ProgramThread(RealEventLoop& site_loop, ExecutorListener& listener)
      : site_loop_(site_loop), listener_(std::make_shared<ExecutorListener*>(&listener)) {}

  void post_call(absl::AnyInvocable<void(Executor&)> call) {
    loop_.post_callback([this, call = std::move(call)]() mutable { call(*executor_); });
  }

  /// No event reaches the listener afterwards.
  void stop_thread() {
    {
      const std::scoped_lock lock(mutex_);
      *listener_ = nullptr;
    }
    loop_.stop_loop();
    if (loop_end_.wait_for(kTaskEndTimeout) == std::future_status::ready) {
      thread_.join();
    } else {
      thread_.detach();
    }
  }

 private:
  void run_loop() {
    executor_ = create_in_process_executor(loop_, {});
    executor_->set_listener(this);
    try {
      loop_.run_loop();
    } catch (...) {
      post_event([error = std::current_exception()](ExecutorListener& /*listener*/) { std::rethrow_exception(error); });
    }
    executor_.reset();
  }

  void post_event(absl::AnyInvocable<void(ExecutorListener&)> event) {
    const std::scoped_lock lock(mutex_);
    if (*listener_ != nullptr) {
      site_loop_.post_callback([listener = listener_, event = std::move(event)]() mutable {
        if (*listener != nullptr) {
          event(**listener);
        }
      });
    }
  }

  void handle_task_result(TaskResult result) override {
    post_event(
        [result = std::move(result)](auto& listener) mutable { listener.handle_task_result(std::move(result)); });
  }
  void handle_access_request(TaskId task, const abi::Access& access) override {
    post_event([task, access](auto& listener) { listener.handle_access_request(task, access); });
  }
  void handle_capacity_change() override {}

  RealEventLoop& site_loop_;
  std::mutex mutex_;  ///< Orders post_event() and stop_thread(), after which `site_loop_` may be destroyed.
  std::shared_ptr<ExecutorListener*> listener_;
  RealEventLoop loop_;
  std::unique_ptr<Executor> executor_;
  std::future<void> loop_end_;
  std::thread thread_;
};

class ThreadedExecutor final : public Executor, private ExecutorListener {
 public:
  explicit ThreadedExecutor(RealEventLoop& loop) : loop_(loop), capacity_timer_(loop) {}

  ~ThreadedExecutor() override {
    for (const auto& [program, thread] : threads_) {
      thread->stop_thread();
    }
  }

  void set_listener(ExecutorListener* listener) override { listener_ = listener; }
  uint32_t get_worker_count() const override { return 1; }
  bool has_capacity() const override { return !running_task_ && queued_runs_.empty(); }
  void add_module(const Sha256Digest& module_digest, const Buffer& code) override { modules_[module_digest] = code; }

  bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) override {
    if (modules_.contains(module_digest) && !threads_.contains(program)) {
      threads_[program] = ProgramThread::start_thread(loop_, *this);
      threads_[program]->post_call([program, module_digest, code = modules_[module_digest]](Executor& executor) {
        executor.add_module(module_digest, code);
        executor.open_program(program, module_digest);
      });
    }
    return threads_.contains(program);
  }

  void close_program(const ProgramUid& program) override {
    const auto thread = threads_.extract(program);
    if (!thread) {
      return;
    }
    thread.mapped()->stop_thread();
    std::erase_if(task_programs_, [&](const auto& entry) { return entry.second == program; });
    if (running_task_ && running_task_->second == program) {
      running_task_.reset();
    }
    schedule_next_run();
  }

  void submit_task(Task task) override {
    const TaskId id = task.id;
    task_programs_[id] = task.get_worker_group();
    queue_run(id, [task = std::move(task)](Executor& executor) mutable { executor.submit_task(std::move(task)); });
  }

  void resume_task(TaskId task, ItemSnapshot snapshot) override {
    queue_run(task, [task, snapshot = std::move(snapshot)](Executor& executor) mutable {
      executor.resume_task(task, std::move(snapshot));
    });
  }

  void cancel_task(TaskId task) override {
    const auto entry = task_programs_.extract(task);
    // A running task is cancelled by finish_run(), since its event is what frees the capacity.
    if (entry && (!running_task_ || running_task_->first != task)) {
      post_cancellation(entry.mapped(), task);
      schedule_next_run();
    }
  }

 private:
  using Run = absl::AnyInvocable<void(Executor&)>;

  void post_cancellation(const ProgramUid& program, TaskId task) {
    threads_.at(program)->post_call([task](Executor& executor) { executor.cancel_task(task); });
  }

  void queue_run(TaskId task, Run run) {
    queued_runs_.emplace_back(task, std::move(run));
    start_next_run();
  }

  void start_next_run() {
    for (; !running_task_ && !queued_runs_.empty(); queued_runs_.pop_front()) {
      auto& [task, run] = queued_runs_.front();
      if (const auto entry = task_programs_.find(task); entry != task_programs_.end()) {
        running_task_ = *entry;
        threads_.at(entry->second)->post_call(std::move(run));
      }
    }
  }

  void schedule_next_run() {
    capacity_timer_.start(Duration::zero(), [this] { handle_capacity_change(); });
  }

  /// Returns false if the running task was cancelled.
  bool finish_run() {
    const auto [task, program] = *std::exchange(running_task_, std::nullopt);
    if (!task_programs_.contains(task)) {
      post_cancellation(program, task);
    }
    return task_programs_.contains(task);
  }

  void handle_task_result(TaskResult result) override {
    const TaskId task = running_task_->first;
    if (finish_run()) {
      task_programs_.erase(task);
      listener_->handle_task_result(std::move(result));
    }
    handle_capacity_change();
  }

  void handle_access_request(TaskId task, const abi::Access& access) override {
    if (finish_run()) {
      listener_->handle_access_request(task, access);
    }
    handle_capacity_change();
  }

  void handle_capacity_change() override {
    start_next_run();
    if (listener_ != nullptr) {
      listener_->handle_capacity_change();
    }
  }

  RealEventLoop& loop_;
  ExecutorListener* listener_ = nullptr;
  std::map<Sha256Digest, Buffer> modules_;
  std::map<ProgramUid, std::shared_ptr<ProgramThread>> threads_;
  std::map<TaskId, ProgramUid> task_programs_;  ///< The tasks that have neither ended nor been cancelled.
  std::deque<std::pair<TaskId, Run>> queued_runs_;
  std::optional<std::pair<TaskId, ProgramUid>> running_task_;
  Timer capacity_timer_;
};

}  // namespace

std::unique_ptr<Executor> create_threaded_executor(RealEventLoop& loop) {
  return std::make_unique<ThreadedExecutor>(loop);
}

}  // namespace neap
