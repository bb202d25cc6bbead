#pragma once

#include "repetition/precopy.h"
#include "scheduler/dispatcher.h"
#include "scheduler/plan_messages.h"

namespace neap {

/// Precopies the bodies of the anchors that are about to leave a spanning collection's part (repetition/precopy.h), and
/// takes over those that other sites have precopied.
class AnchorPrecopier {
 public:
  /// Is told whether the receiver has the body.
  using HandoverHandler = std::function<void(bool is_handed_over)>;

  /// `on_change` is called when is_anchor_due() or has_capacity() may have become true.
  AnchorPrecopier(Platform& platform, Dispatcher& dispatcher, Callback on_change);

  /// Returns whether `anchor`, which has a large body, would stall its collection for less time with a precopy.
  bool is_worth_precopying(FrameRunner& runner, const ItemId& anchor) const;
  bool has_capacity() const;
  void start_precopy(const CollectionId& collection, FrameRunner& runner, const ItemId& anchor,
                     const Transfer& transfer);
  bool has_precopy(const AttemptId& attempt, const ItemId& anchor) const {
    return precopies_.contains({anchor, attempt});
  }
  /// Returns whether the precopy of `anchor` is ready for hand_over().
  bool is_anchor_due(const AttemptId& attempt, const ItemId& anchor) const;
  /// Ends the precopy of `anchor`, whose frames are held. `on_ended` never runs inside the call.
  void hand_over(FrameRunner& runner, const ItemId& anchor, HandoverHandler on_ended);
  /// Ends the precopies of `collection` whose handover has not begun.
  void cancel_precopies(const CollectionId& collection);

 private:
  using Key = std::pair<ItemId, AttemptId>;

  struct Entry {
    CollectionId collection;
    repetition::GroupHandover handover;
    std::unique_ptr<Precopy> precopy;
    Buffer body;  ///< These three are set by hand_over().
    HandoverHandler on_ended;
    TimePoint hold_time;
  };

  void observe_result(const TaskResult& result, const TaskSource& source);
  bool accept_body(const repetition::GroupHandover& handover, const Buffer& body) const;
  void schedule_update();
  void end_handovers();

  Platform& platform_;
  Dispatcher& dispatcher_;
  Callback on_change_;
  std::map<Key, Entry> precopies_;
  Timer update_timer_{platform_.loop};
};

}  // namespace neap
