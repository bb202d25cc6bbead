#include "tool/date_text.h"

#include <absl/strings/ascii.h>
#include <absl/time/civil_time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <regex>

namespace flood {
namespace {

/// Bounds the recursion of std::regex.
constexpr size_t kMaxTextLength = 100;

struct DateParts {
  std::array<std::string, 3> fields;
  std::string time;
  bool has_points = false;
};

std::optional<DateParts> split_date(const std::string& text) {
  static const std::regex kSeparatedPattern(
      R"((?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?(\d{4}|\d\d?|[a-z]{3,9})(?:st|nd|rd|th)?(?:[-/. ]|\. ))"
      R"((\d\d?|[a-z]{3,9})(?:st|nd|rd|th)?(?:[-/. ]|[.,] )(\d{4}|\d\d?)(?:(?:t|,? )(.+))?)");
  static const std::regex kCompactPattern(R"((\d{4})(\d\d)(\d\d)t(.+))");
  std::string lowercase = absl::AsciiStrToLower(text);
  absl::RemoveExtraAsciiWhitespace(&lowercase);
  std::smatch match;
  if (text.size() > kMaxTextLength ||
      !(std::regex_match(lowercase, match, kSeparatedPattern) || std::regex_match(lowercase, match, kCompactPattern))) {
    return std::nullopt;
  }
  return DateParts{{match[1], match[2], match[3]}, match[4], *match[1].second == '.'};
}

bool is_number(const std::string& field) { return absl::ascii_isdigit(field[0]); }
bool is_year(const std::string& field) { return is_number(field) && field.size() == 4; }

/// Returns 13 for an unknown name.
int parse_month(const std::string& field) {
  constexpr std::array<std::string_view, 12> kNames = {"january",   "february", "march",    "april",
                                                       "may",       "june",     "july",     "august",
                                                       "september", "october",  "november", "december"};
  const auto* name = std::ranges::find_if(kNames, [&](std::string_view entry) { return entry.starts_with(field); });
  return is_number(field) ? std::stoi(field) : static_cast<int>(name - kNames.begin()) + 1;
}

std::optional<std::string> convert_time_of_day(const std::string& text) {
  static const std::regex kPattern(
      R"((\d\d?)(?:[:.]?(\d\d)(?:[:.]?(\d\d(?:[.,]\d+)?))?)? ?(?:([ap])\.?m\.?)? ?(z|utc|gmt)?([-+]\d(?:\d(?::?\d\d)?)?)?)");
  std::smatch match;
  if (!std::regex_match(text, match, kPattern) || !(match[2].matched || match[4].matched || match[5].matched)) {
    return std::nullopt;
  }
  int hour = std::stoi(match[1]);
  if (match[4].matched) {
    if (hour < 1 || hour > 12) {
      return std::nullopt;
    }
    hour = hour % 12 + (match[4] == "p" ? 12 : 0);
  }
  std::string seconds = match[3];
  std::ranges::replace(seconds, ',', '.');
  std::string offset = match[5].matched && !match[6].matched ? "Z" : match.str(6);
  if (offset.size() == 2) {
    if (!match[5].matched) {
      return std::nullopt;  // It may be the end of a range of hours.
    }
    offset.insert(1, "0");
  }
  return fmt::format("{:02}:{:0>2}:{:0>2}{}", hour, match.str(2), seconds, offset);
}

}  // namespace

DateOrder detect_date_order(const std::string& text) {
  const std::optional<DateParts> parts = split_date(text);
  if (!parts || !is_year(parts->fields[2]) || !std::ranges::all_of(parts->fields, is_number)) {
    return DateOrder::kUnknown;
  }
  return std::stoi(parts->fields[0]) > 12   ? DateOrder::kDayFirst
         : std::stoi(parts->fields[1]) > 12 ? DateOrder::kMonthFirst
                                            : DateOrder::kUnknown;
}

std::optional<std::string> convert_to_iso_8601(const std::string& text, DateOrder order) {
  const std::optional<DateParts> parts = split_date(text);
  if (!parts) {
    return std::nullopt;
  }
  auto [year, month, day] = parts->fields;
  if (!is_year(year)) {
    std::swap(year, day);
    order = order == DateOrder::kUnknown ? detect_date_order(text) : order;
    if (is_number(month) && (!is_number(day) || order == DateOrder::kMonthFirst)) {
      std::swap(month, day);
    } else if (is_number(month) && order == DateOrder::kUnknown && std::stoi(day) != std::stoi(month) &&
               !parts->has_points) {
      // Locales that separate the fields with points put the day first.
      return std::nullopt;
    }
  }
  const std::optional<std::string> time = convert_time_of_day(parts->time.empty() ? "00:00" : parts->time);
  if (!time || !is_year(year) || !is_number(day)) {
    return std::nullopt;
  }
  const std::string date = fmt::format("{}-{:02}-{:0>2}", year, parse_month(month), day);
  if (absl::CivilDay civil_day; time->starts_with("24:00:00") && absl::ParseCivilTime(date, &civil_day)) {
    return fmt::format("{}T00{}", absl::FormatCivilTime(civil_day + 1), time->substr(2));
  }
  return fmt::format("{}T{}", date, *time);
}

}  // namespace flood
