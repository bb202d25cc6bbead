#include "cli/text_output.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <unistd.h>
#include <boost/locale/utf.hpp>

#include <algorithm>
#include <iostream>

#include "cli/exit_code.h"
#include "supervisor/local_time_zone.h"

namespace neap::cli {
namespace {

namespace utf = boost::locale::utf;

bool is_printable(utf::code_point code_point) {
  const bool is_control = code_point < 0x20 || (code_point >= 0x7f && code_point <= 0x9f);
  const bool is_layout_control =
      (code_point >= 0x2028 && code_point <= 0x202e) || (code_point >= 0x2066 && code_point <= 0x2069);
  return utf::is_valid_codepoint(code_point) && !is_control && !is_layout_control;
}

size_t count_code_points(std::string_view text) { return std::ranges::count_if(text, utf::utf_traits<char>::is_lead); }

}  // namespace

bool is_valid_utf8(std::string_view text) {
  for (const auto* cursor = text.begin(); cursor != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(cursor, text.end()))) {
      return false;
    }
  }
  return true;
}

std::string escape_text(std::string_view text) {
  std::string escaped;
  for (const auto* cursor = text.begin(); cursor != text.end();) {
    const auto* next = cursor;
    if (is_printable(utf::utf_traits<char>::decode(next, text.end()))) {
      escaped.append(cursor, next);
      cursor = next;
    } else {
      escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(*cursor++));
    }
  }
  return escaped;
}

std::string format_table(std::vector<TableRow> rows) {
  std::vector<size_t> widths;
  for (TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_text(row[column]);
      widths[column] = std::max(widths[column], count_code_points(row[column]));
    }
  }
  std::string table;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      table += row[column];
      if (column + 1 < row.size()) {
        table.append(widths[column] - count_code_points(row[column]) + 2, ' ');
      }
    }
    table += '\n';
  }
  return table;
}

std::string format_progress(const ProgramInfo& program) {
  if (program.total_units == 0) {
    return fmt::format("{} tasks", program.task_count);
  }
  return fmt::format("{:.0f}%, {} tasks", 100.0 * program.completed_units / program.total_units, program.task_count);
}

std::string format_time(int64_t unix_ms) {
  return unix_ms == 0 ? "-"
                      : absl::FormatTime("%Y-%m-%d %H:%M:%S", absl::FromUnixMillis(unix_ms), get_local_time_zone());
}

void print_message(std::string_view message) { std::cerr << fmt::format("neap: {}\n", escape_text(message)); }

void flush_confirmation(std::string_view effect) {
  if (!std::cout.flush()) {
    throw CommandError(ExitCode::kOutcomeUnknown, fmt::format("cannot write to stdout, but {}", effect));
  }
}

void ProgressLine::set_text(std::string_view text) {
  if (text != text_ && isatty(STDERR_FILENO) != 0) {
    text_ = text;
    std::cerr << fmt::format("\r{}\x1b[K", escape_text(text));
  }
}

}  // namespace neap::cli
