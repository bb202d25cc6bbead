// The files in which the workload records what it sends and gets back. check_record.py reads them.
#pragma once

#include <chrono>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>

namespace neap::chaos {

inline int64_t get_time_us() {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

/// A file with one JSON object on each line. Any thread may append.
class RecordFile {
 public:
  explicit RecordFile(const std::filesystem::path& path) : stream_(path) {
    stream_.exceptions(std::ios::failbit | std::ios::badbit);
  }

  /// Adds the current time as "end".
  void append_entry(nlohmann::json entry) {
    entry["end"] = get_time_us();
    const std::string line = entry.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    const std::scoped_lock lock(mutex_);
    stream_ << line << '\n' << std::flush;
  }

 private:
  std::mutex mutex_;
  std::ofstream stream_;
};

struct Record {
  RecordFile history;  ///< Operations of clients and tasks on named items, in the format of check_history.
  RecordFile programs;
  RecordFile statuses;
};

}  // namespace neap::chaos
