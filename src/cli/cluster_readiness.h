#pragma once

#include <neap/client.h>

#include <set>

namespace neap::cli {

/// Decides, from successive status reports, when `neap cluster up` may return.
class ClusterReadiness {
 public:
  explicit ClusterReadiness(const std::vector<std::string>& addresses)
      : pending_addresses_(addresses.begin(), addresses.end()) {}

  /// Returns what the cluster still waits for, or an empty string if it is ready.
  std::string check_status(const ClusterStatus& status);
  bool has_joined(const std::string& address) const { return !pending_addresses_.contains(address); }

 private:
  /// The sites that no report has shown as joined. In a large cluster, each report may lack a few sites' counters.
  std::set<std::string> pending_addresses_;
};

}  // namespace neap::cli
