#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace neap {

/// The most recent lines that microthreads have logged.
struct LogTail {
  static constexpr size_t kMaxLineCount = 200;
  static constexpr size_t kMaxLineBytes = 500;

  uint64_t dropped_line_count = 0;  ///< The lines before `lines`.
  std::vector<std::string> lines;

  /// Truncates `line` to kMaxLineBytes, and drops the oldest line if the tail is full.
  void add_line(std::string_view line) {
    if (lines.size() >= kMaxLineCount) {
      lines.erase(lines.begin());
      ++dropped_line_count;
    }
    lines.emplace_back(line.substr(0, kMaxLineBytes));
  }

  /// The limits hold afterwards even if `later` exceeds them.
  void add_tail(const LogTail& later) {
    dropped_line_count += later.dropped_line_count;
    for (const std::string& line : later.lines) {
      add_line(line);
    }
  }
};

}  // namespace neap
