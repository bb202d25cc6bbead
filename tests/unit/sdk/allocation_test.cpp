#include <gtest/gtest.h>

#include <cstdlib>

#include "mock_host.h"

namespace {
size_t allocation_count = 0;
size_t frame_count = 0;
}  // namespace

// Modules resolve operator new to this definition.
[[gnu::noinline]] void* operator new(size_t size) {
  ++allocation_count;
  return std::malloc(size);
}
[[gnu::noinline]] void operator delete(void* pointer) noexcept { std::free(pointer); }
[[gnu::noinline]] void operator delete(void* pointer, size_t /*size*/) noexcept { std::free(pointer); }

namespace neap::test {
namespace {

TEST(SdkAllocation, SmallFramesUseNoHeapMemory) {
  const abi::Module& module = load_module("fibonacci", get_cpu_level());
  MockHost recorder;
  recorder.run_program(module, {"2"});

  const abi::Host host{
      .create_frame = [](abi::Task*, const abi::FrameSpec*, abi::SlotId*) { return ++frame_count > 0; },
      .send_token = [](abi::Task*, const abi::SlotId*, abi::Bytes) { return true; },
  };
  const auto count_allocations = [&](const MockFrame& frame) {
    const abi::Invocation invocation{&host, nullptr, {frame.arguments.data(), frame.arguments.size()}};
    allocation_count = frame_count = 0;
    module.run_microthread(frame.microthread, &invocation);
    return allocation_count;
  };
  EXPECT_GT(count_allocations(recorder.frames.at(0)), 0U) << "the counter must see neap_main's list of arguments";
  EXPECT_EQ(count_allocations(recorder.frames.back()), 0U) << "a leaf, which sends a token";
  EXPECT_EQ(count_allocations(recorder.frames.at(2)), 0U) << "the root, which creates frames";
  EXPECT_EQ(frame_count, 3U);
}

}  // namespace
}  // namespace neap::test
