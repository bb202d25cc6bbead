#include "tool/progress_display.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "tool/standard_streams.h"

namespace flood {

ProgressDisplay::ProgressDisplay(size_t forecast_count)
    : forecast_count_(forecast_count), is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressDisplay::add_progress(double fraction) {
  constexpr int kBarWidth = 40;
  constexpr std::chrono::milliseconds kRedrawInterval(100);
  if (!is_terminal_) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  completed_fraction_ = std::clamp(completed_fraction_ + fraction / static_cast<double>(forecast_count_), 0.0, 1.0);
  if (const Clock::time_point now = Clock::now(); now - draw_time_ >= kRedrawInterval) {
    draw_time_ = now;
    print_text(stderr,
               fmt::format("\r[{:<{}}] {:3.0f}%  {:.0f} s",
                           std::string(static_cast<size_t>(completed_fraction_ * kBarWidth), '#'), kBarWidth,
                           100 * completed_fraction_, std::chrono::duration<double>(now - start_time_).count()));
  }
}

void ProgressDisplay::print_line(std::FILE* stream, std::string_view line) {
  const std::scoped_lock lock(mutex_);
  erase_bar();
  print_text(stream, fmt::format("{}\n", line));
}

void ProgressDisplay::erase_bar() const {
  if (is_terminal_) {
    std::fputs("\r\033[K", stderr);
  }
}

}  // namespace flood
