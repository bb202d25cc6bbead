#include "tool/csv_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <fstream>
#include <regex>

#include "tool/error.h"
#include "tool/truncation_detector.h"

namespace flood {
namespace {

constexpr uintmax_t kMaxFileBytes = 64 << 20;
/// Also bounds the recursion of std::regex.
constexpr size_t kMaxFieldLength = 100;

/// Returns the text with line feeds as line ends, and without byte-order marks and no-break spaces.
std::string read_text(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw_error("{}: {}", path.string(), std::strerror(errno));
  }
  if (std::filesystem::file_size(path) > kMaxFileBytes) {
    throw_error("{}: the file exceeds the limit of {} MiB", path.string(), kMaxFileBytes >> 20);
  }
  return absl::StrReplaceAll(std::string(std::istreambuf_iterator<char>(file), {}),
                             {{"\r\n", "\n"}, {"\r", "\n"}, {"\uFEFF", ""}, {"\u00A0", " "}, {"\u202F", " "}});
}

/// Keeps non-ASCII characters, because m²/s is not m³/s, and µs is not s.
std::string normalize_name(std::string_view name) {
  // The second is ³ in Latin-1.
  std::string normalized =
      absl::StrReplaceAll(absl::AsciiStrToLower(std::string(name)), {{"³", "3"}, {"\xB3", "3"}, {"⁻¹", ""}, {"·", ""}});
  std::erase_if(normalized,
                [](char character) { return absl::ascii_isascii(character) && !absl::ascii_isalnum(character); });
  return normalized;
}

bool is_number(const std::string& field) {
  double number = 0;
  return absl::SimpleAtod(absl::StrReplaceAll(field, {{",", "."}}), &number);
}

/// Is true if the two fields would be one number without the comma between them.
bool may_be_split_number(const std::string& first, const std::string& second) {
  static const std::regex kPattern(R"([-+]?(\d+,\d+([eE][-+]?\d+)?|\d{1,3},\d{3}\.\d*))");
  return first.size() + second.size() < kMaxFieldLength && std::regex_match(first + ',' + second, kPattern);
}

/// Matches 1,800 and 1.800.000, but not 0.125 or 1,80.
bool may_be_grouped_integer(const std::string& text) {
  static const std::regex kPattern(R"([-+]?[1-9]\d{0,2}([.,])\d{3}(\1\d{3})*)");
  return std::regex_match(text, kPattern);
}

std::optional<char> find_decimal_mark(const std::string& text) {
  static const std::regex kPattern(R"([-+]?(?:\d{1,3}(?:[., ']\d{3})+|\d*)([.,])\d+(?:[eE][-+]?\d+)?)");
  std::smatch match;
  if (may_be_grouped_integer(text) || !std::regex_match(text, match, kPattern)) {
    return std::nullopt;
  }
  return *match[1].first;
}

}  // namespace

CsvTable::CsvTable(const std::filesystem::path& path, std::span<const ColumnNames> columns) : path_(path) {
  const std::string text = read_text(path);
  if (text.find('\0') != std::string::npos) {
    throw_error("{}: the file is not UTF-8 text; save it as \"CSV UTF-8\"", path_);
  }
  bool has_header = false;
  size_t line_number = 1;
  for (std::string_view rest = text; !rest.empty();) {
    size_t byte_count = std::min(rest.find('\n'), rest.size() - 1) + 1;
    if (!has_header) {
      const std::optional<size_t> header_size = parse_header(rest, columns);
      has_header = header_size.has_value();
      byte_count = header_size.value_or(byte_count);
    } else if (!rest.starts_with("# ")) {
      const CsvRecord record = parse_csv_record(rest, delimiter_);
      byte_count = record.byte_count;
      check_quotes(record, rest.substr(0, byte_count), line_number);
      parse_row(record, line_number);
    }
    line_number += std::ranges::count(rest.substr(0, byte_count), '\n');
    rest.remove_prefix(byte_count);
  }
  if (!has_header) {
    std::vector<std::string> names;
    std::ranges::transform(columns, std::back_inserter(names), [](const ColumnNames& column) {
      return column.size() > 1 ? fmt::format("{} (or {})", column[0], column[1]) : std::string(column[0]);
    });
    throw_error("{}: no line is a header with the columns {}, separated by commas, semicolons or tabs", path_,
                fmt::join(names, " and "));
  }
  if (rows_.empty()) {
    throw_error("{}: there are no rows below the header", path_);
  }
  check_split_numbers();
  TruncationDetector detector;
  for (const Row& row : rows_) {
    detector.add_number(row.fields.back());
  }
  if (field_indexes_.back() + 1 == rows_.back().field_count && rows_.back().line_number == line_number) {
    detector.check_end(text, path_);
    if (rows_.size() > 2 && std::ranges::count(rows_, rows_.back().field_count, &Row::field_count) == 1) {
      throw_error(
          "{}:{}: the file appears to be truncated: only its last row lacks the further columns; if that is correct, "
          "add a line break",
          path_, line_number);
    }
  }
  check_omitted_fields();
}

