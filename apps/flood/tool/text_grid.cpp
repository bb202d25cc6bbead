#include "tool/text_grid.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "tool/binary_file.h"
#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/truncation_detector.h"

namespace flood {
namespace {

using Tokens = std::span<const std::string_view>;

std::string read_file_text(GDALDataset& dataset) {
  const BinaryFile file(dataset.GetDescription());
  return file.read_bytes(0, file.get_size());
}

/// Calls `parse_line` with the tokens of each line that has any, and adds the line number to its errors.
void parse_lines(std::string_view text, std::string_view punctuation, const auto& parse_line) {
  std::array<bool, 256> is_separator{};
  // 0x1A ends a DOS text file.
  const std::string separators = " \t\r\n\x1A" + std::string(punctuation);
  for (const char character : separators) {
    is_separator[static_cast<uint8_t>(character)] = true;
  }
  std::vector<std::string_view> tokens;
  size_t line_number = 1;
  try {
    for (size_t start = 0, end = 0; end <= text.size(); ++end) {
      const char character = end < text.size() ? text[end] : '\n';
      if (!is_separator[static_cast<uint8_t>(character)]) {
        continue;
      }
      if (end > start) {
        tokens.push_back(text.substr(start, end - start));
      }
      start = end + 1;
      if (character == '\n' || (character == '\r' && !text.substr(start).starts_with('\n'))) {
        if (!tokens.empty()) {
          parse_line(tokens);
        }
        tokens.clear();
        ++line_number;
      }
    }
  } catch (const std::runtime_error& error) {
    throw_error("line {}: {}", line_number, error.what());
  }
}

/// Accepts a decimal comma, as GDAL does.
std::optional<double> parse_decimal(std::string_view token) {
  const absl::string_view text(token.data(), token.size());
  double value = 0;
  const bool is_number =
      absl::SimpleAtod(text, &value) || absl::SimpleAtod(absl::StrReplaceAll(text, {{",", "."}}), &value);
  return is_number ? std::optional(value) : std::nullopt;
}

/// A file that is truncated within its last number has the right number of values. `last_lengths` are those of the text
/// of the last two.
void check_last_value(std::string_view text, std::span<const double> values, std::array<size_t, 2> last_lengths) {
  if (absl::ascii_isspace(text.back()) || last_lengths[1] >= last_lengths[0]) {
    return;
  }
  const auto get_step = [&](size_t index) { return std::abs(values[index] - values[index - 1]); };
  double max_step = 0;
  for (size_t index = 1; index + 1 < values.size(); ++index) {
    max_step = std::fmax(max_step, get_step(index));
  }
  if (get_step(values.size() - 1) > 2 * max_step) {
    throw_error("the file appears to be truncated within its last value, {}; if that is correct, add a line break",
                values.back());
  }
}

class AsciiGridParser {
 public:
  AsciiGridParser(GDALDataset& dataset, bool allows_text_nodata)
      : text_(read_file_text(dataset)),
        column_count_(dataset.GetRasterXSize()),
        row_count_(dataset.GetRasterYSize()),
        is_grass_(std::string_view(dataset.GetDriverName()) != "AAIGrid"),
        allows_text_nodata_(allows_text_nodata),
        nodata_text_(is_grass_ && allows_text_nodata ? "*" : "") {
    // A sidecar file may declare it instead of the header.
    int has_nodata = 0;
    const double nodata = dataset.GetRasterBand(1)->GetNoDataValue(&has_nodata);
    nodata_value_ = has_nodata != 0 ? nodata : NAN;
  }

