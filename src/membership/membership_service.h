// One site's part in cluster membership: the implementation of Membership and Messenger on a Platform.
//
// Life cycle of a site process:
//   1. Construction. The site asks its seeds and the members it remembers to admit this incarnation. It is a member
//      once get_view().sites holds get_local_process().
//   2. begin_leave() marks it kLeaving. Its replicas and its vote move to other sites.
//   3. Either `on_left` runs, and the process may exit; or is_leave_blocked() holds, so the caller calls
//      announce_offline(), saves its replicas to disk and calls exit_as_offline().
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "membership/membership.h"
#include "membership/messenger.h"
#include "membership/recovery_order.h"
#include "membership/site_failure.h"
#include "membership/view_receipt.h"
#include "platform/platform.h"

namespace neap {

struct MembershipOptions {
  /// Addresses of any members. The list may be empty, and may contain the local address.
  std::vector<Address> seed_addresses;
  std::string zone;
  bool is_always_on = false;
  uint32_t worker_count = 0;
  int64_t leave_unix_ms = 0;  ///< When the site's schedule ends this process, or 0.
};

/// Returns whether `storage` belongs to a site already.
bool has_site_state(Storage& storage);

/// Makes `storage`, which has no site state, the disk of the first site of a new cluster. `cluster_id` is random.
void initialize_cluster(Storage& storage, const Uid& cluster_id, Callback on_synced);

class MembershipService {
 public:
  /// Reads the site's state from the disk and starts to join. No handler runs before the event loop does.
  MembershipService(Platform& platform, MembershipOptions options);
  MembershipService(const MembershipService&) = delete;
  MembershipService& operator=(const MembershipService&) = delete;
  ~MembershipService();

  Membership& get_membership();
  Messenger& get_messenger();
  std::set<SiteId> list_relayed_peers() const;

  /// Returns whether the local view holds this incarnation.
  bool is_member() const;
  /// For diagnostics: like Membership::get_view(), but before the join it is the stored view, which may be very old.
  const View& get_last_known_view() const;

  /// Starts a graceful leave; call it at most once. `on_left` runs when the site holds no replica and the view has
  /// removed it (or lists it as offline, if its vote is still needed), and at once if it never joined a cluster.
  void begin_leave(Callback on_left);
  /// Sets SiteProfile::has_result_blocks. To be called just before begin_leave(), so that one announcement has both.
  void announce_result_blocks();

  /// Returns whether the leave cannot complete now: there are too few active sites to take over this site's replicas,
  /// one of them waits for an absent site, or the voters have not answered for several seconds. Poll it: it can change
  /// without a new view.
  bool is_leave_blocked() const;
  /// Returns whether the view keeps this site only because it may hold checkpoint files. The caller then ends the leave
  /// like a blocked one.
  bool awaits_checkpoint_handover() const;

  /// Asks the voters to list this site as kOffline, so that its replicas are awaited. It precedes their saving, which
  /// can outlast the voters.
  void announce_offline();
  /// Call it once the replicas are saved to disk. `on_finished` runs when the view lists this site as kOffline, or
  /// after a short timeout without a quorum. `on_left` is dropped.
  void exit_as_offline(Callback on_finished);

  /// A site with a stalled disk has its shards and its vote fail over: see disk_withdrawal.h. Repeat the call while the
  /// stall lasts.
  void set_disk_stalled(bool is_stalled);

  /// Replaces MembershipOptions::leave_unix_ms.
  void set_leave_time(int64_t unix_ms);

  /// Returns what a join or a leave waits for, as a sentence for the operator, or an empty string.
  std::string describe_wait() const;

  /// These two give the times of failures: see FailureDetector.
  std::vector<SiteFailure> list_overdue_failures() const;
  void set_failure_handler(SiteFailureHandler on_confirmed_failure);

  /// For a recovery: get_last_known_view() after the entries of the local log that are not known to be committed.
  View build_last_logged_view() const;
  std::vector<ViewReceipt> list_view_receipts() const;
  /// Returns whether this site was the only voter and runs on a copy of its disk, which only a recovery accepts.
  bool is_unproven_copy() const;
  /// Proposes `order` if this site is the leader. With `view_without_quorum`, for which the order was planned, this
  /// site replaces the voters instead. Does nothing if the view has advanced since.
  void execute_recovery(const RecoveryOrder& order, const std::optional<View>& view_without_quorum);
  /// Returns whether this site has learned that a recovery excluded it. It then ignores all messages.
  bool is_excluded() const;
  /// Returns why this process is refused (see conflict_guard.h), or an empty string. It then ignores all messages.
  const std::string& get_conflict() const;
  /// `on_excluded` runs once is_excluded() holds or there is a conflict, which may be inside this call.
  void set_exclusion_handler(Callback on_excluded);

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace neap
