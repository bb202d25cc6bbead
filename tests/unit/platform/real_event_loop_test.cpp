#include <sys/eventfd.h>

#include <csignal>
#include <thread>

#include "base/system_call.h"
#include "test_environment.h"

namespace neap {
namespace {

TEST(RealEventLoopTest, RunsCallbacksPostedByAnotherThread) {
  RealEventLoop loop;
  int count = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < 1000; ++index) {
      loop.post_callback([&, index] { EXPECT_EQ(count++, index); });
    }
    loop.post_callback([&] { loop.stop_loop(); });
  });
  loop.run_loop();
  EXPECT_EQ(count, 1000);
}

TEST(RealEventLoopTest, DescriptorWatchIsLevelTriggeredAndMayEndInItsHandler) {
  RealEventLoop loop;
  const int descriptor = ::eventfd(1, EFD_CLOEXEC);
  int count = 0;
  RealEventLoop::Watch watch = loop.watch_descriptor(descriptor, [&] {
    if (++count == 3) {
      watch.reset();
    }
  });
  ASSERT_TRUE(loop.run_until([&] { return count == 3; }, kTestTimeout));
  EXPECT_FALSE(loop.run_until([&] { return count > 3; }, std::chrono::milliseconds(20)));
  EXPECT_EQ(::close(descriptor), 0);
}

TEST(RealEventLoopTest, NewDescriptorWatchGetsNoEventOfARemovedOne) {
  RealEventLoop loop;
  const FileDescriptor unreadable(::eventfd(0, EFD_CLOEXEC), "eventfd");
  std::array<FileDescriptor, 2> readable;
  std::vector<RealEventLoop::Watch> watches;
  int replacement_count = 0;
  // The first handler removes both watches while the other's event is queued.
  const auto replace_watches = [&] {
    watches.clear();
    watches.push_back(loop.watch_descriptor(unreadable.get_number(), [] { FAIL() << "the descriptor is unreadable"; }));
    ++replacement_count;
  };
  for (FileDescriptor& descriptor : readable) {
    descriptor = FileDescriptor(::eventfd(1, EFD_CLOEXEC), "eventfd");
    watches.push_back(loop.watch_descriptor(descriptor.get_number(), replace_watches));
  }
  ASSERT_TRUE(loop.run_until([&] { return replacement_count == 1; }, kTestTimeout));
  bool is_queue_drained = false;
  loop.post_callback([&] { is_queue_drained = true; });
  ASSERT_TRUE(loop.run_until([&] { return is_queue_drained; }, kTestTimeout));
}

TEST(RealEventLoopTest, ReportsEachSignal) {
  RealEventLoop loop;
  int received = 0;
  const auto watch = loop.watch_signals({SIGUSR1, SIGUSR2}, [&](int signal_number) { received = signal_number; });
  for (const int signal_number : {SIGUSR1, SIGUSR2}) {
    ASSERT_EQ(std::raise(signal_number), 0);
    EXPECT_TRUE(loop.run_until([&] { return received == signal_number; }, kTestTimeout));
  }
}

}  // namespace
}  // namespace neap
