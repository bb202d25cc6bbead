// Dates as spreadsheets and loggers write them, such as 2027/01/13, 13.01.2027 06:00 and Jan 13, 2027 6:00 AM.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace flood {

/// Of a numeric date that ends with its year.
enum class DateOrder : uint8_t { kUnknown, kDayFirst, kMonthFirst };

/// Returns the order that `text` proves, as 13/01/2027 does and 12/01/2027 does not.
DateOrder detect_date_order(const std::string& text);

/// Rewrites a date with an optional time in ISO 8601, without checking that the day exists. Returns nothing for other
/// text, for a year of two digits, and if the result depends on an order that is unknown.
std::optional<std::string> convert_to_iso_8601(const std::string& text, DateOrder order);

}  // namespace flood
