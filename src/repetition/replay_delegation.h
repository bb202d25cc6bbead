// Moves a replay that gets too few workers to another site (group_protocol.h).
//
// A failed site's backup has the logs of all its programs, and its own work too. It replays the largest program first,
// so the others would wait for the sum of all replays. A starved replay therefore sends its inputs to another site, and
// gets back the results that hold the retained bodies. Their digests are checked here too. If that fails, the replay
// goes on where it was.
#pragma once

#include "repetition/remote_group.h"

namespace neap {

class ReplayDelegation {
 public:
  /// `on_finished` is called once `group` has all retained bodies, and no repetition. It may not destroy this object.
  ReplayDelegation(RepetitionQueue& queue, RepetitionGroup& group, SiteFilter site_filter, Callback on_finished);

  /// Begins to watch the group, once only outputs of its own repetitions are missing. The site has `worker_count`.
  void start_monitoring(uint32_t worker_count);
  /// Returns the site that runs the replay, or kNoSite.
  SiteId get_server() const { return remote_ ? server_ : kNoSite; }

 private:
  void poll_group();
  bool is_worth_delegating() const;
  SiteId select_server() const;
  void start_delegation();
  void send_repetitions();
  void handle_change();
  /// Returns false if `returned` is not the result of one of the repetitions.
  bool accept_result(const repetition::GroupResult& returned);

  RemoteGroupService& service_;
  RepetitionGroup& group_;
  SiteFilter site_filter_;  ///< Also bars the sites that have been tried.
  Callback on_finished_;
  uint32_t worker_count_ = 0;
  uint32_t starved_poll_count_ = 0;
  uint32_t failure_count_ = 0;
  SiteId server_ = kNoSite;
  std::optional<RemoteGroup> remote_;
  bool has_sent_repetitions_ = false;
  std::map<BodyId, uint64_t> digests_;  ///< By Repetition::first_output_id.
  std::set<BodyId> missing_ids_;
  std::map<BodyId, Buffer> returned_bodies_;
  Timer poll_timer_{service_.get_platform().loop};
};

}  // namespace neap
