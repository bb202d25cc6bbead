#include "tool/submission_queue.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

namespace flood {
namespace {

TEST(SubmissionQueueTest, LargeForecastsUploadInTurnByDecreasingSize) {
  const std::vector<size_t> cell_counts = {50'000'000, 80'000'000, 60'000'000, 90'000'000, 70'000'000};
  SubmissionQueue queue(cell_counts, 64);
  std::vector<size_t> uploaded_indexes;
  std::vector<std::jthread> threads(cell_counts.size());
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index] {
      queue.wait_to_upload(index);
      uploaded_indexes.push_back(index);
      queue.remove_forecast(index);
    });
  }
  threads.clear();
  EXPECT_THAT(uploaded_indexes, testing::ElementsAre(3, 1, 4, 2, 0));
}

TEST(SubmissionQueueTest, SmallForecastsOverlapTheLargestWhileTheNextLoads) {
  SubmissionQueue queue({20'000'000, 1000, 50'000'000, 2000}, 1);
  std::atomic<bool> has_uploaded = false;
  std::jthread second_largest([&] {
    queue.wait_to_upload(0);
    has_uploaded = true;
  });
  for (const size_t index : {2, 3, 1}) {
    queue.wait_to_upload(index);
  }
  queue.remove_forecast(1);
  queue.remove_forecast(3);
  queue.wait_to_load(0);
  EXPECT_FALSE(has_uploaded);
  queue.remove_forecast(2);
  second_largest.join();
  EXPECT_TRUE(has_uploaded);
}

TEST(SubmissionQueueTest, OnlyTheMemoryOfUploadedForecastsDelaysTheNext) {
  SubmissionQueue queue({200'000'000, 100'000'000, 50'000'000}, 1);
  queue.finish_upload(0);
  queue.wait_to_load(1);
  queue.wait_to_upload(1);
  queue.finish_upload(1);
  auto load = std::async(std::launch::async, [&] { queue.wait_to_load(2); });
  EXPECT_EQ(load.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  queue.remove_forecast(0);
  load.get();
}

}  // namespace
}  // namespace flood
