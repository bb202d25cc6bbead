// One record of a CSV file, with the quoting of RFC 4180. A quote within an unquoted field is text, as in 5".
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace flood {

struct CsvRecord {
  std::vector<std::string> fields;  ///< Trimmed, and without trailing empty ones.
  size_t field_count = 0;           ///< With the trailing empty ones.
  size_t byte_count = 0;            ///< With the line feed that ends the record.
  bool has_stray_quote = false;     ///< A quoted field does not end, or text follows its end.
};

/// Parses the first record of `text`, whose line ends are line feeds.
CsvRecord parse_csv_record(std::string_view text, char delimiter);

}  // namespace flood
