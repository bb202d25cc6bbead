#include "tool/series_file.h"

#include <fmt/format.h>

#include "fixtures.h"

namespace flood {
namespace {

using testing::ElementsAre;

class SeriesFileTest : public FileTest {
 protected:
  SeriesFile read_rows(const std::string& rows, double max_gap_s = 0) {
    axis_ = {.duration_s = 86400, .max_gap_s = max_gap_s};
    return {write_file("river.csv", "timestamp;level_m\n" + rows), {"level_m"}, 0, 1000, axis_};
  }

  [[nodiscard]] std::string format_start() const { return format_timestamp(axis_.start.value_or(Timestamp{})); }

 private:
  TimeAxis axis_;
};

TEST_F(SeriesFileTest, UnambiguousDatesAreRead) {
  for (const std::string text :
       {"13/01/2027 18:30", "1/13/2027 6:30:00 PM", "2027/01/13 18:30", "2027.1.13 18:30:00", "13.01.2027 18.30",
        "13-01-2027 18:30", "13-Jan-2027 18:30", "January 13th, 2027 6:30 p.m.", "Wed, 13 Jan 2027 18:30:00",
        "20270113T183000", "13. 1. 2027  18:30:00,0"}) {
    read_rows(text + ";1");
    EXPECT_EQ(format_start(), "2027-01-13T18:30:00") << text;
  }
  for (const std::string text : {"2027-02-01 00:00 UTC", "01.02.2027 01:00 +01:00", "1 Feb 2027 12:00 AM GMT"}) {
    read_rows(text + ";1");
    EXPECT_EQ(format_start(), "2027-02-01T00:00:00Z") << text;
  }
}

TEST_F(SeriesFileTest, AnyRowDecidesTheDateOrderOfAll) {
  for (const char* rows : {"12/01/2027;1\n13/01/2027;2", "01/12/2027;1\n01/13/2027;2"}) {
    EXPECT_THAT(read_rows(rows).get_times_s(), ElementsAre(0, 86400));
    EXPECT_EQ(format_start(), "2027-01-12T00:00:00");
  }
  expect_error([&] { read_rows("01/01/2027;1\n02/01/2027;2"); }, "river.csv:3: timestamp \"02/01/2027\" is ambiguous");
  expect_error([&] { read_rows("13/01/2027;1\n01/14/2027;2"); }, "in another order than other rows");
  expect_error([&] { read_rows("28/02/2027;1\n29/02/2027;2"); }, "\"29/02/2027\" is not a valid timestamp");
  expect_error([&] { read_rows("13/01/27;1"); }, "four-digit year");
}

TEST_F(SeriesFileTest, BreakPointsAreNotGaps) {
  const std::string triangle = "0;5\n3600;50\n7200;5\n86400;5\n";
  for (const std::string& rows : {triangle, std::string("0;5\n600;50\n1200;30\n86400;5\n"),
                                  std::string("0;5\n60;9\n120;7\n180;5\n9000;5\n9060;8\n9120;6\n9180;5\n")}) {
    EXPECT_THAT(read_rows(rows).get_warnings(), testing::IsEmpty()) << rows;
  }
  expect_error([&] { read_rows(triangle, 3600); }, "follows a gap of 79200 s, but max_gap_s is 3600 s");
}

TEST_F(SeriesFileTest, RecordWithMissingRowsIsRefusedAndALongRecessionHasAWarning) {
  std::string rows;
  for (int hour = 0; hour < 8; ++hour) {
    rows += fmt::format("{};{}\n", 3600 * hour, 10 + hour);
  }
  rows += "72000;4\n";
  EXPECT_THAT(read_rows(rows).get_warnings(), ElementsAre(testing::HasSubstr("46800 s after the previous row")));
  expect_error([&] { read_rows(rows + "75600;3\n"); }, "river.csv:10: timestamp \"72000\" follows a gap of 46800 s");
}

}  // namespace
}  // namespace flood
