// Raft with no I/O: pre-vote, check-quorum, single-server voter changes, leadership transfer and read index.
//
// Roles: follower -> pre-candidate -> candidate -> leader. It differs from the textbook algorithm in three ways.
//  - A leader proposes only when its whole log is committed. Changes that arrive meanwhile form the next batch, and
//    voter changes cannot overlap.
//  - An AppendRequest always starts at the leader's commit position, so there is no search for a common prefix. A
//    follower that lacks that position gets the committed state from any site, through install_snapshot().
//  - Every quorum tolerates a voter with an old disk: see raft_quorum.h.
//
// After each call, the owner handles take_output().
#pragma once

#include <optional>
#include <random>
#include <utility>
#include <variant>

#include "membership/raft_log.h"
#include "membership/raft_quorum.h"
#include "platform/event_loop.h"

namespace neap {

struct VoteRequest {
  LogPosition last_position;
  bool is_pre_vote = false;  ///< A pre-vote asks about the term after the sender's.
  uint64_t election_id = 0;  ///< Random, since a candidate with an old disk can repeat a term.
};

struct VoteReply {
  uint64_t election_id = 0;
  bool is_granted = false;
};

struct AppendRequest {
  LogPosition committed;
  std::vector<RaftEntry> entries;  ///< They follow `committed`.
  uint64_t round = 0;
};

struct AppendReply {
  uint64_t match_index = 0;  ///< 0 if the follower needs a snapshot.
  uint64_t round = 0;
};

/// Tells the receiver to start an election at once.
struct TransferLeadership {};

struct RaftMessage {
  using Body = std::variant<VoteRequest, VoteReply, AppendRequest, AppendReply, TransferLeadership>;

  uint64_t term = 0;
  RecoveryStatus status;
  Body body;
};

/// What a node keeps on disk.
struct RaftState {
  uint64_t term = 0;
  /// A vote is never repeated, even for the same candidate: it may have forgotten that it led this term.
  bool has_voted = false;
  RaftLog log;
  std::optional<RaftClosure> closure;
};

struct RaftOutput {
  std::vector<RaftEntry> committed_entries;
  /// get_state() must be written, atomically with the state machine.
  bool must_persist = false;
  /// An AppendRequest may be sent at once; all others only after every requested write is synced. The receiver may be
  /// the node itself.
  std::vector<std::pair<SiteId, RaftMessage>> messages;
};

class RaftNode {
 public:
  /// The node starts as a recovering follower, and starts no election before `first_election_time`.
  RaftNode(SiteId site, RaftState state, uint64_t random_seed, TimePoint first_election_time);

  const RaftState& get_state() const { return state_; }
  RaftOutput take_output() { return std::exchange(output_, {}); }

  /// The caller removes the message's closure if the log has admitted a process between its writer and the sender.
  void handle_message(SiteId sender, const RaftMessage& message, TimePoint now);
  /// Returns when handle_timeout() is due. A site that is no voter has no deadline.
  std::optional<TimePoint> get_deadline() const;
  void handle_timeout(TimePoint now);
  /// Skips the election timeout if `site`, whose process is known to be dead, is the leader.
  void handle_site_death(SiteId site, TimePoint now);
  /// Ends the leadership of this node, so that the other voters elect one of themselves.
  void step_down(TimePoint now) { become_follower(now); }
  /// Notes that the state machine advanced to `position`, which is committed, by other means than this log.
  void install_snapshot(const LogPosition& position, const std::vector<SiteId>& voters, TimePoint now);
  /// Forgets the log, which is of another history than the next snapshot.
  void discard_log(TimePoint now);
  bool needs_snapshot() const { return deferred_append_.has_value(); }
  /// Call it once the state machine holds an entry that was proposed after this node was constructed.
  void finish_recovery();
  /// Makes the node recovering again, with `closure` in its state. Does nothing if it is recovering already.
  void begin_recovery(const std::optional<RaftClosure>& closure);

  bool is_leader() const { return role_ == Role::kLeader; }
  bool can_propose() const { return is_leader() && state_.log.tail.empty(); }
  /// Requires can_propose(). `voters` differs from the current voters by at most one site.
  void propose_entry(std::vector<SiteId> voters, Message payload);
  /// On the leader, replicates to `site` (or to no learner, for kNoSite) without counting it in quorums.
  void set_learner(SiteId site);
  /// Returns whether the learner holds all that was committed when it was set, and the voters have a quorum that needs
  /// no closure, since those do not count during a change of the voters.
  bool can_promote_learner() const;
  /// Requires can_propose(). Returns false, and does nothing, unless `successor` holds the whole log.
  bool transfer_leadership(SiteId successor);

  /// On the leader, starts a round of heartbeats and returns its number.
  uint64_t begin_read();
  /// Returns whether the state machine holds all that was committed anywhere before `round` began in this term.
  bool is_read_confirmed(uint64_t round) const;
  /// Requires can_propose(). Returns whether the voters that have answered `round` could commit the removal of `voter`.
  bool can_remove_voter(SiteId voter, uint64_t round) const;

 private:
  enum class Role : uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

  void handle_vote_request(SiteId sender, const VoteRequest& request, TimePoint now);
  void record_vote(SiteId voter, const RecoveryStatus& status, TimePoint now);
  void handle_append_request(SiteId sender, const AppendRequest& request, TimePoint now);
  void handle_append_reply(SiteId sender, const AppendReply& reply, const RecoveryStatus& status);
  bool has_quorum(const QuorumTracker& tracker, uint64_t value) const;
  /// The same, if the last entry had `voters`.
  bool has_quorum(const QuorumTracker& tracker, uint64_t value, const std::vector<SiteId>& voters) const;
  /// Returns the voter whose removal from five is uncommitted, or kNoSite. An incumbent may need its agreement.
  SiteId find_removed_fifth_voter() const;

  void enter_term(uint64_t term, TimePoint now);
  void become_follower(TimePoint now);
  void start_election(Role role, TimePoint now);
  void become_leader(TimePoint now);

  void append_entry(std::vector<SiteId> voters, Message payload);
  void commit_entries(uint64_t index);
  void broadcast_append(bool includes_entries);
  void send_append(SiteId receiver, bool includes_entries);
  void send_message(SiteId receiver, RaftMessage::Body body);
  Duration draw_duration(Duration minimum, Duration spread);

  SiteId site_;
  RaftState state_;
  RaftOutput output_;
  std::mt19937_64 random_;
  Role role_ = Role::kFollower;
  bool is_recovering_ = true;
  bool is_incumbent_ = false;  ///< See raft_quorum.h.
  TimePoint deadline_;

  SiteId leader_ = kNoSite;
  TimePoint leader_contact_time_;
  std::optional<AppendRequest> deferred_append_;  ///< From `leader_`; handled again after the next snapshot.

  QuorumTracker votes_;
  uint64_t election_id_ = 0;
  uint32_t election_count_ = 0;  ///< Candidacies since a leader was last known.

  QuorumTracker matches_;
  QuorumTracker rounds_;
  uint64_t round_ = 0;
  uint64_t quorum_check_round_ = 0;
  uint32_t heartbeat_count_ = 0;
  SiteId learner_ = kNoSite;
  uint64_t learner_start_index_ = 0;
};

}  // namespace neap
