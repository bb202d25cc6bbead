#pragma once

#include <set>
#include <string>
#include <string_view>

#include "tool/error.h"

namespace flood {

/// Detects that a text file which declares no size ends within the last number of a column: no line break follows that
/// number, and it is the only one without a decimal mark, or has fewer decimals than the count that all others have.
class TruncationDetector {
 public:
  void add_number(std::string_view number) {
    ++(has_decimal_mark(number) ? decimal_count_ : integer_count_);
    if (!last_number_.empty()) {
      earlier_decimal_lengths_.insert(count_decimals(last_number_));
    }
    last_number_ = number;
  }

  /// Throws if `text`, the whole file, appears to be truncated. The message starts with `subject`.
  void check_end(std::string_view text, std::string_view subject) const {
    // People type a final 0, and the numbers of a short series, with any number of decimals.
    const bool is_short =
        has_decimal_mark(last_number_)
            ? earlier_decimal_lengths_.size() == 1 && count_decimals(last_number_) < *earlier_decimal_lengths_.begin()
            : integer_count_ == 1;
    if (decimal_count_ >= kMinDecimalCount && is_short && last_number_ != "0" && text.ends_with(last_number_)) {
      throw_error("{} appears to be truncated within its last value, {}; if that is correct, add a line break", subject,
                  last_number_);
    }
  }

 private:
  static constexpr size_t kMinDecimalCount = 6;

  static bool has_decimal_mark(std::string_view number) { return number.find_first_of(".,") != std::string_view::npos; }

  static size_t count_decimals(std::string_view number) {
    return has_decimal_mark(number) ? number.size() - number.find_last_of(".,") - 1 : 0;
  }

  std::set<size_t> earlier_decimal_lengths_;
  size_t decimal_count_ = 0;
  size_t integer_count_ = 0;
  std::string last_number_;
};

}  // namespace flood
