// The followers of a primary, and the steps that move a shard's replicas to their targets.
//
// Replacing the backup:
//   1. A candidate on a target site catches up, while batches are saved with the backup alone.
//   2. Once it has caught up, the candidate is required: a batch is saved only when both hold it.
//   3. Once it holds every saved batch, it is proposed. It stays required until the view shows the next epoch.
// Moving the primary is a replacement followed by a swap of the roles.
//
// A recomputable shard whose backup has failed does not wait for step 1 to copy the values that the backup had:
//   a. The candidate receives all other records.
//   b. Once it has every batch that was cut, it is proposed as an incomplete backup, and the stream to the old backup
//      is closed. That one, the predecessor, is then not ahead of the candidate, so it has all that the candidate
//      lacks.
//   c. Batches are saved with the incomplete backup while it receives the missing values. Then it is proposed again.
// So each configuration names two complete copies, of which one may be divided between the backup and the predecessor.
#pragma once

#include "replication/standby_refresher.h"

namespace neap::replication {

class Followers {
 public:
  Followers(ShardContext& context, const ReplicaStore& store) : context_(context), store_(store) {}

  /// Opens and closes streams according to the view.
  void update_streams();

  /// Sends a batch to all followers and returns its number. Numbers start at 1.
  uint64_t send_batch(std::span<const Change> changes, const LogPosition& position,
                      const LoansByAddress& returnable_loans);
  /// Returns the last batch that all required followers hold, or 0.
  uint64_t get_held_batch() const;
  /// Returns whether another batch may be cut: there is a backup, and no follower is too far behind.
  bool can_accept_batch() const;

  /// Calls LogSender::stage_buffers() for each follower. Returns whether there is a backup and all hold `buffers`.
  bool stage_buffers(uint64_t staging_id, std::span<const Buffer> buffers, BodyPriority priority);
  void release_buffers(uint64_t staging_id);

  /// Takes steps 2, 3, b and c when they are due. `saved_batch` is the last batch that was reported as saved.
  void advance_candidate(uint64_t saved_batch);
  /// Returns whether the next step towards the targets is to swap roles with the backup.
  bool is_swap_due() const;

  /// Returns the argument of StateMachine::handle_confirmations(), if it has changed since the previous call.
  std::optional<std::vector<FollowerReport>> take_reports();

  /// Returns nullptr if the stream is closed.
  LogSender* find_stream(const ProcessId& follower, uint64_t stream_id) const;
  void handle_interruption(SiteId peer);

 private:
  enum class CandidateState : uint8_t { kCatchingUp, kRequired, kProposed };

  bool is_backup_next_primary() const;
  std::optional<ProcessId> select_candidate() const;
  bool may_candidate_be_incomplete() const;
  void replace_candidate(const std::optional<ProcessId>& process);
  std::array<LogSender*, 3> get_streams() const { return {backup_.get(), candidate_.get(), standby_.get_stream()}; }

  ShardContext& context_;
  const ReplicaStore& store_;
  std::optional<uint64_t> epoch_;
  uint64_t last_batch_ = 0;
  std::unique_ptr<LogSender> backup_;
  std::unique_ptr<LogSender> candidate_;
  CandidateState candidate_state_ = CandidateState::kCatchingUp;
  /// For the backup and the candidate at the last take_reports(): the stream's id or 0, and whether the copy was
  /// complete.
  std::array<std::pair<uint64_t, bool>, 2> reported_streams_{};
  StandbyRefresher standby_{context_, store_};
};

}  // namespace neap::replication
