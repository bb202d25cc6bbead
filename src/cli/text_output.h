// Output for people. Names and error messages come from users and programs, so all of it is escaped.
#pragma once

#include <neap/client.h>

#include <string>
#include <string_view>
#include <vector>

namespace neap::cli {

using TableRow = std::vector<std::string>;

bool is_valid_utf8(std::string_view text);

/// Returns `text` with \xNN for each byte of a control character, a bidirectional override or invalid UTF-8.
std::string escape_text(std::string_view text);

/// Returns one line for each row, with escaped cells in left-aligned columns.
std::string format_table(std::vector<TableRow> rows);

std::string format_progress(const ProgramInfo& program);
/// Returns a local time, or "-" if `unix_ms` is 0.
std::string format_time(int64_t unix_ms);

/// Writes "neap: " and the escaped `message` as one line to stderr.
void print_message(std::string_view message);
/// Flushes stdout after a command has changed the cluster. On failure, throws a CommandError that states `effect`, and
/// whose exit code does not mean that nothing has changed.
void flush_confirmation(std::string_view effect);

/// One line of stderr that is redrawn in place, and erased on destruction. It is shown only on a terminal.
class ProgressLine {
 public:
  ProgressLine() = default;
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { set_text(""); }

  void set_text(std::string_view text);

 private:
  std::string text_;
};

}  // namespace neap::cli