  std::vector<double> parse_values() && {
    values_.reserve(std::min(column_count_ * row_count_, text_.size()));
    parse_lines(text_, is_grass_ ? ":" : "", [this](Tokens tokens) {
      while (values_.empty() && tokens.size() >= 2 && parse_header_entry(tokens[0], tokens[1])) {
        tokens = tokens.subspan(2);
      }
      std::ranges::for_each(tokens, [this](std::string_view token) { append_value(token); });
      if (!tokens.empty()) {
        line_lengths_.push_back(tokens.size());
      }
    });
    if (keys_.contains("xllcorner") != keys_.contains("yllcorner") ||
        keys_.contains("xllcenter") != keys_.contains("yllcenter")) {
      throw_error("the header needs either xllcorner and yllcorner, or xllcenter and yllcenter");
    }
    check_shape();
    check_last_value(text_, values_, last_token_lengths_);
    return std::move(values_);
  }

 private:
  bool parse_header_entry(std::string_view name, std::string_view value) {
    static const std::set<std::string> kNumericKeys = {"ncols",     "nrows",    "xllcorner", "yllcorner", "xllcenter",
                                                       "yllcenter", "cellsize", "dx",        "dy",        "north",
                                                       "south",     "east",     "west",      "rows",      "cols"};
    const std::string key = absl::AsciiStrToLower(std::string(name));
    const bool is_nodata = key == (is_grass_ ? "null" : "nodata_value");
    if (!is_nodata && !kNumericKeys.contains(key)) {
      return key == "type" || key == "byteorder";
    }
    if (!keys_.insert(key).second) {
      throw_error("the header repeats {}", name);
    }
    if (!parse_decimal(value) && !(is_nodata && allows_text_nodata_)) {
      throw_error("{} \"{:.40}\" is not a number", name, value);
    }
    if (is_nodata) {
      nodata_text_ = value;
      nodata_value_ = parse_decimal(value).value_or(NAN);
    }
    return true;
  }

  void append_value(std::string_view token) {
    const std::optional<double> value = token == nodata_text_ ? NAN : parse_decimal(token);
    const auto mark = std::ranges::find_if(token, [](char character) { return character == '.' || character == ','; });
    const bool has_mark = mark != token.end() && token != nodata_text_;
    decimal_mark_ = decimal_mark_ == '\0' && has_mark ? *mark : decimal_mark_;
    if (!value || (has_mark && *mark != decimal_mark_)) {
      throw_error("{:?} at row {}, column {} {}", token.substr(0, 40), values_.size() / column_count_ + 1,
                  values_.size() % column_count_ + 1,
                  value ? "does not use the decimal mark of the other values"
                        : "is neither a number nor the NODATA value of the header");
    }
    // Writers print the lowest float32 with varying numbers of digits.
    const bool is_nodata = *value == nodata_value_ || std::abs(*value / nodata_value_ - 1) < 2e-7;
    values_.push_back(is_nodata ? NAN : *value);
    last_token_lengths_ = {last_token_lengths_[1], token.size()};
  }

  /// The format allows a row to span several lines, so line lengths count only if the lines appear to be rows.
  void check_shape() const {
    const auto length = std::ranges::find_if(line_lengths_, [this](size_t count) { return count != column_count_; });
    const bool is_transposed =
        std::min(row_count_, column_count_) > 1 && line_lengths_ == std::vector(column_count_, row_count_);
    if (length != line_lengths_.end() && (line_lengths_.size() == row_count_ || is_transposed)) {
      throw_error("row {} has {} values, but the header declares {} columns", length - line_lengths_.begin() + 1,
                  *length, column_count_);
    }
    if (values_.size() != column_count_ * row_count_) {
      throw_error("the file {}has {} values, but its header declares {} x {}",
                  values_.size() < column_count_ * row_count_ ? "is truncated: it " : "", values_.size(), column_count_,
                  row_count_);
    }
  }

