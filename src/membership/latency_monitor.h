// Measures the two round trips of this site's SiteProfile, from which any site can tell whether two others are near.
//
// The *landmark* is the leader. Two sites whose round trips to it differ cannot be nearer than that difference.
// 1. A site probes its parent in the dissemination tree, to which it has a connection anyway. If that is near, the site
//    copies its value. So in a single office, a site sends one probe for each new parent, and publishes nothing.
// 2. Otherwise it probes the landmark.
// 3. A distant site also probes a few sites that are as far from the landmark, to learn whether they share its office.
// One fast reply proves a peer near. Load only adds to a round trip, and varies. So a peer is distant only if several
// of its recent replies were about as fast as the fastest.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "membership/request_sender.h"

namespace neap {

class LatencyMonitor {
 public:
  LatencyMonitor(EventLoop& loop, const View& view, RoutingMessenger& messenger, RequestSender& sender)
      : loop_(loop), view_(view), messenger_(messenger), sender_(sender) {}

  void handle_view();
  void handle_reply(SiteId site, const LatencyReply& reply);

 private:
  struct Peer {
    std::deque<Duration> samples;  ///< The most recent ones.
    bool is_near = false;
    bool is_used = false;  ///< In the current step.
    uint32_t probe_count = 0;
  };

  void run_step();
  /// Returns 0 for a near site, and nothing while the samples are inconclusive. Probes `site` unless it is near.
  std::optional<uint16_t> measure_round_trip_ms(SiteId site);
  std::optional<uint16_t> measure_landmark_round_trip_ms();
  std::optional<uint16_t> measure_min_round_trip_ms(uint16_t landmark_round_trip_ms);

  EventLoop& loop_;
  const View& view_;
  RoutingMessenger& messenger_;
  RequestSender& sender_;
  std::map<SiteId, Peer> peers_;
  bool has_new_peer_ = false;  ///< In the current step, a peer was probed that needs further samples.
  bool has_probed_ = false;    ///< In the current step.
  Timer step_timer_{loop_};
};

}  // namespace neap
