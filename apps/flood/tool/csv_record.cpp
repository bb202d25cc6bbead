#include "tool/csv_record.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace flood {
namespace {

/// Appends the text after the quote at `offset` to `field`. Returns the offset of the closing quote, or npos.
size_t append_quoted_text(std::string_view text, size_t offset, std::string& field) {
  while (++offset < text.size()) {
    if (text[offset] == '"' && !text.substr(++offset).starts_with('"')) {
      return offset - 1;
    }
    field += text[offset];
  }
  return std::string_view::npos;
}

}  // namespace

CsvRecord parse_csv_record(std::string_view text, char delimiter) {
  const std::string terminators = {delimiter, '\n'};
  CsvRecord record;
  size_t end = 0;
  do {
    std::string& field = record.fields.emplace_back();
    size_t start = std::min(text.find_first_not_of(' ', record.byte_count), text.size());
    const bool is_quoted = text.substr(start).starts_with('"');
    if (is_quoted) {
      const size_t quote_offset = append_quoted_text(text, start, field);
      record.has_stray_quote = record.has_stray_quote || quote_offset == std::string_view::npos;
      start = std::min(quote_offset, text.size() - 1) + 1;
    }
    end = std::min(text.find_first_of(terminators, start), text.size());
    const std::string_view rest = text.substr(start, end - start);
    record.has_stray_quote =
        record.has_stray_quote || (is_quoted && rest.find_first_not_of(" \t") != std::string_view::npos);
    absl::StripAsciiWhitespace(&field.append(rest));
    record.byte_count = std::min(end + 1, text.size());
  } while (end < text.size() && text[end] == delimiter);
  record.field_count = record.fields.size();
  while (!record.fields.empty() && record.fields.back().empty()) {
    record.fields.pop_back();
  }
  return record;
}

}  // namespace flood
