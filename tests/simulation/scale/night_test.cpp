// A night of forecasts with Zipf sizes, on a pool that grows, loses sites to crashes and then halves.
#include <random>

#include "forecast_executor.h"
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 250ms;
constexpr int kSamplesPerRow = 40;
constexpr int kMaxSampleCount = 4000;
constexpr double kLinkMbit = 480;
constexpr double kMaxSlowdown = 1.7;

struct NightSize {
  int forecast_count = 60;
  int member_count = 8;
  double largest_tile_count = 90;
  int round_count = 1900;
  double task_time_factor = 1.75;
  size_t initial_site_count = 20;
  int joiner_count = 400;
  Duration join_duration = 90s;
  Duration leave_start = 130s;
  Duration leave_duration = 90s;
  Duration crash_interval = 30s;
};

/// Core-seconds.
struct NightTotals {
  double online_s = 0;
  double empty_s = 0;    ///< Idle, with no frame.
  double waiting_s = 0;  ///< Idle, with frames that wait for tokens.

  double get_busy_fraction() const { return 1 - (empty_s + waiting_s) / online_s; }
};

class Night {
 public:
  Night(const NightSize& size, uint64_t seed) : size_(size), fixture_(make_options(seed)), churn_generator_(seed) {
    for (int rank = 1; rank <= size.forecast_count; ++rank) {
      const double tile_count = size.largest_tile_count / rank;
      const double row_count = std::floor(std::sqrt(tile_count));
      programs_.push_back(fixture_.submit_module(
          "storm_ensemble",
          {std::to_string(size.member_count), std::to_string(std::lround(tile_count / row_count - 0.3)),
           std::to_string(std::lround(row_count)), std::to_string(size.round_count),
           std::to_string(seed * 100 + rank)}));
    }
  }

  /// Runs the night to its end, and prints a row for every 10 s.
  double measure_busy_fraction() {
    NightTotals totals;
    NightTotals row;
    for (int sample = 1; fixture_.sum_counter(&EngineCounters::frame_count) > 0 && sample < kMaxSampleCount; ++sample) {
      apply_churn(sample);
      fixture_.simulator.run_for(kSampleInterval);
      add_sample(totals);
      add_sample(row);
      if (sample % kSamplesPerRow == 0) {
        print_row(sample * kSampleInterval, std::exchange(row, {}));
      }
    }
    for (const ProgramUid& program : programs_) {
      EXPECT_EQ(fixture_.wait_for_output(program), "");
    }
    for (const std::string_view point : {"anchor.placed", "transfer.sent", "directory.bypassed"}) {
      EXPECT_GT(fixture_.simulator.get_fault_point_count(point), 0) << point;
    }
    ScaleFixture::record_figure("online_core_s", totals.online_s);
    return ScaleFixture::record_figure("busy_fraction", totals.get_busy_fraction());
  }

  /// Submits a further forecast of 8 members and 81 tiles to the busy pool, and returns the time until it has ended.
  Duration measure_late_forecast() {
    fixture_.simulator.run_for(3s);
    const TimePoint start_time = fixture_.simulator.get_time();
    EXPECT_EQ(fixture_.wait_for_output(fixture_.submit_module("storm_ensemble", {"8", "9", "9", "30", "1"})), "");
    const Duration duration = fixture_.simulator.get_time() - start_time;
    ScaleFixture::record_figure("duration_s", std::chrono::duration<double>(duration).count());
    EXPECT_GT(fixture_.simulator.get_fault_point_count("plan.accepted"), 0);
    return duration;
  }

  /// Submits a forecast of one tile beside the first one, and returns its end time divided by that of the first.
  double measure_relative_end(int round_count) {
    const ProgramUid small =
        fixture_.submit_module("storm_ensemble", {"1", "1", "1", std::to_string(round_count), "1"});
    const auto get_duration_ms = [this](const ProgramUid& program) {
      EXPECT_EQ(fixture_.wait_for_output(program), "");
      const ProgramInfo info = get_program(fixture_.client, program);
      return static_cast<double>(info.end_unix_ms - info.submit_unix_ms);
    };
    return ScaleFixture::record_figure("relative_end", get_duration_ms(small) / get_duration_ms(programs_.front()));
  }

 private:
  SimulatedClusterOptions make_options(uint64_t seed) {
    SimulatedClusterOptions options{.seed = seed, .site_count = size_.initial_site_count, .executor = {}};
    options.host.link_mbit = kLinkMbit;
    options.wrap_executor = [this](Executor& executor, EventLoop& loop) {
      const double exponent = static_cast<double>(executor_count_++ * 3 % 7) / 6 - 0.5;
      return std::make_unique<ForecastExecutor>(executor, loop, bodies_,
                                                size_.task_time_factor * std::pow(kMaxSlowdown, exponent));
    };
    return options;
  }

