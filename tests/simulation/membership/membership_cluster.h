// Sites that run only the membership layer and a ReplicaModel, with safety checks on every view that any of them sees.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "membership/membership_service.h"
#include "platform/simulation/simulator.h"

namespace neap {

/// Sites are indexed like their hosts. The first three hosts are the seeds.
class MembershipCluster {
 public:
  /// Initializes a cluster on site 0, and starts `site_count` sites.
  MembershipCluster(uint64_t seed, size_t site_count, const HostOptions& host_options = {});

  Simulator& get_simulator() { return simulator_; }
  SimulatedHost& get_host(size_t index) { return simulator_.get_host(index); }
  size_t get_site_count() const { return sites_.size(); }
  std::vector<size_t> get_running_indexes();
  /// These require a running site.
  MembershipService& get_service(size_t index) { return *sites_.at(index).service; }
  const View& get_view(size_t index) { return get_service(index).get_membership().get_view(); }
  /// Returns the id of the host's most recent process.
  SiteId get_site_id(size_t index) const { return sites_.at(index).process.site; }
  size_t get_index(SiteId site) const;
  /// Returns the newest view that any site has seen.
  const View& get_latest_view() const { return latest_view_; }
  size_t get_leader_index() const { return get_index(latest_view_.leader); }
  size_t find_non_voter_index();

  /// Adds a host with an empty disk and no process.
  size_t add_host(MembershipOptions options = {});
  size_t add_site(MembershipOptions options = {});
  /// Takes effect at the site's next start.
  void set_seed_addresses(size_t index, std::vector<Address> addresses) {
    sites_.at(index).options.seed_addresses = std::move(addresses);
  }
  void initialize_disk(size_t index);
  void start_site(size_t index);
  /// Leaves gracefully, or exits as offline once the leave is blocked.
  void stop_site(size_t index);
  /// Calls synchronize_view(), and checks the view that it yields.
  void start_checked_read(size_t index);
  size_t get_pending_read_count(size_t index) const { return sites_.at(index).pending_read_count; }

  /// Returns an empty string if all running sites, and no others, are active in the latest view and have it, the
  /// voters are final, and every shard with targets has reached them.
  std::string describe_instability();
  /// Polls `predicate` every millisecond. Returns the time that it took to hold, or Duration::max() on timeout.
  Duration measure_until(const std::function<bool()>& predicate, Duration timeout = std::chrono::seconds(60));
  bool wait_until(const std::function<bool()>& predicate, Duration timeout = std::chrono::seconds(60)) {
    return measure_until(predicate, timeout) != Duration::max();
  }
  testing::AssertionResult wait_until_stable(Duration timeout = std::chrono::seconds(60));

 private:
  struct SiteSlot {
    MembershipOptions options;
    MembershipService* service = nullptr;
    Timer* leave_timer = nullptr;
    ProcessId process;
    bool is_stopping = false;
    size_t pending_read_count = 0;
  };

  void poll_leave(size_t index);
  void check_view(const View& view);
  void check_successor(const View& view) const;

  HostOptions host_options_;
  std::deque<SiteSlot> sites_;
  std::map<uint64_t, Uid> view_hashes_;
  View latest_view_;
  Simulator simulator_;
};

}  // namespace neap
