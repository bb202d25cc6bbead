#pragma once

#include <absl/strings/numbers.h>

#include <filesystem>
#include <fstream>

#include "site/site.h"

namespace neap {

/// Announces the Unix time in `path` as the leave time of a site. Without a valid one, `default_unix_ms` applies.
class LeaveTimeFile {
 public:
  LeaveTimeFile(Platform& platform, Site& site, std::filesystem::path path, int64_t default_unix_ms)
      : platform_(platform), site_(site), path_(std::move(path)), default_unix_ms_(default_unix_ms) {
    read_file();
  }

 private:
  static constexpr Duration kReadInterval = std::chrono::seconds(1);
  static constexpr int kMaxTextLength = 32;

  void read_file() {
    timer_.start(kReadInterval, [this] { read_file(); });
    std::string text;
    std::ifstream file(path_);
    file.width(kMaxTextLength);
    file >> text;
    if (std::exchange(text_, text) == text) {
      return;
    }
    uint32_t unix_s = 0;
    if (!text.empty() && !absl::SimpleAtoi(text, &unix_s)) {
      platform_.logger.warn("--leave-time-file {} is ignored: expected a Unix time in seconds", path_.string());
      unix_s = 0;
    }
    // An earlier time announced the stop of an earlier process.
    const int64_t unix_ms = int64_t{1000} * unix_s;
    site_.set_leave_time(unix_ms > start_unix_ms_ ? unix_ms : default_unix_ms_);
  }

  Platform& platform_;
  Site& site_;
  std::filesystem::path path_;
  int64_t default_unix_ms_;
  int64_t start_unix_ms_ = platform_.loop.get_unix_time_ms();
  std::string text_;  ///< The first word of the file at the last read.
  Timer timer_{platform_.loop};
};

}  // namespace neap
