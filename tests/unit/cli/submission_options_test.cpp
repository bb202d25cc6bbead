#include "cli/submission_options.h"

#include <gtest/gtest.h>

#include "cli/exit_code.h"

namespace neap::cli {
namespace {

constexpr int64_t kNowUnixS = 1'000'000;

int64_t parse_unix_s(const std::string& text) {
  return absl::ToUnixSeconds(parse_deadline(text, absl::FromUnixSeconds(kNowUnixS), absl::FixedTimeZone(3600)));
}

TEST(DeadlineTest, AddsDurationsToTheCurrentTime) {
  EXPECT_EQ(parse_unix_s("90"), kNowUnixS + 90);
  EXPECT_EQ(parse_unix_s("1h30m"), kNowUnixS + 5400);
}

TEST(DeadlineTest, UsesTheLocalZoneUnlessTheTimeHasAnOffset) {
  EXPECT_EQ(parse_unix_s("1970-01-02T00:00:00Z"), 86400);
  EXPECT_EQ(parse_unix_s("1970-01-02T02:00:00+02:00"), 86400);
  EXPECT_EQ(parse_unix_s("1970-01-02T01:00"), 86400);
}

TEST(DeadlineTest, RefusesMalformedAndUnrepresentableTimes) {
  for (const char* text : {"", "soon", "inf", "2027-02-30T06:00", "9999-01-01T00:00", "1960-01-01T00:00"}) {
    EXPECT_THROW(parse_unix_s(text), CommandError) << text;
  }
}

}  // namespace
}  // namespace neap::cli