std::optional<size_t> CsvTable::parse_header(std::string_view text, std::span<const ColumnNames> columns) {
  for (const char delimiter : {';', '\t', ','}) {
    const CsvRecord record = parse_csv_record(text, delimiter);
    const std::vector<std::string>& fields = record.fields;
    field_indexes_.clear();
    column_names_.clear();
    for (const ColumnNames& names : columns) {
      for (const std::string_view name : names) {
        if (const auto field = std::ranges::find(fields, normalize_name(name), normalize_name); field != fields.end()) {
          field_indexes_.push_back(field - fields.begin());
          column_names_.push_back(*field);
          break;
        }
      }
    }
    if (field_indexes_.size() < columns.size()) {
      continue;
    }
    delimiter_ = delimiter;
    header_ = record;
    for (const std::string& name : column_names_) {
      check_single_column({name});
    }
    return record.byte_count;
  }
  return std::nullopt;
}

/// A stray quote, such as a ditto mark, would make the following rows a part of one field.
void CsvTable::check_quotes(const CsvRecord& record, std::string_view text, size_t line_number) const {
  if (text.find('\n') >= text.size() - 1) {
    if (record.has_stray_quote && !text.ends_with('\n') && std::ranges::count(text, '"') % 2 == 1) {
      throw_error("{}:{}: the file is truncated within a quoted field", path_, line_number);
    }
    return;
  }
  const auto resembles_row = [this](const std::string& line) {
    const std::vector<std::string> fields = parse_csv_record(line, delimiter_).fields;
    return std::ranges::all_of(field_indexes_, [&](size_t index) {
      return index < fields.size() && fields[index].find_first_of("0123456789") <= 1;
    });
  };
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  if (record.has_stray_quote || std::ranges::count_if(lines, resembles_row) > 1) {
    throw_error("{}:{}: a quoted field includes the following rows; remove its opening quote, or close it", path_,
                line_number);
  }
}

/// An unquoted 1,250 moves the following fields to the right, which only their count shows if the last is empty.
void CsvTable::check_split_numbers() const {
  const bool has_intact_row = !std::ranges::all_of(rows_, &Row::may_have_split_number);
  const size_t min_count = std::ranges::min(rows_, {}, &Row::field_count).field_count;
  const size_t expected_count = has_intact_row ? min_count : std::min(min_count, header_.field_count);
  for (const Row& row : rows_) {
    if (row.may_have_split_number && row.field_count > expected_count) {
      throw_error(
          "{}:{}: the row has {} fields, but {} has {}; quote values that contain ',', and give all rows the same "
          "columns",
          path_, row.line_number, row.field_count, expected_count == header_.field_count ? "the header" : "another row",
          expected_count);
    }
  }
}

