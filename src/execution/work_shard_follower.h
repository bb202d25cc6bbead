#pragma once

#include <map>
#include <set>

#include "execution/lineage/attempt_follower.h"

namespace neap {

/// What a follower of a recomputable shard runs: the active backups of its verified attempts (lineage/confirmation.h).
class WorkShardFollower : public FollowerMachine {
 public:
  WorkShardFollower(Platform& platform, SiteId local_site, TaskDispatcher& dispatcher, FollowedShard& shard);

  void handle_mutation(const Mutation& mutation) override;
  void handle_batch_applied() override;
  std::optional<Message> find_derived_value(const std::string& key) const override;

  RepeatedLogs get_repeated_logs() const;

 private:
  /// Notes the attempt of `key` in `new_attempts_`, if that is a task for an active backup.
  void detect_attempt(std::string_view key);
  void schedule_confirmation();
  void send_confirmation();
  void replace_invalid_attempts();

  AttemptFollower::Context context_;
  std::map<AttemptId, AttemptFollower> attempts_;
  std::set<AttemptId> new_attempts_;  ///< They have their first task in the current batch.
  Timer send_timer_{context_.platform.loop};
  Timer resend_timer_{context_.platform.loop};
  Timer replacement_timer_{context_.platform.loop};
};

}  // namespace neap
