// Counts the messages between simulated sites, and their bytes, by type.
#pragma once

#include <map>

#include "cli/json_output.h"
#include "platform/network.h"

namespace neap {

class MessageCensus {
 public:
  /// Returns a network that forwards to `network`, and counts what it sends. The census must outlive it.
  std::unique_ptr<Network> wrap_network(Network& network);
  void clear_totals() { totals_.clear(); }
  /// Returns `type`, `count`, `byte_count` and `max_site_count`, the most that one site received, by descending count.
  /// The types that start with "in channel" are the contents of channel segments, which count at each overlay hop.
  cli::Json list_totals() const;

 private:
  class CountingNetwork;

  struct Total {
    uint64_t count = 0;
    uint64_t byte_count = 0;
    std::map<Address, uint64_t> receiver_counts;
  };

  std::map<std::string, Total> totals_;
};

}  // namespace neap
