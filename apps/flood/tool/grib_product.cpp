#include "tool/grib_product.h"

#include <map>
#include <set>

#include "tool/error.h"

namespace flood {
namespace {

constexpr int kNcep = 7;
constexpr int kNwsGateway = 8;
constexpr int kEcmwf = 98;

absl::Duration read_time_unit(const GribField& field, uint64_t octet) {
  std::map<int64_t, int> lengths_s = {{0, 60}, {1, 3600}, {2, 86400}, {10, 10800}, {11, 21600}, {12, 43200}};
  if (field.is_grib1) {
    lengths_s.insert({{13, 900}, {14, 1800}, {254, 1}});
  } else {
    lengths_s.emplace(13, 1);
  }
  const int64_t code = field.product.read_unsigned(octet);
  if (!lengths_s.contains(code)) {
    throw_error("the time unit {} is not supported; convert the steps with `grib_set -s stepUnits=m`", code);
  }
  return absl::Seconds(lengths_s.at(code));
}

/// The month, day, hour and minute are consecutive octets.
absl::Time read_date(const GribSection& section, int64_t year, uint64_t month_octet, int64_t second) {
  const auto read_part = [&](uint64_t index) { return section.read_unsigned(month_octet + index); };
  const absl::CivilSecond time(year, read_part(0), read_part(1), read_part(2), read_part(3), second);
  if (absl::CivilDay(year, read_part(0), read_part(1)).month() != read_part(0) || read_part(2) > 24 ||
      time.minute() != read_part(3)) {
    throw_error("the GRIB section at offset {} is damaged: its date does not exist", section.offset);
  }
  return absl::FromCivil(time, absl::UTCTimeZone());
}

absl::Time read_grib2_date(const GribSection& section, uint64_t octet) {
  return read_date(section, section.read_unsigned(octet, 2), octet + 2, section.read_unsigned(octet + 6));
}

int read_member_count(const GribSection& section, uint64_t octet) {
  return section.is_missing(octet, 1) ? 0 : static_cast<int>(section.read_unsigned(octet));
}

std::string format_ensemble_key(int64_t centre, int64_t process, absl::Time reference_time) {
  return fmt::format("{} {} {}", centre, process, absl::ToUnixSeconds(reference_time));
}

GribProduct read_grib1_product(const GribField& field) {
  const GribSection& section = field.product;
  const absl::Time reference_time =
      read_date(section, 100 * (section.read_unsigned(25) - 1) + section.read_unsigned(13), 14, 0);
  const absl::Duration unit = read_time_unit(field, 18);
  const int64_t indicator = section.read_unsigned(21);
  GribProduct product{.reference_time = reference_time};
  product.start_time = product.end_time = reference_time + unit * section.read_unsigned(19, indicator == 10 ? 2 : 1);
  if (indicator == 3 || indicator == 4) {
    product.statistic = indicator == 3 ? GribStatistic::kMean : GribStatistic::kTotal;
    product.end_time = reference_time + unit * section.read_unsigned(20);
  } else if (indicator > 1 && indicator != 10) {
    throw_error(
        "the time range indicator {} is not supported; declare totals with `grib_set -s timeRangeIndicator=4`, or "
        "means with 3",
        indicator);
  }
  if (product.end_time < product.start_time) {
    throw_error("the interval ends before it starts; correct it with `grib_set -s stepRange=START-END`");
  }
  const int64_t centre = section.read_unsigned(5);
  product.member.ensemble_key = format_ensemble_key(centre, section.read_unsigned(6), reference_time);
  // Only ECMWF's local definitions for forecasts, 1 and 30, are known to number the members.
  if (centre == kEcmwf && section.size >= 51 && (section.read_unsigned(41) == 1 || section.read_unsigned(41) == 30)) {
    product.member_count = read_member_count(section, 51);
    product.member.number = static_cast<int>(section.read_unsigned(50));
    product.member.has_number = product.member_count > 0 || product.member.number > 0;
  }
  return product;
}

enum class ProductKind : uint8_t { kSingle, kMember, kDerived };

struct ProductTemplate {
  ProductKind kind = ProductKind::kSingle;
  uint64_t interval_octet = 0;  ///< Of the interval's end time, or 0 if the product is instantaneous.
};

ProductTemplate find_product_template(const GribSection& section) {
  using enum ProductKind;
  // 6 and 10 are percentiles.
  static const std::map<int64_t, ProductTemplate> kTemplates = {
      {0, {kSingle}},     {1, {kMember}},      {2, {kDerived}},     {6, {kSingle}},
      {8, {kSingle, 35}}, {10, {kSingle, 36}}, {11, {kMember, 38}}, {12, {kDerived, 37}}};
  const int64_t number = section.read_unsigned(8, 2);
  if (!kTemplates.contains(number)) {
    throw_error("the product template 4.{} is not supported; select amounts or rates of rain with grib_copy", number);
  }
  // Code table 4.7: the means, the minimum and the maximum of the members.
  static const std::set<int64_t> kDerivedAmounts = {0, 1, 6, 8, 9};
  if (kTemplates.at(number).kind == kDerived && !kDerivedAmounts.contains(section.read_unsigned(35))) {
    throw_error("derivedForecast {} is a spread or an index; select the members or their mean with grib_copy",
                section.read_unsigned(35));
  }
  return kTemplates.at(number);
}

void read_grib2_interval(const GribField& field, uint64_t octet, GribProduct& product) {
  const GribSection& section = field.product;
  const int64_t statistic = section.read_unsigned(octet + 12);
  const int64_t range_count = section.read_unsigned(octet + 7);
  product.statistic = range_count != 1 || statistic > 1 ? GribStatistic::kOther
                      : statistic == 0                  ? GribStatistic::kMean
                                                        : GribStatistic::kTotal;
  const absl::Duration length = read_time_unit(field, octet + 14) * section.read_unsigned(octet + 15, 4);
  const absl::Time end_time = read_grib2_date(section, octet);
  // The forecast time of NDFD may be the interval's end, or the time of issue if the interval has already started.
  if (field.identification.read_unsigned(6, 2) == kNwsGateway && product.start_time <= end_time) {
    product.start_time = std::min(product.start_time, end_time - length);
  }
  product.end_time = product.start_time + length;
  // GDAL uses the end time, and ecCodes the length.
  if (end_time != product.end_time) {
    throw_error(
        "the interval ends at {}, but its start and length give {}; correct it with `grib_set -s stepRange=START-END`",
        format_timestamp({end_time, true}), format_timestamp({product.end_time, true}));
  }
}

GribProduct read_grib2_product(const GribField& field) {
  const GribSection& section = field.product;
  const auto [kind, interval_octet] = find_product_template(section);
  const absl::Time reference_time = read_grib2_date(field.identification, 13);
  GribProduct product{.reference_time = reference_time};
  product.start_time = product.end_time = reference_time + read_time_unit(field, 18) * section.read_signed(19, 4);
  constexpr int kVerifyingTime = 2;
  if (interval_octet != 0) {
    read_grib2_interval(field, interval_octet, product);
  } else if (field.identification.read_unsigned(12) == kVerifyingTime && product.start_time != reference_time) {
    throw_error(
        "the reference time is marked as the valid time, but there is a lead time; if it is the forecast's start, "
        "declare that with `grib_set -s significanceOfReferenceTime=1`");
  }
  const int64_t centre = field.identification.read_unsigned(6, 2);
  const int64_t process = section.read_unsigned(14);
  product.member.ensemble_key = format_ensemble_key(centre, process, reference_time);
  if (kind == ProductKind::kMember) {
    product.member.has_number = true;
    product.member.number = static_cast<int>(section.read_unsigned(36));
    product.member.perturbation_type = static_cast<int>(section.read_unsigned(35));
    product.member_count = read_member_count(section, 37);
    // The count of GEFS excludes its control.
    constexpr int kGefs = 107;
    product.member_count += centre == kNcep && process == kGefs ? 1 : 0;
  }
  return product;
}

}  // namespace

GribProduct read_grib_product(const GribField& field) {
  return field.is_grib1 ? read_grib1_product(field) : read_grib2_product(field);
}

}  // namespace flood
