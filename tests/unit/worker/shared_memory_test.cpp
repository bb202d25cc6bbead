#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <random>
#include <thread>

#include "base/codec.h"
#include "worker/effect_checks.h"
#include "worker/ring/worker_protocol.h"

namespace neap {
namespace {

constexpr size_t kArenaBytes = 16U << 20U;

class SharedMemoryTest : public testing::Test {
 public:
  Buffer allocate_filled(size_t size, int value) {
    Buffer buffer = arena.allocate_buffer(size).value();
    std::memset(buffer.get_mutable_data(), value, size);
    return buffer;
  }

  size_t get_resident_bytes() const {
    struct stat status {};
    ::fstat(arena.get_file().get_number(), &status);
    return status.st_blocks * 512;
  }

  /// Returns a channel that receives its own messages.
  RingChannel make_loopback_channel(SharedRing& ring) {
    return {ring, ring, arena, {.arena = peer_mapping.get_bytes(), .max_message_bytes = kArenaBytes}};
  }

  SharedArena arena{create_memory_file("test-arena", kArenaBytes), kArenaBytes};
  MemoryMapping peer_mapping{kArenaBytes, PROT_READ, MAP_SHARED, arena.get_file().reopen_read_only().get_number()};
};

TEST_F(SharedMemoryTest, PeerSeesABufferAndCannotMakeItWritable) {
  const Buffer first = allocate_filled(20'000, 1);
  const Buffer second = allocate_filled(20'000, 2);
  EXPECT_EQ(peer_mapping.get_bytes()[arena.find_offset(second.get_slice(7, 1)).value()], std::byte{2});
  EXPECT_FALSE(arena.find_offset(Buffer::copy_from("heap")));
  EXPECT_FALSE(arena.find_offset(Buffer()));
  EXPECT_FALSE(arena.allocate_buffer(kArenaBytes));
  EXPECT_EQ(::mprotect(peer_mapping.get_bytes().data(), 4096, PROT_WRITE), -1);
  EXPECT_EQ(::madvise(peer_mapping.get_bytes().data(), 4096, MADV_REMOVE), -1);
}

TEST_F(SharedMemoryTest, ArenaReusesFreedBlocksAndReleasesUnusedOnes) {
  constexpr size_t kBlockBytes = 2U << 20U;
  const Buffer live = allocate_filled(kBlockBytes, 1);
  const auto offset = arena.find_offset(allocate_filled(kBlockBytes, 2));
  arena.release_unused_memory();
  EXPECT_EQ(arena.find_offset(allocate_filled(kBlockBytes - 100, 3)), offset);
  arena.release_unused_memory();
  EXPECT_EQ(get_resident_bytes(), 2 * kBlockBytes);
  arena.release_unused_memory();
  EXPECT_EQ(get_resident_bytes(), kBlockBytes);
  EXPECT_EQ(arena.get_retained_bytes(), 0);
  EXPECT_EQ(arena.find_offset(allocate_filled(kBlockBytes, 4)), offset);
  EXPECT_EQ(std::ranges::count(live.as_span(), std::byte{1}), kBlockBytes);
}

TEST_F(SharedMemoryTest, FreedPagesServeBlocksOfAnySize) {
  std::mt19937 generator(1);
  std::vector<Buffer> buffers(40);
  for (int count = 0; count < 1000; ++count) {
    const auto index = static_cast<int>(generator() % buffers.size());
    ASSERT_EQ(std::ranges::count(buffers[index].as_span(), static_cast<std::byte>(index)), buffers[index].size());
    buffers[index] = allocate_filled(1 + generator() % 200'000, index);
  }
  buffers.clear();
  const size_t resident_bytes = get_resident_bytes();
  EXPECT_EQ(arena.get_retained_bytes(), resident_bytes);
  allocate_filled(resident_bytes, 1);
  EXPECT_EQ(get_resident_bytes(), resident_bytes);
  arena.limit_retained_memory(10'000);
  EXPECT_EQ(get_resident_bytes(), 8192);
  arena.limit_retained_memory(0);
  EXPECT_TRUE(arena.allocate_buffer(kArenaBytes));
}

TEST_F(SharedMemoryTest, RingQueuesLargeAttachmentsInOrderWithoutCopies) {
  const auto ring = std::make_unique<SharedRing>();
  RingChannel channel = make_loopback_channel(*ring);
  std::mt19937 generator(1);
  Message expected{Buffer::copy_from("header"), {}};
  for (const size_t size : {size_t{5000}, size_t{3}, kRingBytes + 1}) {
    const auto bytes = std::make_shared<std::vector<std::byte>>(size);
    std::ranges::generate(*bytes, [&generator] { return static_cast<std::byte>(generator()); });
    expected.attachments.emplace_back(std::shared_ptr<std::byte>(bytes, bytes->data()), size);
  }
  const auto get_heap_bytes = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const size_t initial_bytes = get_heap_bytes();
  constexpr int kMessageCount = 100;
  for (int count = 0; count < kMessageCount; ++count) {
    channel.queue_message(expected);
  }
  EXPECT_LT(get_heap_bytes(), initial_bytes + kRingBytes);
  int received_count = 0;
  while (channel.flush_messages()) {
    for (; const Message* message = channel.receive_message(); ++received_count) {
      EXPECT_TRUE(*message == expected);
    }
  }
  EXPECT_EQ(received_count, kMessageCount);
}

TEST_F(SharedMemoryTest, ThreadsNeverShareABlock) {
  std::vector<std::jthread> threads;
  for (int value = 1; value <= 4; ++value) {
    threads.emplace_back([this, value] {
      for (size_t round = 0; round < 1000; ++round) {
        const Buffer buffer = allocate_filled(kMinArenaBufferBytes + 10 * round, value);
        arena.release_unused_memory();
        ASSERT_EQ(std::ranges::count(buffer.as_span(), static_cast<std::byte>(value)), buffer.size());
      }
    });
  }
}

TEST_F(SharedMemoryTest, ChannelKeepsAnArenaBufferUntilItIsReceived) {
  const auto ring = std::make_unique<SharedRing>();
  RingChannel channel = make_loopback_channel(*ring);
  channel.queue_message({Buffer::copy_from("header"), {allocate_filled(32'768, 'a')}});
  channel.flush_messages();
  EXPECT_EQ(arena.get_retained_bytes(), 0);
  const Buffer received = channel.receive_message()->attachments.at(0);
  EXPECT_EQ(channel.receive_message(), nullptr);
  EXPECT_EQ(arena.get_retained_bytes(), 32'768);
  allocate_filled(32'768, 'b');
  EXPECT_EQ(received.as_string_view(), std::string(32'768, 'a'));
}

TEST_F(SharedMemoryTest, MutatedReportsAreRefusedOrValid) {
  const ItemId item{1, 1};
  const FrameSpec spec{0, 2, Buffer::copy_from("arguments"), {{item}}};
  const Message report = encode(RunOutcome(TaskResult{.frames = {{.spec = spec}},
                                                      .keyed_tokens = {{.anchor = item, .spec = spec}},
                                                      .writes = {{.item = item, .body = allocate_filled(20'000, 1)}},
                                                      .outputs = {{"key", Buffer::copy_from("value")}}}));
  const auto ring = std::make_unique<SharedRing>();
  std::mt19937 random(1);
  std::map<std::string, int> counts;
  for (int round = 0; round < 50'000; ++round) {
    ring->write_position = ring->read_position = ring->received_message_count = 0;
    RingChannel channel = make_loopback_channel(*ring);
    channel.queue_message(report);
    channel.flush_messages();
    const size_t used_bytes = offsetof(SharedRing, bytes) + ring->write_position;
    for (int index = 0; index <= round % 4; ++index) {
      reinterpret_cast<std::byte*>(ring.get())[random() % used_bytes] = static_cast<std::byte>(random());
    }
    try {
      if (const Message* message = channel.receive_message()) {
        check_task_result(std::get<TaskResult>(decode<RunOutcome>(*message)), 1);
        ++counts["valid"];
      }
    } catch (const DecodeError&) {
      ++counts["malformed"];
    } catch (const TaskError&) {
      ++counts["illegal"];
    }
  }
  EXPECT_EQ(counts.size(), 3);
}

}  // namespace
}  // namespace neap
