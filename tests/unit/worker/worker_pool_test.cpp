#include <sys/resource.h>

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <set>
#include <thread>

#include "executor_fixture.h"
#include "task/task_priority.h"
#include "worker/pool/child_process.h"
#include "worker/pool/report_collector.h"

namespace neap {
namespace {

using enum Operation;

/// Returns this process's children, which are all workers of the test's pool, including unreaped ones.
std::vector<pid_t> list_workers() {
  std::vector<pid_t> workers;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::ifstream status(entry.path() / "stat");
    pid_t pid = 0;
    pid_t parent = 0;
    std::string name;
    std::string state;
    if (status >> pid >> name >> state >> parent && parent == ::getpid()) {
      workers.push_back(pid);
    }
  }
  return workers;
}

class WorkerPoolTest : public ExecutorFixture {
 public:
  pid_t get_worker_pid() { return std::stoi(get_outputs(run_script({{kEmitProcessId}})).at(0)); }

  /// Submits empty tasks while there is capacity, and returns their number once they have ended.
  size_t run_batch() {
    size_t task_count = 0;
    for (; executor->has_capacity(); ++task_count) {
      submit_script({});
    }
    wait_until([&] { return results.size() == task_count; });
    results.clear();
    return task_count;
  }

  void run_until_batches_are_deep() {
    for (int batch_count = 0; run_batch() < 20; ++batch_count) {
      ASSERT_LT(batch_count, 10'000);
    }
  }
};

TEST_F(WorkerPoolTest, FaultFailsOnlyTheTaskThatCausedIt) {
  const std::vector<std::pair<script::Step, std::string>> cases{
      {{kWriteNull, {}, 0, 16}, "crashed with SIGSEGV at address 0x10"},
      {{kWriteReadOnly, {kItem}}, "wrote to read-only data"},
      {{kOverflowStack}, "overflowed its stack of 8 MiB"},
      {{kAbort}, "crashed with SIGABRT"},
      {{kExit, {}, 0, 0}, "exited with status 0"},
      {{kOpenFile}, "made the forbidden system call 'openat'"},
      {{kCreateSocket}, "made the forbidden system call 'socket'"},
      {{kMapFile, {}, 0, STDERR_FILENO}, "made the forbidden system call 'mmap'"},
      {{kMapFile, {}, 0, (uint64_t{1} << 32U) + STDERR_FILENO}, "made the forbidden system call 'mmap'"},
#ifndef __SANITIZE_ADDRESS__
      {{kReadClock, {}, 0, CLOCK_MONOTONIC}, "read the clock"},
      {{kReadClock, {}, 0, CLOCK_REALTIME_COARSE}, "read the clock"},
#endif
  };
  start_pool();
  for (const auto& [step, expected_error] : cases) {
    run_until_batches_are_deep();
    const TaskId suspended = submit_script({{kRead, {kNamedItem}}, {kRead, {kNamedItem}}});
    answer_request(suspended, "before");
    wait_until([&] { return requests.contains(suspended); });
    const TaskId earlier = submit_script({});
    const TaskId faulty = submit_script({step}, {make_snapshot({kItem}, std::string(100'000, 'a'))});
    const TaskId later = submit_script({});
    EXPECT_THAT(wait_for_result(faulty).error, testing::StartsWith("microthread 'first': " + expected_error));
    EXPECT_EQ(wait_for_result(earlier).error, "");
    EXPECT_EQ(wait_for_result(later).error, "");
    answer_request(suspended, "after");
    EXPECT_THAT(get_outputs(wait_for_result(suspended)), ElementsAre("before", "after"));
  }
}

TEST_F(WorkerPoolTest, ConfinesTheLoadingOfAModule) {
  start_pool();
  const std::vector<std::pair<std::string, std::string>> cases{
      {"initializer_opens_file", "its initialization made the forbidden system call 'openat'"},
      {"initializer_crashes", "its initialization crashed with SIGILL"},
      {"needs_library", "the module needs libresolv.so.2"},
  };
  for (const auto& [name, expected_error] : cases) {
    open_program(read_module(name));
    EXPECT_THAT(run_script({}).error, HasSubstr("cannot load the module: " + expected_error));
  }
}

TEST_F(WorkerPoolTest, AllowsPrintingAndSorting) {
  for (const bool shows_module_output : {false, true}) {
    testing::internal::CaptureStderr();
    start_pool({.shows_module_output = shows_module_output});
    EXPECT_EQ(run_script({{kPrint}, {kSort}}).error, "");
    EXPECT_EQ(testing::internal::GetCapturedStderr(), shows_module_output ? "printed 0.5\nprinted 2\n" : "");
  }
}

TEST_F(WorkerPoolTest, WorkerInheritsNothingAndHasTheLowestPriority) {
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(::pipe2(pipe_ends.data(), O_NONBLOCK), 0);
  const FileDescriptor read_end(pipe_ends[0], "pipe2");
  start_pool();
  const pid_t pid = get_worker_pid();
  ::close(pipe_ends[1]);
  char byte = 0;
  EXPECT_EQ(::read(read_end.get_number(), &byte, 1), 0) << "the worker holds the pipe's write end";
  EXPECT_THAT(get_outputs(run_script({{kEmitEnvironment}})), ElementsAre("TZ=UTC0"));
  EXPECT_EQ(::getpgid(pid), pid);
  EXPECT_EQ(::sched_getscheduler(pid), SCHED_BATCH);
  EXPECT_EQ(::getpriority(PRIO_PROCESS, pid), 19);
}

TEST_F(WorkerPoolTest, SurvivesOverwrittenSharedMemory) {
  start_pool();
  std::mt19937 random(1);
  const std::array<size_t, 3> regions{0, offsetof(SharedWorkerState, commands), offsetof(SharedWorkerState, reports)};
  size_t corruption_count = 0;
  for (int round = 0; round < 150; ++round) {
    const std::string mappings = read_file("/proc/" + std::to_string(get_worker_pid()) + "/maps");
    const size_t line_begin = mappings.rfind('\n', mappings.find("neap-worker-state")) + 1;
    const uint64_t base = std::stoull(mappings.substr(line_begin), nullptr, 16);
    const uint64_t offset = regions[round % 3] + random() % 160;
    const uint64_t size = 1 + random() % (round % 2 == 0 ? 32 : 4000);
    const uint32_t byte = round % 5 == 0 ? 0 : random() % 256;
    SCOPED_TRACE(testing::Message() << size << " bytes of " << byte << " at offset " << offset);
    for (const TaskId task : {submit_script({{kOverwriteMemory, {}, size, base + offset, byte}}), submit_script({})}) {
      if (const std::string error = wait_for_result(task).error; !error.empty()) {
        EXPECT_THAT(error, HasSubstr("microthread 'first': corrupted its worker's memory"));
        ++corruption_count;
      }
    }
    executor->close_program(program);
    open_program();
  }
  EXPECT_GT(corruption_count, 0);
}

TEST_F(WorkerPoolTest, RunsATaskAgainAfterAnExternalKill) {
  start_pool();
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    const pid_t pid = get_worker_pid();
    ::kill(pid, SIGSTOP);
    const TaskId task = submit_script({{kEmitProcessId}});
    EXPECT_FALSE(loop.run_until([&] { return results.contains(task); }, 20ms));
    ::kill(pid, signal_number);
    ::kill(pid, SIGCONT);
    EXPECT_THAT(get_outputs(wait_for_result(task)), ElementsAre(testing::Ne(std::to_string(pid))));
  }
}

// The script receives what a worker does if the site's process group is signalled while the worker starts.
TEST_F(WorkerPoolTest, StartingWorkerOutlastsSignalsToTheSitesProcessGroup) {
  const std::filesystem::path script = testing::TempDir() + "neap-worker-" + std::to_string(::getpid());
  std::ofstream(script) << "#!/bin/sh\n[ $# = 1 ] || { kill -TERM $$; kill -STOP $$; }\nexec " WORKER_EXECUTABLE
                           " \"$@\"\n";
  std::filesystem::permissions(script, std::filesystem::perms::owner_all);
  start_pool({.worker_executable = script});
  EXPECT_EQ(run_script({}).error, "");
  std::filesystem::remove(script);
}

TEST_F(WorkerPoolTest, EndsAStoppedWorkerWhoseTaskIsCancelled) {
  start_pool();
  const pid_t pid = get_worker_pid();
  ::kill(pid, SIGSTOP);
  const TaskId task = submit_script({{kEmitProcessId}});
  EXPECT_FALSE(loop.run_until([&] { return results.contains(task); }, 20ms));
  executor->cancel_task(task);
  EXPECT_TRUE(loop.run_until([&] { return std::ranges::count(list_workers(), pid) == 0; }, 60s));
}

TEST_F(WorkerPoolTest, BoundsTheRetriesOfATask) {
  start_pool();
  const TaskId task = submit_script({kSpinForever});
  std::set<pid_t> killed_workers;
  wait_until([&] {
    for (const pid_t pid : list_workers()) {
      killed_workers.insert(pid);
      ::kill(pid, SIGKILL);
    }
    return results.contains(task);
  });
  EXPECT_EQ(killed_workers.size(), pool::kMaxRetryCount + 1);
  EXPECT_THAT(results[task].error, HasSubstr("was killed by SIGKILL"));
}

TEST_F(WorkerPoolTest, LimitsRunningTasksAcrossProgramsAndStopsThemOnClose) {
  start_pool({.worker_count = 2});
  const ProgramUid first_program = program;
  submit_script({kSpinForever});
  open_program();
  EXPECT_TRUE(executor->has_capacity());
  submit_script({kSpinForever});
  EXPECT_FALSE(executor->has_capacity());
  open_program();
  const TaskId waiting = submit_script({});
  EXPECT_FALSE(loop.run_until([&] { return !results.empty(); }, 100ms));
  EXPECT_EQ(list_workers().size(), 2);
  executor->close_program(first_program);
  EXPECT_EQ(wait_for_result(waiting).error, "");
  wait_until([] { return list_workers().size() == 2; });
  executor.reset();
  EXPECT_THAT(list_workers(), ElementsAre());
}

TEST_F(WorkerPoolTest, KeepsABoundedSetOfProcessesForManyPrograms) {
  start_pool({.max_idle_process_count = 3});
  std::vector<std::pair<ProgramUid, pid_t>> workers;
  std::set<pid_t> distinct_pids;
  std::vector<TaskId> suspended_tasks;
  for (int index = 0; index < 10; ++index) {
    open_program();
    distinct_pids.insert(workers.emplace_back(program, get_worker_pid()).second);
    suspended_tasks.push_back(submit_script({{kRead, {kItem}}}));
  }
  EXPECT_EQ(distinct_pids.size(), 10);
  wait_until([] { return list_workers().size() == 4; });
  for (const auto& [recent_program, pid] : std::span(workers).last(4)) {
    program = recent_program;
    EXPECT_EQ(get_worker_pid(), pid);
  }
  for (const TaskId task : suspended_tasks) {
    answer_request(task, "a");
    EXPECT_THAT(get_outputs(wait_for_result(task)), ElementsAre("a"));
  }
}

TEST_F(WorkerPoolTest, UnexpectedlyLongTaskDoesNotWithholdEarlierResults) {
  start_pool();
  EXPECT_EQ(run_batch(), 1);
  run_until_batches_are_deep();
  const TaskId task = submit_script({});
  submit_script({kSpinForever});
  EXPECT_EQ(wait_for_result(task).error, "");
}

TEST_F(WorkerPoolTest, RunTimeIsWithinTheElapsedTime) {
  start_pool();
  const TimePoint start_time = loop.get_time();
  const Duration run_time(run_script({{kSpin, {}, 0, 30'000'000}}).run_time_ns);
  EXPECT_GT(run_time, 3ms) << "no time-stamp counter runs at 10 GHz";
  EXPECT_LT(run_time, (loop.get_time() - start_time) * 1.1);
}

TEST_F(WorkerPoolTest, RefusesAMissingOrWrongWorkerExecutable) {
  for (const std::string path : {MODULE_DIRECTORY "/missing", "/bin/false"}) {
    EXPECT_THAT([&] { start_pool({.worker_executable = path}); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("cannot run the worker executable " + path)));
  }
}

TEST_F(WorkerPoolTest, WorkerDiesWithItsParent) {
  start_pool();
  pid_t pid = 0;
  std::thread([&] { pid = get_worker_pid(); }).join();
  siginfo_t info{};
  ASSERT_EQ(::waitid(P_PID, pid, &info, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(info.si_status, SIGKILL);
}

TEST_F(WorkerPoolTest, BrieflyRunTaskResumesElsewhereIfItsWorkerIsOccupied) {
  // With the default limit, a task that is preempted before its request would count as long.
  start_pool({.worker_count = 2, .max_replay_time_ns = UINT64_MAX});
  const TaskId task = submit_script({{kRead, {kItem}}});
  wait_until([&] { return requests.contains(task); });
  submit_script({kSpinForever});
  answer_request(task, "a");
  EXPECT_THAT(get_outputs(wait_for_result(task)), ElementsAre("a"));
}

TEST_F(WorkerPoolTest, BrieflyRunTaskResumesElsewhereWithTheDefaultReplayLimit) {
  start_pool({.worker_count = 2});
  // A task that is preempted before its request counts as long and stays, so the scenario may need repeating.
  for (int attempt = 0; attempt < 20 && results.empty(); ++attempt) {
    executor->close_program(program);
    open_program();
    const TaskId task = submit_script({{kRead, {kItem}}});
    wait_until([&] { return requests.contains(task); });
    submit_script({kSpinForever});
    answer_request(task, "a");
    std::ignore = loop.run_until([&] { return !results.empty(); }, 10s);
  }
  ASSERT_EQ(results.size(), 1);
  EXPECT_THAT(get_outputs(results.begin()->second), ElementsAre("a"));
}

TEST_F(WorkerPoolTest, MemoryThatEarlierTasksHaveLeakedFailsNoTask) {
  start_pool({.reports_site_faults = true, .memory_cap_bytes = 128U << 20U});
  std::set<std::string> pids;
  for (int index = 0; index < 24; ++index) {
    const TaskResult result = run_script({{kLeakMemory, {}, 8U << 20U}, {kSpin, {}, 0, 300'000'000}, {kEmitProcessId}});
    ASSERT_EQ(result.error, "");
    pids.insert(get_outputs(result).at(0));
  }
  EXPECT_GT(pids.size(), 1);
}

TEST_F(WorkerPoolTest, ScratchMemoryOfTheSizeOfAnItemStaysInTheWorker) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer replaces the allocator";
#endif
  constexpr size_t kScratchBytes = 48U << 20U;
  start_pool();
  const pid_t pid = std::stoi(get_outputs(run_script({{kUseMemory, {}, kScratchBytes}, {kEmitProcessId}})).at(0));
  EXPECT_GT(measure_process_memory(pid), kScratchBytes);
}

TEST_F(WorkerPoolTest, OffersBackTheTasksBehindAnUnexpectedlyLongOne) {
  start_pool();
  for (int index = 0; index < 100; ++index) {
    run_script({});
  }
  submit_script({kSpinForever});
  const TaskId stranded_task = submit_script({});
  std::vector<TaskId> recalled_tasks;
  on_recall = [&](TaskId task) {
    recalled_tasks.push_back(task);
    return true;
  };
  wait_until([&] { return !recalled_tasks.empty(); });
  EXPECT_THAT(recalled_tasks, ElementsAre(stranded_task));
  EXPECT_FALSE(executor->has_capacity());
}

TEST_F(WorkerPoolTest, RunsARecalledTaskThatTheListenerDeclines) {
  start_pool();
  for (int index = 0; index < 100; ++index) {
    run_script({});
  }
  size_t recall_count = 0;
  on_recall = [&](TaskId /*task*/) {
    ++recall_count;
    return false;
  };
  submit_script({{Operation::kSpin, {}, 0, 3'000'000'000}});
  EXPECT_THAT(get_outputs(run_script({{Operation::kRead, {kItem}}}, {make_snapshot({kItem}, "body")})),
              ElementsAre("body"));
  EXPECT_EQ(recall_count, 1);
}

TEST_F(WorkerPoolTest, RecallsNoTaskFromAWorkerThatKeepsAnswering) {
  start_pool();
  TimePoint result_time = loop.get_time();
  on_result = [&] { result_time = loop.get_time(); };
  on_recall = [&](TaskId /*task*/) {
    EXPECT_GE(loop.get_time() - result_time, Duration(kLongTaskNs));
    return false;
  };
  for (int count = 0; count < 300; ++count) {
    while (executor->has_capacity()) {
      submit_script({{kSpin, {}, 0, 3'000'000}});
    }
    wait_until([&] { return executor->has_capacity(); });
  }
}

TEST_F(WorkerPoolTest, WorkerStartsItsSuccessorWithoutTheSite) {
  start_pool();
  const ProgramUid first_program = program;
  const pid_t first_pid = get_worker_pid();
  run_until_batches_are_deep();
  const ProgramUid second_program = open_program();
  const pid_t second_pid = get_worker_pid();
  siginfo_t info{};
  ::kill(first_pid, SIGSTOP);
  ASSERT_EQ(::waitid(P_PID, first_pid, &info, WSTOPPED), 0);
  program = first_program;
  submit_script({});
  program = second_program;
  submit_script({{kExit, {}, 0, 7}});
  wait_until([this, count = capacity_change_count] { return capacity_change_count > count; });
  std::this_thread::sleep_for(30ms);
  info = {};
  ASSERT_EQ(::waitid(P_PID, second_pid, &info, WEXITED | WNOWAIT | WNOHANG), 0);
  EXPECT_EQ(info.si_pid, 0) << "the successor ran before its predecessor";
  ::kill(first_pid, SIGCONT);
  ASSERT_EQ(::waitid(P_PID, second_pid, &info, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(info.si_status, 7);
}

TEST_F(WorkerPoolTest, SuccessorRunsWhenItsPredecessorEndsOrACoreIsFree) {
  for (const bool closes_predecessor : {false, true}) {
    start_pool({.worker_count = 2});
    const ProgramUid unmeasured_program = program;
    submit_script({kSpinForever});
    const ProgramUid predecessor = open_program();
    run_script({});
    submit_script({kSpinForever});
    open_program();
    const TaskId task = submit_script({});
    EXPECT_FALSE(loop.run_until([&] { return !results.empty(); }, 30ms));
    executor->close_program(closes_predecessor ? predecessor : unmeasured_program);
    EXPECT_EQ(wait_for_result(task).error, "");
  }
}

TEST_F(WorkerPoolTest, OffersBackATaskBehindAnotherProgramsLongTask) {
  start_pool();
  run_until_batches_are_deep();
  submit_script({kSpinForever});
  open_program();
  const TaskId stranded_task = submit_script({});
  std::vector<TaskId> recalled_tasks;
  on_recall = [&](TaskId task) {
    recalled_tasks.push_back(task);
    return true;
  };
  wait_until([&] { return !recalled_tasks.empty(); });
  EXPECT_FALSE(loop.run_until([&] { return executor->has_capacity() || !results.empty(); }, 50ms));
  EXPECT_THAT(recalled_tasks, ElementsAre(stranded_task));
}

TEST_F(WorkerPoolTest, RecallsNoTaskFromBehindARecalledCommand) {
  start_pool();
  const pid_t pid = get_worker_pid();
  const auto make_second_task = [this] {
    Task task = make_task({});
    task.microthread = script::kSecond;
    return task;
  };
  for (int index = 0; index < 100; ++index) {
    run_script({});
    wait_for_result(submit_task(make_second_task()));
  }
  size_t recall_count = 0;
  on_recall = [&](TaskId /*task*/) {
    ++recall_count;
    return false;
  };
  const std::vector<std::byte> heap_body(32 * kRingBytes);
  Task large_task = make_second_task();
  large_task.items = {{{kItem}, true, Buffer::borrow_from(heap_body)}};
  const TaskId long_task = submit_script({{kSpin, {}, 0, 3'000'000'000}});
  const TaskId recalled_task = submit_task(std::move(large_task));
  wait_for_result(long_task);
  ::kill(pid, SIGSTOP);  // It has received only a part of the recalled command.
  EXPECT_FALSE(loop.run_until([&] { return recall_count > 1; }, 300ms));
  ::kill(pid, SIGCONT);
  EXPECT_EQ(wait_for_result(recalled_task).error, "");
}

TEST_F(WorkerPoolTest, OneShortTaskInterruptsALongOne) {
  start_pool();
  const auto submit_second_task = [this](const script::Step& step) {
    Task task = make_task({step});
    task.microthread = script::kSecond;
    return submit_task(std::move(task));
  };
  run_until_batches_are_deep();
  wait_for_result(submit_second_task({kSpin, {}, 0, 200'000'000}));
  const ProgramUid first_program = program;
  open_program();
  run_script({});
  program = first_program;
  EXPECT_EQ(executor->get_interrupting_microthreads(program), 0);
  submit_second_task(kSpinForever);
  wait_until([&] { return executor->get_interrupting_microthreads(program) != 0; });
  EXPECT_FALSE(executor->has_capacity());
  EXPECT_EQ(executor->get_interrupting_microthreads(program), get_microthread_bit(make_task({}).microthread));
  const TaskId short_task = submit_script({});
  submit_script({kSpinForever});
  EXPECT_EQ(wait_for_result(short_task).error, "");
  EXPECT_EQ(executor->get_interrupting_microthreads(program), 0);
}

TEST_F(WorkerPoolTest, ATaskStartsBesideLongBackfillButNotBesideAnotherTask) {
  start_pool();
  const auto submit_with_priority = [this](const script::Step& step, int priority) {
    open_program();
    Task task = make_task({step});
    task.priority = priority;
    return submit_task(std::move(task));
  };
  submit_with_priority(kSpinForever, kMaxBackfillPriority);
  EXPECT_FALSE(executor->has_capacity());
  EXPECT_EQ(wait_for_result(submit_with_priority({kEmitProcessId}, kMaxBackfillPriority + 1)).error, "");
  const TaskId second_task = submit_with_priority(kSpinForever, kMaxBackfillPriority + 1);
  wait_until([&] { return !executor->is_task_queued(second_task); });
  const TaskId third_task = submit_with_priority({kEmitProcessId}, UINT8_MAX);
  EXPECT_FALSE(loop.run_until([&] { return !executor->is_task_queued(third_task); }, 100ms));
}

TEST_F(WorkerPoolTest, HasNoCapacityWithoutWorkers) {
  start_pool({.worker_count = 0});
  EXPECT_FALSE(executor->has_capacity());
}

TEST_F(WorkerPoolTest, RetriesWhenAProcessCannotBeStarted) {
  const auto link = std::filesystem::temp_directory_path() / ("neap-worker-" + std::to_string(::getpid()));
  std::filesystem::create_symlink(WORKER_EXECUTABLE, link);
  start_pool({.worker_executable = link});
  std::filesystem::remove(link);
  const TaskId task = submit_script({});
  EXPECT_FALSE(loop.run_until([&] { return !results.empty(); }, 150ms));
  std::filesystem::create_symlink(WORKER_EXECUTABLE, link);
  EXPECT_EQ(wait_for_result(task).error, "");
  std::filesystem::remove(link);
}

TEST_F(WorkerPoolTest, RandomLoadWithCancellationsAndKillsGivesEachResultOnce) {
  start_pool({.worker_count = 3, .max_idle_process_count = 3});
  const std::array programs{program, open_program(), open_program()};
  std::mt19937 random(1);
  std::map<TaskId, std::vector<std::string>> expected_outputs;
  for (int submitted_count = 0; submitted_count < 1500 || !expected_outputs.empty();) {
    for (; submitted_count < 1500 && expected_outputs.size() < 60; ++submitted_count) {
      program = programs[random() % programs.size()];
      expected_outputs.try_emplace(submit_script(Script(random() % 4, {kRead, {kNamedItem}})));
      if (submitted_count % 350 == 349) {
        std::ranges::for_each(list_workers(), [](pid_t pid) { ::kill(pid, SIGKILL); });
      }
    }
    wait_until([&] { return !results.empty() || !requests.empty(); });
    for (const auto& [task, result] : std::exchange(results, {})) {
      ASSERT_TRUE(get_outputs(result) == expected_outputs.at(task));
      expected_outputs.erase(task);
    }
    if (!expected_outputs.empty() && random() % 4 == 0) {
      const TaskId task = std::next(expected_outputs.begin(), random() % expected_outputs.size())->first;
      executor->cancel_task(task);
      expected_outputs.erase(task);
      requests.erase(task);
    }
    while (!requests.empty()) {
      const TaskId task = requests.begin()->first;
      answer_request(task, expected_outputs.at(task).emplace_back(random() % 40'000, static_cast<char>(random())));
    }
  }
}

}  // namespace
}  // namespace neap
