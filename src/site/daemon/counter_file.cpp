#include "daemon/counter_file.h"

#include <fmt/format.h>

#include "site/cluster_status.h"

namespace neap {
namespace {

uint64_t read_clock_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

CounterFile::CounterFile(EventLoop& loop, const std::filesystem::path& path, Duration interval, Site& site,
                         const MessageCounters& messages)
    : file_(path), interval_(interval), site_(site), messages_(messages), timer_(loop) {
  if (!file_) {
    throw fmt::system_error(errno, "cannot create counter file {}", path.string());
  }
  write_sample();
}

void CounterFile::write_sample() {
  std::map<std::string, uint64_t> counters = name_counters(site_.get_report());
  counters.insert({{"monotonic_time_ns", read_clock_ns(CLOCK_MONOTONIC)},
                   {"daemon_cpu_ns", read_clock_ns(CLOCK_PROCESS_CPUTIME_ID)},
                   {"network_sent_message_count", messages_.sent_count},
                   {"network_sent_bytes", messages_.sent_bytes},
                   {"network_received_message_count", messages_.received_count},
                   {"network_received_bytes", messages_.received_bytes}});
  const auto write_line = [&](auto field) {
    const char* separator = "";
    for (const auto& counter : counters) {
      file_ << std::exchange(separator, ",") << counter.*field;
    }
    file_ << std::endl;
  };
  if (!std::exchange(has_header_, true)) {
    write_line(&decltype(counters)::value_type::first);
  }
  write_line(&decltype(counters)::value_type::second);
  timer_.start(interval_, [this] { write_sample(); });
}

}  // namespace neap
