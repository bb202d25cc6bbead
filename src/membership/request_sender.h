// Sends this site's requests to the leader, and repeats them until a view shows their outcome.
//
// New requests leave at once, in one message for each event loop turn. All pending ones are sent again when a view
// shows a new term, and on a timer with exponential backoff. If no view arrived in the meantime, the known leader may
// be obsolete, so the timer also dials other sites.
//
// Requests travel up the tree, through the RequestForwarder. They go straight to the leader if they report a failure or
// are overdue, since a site on that path may be dead.
#pragma once

#include <optional>

#include "membership/failure_detector.h"
#include "membership/request_forwarder.h"
#include "membership/seed_dialer.h"
#include "membership/view_replica.h"

namespace neap {

class RequestSender {
 public:
  /// `announcement` is the entry that this process should have in the view.
  RequestSender(EventLoop& loop, SiteInfo announcement, const ViewReplica& replica, RoutingMessenger& messenger,
                const FailureDetector& detector, SeedDialer& dialer, RequestForwarder& forwarder);

  void announce_state(SiteState state);
  const SiteProfile& get_profile() const { return announcement_.profile; }
  void announce_profile(const SiteProfile& profile);
  /// Sends no further announcement. One that is under way may still take effect.
  void stop_announcements() { is_announcing_ = false; }
  void set_announcement_postponed(bool is_postponed);
  /// While it is set, a live site announces kSuspect instead: see disk_withdrawal.h.
  void set_disk_stalled(bool is_stalled);
  void propose_change(const ViewProposal& proposal);
  void synchronize_view(Callback on_current);
  /// Sends the unsent requests and the detector's reports after the pending events.
  void schedule_send();

  void handle_view(const ViewChange& change);
  void handle_read_reply(uint64_t view_number, const ReadReply& reply);

 private:
  struct Read {
    uint64_t read_id = 0;
    bool is_sent = false;
    std::optional<uint64_t> view_number;  ///< From the leader's reply.
    std::vector<Callback> callbacks;
  };

  bool is_withdrawing() const;
  bool needs_announcement() const;
  bool has_pending_requests() const;
  Duration get_overdue_time() const;
  bool should_bypass_tree() const;
  void send_requests();
  void send_read();
  void mark_all_unsent();
  void handle_retry_timeout(uint64_t previous_view_number);
  void complete_read();
  void reset_retries();

  EventLoop& loop_;
  SiteInfo announcement_;
  const ViewReplica& replica_;
  const View& view_;
  RoutingMessenger& messenger_;
  const FailureDetector& detector_;
  SeedDialer& dialer_;
  RequestForwarder& forwarder_;

  bool is_announcing_ = true;
  bool is_announcement_postponed_ = false;
  bool is_disk_stalled_ = false;
  bool is_announcement_sent_ = false;
  std::vector<ViewProposal> unsent_proposals_;
  std::vector<ViewProposal> sent_proposals_;
  std::optional<Read> read_;
  std::vector<Callback> next_read_callbacks_;  ///< Their calls came after `read_` was first sent.

  SiteId parent_ = kNoSite;  ///< To which the latest requests went.
  uint64_t term_ = 0;        ///< Of the latest view that arrived since the process started.
  Duration retry_interval_;
  Duration pending_time_{};  ///< The sum of the retry intervals that have expired.
  Timer send_timer_;
  Timer retry_timer_;
};

}  // namespace neap