  size_t choose_staying_site() {
    for (;;) {
      const size_t index = churn_generator_() % fixture_.cluster.get_site_count();
      if (stopped_indexes_.insert(index).second) {
        return index;
      }
    }
  }

  void apply_churn(int sample) {
    const Duration time = sample * kSampleInterval;
    for (; join_count_ < size_.joiner_count * std::min(time, size_.join_duration) / size_.join_duration;
         ++join_count_) {
      fixture_.cluster.add_site();
    }
    const Duration leave_time = std::min(time - size_.leave_start, size_.leave_duration);
    for (; leave_count_ < size_.joiner_count / 2 * leave_time / size_.leave_duration; ++leave_count_) {
      fixture_.cluster.stop_site(choose_staying_site());
    }
    if (time % size_.crash_interval == Duration()) {
      fixture_.cluster.kill_site(choose_staying_site());
    }
  }

  void add_sample(NightTotals& totals) {
    const double interval_s = std::chrono::duration<double>(kSampleInterval).count();
    const std::vector<uint64_t> frame_counts = fixture_.read_counter(&EngineCounters::frame_count);
    const std::vector<uint64_t> task_counts = fixture_.read_counter(&EngineCounters::running_task_count);
    for (size_t index = 0; index < frame_counts.size(); ++index) {
      totals.online_s += interval_s;
      (frame_counts[index] == 0 ? totals.empty_s : totals.waiting_s) += task_counts[index] == 0 ? interval_s : 0;
    }
  }

  void print_row(Duration time, const NightTotals& row) {
    uint64_t sent_byte_count = 0;
    for (size_t index = 0; index < fixture_.cluster.get_site_count(); ++index) {
      sent_byte_count += fixture_.cluster.get_host(index).get_traffic().sent_byte_count;
    }
    const auto site_count = static_cast<double>(fixture_.read_counter(&EngineCounters::frame_count).size());
    fmt::print(
        "{:4} s: {:3} sites, busy {:.3f}, empty {:.3f}, waiting {:.3f}; a site has {:.1f} programs, "
        "has received {:.0f} tiles and sends {:.1f} MB/s\n",
        time / 1s, site_count, row.get_busy_fraction(), row.empty_s / row.online_s, row.waiting_s / row.online_s,
        fixture_.sum_counter(&EngineCounters::program_count) / site_count,
        fixture_.sum_counter(&EngineCounters::migrated_item_count) / site_count,
        static_cast<double>(sent_byte_count - std::exchange(sent_byte_count_, sent_byte_count)) / 1e6 / row.online_s);
  }

  NightSize size_;
  ForecastBodies bodies_{10'000'000, 30'000};
  int executor_count_ = 1;
  ScaleFixture fixture_;
  std::mt19937_64 churn_generator_;  ///< Separate, so that a change of the scheduler does not change who leaves.
  std::vector<ProgramUid> programs_;
  std::set<size_t> stopped_indexes_;
  int join_count_ = 0;
  int leave_count_ = 0;
  uint64_t sent_byte_count_ = 0;
};

TEST(Night, SitesStayBusy) {
  Night night({.forecast_count = 20,
               .member_count = 1,
               .largest_tile_count = 30,
               .round_count = 1200,
               .task_time_factor = 1,
               .initial_site_count = 4,
               .joiner_count = 14,
               .join_duration = 20s,
               .leave_start = 30s,
               .leave_duration = 25s,
               .crash_interval = 60s},
              1);
  EXPECT_GT(night.measure_busy_fraction(), 0.75);
}

TEST(Night, ALargeForecastSpreadsOverABusyPool) {
  Night night({.forecast_count = 1,
               .member_count = 48,
               .largest_tile_count = 1,
               .round_count = 100'000,
               .task_time_factor = 1,
               .initial_site_count = 24},
              1);
  EXPECT_LT(night.measure_late_forecast(), 42s);
}

TEST(Night, ASmallForecastYieldsToALargeOneUnlessItHasFarFewerRounds) {
  const NightSize size{
      .forecast_count = 1, .member_count = 4, .largest_tile_count = 4, .round_count = 400, .initial_site_count = 2};
  // With equal rounds, these would end at about three quarters and an eighth of the large one's time.
  EXPECT_GT(Night(size, 1).measure_relative_end(300), 0.95);
  EXPECT_LT(Night(size, 1).measure_relative_end(50), 0.25);
}

/// Takes a few minutes.
TEST(Night, DISABLED_AnEighthOfTheFullNight) {
  Night night({.member_count = 1, .initial_site_count = 3, .joiner_count = 50, .crash_interval = 240s}, 1);
  EXPECT_GT(night.measure_busy_fraction(), 0.92);
}

}  // namespace
}  // namespace neap
