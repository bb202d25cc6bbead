#include "parameters/table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "parameters/membership.h"
#include "parameters/placement.h"
#include "parameters/scheduler.h"
#include "parameters/site_limits.h"

namespace neap::parameters {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::ThrowsMessage;

class ParameterTable : public testing::Test {
  void TearDown() override { reset_parameters(); }
};

TEST_F(ParameterTable, SetsEachKindOfValueByName) {
  set_parameter("time_slice=1.5ms");
  set_parameter("max_small_pool_site_count=3");
  set_parameter("scrub_pause=2m");
  set_parameter("horizon_s=2.5");
  EXPECT_EQ(time_slice, 1500us);
  EXPECT_EQ(max_small_pool_site_count, 3);
  EXPECT_EQ(site_limits.scrub_pause, 2min);
  EXPECT_EQ(placement_model.horizon_s, 2.5);
  EXPECT_THAT(format_table(), ContainsRegex("\ntime_slice +1.5ms +1ms +500ms\n"));
}

TEST_F(ParameterTable, RestoresTheDefaults) {
  const std::string default_table = format_table();
  set_parameter("time_slice=2ms");
  EXPECT_NE(format_table(), default_table);
  reset_parameters();
  EXPECT_EQ(format_table(), default_table);
}

TEST_F(ParameterTable, RefusesInvalidAssignmentsAndChangesNothing) {
  const std::string default_table = format_table();
  for (const char* assignment :
       {"time_slice", "time_slice=", "time_slice=5", "time_slice=1h", "time_slice=inf", "horizon_s=nan", "horizon_s=1s",
        "immediate_probe_count=-1", "immediate_probe_count=1.5"}) {
    EXPECT_THAT([&] { set_parameter(assignment); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("expected a value from")))
        << assignment;
  }
  EXPECT_THAT([] { set_parameter("slice=1ms"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("unknown parameter 'slice'")));
  EXPECT_EQ(format_table(), default_table);
}

}  // namespace
}  // namespace neap::parameters
