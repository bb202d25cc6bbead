#pragma once

#include <filesystem>
#include <fstream>

#include "platform/real/tls_network.h"
#include "site/site.h"

namespace neap {

/// Writes a site's counters to a CSV file: a line of names, then a line of values every `interval` and on destruction.
/// Measuring a cluster this way sends no messages. A failed write ends the recording, not the site.
class CounterFile {
 public:
  /// Throws if `path` cannot be created.
  CounterFile(EventLoop& loop, const std::filesystem::path& path, Duration interval, Site& site,
              const MessageCounters& messages);
  ~CounterFile() { write_sample(); }

 private:
  void write_sample();

  std::ofstream file_;
  Duration interval_;
  Site& site_;
  const MessageCounters& messages_;
  bool has_header_ = false;
  Timer timer_;
};

}  // namespace neap
