#include "tool/netcdf_time.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <map>
#include <regex>
#include <set>

#include "tool/error.h"
#include "tool/time_axis.h"

namespace flood {
namespace {

/// Bounds the recursion of std::regex.
constexpr size_t kMaxAttributeLength = 1000;

std::string get_lowercase_text(const NetcdfVariable& variable, const std::string& attribute) {
  std::string text = absl::AsciiStrToLower(variable.get_text(attribute).substr(0, kMaxAttributeLength));
  absl::RemoveExtraAsciiWhitespace(&text);
  return text;
}

std::optional<double> parse_duration_unit_s(std::string name) {
  static const std::map<std::string, double> kLengthsS = {
      {"nanosecond", 1e-9}, {"microsecond", 1e-6}, {"millisecond", 1e-3}, {"second", 1}, {"sec", 1},  {"s", 1},
      {"minute", 60},       {"min", 60},           {"hour", 3600},        {"hr", 3600},  {"h", 3600}, {"day", 86400},
      {"d", 86400}};
  if (name.size() > 2 && name.ends_with('s')) {
    name.pop_back();
  }
  return kLengthsS.contains(name) ? std::optional(kLengthsS.at(name)) : std::nullopt;
}

/// Parses the end of a unit such as "hours since 1900-1-1 00:00:0.0 +1:00".
absl::Time parse_epoch(const NetcdfVariable& coordinate, const std::string& text) {
  const std::string calendar = get_lowercase_text(coordinate, "calendar");
  if (!calendar.empty() && calendar != "standard" && !calendar.ends_with("gregorian")) {
    throw_error("the calendar of the coordinate {} is \"{}\", but must be Gregorian", coordinate.get_name(), calendar);
  }
  static const std::regex kPattern(R"((\d{1,4})-(\d\d?)-(\d\d?)(?:[ t](\d\d?)(?::(\d\d?)(?::(\d\d?)(?:\.\d*)?)?)?)?)"
                                   R"( ?(?:z|utc|gmt)?(?:([-+ ])(\d\d?)(?::?(\d\d))?)?)");
  std::smatch match;
  const bool is_match = std::regex_match(text, match, kPattern);
  const auto get_field = [&](int index) { return is_match && match[index].matched ? std::stoi(match[index]) : 0; };
  const absl::CivilSecond epoch(get_field(1), get_field(2), get_field(3), get_field(4), get_field(5), get_field(6));
  // The standard calendar is Julian before this year.
  constexpr int kMinYear = 1583;
  const int offset_minutes = (match[7] == "-" ? -1 : 1) * (60 * get_field(8) + get_field(9));
  // Without a sign or a preceding time, UDUNITS reads the digits as a time of day, and cftime ignores them.
  const bool has_valid_offset =
      offset_minutes == 0 || (match[4].matched && match[7] != " " && is_utc_offset(absl::Minutes(offset_minutes)));
  if (epoch.month() != get_field(2) || get_field(4) > 24 || epoch.minute() != get_field(5) || !has_valid_offset ||
      (epoch.year() < kMinYear && calendar != "proleptic_gregorian")) {
    throw_error("the epoch \"{}\" of the coordinate {} must be a Gregorian date such as 2024-05-31 18:00:00", text,
                coordinate.get_name());
  }
  return absl::FromCivil(epoch, absl::UTCTimeZone()) - absl::Minutes(offset_minutes);
}

enum class TimeRole : uint8_t { kValid, kReference, kLead };

struct TimeCoordinate {
  NetcdfVariable variable;
  TimeRole role = TimeRole::kValid;
  double unit_s = 0;
  std::string epoch_text;       ///< Empty for a lead time.
  std::set<size_t> dimensions;  ///< Those of the data variable along which it has several values.

