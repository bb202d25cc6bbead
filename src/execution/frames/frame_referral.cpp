// The part of FrameRunner that sends a frame to the home of a contended item.
#include "base/injected_defect.h"
#include "execution/frames/frame_runner.h"

namespace neap {

void FrameRunner::follow_referral(Run& run) {
  Frame& frame = run.frame;
  const auto [access, home] = run.transaction.get_referral();
  const bool is_followed = !link_.has_failed() && link_.may_run_in(home);
  contention_.record_referral(frame, is_followed);
  if (!is_followed) {
    cancel_run(run);
    link_.get_platform().reach_fault_point("referral.declined");
  } else if (ContentionPolicy::moves_anchor(frame, access)) {
    const ItemId anchor = frame.header.anchor;
    frame.header.pool_interval = {.is_placed = true};
    cancel_run(run);
    give_anchors(home, std::span(&anchor, 1));
    link_.get_platform().reach_fault_point("referral.anchor_sent");
  } else {
    std::vector<Frame*> frames;
    if (is_batchable(frame.header)) {
      frames = graph_.get_ready_queue().get_updates().take_followers(frame, SIZE_MAX);
    }
    if (!frames.empty() && NEAP_HAS_DEFECT("repeated_referred_update")) {
      link_.send_to_peer(home, std::vector{ReadyFrame{frames.back()->header, frames.back()->slots}});
      graph_.get_ready_queue().push_frame(*frames.back());
      frames.pop_back();
    }
    frames.insert(frames.begin(), &frame);
    discard_run(run);
    frame.header.pool_interval = {};
    give_frames(home, frames);
    link_.get_platform().reach_fault_point("referral.frames_sent");
  }
}

}  // namespace neap
