// All desktops leave, and five servers keep the items of a waiting program.
#include "parameters/churn.h"
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kServerCount = 5;

struct DrainShape {
  size_t desktop_count = 0;
  size_t state_mib = 0;
  double link_mbit = 1000;
  Duration duration{};
  bool is_announced = true;
};

class FullDrain : public ScaleFixture {
 public:
  explicit FullDrain(const DrainShape& shape)
      : ScaleFixture({.site_count = kServerCount + shape.desktop_count,
                      .executor = {.min_task_duration = 20ms, .max_task_duration = 20ms},
                      .configure_site = [](size_t index,
                                           MembershipOptions& site) { site.is_always_on = index < kServerCount; }}),
        shape_(shape),
        program_(submit_module("memory_load", {"hold", std::to_string(4 * shape.state_mib), "262144"})) {
    simulator.run_for(90s);
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      cluster.get_host(index).set_options({.link_mbit = shape.link_mbit});
    }
    parameters::evacuation_link_share *= shape.link_mbit / 1000;
  }
  FullDrain(const FullDrain&) = delete;
  FullDrain& operator=(const FullDrain&) = delete;
  ~FullDrain() { parameters::evacuation_link_share = initial_link_share_; }

  /// The first desktop leaves after `delay`. Their ids, and so their partners, are unrelated to this order.
  void run_drain(Duration delay) {
    const uint64_t start_bytes = count_sent_bytes();
    std::vector<size_t> order(shape_.desktop_count);
    std::iota(order.begin(), order.end(), kServerCount);
    std::ranges::sort(order, {}, [this](size_t index) { return cluster.get_site(index).get_report().process.site; });
    for (size_t rank = 0; rank < order.size(); ++rank) {
      schedule_leave(order[rank], delay + shape_.duration * static_cast<int64_t>(rank) / std::ssize(order));
    }
    simulator.run_for(delay + shape_.duration + 10min * !shape_.is_announced + 1min);
    EXPECT_EQ(exit_count_, shape_.desktop_count);
    sent_state_count = record_figure("sent_state_count", static_cast<double>(count_sent_bytes() - start_bytes) /
                                                             static_cast<double>(shape_.state_mib << 20U));
    record_figure("longest_leave_s", std::chrono::duration<double>(longest_leave).count());
  }

  void expect_undisturbed_result() {
    client.put_item("resume", "");
    const uint64_t item_count = 4 * shape_.state_mib;
    constexpr uint64_t kWordCount = 262144 / sizeof(uint64_t);
    EXPECT_EQ(wait_for_output(program_),
              fmt::format("{}\n", item_count * kWordCount * (item_count + kWordCount - 2) / 2));
    EXPECT_EQ(get_program(client, program_).rollback_count, 0);
  }

  double sent_state_count = 0;
  Duration longest_leave{};

 private:
  void schedule_leave(size_t index, Duration delay) {
    if (shape_.is_announced) {
      cluster.get_site(index).set_leave_time(simulator.get_unix_time_ms() + delay / 1ms);
    }
    simulator.schedule_timer(delay, [this, index] {
      cluster.stop_site(index);
      await_exit(index, simulator.get_time());
    });
  }

  void await_exit(size_t index, TimePoint leave_time) {
    if (cluster.is_running(index)) {
      simulator.schedule_timer(50ms, [this, index, leave_time] { await_exit(index, leave_time); });
    } else {
      ++exit_count_;
      longest_leave = std::max(longest_leave, simulator.get_time() - leave_time);
    }
  }

  uint64_t count_sent_bytes() {
    uint64_t byte_count = 0;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      byte_count += cluster.get_host(index).get_traffic().sent_byte_count;
    }
    return byte_count;
  }

  DrainShape shape_;
  ProgramUid program_;
  double initial_link_share_ = parameters::evacuation_link_share;
  size_t exit_count_ = 0;
};

void check_announced_drain(const DrainShape& shape, Duration delay) {
  FullDrain drain(shape);
  drain.run_drain(delay);
  EXPECT_LT(drain.sent_state_count, 4);
  EXPECT_LT(drain.longest_leave, 3s);
  drain.expect_undisturbed_result();
}

TEST(FullDrain, AnnouncedLeavesFindTheStateMovedOnce) { check_announced_drain({40, 640, 100, 30s}, 80s); }

TEST(FullDrain, AllDesktopsMayHaveOneLeaveTime) { check_announced_drain({40, 640, 100, 0s}, 100s); }

TEST(FullDrain, AnEvidentDrainSendsTheStateToTheServers) {
  FullDrain drain({40, 640, 1000, 30s, false});
  drain.run_drain(1s);
  EXPECT_LT(drain.sent_state_count, 6);
  drain.expect_undisturbed_result();
}

// 40 GB on links of 1 Gbit/s, scaled down by ten. It takes several minutes and 6 GB.
TEST(FullDrain, DISABLED_AllOf420DesktopsLeaveInFiveMinutes) { check_announced_drain({420, 3815, 100, 5min}, 6min); }

}  // namespace
}  // namespace neap