  /// Among coordinates of one role, the highest applies.
  [[nodiscard]] auto get_priority() const {
    const std::string standard_name = variable.get_text("standard_name");
    const std::string& name = variable.get_array().GetName();
    return std::tuple(dimensions.size(), name == "valid_time",
                      standard_name == "time" || standard_name.starts_with("forecast_"), name == "time");
  }
};

std::optional<TimeCoordinate> identify_time(const NetcdfVariable& variable, const NetcdfVariable& coordinate) {
  static const std::regex kUnitPattern(R"((\w+)(?: (?:since|after|from) (.+))?)");
  static const std::regex kReferencePattern("ref(erence)?_?time|init|analysis|issue|base_?time|run_?time",
                                            std::regex::icase);
  const std::string units = get_lowercase_text(coordinate, "units");
  const std::string standard_name = coordinate.get_text("standard_name");
  std::smatch match;
  const auto unit_s = std::regex_match(units, match, kUnitPattern) ? parse_duration_unit_s(match[1]) : std::nullopt;
  if (!unit_s) {
    if (standard_name == "forecast_period") {
      throw_error("the units \"{}\" of the forecast_period {} are not a unit of time", units, coordinate.get_name());
    }
    return std::nullopt;
  }
  TimeCoordinate result{coordinate, TimeRole::kLead, *unit_s};
  // Lead times may have units such as "hours since reference time".
  if (match[2].matched && absl::ascii_isdigit(*match[2].first)) {
    result.epoch_text = match[2];
    const bool is_reference =
        std::regex_search(standard_name + " " + coordinate.get_array().GetName(), kReferencePattern);
    result.role = is_reference ? TimeRole::kReference : TimeRole::kValid;
  }
  for (const std::shared_ptr<GDALDimension>& dimension : coordinate.get_array().GetDimensions()) {
    if (dimension->GetSize() > 1) {
      result.dimensions.insert(variable.find_dimension(*dimension).value_or(0));
    }
  }
  return result;
}

std::optional<TimeCoordinate> find_time_coordinate(const NetcdfVariable& variable, TimeRole role) {
  std::vector<TimeCoordinate> candidates;
  for (const NetcdfVariable& coordinate : variable.list_coordinates()) {
    if (const std::optional<TimeCoordinate> time = identify_time(variable, coordinate); time && time->role == role) {
      candidates.push_back(*time);
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), &TimeCoordinate::get_priority);
  if (candidates.size() > 1 && candidates[0].get_priority() == candidates[1].get_priority()) {
    throw_error("the time coordinates {} and {} are ambiguous; give each its CF standard_name, or remove one",
                candidates[0].variable.get_name(), candidates[1].variable.get_name());
  }
  return candidates.empty() ? std::nullopt : std::optional(candidates[0]);
}

/// Returns the coordinates whose sum is the valid time. The first has an epoch.
std::vector<TimeCoordinate> select_time_terms(const NetcdfVariable& variable) {
  const std::optional<TimeCoordinate> valid = find_time_coordinate(variable, TimeRole::kValid);
  const std::optional<TimeCoordinate> reference = find_time_coordinate(variable, TimeRole::kReference);
  const std::optional<TimeCoordinate> lead = find_time_coordinate(variable, TimeRole::kLead);
  if (valid && lead) {
    // A time that does not vary with the lead time is the reference time, whatever its name.
    const auto& lead_dimensions = lead->variable.get_array().GetDimensions();
    const bool is_declared_valid = lead->dimensions.empty() && valid->variable.get_text("standard_name") == "time";
    if (!is_declared_valid && std::ranges::any_of(lead_dimensions, [&](const auto& dimension) {
          return !valid->variable.find_dimension(*dimension);
        })) {
      return {valid->dimensions.empty() ? reference.value_or(*valid) : *valid, *lead};
    }
    if (reference && !valid->variable.find_bounds() && lead->variable.find_bounds()) {
      return {*reference, *lead};
    }
  }
  if (valid) {
    return {*valid};
  }
  if (!reference) {
    throw_error("the variable has no time coordinate with units such as \"hours since 2024-05-31 18:00:00\"{}",
                lead ? ", from which the lead time " + lead->variable.get_name() + " counts" : "");
  }
  return lead ? std::vector{*reference, *lead} : std::vector{*reference};
}

/// Returns the method of an entry such as "time: mean" in cell_methods, or an empty string.
std::string find_time_method(const NetcdfVariable& variable, const std::vector<TimeCoordinate>& terms) {
  static const std::regex kComment(R"(\([^)]*\))");
  static const std::regex kEntry(R"((\w+) ?:(?= ?(?:\w+ ?: ?)*(\w+)))");
  const std::string text = std::regex_replace(get_lowercase_text(variable, "cell_methods"), kComment, "");
  // cfgrib writes no cell_methods.
  static const std::map<std::string, std::string> kStepMethods = {{"instant", ""}, {"avg", "mean"}, {"accum", "sum"}};
  const std::string step_type = get_lowercase_text(variable, "GRIB_stepType");
  std::string method = kStepMethods.contains(step_type) ? kStepMethods.at(step_type) : step_type;
  for (std::sregex_iterator entry(text.begin(), text.end(), kEntry); entry != std::sregex_iterator(); ++entry) {
    const std::string name = (*entry)[1];
    if (name == "time" || name == "forecast_period" ||
        name == absl::AsciiStrToLower(terms.back().variable.get_array().GetName())) {
      method = (*entry)[2];
    }
  }
  static const std::set<std::string> kUsableMethods = {"", "point", "mean", "average", "sum", "accumulation"};
  if (!kUsableMethods.contains(method)) {
    throw_error("the variable declares the {} over time, but rainfall must be a mean, a sum or a point value", method);
  }
  return method;
}

/// Returns the spacing, in seconds, of the times that the type of `coordinate` can hold around `values`, or 0 if they
/// are exact.
double measure_resolution_s(const NetcdfVariable& coordinate, std::span<const double> values, double unit_s) {
  const GDALDataType type = coordinate.get_array().GetDataType().GetNumericDataType();
  if (GDALDataTypeIsInteger(type) != 0) {
    const std::vector<double> scales = coordinate.get_numbers("scale_factor");
    const double step_s = scales.empty() ? 0 : std::abs(scales[0]) * unit_s;
    return step_s == std::round(step_s) ? 0 : step_s;
  }
  // A conversion to float64 keeps the rounding of float32, which shows in uneven steps.
  std::set<double> steps;
  for (size_t index = 1; index < values.size(); ++index) {
    steps.insert(values[index] - values[index - 1]);
  }
  steps.erase(0);  // Between the bounds of consecutive intervals.
  const auto is_float32 = [](double value) { return std::abs(value) < FLT_MAX && static_cast<float>(value) == value; };
  if (type != GDT_Float32 && (steps.size() < 2 || !std::ranges::all_of(values, is_float32))) {
    return 0;
  }
  const double magnitude = std::max({-std::ranges::min(values), std::ranges::max(values), double{FLT_MIN}});
  return unit_s * std::ldexp(FLT_EPSILON, std::ilogb(magnitude));
}

/// Returns the values of `coordinate` in whole seconds, plus `origin_s`. Times that its type has rounded are restored
/// to the multiples of a round period. Throws if no period is both consistent with them and clearly above the rounding.
std::vector<double> read_times_s(const NetcdfVariable& coordinate, double unit_s, double origin_s) {
  constexpr std::array kPeriodsS = {86400, 21600, 10800, 3600, 1800, 900, 600, 300, 60, 10};
  std::vector<double> times_s = coordinate.read_coordinates();
  const double resolution_s = measure_resolution_s(coordinate, times_s, unit_s);
  std::ranges::for_each(times_s, [&](double& time_s) { time_s = std::round(time_s * unit_s) + origin_s; });
  if (resolution_s < 1) {
    return times_s;
  }
  for (const double period_s : kPeriodsS) {
    const auto is_multiple = [&](double time_s) {
      return std::abs(std::remainder(time_s, period_s)) <= (resolution_s + 1) / 2;
    };
    if (period_s >= 2 * resolution_s && std::ranges::all_of(times_s, is_multiple)) {
      std::ranges::for_each(times_s, [&](double& time_s) { time_s -= std::remainder(time_s, period_s); });
      return times_s;
    }
  }
  const auto is_affected = [&](double first_s, double second_s) {
    return first_s != second_s && resolution_s > 0.005 * std::abs(second_s - first_s);
  };
  if (resolution_s > kPeriodsS.back() || std::ranges::adjacent_find(times_s, is_affected) != times_s.end()) {
    throw_error(
        "the coordinate {} holds its times only to {:.3g} s, because it is or was stored as float32 or packed, so the "
        "lengths of the intervals are unknown; write the times again as float64, or from a recent epoch",
        coordinate.get_name(), resolution_s);
  }
  return times_s;
}

/// Returns the epoch of `term` in Unix time, or 0 for a lead time.
double get_origin_s(const TimeCoordinate& term) {
  return term.epoch_text.empty()
             ? 0
             : static_cast<double>(absl::ToUnixSeconds(parse_epoch(term.variable, term.epoch_text)));
}

/// Returns Unix times, or lead times.
std::vector<double> read_times_s(const TimeCoordinate& term) {
  return read_times_s(term.variable, term.unit_s, get_origin_s(term));
}

/// Returns the bounds as read_times_s does. xarray gives them a unit and an epoch of their own.
std::vector<double> read_time_bounds_s(const NetcdfVariable& variable, const TimeCoordinate& term) {
  const std::optional<NetcdfVariable> bounds = term.variable.find_bounds();
  if (!bounds) {
    return {};
  }
  const std::optional<TimeCoordinate> encoding =
      bounds->get_text("units").empty() ? term : identify_time(variable, *bounds);
  if (!encoding || (encoding->epoch_text.empty() ? !term.epoch_text.empty() && encoding->unit_s != term.unit_s
                                                 : term.epoch_text.empty())) {
    throw_error("the units \"{}\" of the bounds {} do not match those of {}; correct them with ncatted",
                bounds->get_text("units"), bounds->get_name(), term.variable.get_name());
  }
  TimeCoordinate origin = term;  // The bounds have its calendar.
  origin.epoch_text = encoding->epoch_text.empty() ? term.epoch_text : encoding->epoch_text;
  return read_times_s(*bounds, encoding->unit_s, get_origin_s(origin));
}

/// Sets the reference time of each of `times.intervals`. `terms` is from select_time_terms.
void assign_reference_times(const NetcdfVariable& variable, const std::vector<TimeCoordinate>& terms,
                            NetcdfTimes& times) {
  std::optional<TimeCoordinate> source = terms[0];
  if (terms.size() == 1) {
    source = find_time_coordinate(variable, TimeRole::kReference);
    source = source ? source : find_time_coordinate(variable, TimeRole::kLead);
  }
  // A single reference time has no restart, and one that varies between members belongs to a time-lagged ensemble.
  const bool is_along_time = source && times.dimension && source->dimensions == std::set{*times.dimension};
  const std::vector<double> values_s = is_along_time ? read_times_s(*source) : std::vector<double>();
  for (size_t index = 0; index < times.intervals.size(); ++index) {
    NetcdfTimes::Interval& interval = times.intervals[index];
    interval.reference_time = !is_along_time               ? interval.end
                              : source->epoch_text.empty() ? interval.end - absl::Seconds(values_s[index])
                                                           : absl::UnixEpoch() + absl::Seconds(values_s[index]);
  }
}

}  // namespace

NetcdfTimes read_netcdf_times(const NetcdfVariable& variable, bool reads_reference_times) {
  const std::vector<TimeCoordinate> terms = select_time_terms(variable);
  std::map<size_t, std::string> dimension_names;
  for (const TimeCoordinate& term : terms) {
    for (const size_t dimension : term.dimensions) {
      dimension_names[dimension] = variable.get_array().GetDimensions()[dimension]->GetName();
    }
  }
  if (dimension_names.size() > 1) {
    throw_error(
        "the time depends on the dimensions {} and {}, so the file has several weather forecasts; select one reference "
        "time with `ncks -d DIMENSION,INDEX`",
        dimension_names.begin()->second, dimension_names.rbegin()->second);
  }
  NetcdfTimes times;
  times.intervals = {{absl::UnixEpoch(), absl::UnixEpoch()}};
  if (!dimension_names.empty()) {
    times.dimension = dimension_names.begin()->first;
  }
  const std::string method = find_time_method(variable, terms);
  times.is_statistic = method.empty() ? !terms.back().variable.get_text("bounds").empty() : method != "point";
  for (const TimeCoordinate& term : terms) {
    const std::vector<double> values = read_times_s(term);
    const std::vector<double> bounds =
        times.is_statistic && &term == &terms.back() ? read_time_bounds_s(variable, term) : std::vector<double>();
    times.intervals.resize(std::max(values.size(), times.intervals.size()), NetcdfTimes::Interval(times.intervals[0]));
    for (size_t index = 0; index < times.intervals.size(); ++index) {
      const size_t offset = index % values.size();
      const auto [start, end] =
          bounds.empty() ? std::minmax({values[offset]}) : std::minmax({bounds[2 * offset], bounds[2 * offset + 1]});
      if (std::max(start - values[offset], values[offset] - end) > 1) {
        throw_error("the bounds of the coordinate {} at index {} do not contain its value", term.variable.get_name(),
                    offset);
      }
      times.intervals[index].start += absl::Seconds(start);
      times.intervals[index].end += absl::Seconds(end);
    }
  }
  if (reads_reference_times) {
    assign_reference_times(variable, terms, times);
  }
  return times;
}

}  // namespace flood
