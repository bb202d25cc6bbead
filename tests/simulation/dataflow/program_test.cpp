#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::Gt;
using testing::HasSubstr;

TEST(Program, ForkJoinSpreadsToAllSitesAndCountsEachTaskOnce) {
  DataflowFixture fixture({.site_count = 12});
  const ProgramUid program = fixture.submit_module("fibonacci", {"17"});
  EXPECT_EQ(fixture.wait_for_output(program), "1597\n");
  // 5,167 calls, 2,583 additions, the entry and the print.
  EXPECT_EQ(get_program(fixture.client, program).task_count, 7752);
  EXPECT_THAT(fixture.read_counter(&EngineCounters::committed_frame_count), Each(Gt(200)));
  fixture.expect_no_program_state();
}

TEST(Program, StencilTilesMigrateWithoutChangingTheOutput) {
  const std::vector<std::string> arguments{"96", "100", "40"};
  DataflowFixture small({.site_count = 2});
  DataflowFixture large({.site_count = 6, .executor = {.min_task_duration = 2ms, .max_task_duration = 3ms}});
  const std::string expected = small.wait_for_output(small.submit_module("stencil", arguments));
  EXPECT_THAT(expected, HasSubstr("tile 95: "));
  EXPECT_EQ(large.wait_for_output(large.submit_module("stencil", arguments)), expected);
  EXPECT_THAT(large.read_counter(&EngineCounters::committed_frame_count), Each(Gt(200)));
  EXPECT_THAT(large.read_counter(&EngineCounters::migrated_item_count), Contains(Gt(0)));
}

TEST(Program, InvalidProgramsFailWithTheCause) {
  DataflowFixture fixture({.site_count = 4});
  const auto run_program = [&](const std::string& fault) {
    return fixture.wait_for_output(fixture.submit_module("invalid_programs", {fault}));
  };
  EXPECT_THAT(run_program("write_write"),
              AllOf(HasSubstr("data race on item"), HasSubstr("write_first"), HasSubstr("write_second")));
  EXPECT_THAT(run_program("read_accumulate"),
              AllOf(HasSubstr("data race"), HasSubstr("read_value"), HasSubstr("add_value")));
  EXPECT_THAT(run_program("write_sealed"), AllOf(HasSubstr("write_first"), HasSubstr("sealed")));
  EXPECT_THAT(run_program("read_freed"), AllOf(HasSubstr("read_value"), HasSubstr("freed")));
  // The scheduler may return the freeing frame to the item's owner, so not every run sends its frees.
  const auto run_with_remote_frees = [&](const std::string& fault, uint64_t free_count) -> std::string {
    for (int index = 0; index < 5; ++index) {
      const uint64_t previous_count = fixture.cluster.get_simulator().get_fault_point_count("free.sent");
      std::string output = run_program(fault);
      EXPECT_THAT(output, HasSubstr("error: "));
      if (fixture.cluster.get_simulator().get_fault_point_count("free.sent") == previous_count + free_count) {
        return output;
      }
    }
    return "no run reached another shard";
  };
  EXPECT_THAT(run_with_remote_frees("remote_read_freed", 1),
              AllOf(HasSubstr("read_value"), HasSubstr("free_and_reuse")));
  EXPECT_THAT(run_with_remote_frees("remote_double_free", 2), AllOf(HasSubstr("free_item"), HasSubstr("freed")));
  EXPECT_THAT(run_program("out_of_range"), HasSubstr("bytes 16 to 20"));
  EXPECT_THAT(run_program("write_named"), HasSubstr("--durable"));
  EXPECT_THAT(run_program("reserved_name"), HasSubstr("reserved prefix"));
  EXPECT_THAT(run_program("deadlock"), AllOf(HasSubstr("deadlock"), HasSubstr("await_pair"), HasSubstr("slot 1")));
  EXPECT_THAT(run_program("repeated_token"), HasSubstr("already filled"));
  EXPECT_THAT(run_program("late_token"), HasSubstr("key 7"));
  fixture.expect_no_program_state();
}

TEST(Program, ValueOfRacingRangeWritesReachesNoTask) {
  DataflowFixture fixture({.site_count = 4,
                           .executor = {.min_task_duration = 1ms,
                                        .max_task_duration = 1ms,
                                        .adjust_duration = [](std::string_view name, Duration duration) {
                                          return name == "publish_value" ? Duration() : 50 * duration;
                                        }}});
  for (int racing_index = 1; racing_index < 32; ++racing_index) {
    const ProgramUid program =
        fixture.submit_module("invalid_programs", {"racing_ranges", std::to_string(racing_index)}, true);
    EXPECT_THAT(fixture.wait_for_output(program), AllOf(HasSubstr("data race"), HasSubstr("write_element")));
    EXPECT_TRUE(list_items(fixture.client).empty()) << racing_index;
  }
}

TEST(Program, AwaitsANamedItemAndExplainsTheWait) {
  DataflowFixture fixture({.site_count = 4});
  const ProgramUid program = fixture.submit_module("named_item_programs", {"await", "gauge"});
  fixture.cluster.get_simulator().run_for(5s);
  EXPECT_THAT(explain_program(fixture.client, program),
              Contains(AllOf(HasSubstr("print_item"), HasSubstr("to exist"))));
  const std::string value(100'000, 'x');
  fixture.client.put_item("gauge", value);
  EXPECT_EQ(fixture.wait_for_output(program), value);
}

TEST(Program, DurableProgramsShareANamedCounter) {
  DataflowFixture fixture({.site_count = 5});
  const auto encode_count = [](uint64_t count) { return std::string(reinterpret_cast<char*>(&count), sizeof count); };
  fixture.client.put_item("counter", encode_count(5));
  const ProgramUid first = fixture.submit_module("named_item_programs", {"increment", "counter", "60"}, true);
  const ProgramUid second = fixture.submit_module("named_item_programs", {"increment", "counter", "40"}, true);
  fixture.cluster.get_simulator().run_for(50ms);
  fixture.cluster.kill_site(2);
  EXPECT_EQ(fixture.wait_for_output(first) + fixture.wait_for_output(second), "");
  EXPECT_EQ(get_item(fixture.client, "counter"), encode_count(105));
}

TEST(Program, CancellationStopsAllFrames) {
  DataflowFixture fixture({.site_count = 6});
  const ProgramUid program = fixture.submit_module("named_item_programs", {"loop"});
  fixture.cluster.get_simulator().run_for(100ms);
  EXPECT_EQ(cancel_program(fixture.client, program).state, ProgramInfo::State::kCancelled);
  fixture.expect_no_program_state();
}

}  // namespace
}  // namespace neap
