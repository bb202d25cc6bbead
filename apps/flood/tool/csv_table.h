// CSV as spreadsheets and loggers save it: commas, semicolons or tabs, quotes, a byte-order mark, title rows, empty
// rows, comment rows, decimal commas and digit grouping.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tool/csv_record.h"

namespace flood {

class CsvTable {
 public:
  /// The accepted names of one column, in order of preference. Letter case and punctuation are ignored.
  using ColumnNames = std::vector<std::string_view>;

  struct Row {
    size_t line_number = 0;
    std::vector<std::string> fields;   ///< Of the requested columns, trimmed and not empty.
    size_t field_count = 0;            ///< In the file.
    size_t trailing_number_count = 0;  ///< The consecutive numbers after the last requested column.
    bool may_have_split_number = false;
  };

  /// Reads the rows below the first line that names all `columns`. Other columns are ignored. Throws if there are no
  /// rows, or if a row does not match the header.
  CsvTable(const std::filesystem::path& path, std::span<const ColumnNames> columns);

  [[nodiscard]] const std::vector<Row>& get_rows() const { return rows_; }

  /// Throws if more than one column has any of `names`.
  void check_single_column(const ColumnNames& names) const;

  /// Returns a finite number. Throws if the field is not one, or if it could mean two different numbers.
  [[nodiscard]] double parse_number(const Row& row, size_t column) const;

  /// Returns the file, line, column name and text of a field, as the start of a message.
  [[nodiscard]] std::string describe_field(const Row& row, size_t column) const;

 private:
  /// Returns the size of the header, if `text` starts with it.
  std::optional<size_t> parse_header(std::string_view text, std::span<const ColumnNames> columns);
  void check_quotes(const CsvRecord& record, std::string_view text, size_t line_number) const;
  void parse_row(const CsvRecord& record, size_t line_number);
  void check_split_numbers() const;
  void check_omitted_fields() const;

  std::string path_;
  char delimiter_ = ',';
  CsvRecord header_;
  std::vector<size_t> field_indexes_;
  std::vector<std::string> column_names_;
  std::vector<Row> rows_;
  /// From the first number in which a point or comma cannot be a thousands separator.
  std::optional<char> decimal_mark_;
};

}  // namespace flood
