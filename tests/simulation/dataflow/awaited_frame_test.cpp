#include <gtest/gtest.h>

#include "execution/frames/ready_queue.h"

namespace neap {
namespace {

TEST(ReadyQueue, OnlyKeyedFramesAndJoinsOfTheGivenMicrothreadsInterrupt) {
  Frame tile{.header = {.spec = {.microthread = 1}, .kind = FrameKind::kKeyed}, .depth = 1};
  Frame coordinator{.header = {.spec = {.microthread = 2}, .kind = FrameKind::kKeyed}, .depth = 2};
  Frame spawned{.header = {.spec = {.microthread = 2}}};
  Frame join = spawned;
  join.slots.resize(1);
  ReadyQueue queue;
  for (Frame* frame : {&tile, &coordinator, &spawned, &join}) {
    queue.push_frame(*frame);
  }
  EXPECT_EQ(queue.take_awaited_frame(get_microthread_bit(2)), &coordinator);
  EXPECT_EQ(queue.take_awaited_frame(get_microthread_bit(2)), &join);
  EXPECT_EQ(queue.take_awaited_frame(get_microthread_bit(2)), nullptr);
  EXPECT_EQ(&queue.pop_frame(), &tile);
  EXPECT_EQ(&queue.pop_frame(), &spawned);
  EXPECT_TRUE(queue.empty());
}

}  // namespace
}  // namespace neap
