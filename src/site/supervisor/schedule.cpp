#include "supervisor/schedule.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace neap {
namespace {

constexpr int kMinutesPerDay = 24 * 60;
constexpr std::string_view kDayNames = "mon|tue|wed|thu|fri|sat|sun";

size_t get_day_index(const std::string& name) { return kDayNames.find(name) / 4; }

int parse_minute(const std::string& time) { return std::stoi(time) * 60 + std::stoi(time.substr(time.size() - 2)); }

}  // namespace

Schedule::Schedule(const std::vector<std::string>& entries, absl::TimeZone time_zone) : time_zone_(time_zone) {
  std::ranges::transform(entries, std::back_inserter(entries_), parse_entry);
}

Schedule::Entry Schedule::parse_entry(const std::string& text) {
  const std::regex pattern(
      fmt::format(" *(?:({0})(?:-({0}))?)? *(?:({1})-({1}|24:00))? *", kDayNames, "(?:[01]?[0-9]|2[0-3]):[0-5][0-9]"));
  const std::string lowercase_text = absl::AsciiStrToLower(text);
  std::smatch match;
  if (!std::regex_match(lowercase_text, match, pattern) || (!match[1].matched && !match[3].matched)) {
    throw std::invalid_argument(fmt::format(
        "schedule entry '{}' is malformed: expected a form such as 18:00-07:00, Sat-Sun or Fri 12:00-24:00", text));
  }
  Entry entry;
  const size_t first_day = match[1].matched ? get_day_index(match[1]) : 0;
  const size_t last_day = match[1].matched ? get_day_index(match[match[2].matched ? 2 : 1]) : 6;
  for (size_t day = first_day; !entry.start_days[last_day]; ++day) {
    entry.start_days.set(day % 7);
  }
  if (match[3].matched) {
    entry.start_minute = parse_minute(match[3]);
    entry.end_minute = parse_minute(match[4]);
  }
  if (entry.end_minute <= entry.start_minute) {
    entry.end_minute += kMinutesPerDay;
  }
  return entry;
}

std::vector<std::pair<absl::Time, absl::Time>> Schedule::list_periods(absl::Time time) const {
  std::vector<std::pair<absl::Time, absl::Time>> periods;
  const absl::CivilDay today = absl::ToCivilDay(time, time_zone_);
  for (absl::CivilDay day = today - 1; day <= today + 7; ++day) {
    for (const Entry& entry : entries_) {
      if (entry.start_days[static_cast<size_t>(absl::GetWeekday(day))]) {
        periods.emplace_back(absl::FromCivil(absl::CivilMinute(day) + entry.start_minute, time_zone_),
                             absl::FromCivil(absl::CivilMinute(day) + entry.end_minute, time_zone_));
      }
    }
  }
  return periods;
}

bool Schedule::contains_time(absl::Time time) const {
  return entries_.empty() || std::ranges::any_of(list_periods(time), [time](const auto& period) {
           return period.first <= time && time < period.second;
         });
}

absl::Time Schedule::find_next_start(absl::Time time) const {
  absl::Time next_start = absl::InfiniteFuture();
  for (const auto& [start, end] : list_periods(time)) {
    if (start > time) {
      next_start = std::min(next_start, start);
    }
  }
  return next_start;
}

absl::Time Schedule::find_next_end(absl::Time time) const {
  auto periods = list_periods(time);
  std::ranges::sort(periods);
  absl::Time next_end = time;
  for (const auto& [start, end] : periods) {
    if (start <= next_end) {
      next_end = std::max(next_end, end);
    }
  }
  // The periods repeat each week, so those that cover a week never end.
  return entries_.empty() || absl::ToCivilMinute(next_end, time_zone_) >
                                 absl::ToCivilMinute(time, time_zone_) + int64_t{7} * kMinutesPerDay
             ? absl::InfiniteFuture()
             : next_end;
}

}  // namespace neap
