// A site as a real process. Link neap_daemon and include "daemon/daemon.h".
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "platform/trade_offs.h"

namespace neap {

struct DaemonOptions {
  std::string listen_address;  ///< "host:port".
  /// The "host:port" at which others reach this site. If empty, `listen_address`; a wildcard host is replaced by the
  /// machine's host name.
  std::string advertise_address;
  std::filesystem::path data_directory;  ///< Created if absent. An empty one makes a new site.
  std::filesystem::path key_file;
  std::vector<std::string> join_addresses;   ///< May include the site's own address.
  std::optional<uint32_t> worker_count;      ///< By default, one for each available core. With 0 it only stores data.
  std::optional<uint64_t> memory_cap_bytes;  ///< For the daemon's resident memory (see memory_size.h).
  std::optional<uint64_t> worker_memory_cap_bytes;  ///< For all workers together.
  double result_retention_days = 30;
  std::string zone;
  bool is_always_on = false;
  int64_t leave_unix_ms = 0;        ///< When the site expects to be stopped, or 0. It guides the placement.
  double link_mbit = 0;             ///< Shapes the site's bandwidth; 0 means no limit.
  double link_rtt_ms = 0;           ///< Emulated round trip of the site's connections.
  std::string log_level = "info";   ///< trace, debug, info, warn, error or off. The log goes to stderr.
  std::string log_format = "text";  ///< text or json.
  bool is_storage_only = false;     ///< The site leaves by itself once others can take over from it.
  TradeOffs trade_offs;

  std::filesystem::path counter_file;  ///< If set, the site records its counters there (see counter_file.h).
  uint32_t counter_interval_ms = 100;
  /// If set, it is read every second. A Unix time in seconds in it replaces `leave_unix_ms`.
  std::filesystem::path leave_time_file;

  /// If set, it runs when a leave begins.
  std::function<void(bool is_caused_by_signal)> on_leave;
};

enum class SiteExit : uint8_t {
  kLeft,
  kMayBeMember,  ///< The cluster may wait for the site's replicas or vote.
};

/// Another running site has the same data directory or advertised address, so an automatic restart would not help.
class SiteConflictError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Creates a cluster: a new key in `key_file` (mode 0600), and the data directory of its first site. Throws
/// std::runtime_error, having changed nothing, if `key_file` exists or `data_directory` is not empty.
void initialize_cluster(const std::filesystem::path& data_directory, const std::filesystem::path& key_file);

/// Throws std::runtime_error if a join address is malformed, or if a new site has none.
void check_join_options(const DaemonOptions& options);

/// Runs a site on the calling thread. Returns once it has left gracefully, after SIGTERM, SIGINT or a client's request.
/// Throws a std::exception that names the cause if the site cannot start or continue.
SiteExit run_site(const DaemonOptions& options);

}  // namespace neap