  std::string text_;
  size_t column_count_;
  size_t row_count_;
  bool is_grass_;
  bool allows_text_nodata_;
  std::string_view nodata_text_;
  double nodata_value_ = NAN;
  char decimal_mark_ = '\0';
  std::set<std::string> keys_;
  std::vector<double> values_;
  std::vector<size_t> line_lengths_;
  std::array<size_t, 2> last_token_lengths_{};
};

/// Returns 'x', 'y' or 'z' for the column names that GDAL knows, 'e' for an elevation by another name, and otherwise
/// '?'.
char classify_xyz_column(std::string_view token) {
  const std::string name = absl::AsciiStrToLower(absl::StrReplaceAll(std::string(token), {{"\"", ""}}));
  if (name == "x" || name.starts_with("lon") || name.starts_with("east")) {
    return 'x';
  }
  if (name == "y" || name.starts_with("lat") || name.starts_with("north")) {
    return 'y';
  }
  if (name == "z" || name.starts_with("alt") || name == "height") {
    return 'z';
  }
  return name.starts_with("elev") ? 'e' : '?';
}

/// Unless GDAL knows the names of all three columns, it reads the first three.
void check_xyz_header(Tokens names) {
  std::string kinds;
  std::ranges::transform(names, std::back_inserter(kinds), classify_xyz_column);
  const auto find_kind = [&kinds](char kind) { return std::min(kinds.find(kind), kinds.size()); };
  const auto is_misplaced = [&](char kind, size_t index) {
    return find_kind(kind) != index && find_kind(kind) < kinds.size();
  };
  if (std::max({find_kind('x'), find_kind('y'), find_kind('z')}) == kinds.size() &&
      (is_misplaced('x', 0) || is_misplaced('y', 1) || (kinds.size() > 3 && kinds[2] != 'z' && kinds[2] != 'e'))) {
    throw_error("the header does not identify the columns of the coordinates and values; name them x, y and z");
  }
}

}  // namespace

bool is_ascii_grid(GDALDataset& dataset) {
  const std::string_view format = dataset.GetDriverName();
  return format == "AAIGrid" || format == "GRASSASCIIGrid";
}

std::vector<double> read_ascii_grid(GDALDataset& dataset, bool allows_text_nodata) {
  std::vector<double> values = AsciiGridParser(dataset, allows_text_nodata).parse_values();
  apply_scale_and_offset(*dataset.GetRasterBand(1), values);
  return values;
}

void check_xyz_grid(GDALDataset& dataset) {
  bool is_in_header = true;
  const std::string text = read_file_text(dataset);
  TruncationDetector detector;
  std::vector<double> values;
  std::array<size_t, 2> last_lengths{};
  std::string_view last_y;
  std::vector<std::string_view> names;
  std::vector<int> row_lengths;  // A row is a run of points with one y.
  parse_lines(text, ",;", [&](Tokens tokens) {
    is_in_header = is_in_header && !parse_decimal(tokens[0]);
    if (is_in_header) {
      names.assign(tokens.begin(), tokens.end());
    } else if (names.size() == tokens.size()) {
      check_xyz_header(std::exchange(names, {}));
    }
    for (const std::string_view token : tokens) {
      if (!is_in_header && !parse_decimal(token)) {
        throw_error("\"{:.40}\" is not a number", token);
      }
    }
    if (!is_in_header && tokens.size() == 3) {
      detector.add_number(tokens[2]);
      values.push_back(parse_decimal(tokens[2]).value_or(NAN));
      last_lengths = {last_lengths[1], tokens[2].size()};
      row_lengths.resize(row_lengths.size() + (std::exchange(last_y, tokens[1]) == tokens[1] ? 0 : 1));
      ++row_lengths.back();
    }
  });
  detector.check_end(text, "the file");
  check_last_value(text, values, last_lengths);
  // GDAL reads omitted points as NODATA.
  const int column_count = dataset.GetRasterXSize();
  if (row_lengths.size() > 2 && row_lengths.back() < column_count &&
      std::ranges::count(row_lengths, column_count) + 1 == std::ssize(row_lengths)) {
    throw_error("the file is truncated: its last row has {} points, and all others have {}", row_lengths.back(),
                column_count);
  }
}

}  // namespace flood
