#include "tool/rainfall_file.h"

#include "fixtures.h"

namespace flood {
namespace {

using RainfallFileTest = FileTest;
using testing::DoubleEq;
using testing::ElementsAre;
using testing::FieldsAre;

std::vector<RainSample> read_series(const std::filesystem::path& path, double duration_s,
                                    std::vector<std::string>& warnings) {
  TimeAxis axis{duration_s};
  return read_rainfall(path, axis, warnings);
}

TEST_F(RainfallFileTest, SpreadsheetFormsGiveTheSameSeries) {
  for (const char* text : {
           "time_s,rain_mm_per_h\n0,12.5\n1800,0\n",
           "\uFEFFTime_S; Rain_mm_per_h\r\n0;12,5\r\n1.800;0",
           "Gauge 7, \"north\"\r\rRAIN_MM_PER_H\tnote\tTIME_S\r12.5\theavy\t0\r\t\t\r0\t\t1 800\r",
           "sep=,\n\"Time (s)\",\"Rain (mm/h)\",,\n\"0\",\"1.25E+01\",,\n,,,\n# end of storm\n\"1,800.0\",0,,\n",
           "time_s,rain_mm_per_h\n2024-02-29 23:45,12.5\n2024-03-01 00:15,0\n",
           "timestamp,rain_mm_per_h\n2024-03-31T01:45:00+01:00,12.5\n2024-03-31T01:15:00.000Z,0\n",
           "time_s,rain_mm_per_h\n0,12.5\n1800,0\n7200,99\n",
       }) {
    std::vector<std::string> warnings;
    EXPECT_THAT(read_series(write_file("rain.csv", text), 3600, warnings),
                ElementsAre(FieldsAre(0, 0), FieldsAre(1800, DoubleEq(0.00625)), FieldsAre(3600, DoubleEq(0.00625))))
        << text;
    EXPECT_THAT(warnings, testing::IsEmpty());
  }
}

TEST_F(RainfallFileTest, LastRateContinuesWithAWarning) {
  std::vector<std::string> warnings;
  const auto series = read_series(write_file("rain.csv", "time_s,rain_mm_per_h\n600,0\n900,40\n"), 3600, warnings);
  EXPECT_DOUBLE_EQ(series.back().cumulative_m, 0.03);
  EXPECT_THAT(warnings,
              ElementsAre(testing::HasSubstr("no rain falls before"), testing::HasSubstr("remaining 2700 s")));
}

TEST_F(RainfallFileTest, DrySeriesThatEndsEarlyHasAWarningUntilItIsExtended) {
  const std::string text = "time_s,rain_mm_per_h\n0,0\n3600,2\n7200,0\n";
  std::vector<std::string> warnings;
  read_series(write_file("rain.csv", text + "172800,0\n"), 172800, warnings);
  EXPECT_THAT(warnings, testing::IsEmpty());
  EXPECT_DOUBLE_EQ(read_series(write_file("rain.csv", text), 172800, warnings).back().cumulative_m, 0.002);
  read_series(write_file("rain.csv", text + "100000,0\n"), 172800, warnings);
  EXPECT_THAT(warnings, ElementsAre(testing::HasSubstr("no rain falls in the remaining 165600 s"),
                                    testing::HasSubstr("no rain falls in the remaining 72800 s")));
}

TEST_F(RainfallFileTest, ErrorsNameTheFileLineAndCause) {
  const std::string header = "time_s,rain_mm_per_h\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {header + "0,5\n\n60,-1\n", "rain.csv:4: rain_mm_per_h \"-1\" is negative"},
      {header + "0,9999\n", "rain.csv:2: rain_mm_per_h \"9999\" is too large"},
      {header + "0,5\n60,1\n60,2\n", "rain.csv:4: time_s \"60\" is not after"},
      {header + "0,5\n60,\n", "rain.csv:3: rain_mm_per_h is missing"},
      {header + "0,5\n60,1\n120,2\n240,0\n", "rain.csv:5: time_s \"240\" follows a gap of 120 s"},
      {header + "0,nan\n", "rain.csv:2: rain_mm_per_h \"nan\" is not a number"},
      {header + "0,5\n#N/A,5\n", "rain.csv:3: time_s \"#N/A\" is not a number"},
      {header + "0,12,5\n", "rain.csv:2: the row has 3 fields"},
      {header + "1717171200,5\n", "rain.csv:2: time_s \"1717171200\" is outside the forecast"},
      {header + "45415.75,5\n45415.76,0\n", "rain.csv:3: time_s \"45415.76\" appears to be"},
      {header + "01/02/2024 10:00,5\n", "ISO 8601"},
      {header + "2024-01-02T10:00Z,5\n2024-01-02T11:00,0\n", "rain.csv:3: time_s \"2024-01-02T11:00\" is not"},
      {"time_s;rain_mm_per_h\n0;5\n1.800;0\n", "rain.csv:3: time_s \"1.800\" is ambiguous"},
      {"time_s;rain_mm_per_h\n0;5,5\n60;2.5\n", "rain.csv:3: rain_mm_per_h \"2.5\" does not use the decimal mark ','"},
      {"time_min,rain_mm_per_h\n0,5\n", "rain.csv: no line is a header"},
      {"time_s,rain_mm_per_h,rain_mm_per_h\n0,5,6\n", "rain.csv: the header has more than one"},
      {header, "rain.csv: there are no rows"},
      {std::string("\xFF\xFEt\0i\0", 6), "rain.csv: the file is not UTF-8"},
  };
  for (const auto& entry : cases) {
    std::vector<std::string> warnings;
    expect_error([&] { read_series(write_file("rain.csv", entry.first), 86400, warnings); }, entry.second);
  }
}

}  // namespace
}  // namespace flood
