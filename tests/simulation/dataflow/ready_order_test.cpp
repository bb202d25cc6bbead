#include <gtest/gtest.h>

#include "execution/frames/ready_queue.h"

namespace neap {
namespace {

constexpr uint32_t kLeaf = 1;
constexpr uint32_t kSplit = 2;
constexpr uint32_t kCreateTile = 3;

/// A queue that has seen a tree of `kSplit` tasks with long `kLeaf` tasks.
ReadyQueue make_tree_queue() {
  ReadyQueue queue;
  TaskResult leaf;
  leaf.run_time_ns = 10'000'000;
  TaskResult split;
  split.frames.resize(2);
  split.frames[0].spec.microthread = split.frames[1].spec.microthread = kLeaf;
  queue.record_task(kLeaf, leaf);
  queue.record_task(kSplit, split);
  return queue;
}

Frame make_frame(uint32_t microthread, uint64_t depth) {
  return {.header = {.spec = {.microthread = microthread}}, .depth = depth};
}

TEST(ReadyQueue, AFrameThatMayCreateATileOvertakesATreeOfLongLeaves) {
  Frame creator = make_frame(kCreateTile, 1);
  Frame split = make_frame(kSplit, 2);
  Frame leaf = make_frame(kLeaf, 3);
  ReadyQueue queue = make_tree_queue();
  for (Frame* frame : {&creator, &split, &leaf}) {
    queue.push_frame(*frame);
  }
  EXPECT_EQ(&queue.pop_frame(), &creator);
}

TEST(ReadyQueue, AThiefGetsTheShallowestSubtreeAboveOlderLeaves) {
  Frame leaf = make_frame(kLeaf, 9);
  Frame small_split = make_frame(kSplit, 8);
  Frame large_split = make_frame(kSplit, 2);
  ReadyQueue queue = make_tree_queue();
  for (Frame* frame : {&leaf, &small_split, &large_split}) {
    queue.push_frame(*frame);
  }
  EXPECT_EQ(queue.take_continuation_share(), std::vector{&large_split});
}

}  // namespace
}  // namespace neap
