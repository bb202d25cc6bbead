#pragma once

#include <map>

#include "execution/frames/frame_runner.h"
#include "placement/estimators.h"
#include "scheduler/dispatcher.h"
#include "scheduler/plan_messages.h"

namespace neap {

/// A site's side of the cost model: its parts, their loads, and its measured speed and bandwidth.
class LocalParts {
 public:
  struct Totals {
    double round_work_s = 0;
    double work_s = 0;  ///< That times the remaining fraction.
    size_t anchor_count = 0;
    size_t absent_count = 0;  ///< The anchors whose first frame is ready, and will create their body.
    size_t shard_count = 0;
    bool is_spanning = false;
    FrameRunner* runner = nullptr;  ///< Of the shard with the most anchors.

    bool is_new() const { return 2 * absent_count > anchor_count; }
  };

  LocalParts(Platform& platform, const Membership& membership, const Dispatcher& dispatcher)
      : platform_(platform), membership_(membership), dispatcher_(dispatcher) {}

  std::map<CollectionId, Totals> list_totals() const;
  /// Returns the runners of `attempt`, unless it has failed or waits for something other than its next round.
  std::vector<FrameRunner*> list_runners(const AttemptId& attempt) const;
  const std::vector<FrameRunner*>& get_all_runners() const { return dispatcher_.get_runners(); }
  /// Lists up to `max_anchor_count` of the anchors that a plan may move.
  PartSnapshot take_snapshot(const CollectionId& collection, size_t max_anchor_count);
  /// Describes the site to a plan for `attempt`. Programs with a later deadline than its own are no load to it.
  /// Nor are those of another group than `group`, if that is set: they take their share of the cores instead.
  placement::Site describe_site(const AttemptId& attempt = {}, int64_t deadline_unix_ms = INT64_MAX,
                                const std::optional<ShareGroup>& group = {}) const;
  /// Returns the fraction of the cores that the other active groups leave to `group`.
  double compute_group_fraction(const ShareGroup& group) const;

  /// Until remove_order(), the collection's load is that after its transfers.
  void add_order(const TransferOrder& order);
  void remove_order(const CollectionId& collection);
  /// Restarts the time for which the collection counts as settled.
  void record_stall(const CollectionId& collection);
  /// Measures, now and then, how long the tokens that `runner` has just sent take to be saved.
  void sample_save_time(const FrameRunner& runner);
  /// Logs the parts at debug level, unless it has done so within the same second.
  void log_parts();
  void record_transfers(double byte_count, Duration time);
  placement::SpeedEstimator& get_speed_estimator() { return speed_estimator_; }

 private:
  struct OrderedLoad {
    placement::PartLoad part;
    TimePoint transfer_end_time;
  };

  bool is_plannable(const FrameRunner& runner) const;
  /// Returns the fraction of the cores that the link, and the frames with no anchor, leave to `attempt`.
  double compute_core_fraction(const AttemptId& attempt, int64_t deadline_unix_ms,
                               const std::optional<ShareGroup>& group) const;
  /// Returns compute_pair_fraction() where verified programs have active backups, and otherwise 1.
  double get_pair_fraction() const;
  TimePoint get_transfer_end_time() const;

  Platform& platform_;
  const Membership& membership_;
  const Dispatcher& dispatcher_;
  const placement::Parameters& parameters_ = get_placement_parameters(platform_);
  placement::SpeedEstimator speed_estimator_;
  placement::BandwidthEstimator bandwidth_estimator_{parameters_};
  mutable std::pair<uint64_t, double> pair_fraction_{0, 1};  ///< With the number of the view that it is for.
  double save_time_s_ = 0;
  uint32_t save_sample_count_ = 0;
  TimePoint next_save_sample_time_;
  TimePoint next_log_time_;
  std::map<CollectionId, float> collection_works_s_;  ///< From the last plan of each spanning collection.
  std::map<CollectionId, OrderedLoad> ordered_loads_;
  std::map<CollectionId, TimePoint> stall_times_;
};

}  // namespace neap