/// A value that is omitted together with its delimiter moves the number of the next column into its field.
void CsvTable::check_omitted_fields() const {
  std::vector<std::pair<size_t, size_t>> counts(rows_.size());
  std::ranges::transform(rows_, counts.begin(),
                         [](const Row& row) { return std::pair(row.trailing_number_count, row.field_count); });
  const auto median = counts.begin() + std::ssize(counts) / 2;
  std::ranges::nth_element(counts, median);
  const auto [expected_number_count, expected_field_count] = *median;
  for (const Row& row : rows_) {
    if (row.trailing_number_count < expected_number_count && row.field_count < expected_field_count) {
      throw_error("{}:{}: the row has {} fields, but another row has {}; keep the '{}' of each empty field", path_,
                  row.line_number, row.field_count, expected_field_count, delimiter_);
    }
  }
}

void CsvTable::check_single_column(const ColumnNames& names) const {
  const auto is_match = [&](const std::string& field) {
    return std::ranges::count(names, normalize_name(field), normalize_name) > 0;
  };
  if (std::ranges::count_if(header_.fields, is_match) > 1) {
    throw_error("{}: the header has more than one column named {}", path_, names[0]);
  }
}

void CsvTable::parse_row(const CsvRecord& record, size_t line_number) {
  std::vector<std::string> fields = record.fields;
  if (fields.empty()) {
    return;
  }
  if (fields.size() > header_.fields.size()) {
    throw_error("{}:{}: the row has {} fields, but the header has {}; quote values that contain '{}'", path_,
                line_number, fields.size(), header_.fields.size(), delimiter_);
  }
  Row& row = rows_.emplace_back(Row{.line_number = line_number, .field_count = record.field_count});
  const auto trailing_fields = std::span(fields).subspan(std::min(std::ranges::max(field_indexes_) + 1, fields.size()));
  row.trailing_number_count = std::ranges::find_if_not(trailing_fields, is_number) - trailing_fields.begin();
  if (delimiter_ == ',' && row.trailing_number_count > 0) {
    const std::span leading_fields = std::span(fields).first(std::ranges::max(field_indexes_) + 2);
    row.may_have_split_number = std::ranges::adjacent_find(leading_fields, may_be_split_number) != leading_fields.end();
  }
  fields.resize(header_.fields.size());
  for (size_t column = 0; column < field_indexes_.size(); ++column) {
    const std::string& field = row.fields.emplace_back(fields[field_indexes_[column]]);
    if (field.empty() || field.size() > kMaxFieldLength) {
      throw_error("{}:{}: {} is {}", path_, line_number, column_names_[column], field.empty() ? "missing" : "too long");
    }
    if (!decimal_mark_) {
      decimal_mark_ = find_decimal_mark(field);
    }
  }
}

double CsvTable::parse_number(const Row& row, size_t column) const {
  std::string text = row.fields[column];
  const char decimal_mark = decimal_mark_.value_or('.');
  // Only plain CSV, with commas between the fields and a point in the number, needs no other evidence.
  if (!decimal_mark_ && may_be_grouped_integer(text) && (delimiter_ != ',' || text.find(',') != std::string::npos)) {
    throw_error(
        "{} is ambiguous: it may have a decimal mark or a thousands separator; write it without the separator, "
        "or with another number of decimals",
        describe_field(row, column));
  }
  static const std::regex kGroupedPattern(R"([-+]?[1-9]\d{0,2}([., '])\d{3}(?:\1\d{3})*(?:(?!\1)[.,]\d*)?)");
  if (std::smatch match; std::regex_match(text, match, kGroupedPattern) && *match[1].first != decimal_mark) {
    std::erase(text, char{*match[1].first});
  }
  const bool has_other_mark = text.find(decimal_mark == '.' ? ',' : '.') != std::string::npos;
  std::ranges::replace(text, ',', '.');
  double value = 0;
  if (!absl::SimpleAtod(text, &value) || !std::isfinite(value)) {
    throw_error("{} is not a number", describe_field(row, column));
  }
  if (has_other_mark) {
    throw_error("{} does not use the decimal mark '{}' of the file's other numbers", describe_field(row, column),
                decimal_mark);
  }
  return value;
}

std::string CsvTable::describe_field(const Row& row, size_t column) const {
  return fmt::format("{}:{}: {} \"{}\"", path_, row.line_number, column_names_[column], row.fields[column]);
}

}  // namespace flood
