// Finds sites with a newer view when the known leader is of no use: before the first view, and after a long absence.
// Members also keep dialling their seeds slowly, so that a seed that lost its disk is found and joins again.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "membership/site_transport.h"

namespace neap {

class SeedDialer {
 public:
  SeedDialer(Platform& platform, std::vector<Address> seed_addresses, const View& view, SiteTransport& transport);

  /// Sends a Hello to the next seed, or to the next few if earlier ones gave no first view.
  void dial_seeds();
  /// Sends a Hello to the next voter and the next other member.
  void dial_members();
  /// Notes that a seed address has led to this process.
  void record_local_seed() { has_local_seed_ = true; }
  /// Returns whether a new site may join the cluster of the site at `address`, which has dialled it: that site is a
  /// seed, or all seed addresses are the local site's own.
  bool accepts_dialer(const Address& address) const;
  /// Names the seeds and the latest connection error of any of them.
  std::string describe_seeds() const;

 private:
  void dial_address(const Address& address);
  void schedule_redial();

  Platform& platform_;
  std::vector<Address> seed_addresses_;
  const View& view_;
  SiteTransport& transport_;
  size_t next_seed_index_;
  size_t next_voter_index_;
  SiteId last_dialed_site_;
  /// When each seed was last dialled, unless its connection has failed since. A slow seed needs no second Hello.
  std::map<Address, TimePoint> dial_times_;
  bool has_dialed_ = false;
  bool has_local_seed_ = false;
  std::string last_error_;
  Timer redial_timer_;
};

}  // namespace neap
