#pragma once

#include <utility>
#include <vector>

#include "membership/membership.h"
#include "membership/messenger.h"
#include "scheduler/dispatcher.h"
#include "scheduler/load_gossip.h"
#include "scheduler/spreader.h"
#include "scheduler/thief.h"

namespace neap {

/// Gives a site's surplus frames to thieves; see steal_messages.h. It passes on all frames that it cannot run.
class Victim {
 public:
  Victim(Platform& platform, const Membership& membership, Messenger& messenger, Dispatcher& dispatcher,
         Balancer& balancer, LoadGossip& gossip, Thief& local_thief);

  void handle_request(SiteId thief, const StealRequest& request);
  void cancel_lifeline(SiteId thief);
  /// Sends the frames that are due to move. It must be called before frames are dispatched.
  void place_frames();
  /// Arranges to push any surplus to the registered thieves.
  void schedule_push();
  /// Calls `give_frames` for each registered thief, unless a burst is spreading. True ends the registration.
  void serve_lifelines(absl::FunctionRef<bool(SiteId, const StealRequest&)> give_frames);
  Spreader& get_spreader() { return spreader_; }

 private:
  bool serve_request(SiteId thief, StealRequest request);
  /// Returns whether the frames of `runners` would end here before they could end on `thief`, for its distance alone.
  bool is_too_distant(SiteId thief, std::span<FrameRunner* const> runners) const;
  void send_reply(SiteId thief, bool is_work_sent);
  std::vector<LoadHint> list_hints() const;
  /// Returns whether the attempt of the last burst has been here for under `max_age`. Other sites may then seem idle
  /// only because they have not started it yet.
  bool is_first_burst(Duration max_age) const;
  /// The few frames at the start of a round of tiny tasks do not show its size, so that of the last round decides.
  bool was_round_worth_spreading(const FrameRunner& runner) const;
  void record_burst(const FrameRunner& runner);
  /// Keeps the elements that a burst creates from being stolen or planned for `duration`.
  void protect_creation(Duration duration);
  void measure_start_latency(const FrameRunner& runner);
  void push_surplus();
  bool must_evacuate(const FrameRunner* runner) const;
  /// Returns whether `runner` has ready frames, and long tasks of other attempts occupy all workers.
  bool is_blocked(const FrameRunner* runner) const;
  /// Steals do not suffice for blocked runners: an idle site asks only its neighbours, which may be blocked too.
  void evacuate_frames(bool includes_blocked);

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  Dispatcher& dispatcher_;
  Balancer& balancer_;
  LoadGossip& gossip_;
  Thief& local_thief_;
  std::vector<std::pair<SiteId, StealRequest>> lifeline_requests_;  ///< Oldest first; one for each thief.
  bool is_push_repeated_ = false;
  /// From the arrival of `burst_attempt_` to the start of its first task: none until that has ended, 0 in a small pool.
  std::optional<Duration> start_latency_ = Duration();
  Timer push_timer_;
  Timer blocked_timer_{platform_.loop};
  Timer recheck_timer_{platform_.loop};
  Spreader spreader_{platform_, membership_};
  /// Pending while a burst is spreading. Thieves are then refused, since their own shares are on the way.
  TimePoint last_burst_time_ = TimePoint::min();
  Timer burst_timer_{platform_.loop};
  Timer creation_timer_{platform_.loop};  ///< Likewise for the anchors that the burst creates.
  AttemptId burst_attempt_;
  Timer first_burst_timer_{platform_.loop};
};

}  // namespace neap
