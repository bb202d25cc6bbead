#include "membership/raft_node.h"

#include <absl/algorithm/container.h>

#include "base/assert.h"
#include "base/overloaded.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 600ms;
constexpr Duration kElectionTimeout = 1500ms;
constexpr Duration kElectionSpread = 400ms;
constexpr Duration kElectionRetryInterval = 150ms;
constexpr uint32_t kMaxRetryDoublings = 5;
/// Separates the candidacies of voters that learn of the leader's death at the same moment.
constexpr Duration kCandidacyStagger = 10ms;
constexpr uint32_t kHeartbeatsPerQuorumCheck = 5;

bool is_removing_third_voter(const RaftLog& log) {
  return log.committed_voters.size() == 3 && log.get_voters().size() == 2;
}

}  // namespace

RaftNode::RaftNode(SiteId site, RaftState state, uint64_t random_seed, TimePoint first_election_time)
    : site_(site), state_(std::move(state)), random_(random_seed), deadline_(first_election_time) {}

void RaftNode::handle_message(SiteId sender, const RaftMessage& message, TimePoint now) {
  if (message.term < state_.term) {
    if (std::holds_alternative<VoteRequest>(message.body) || std::holds_alternative<AppendRequest>(message.body)) {
      send_message(sender, VoteReply{});  // Any refusal tells the sender the current term.
    }
    return;
  }
  enter_term(message.term, now);
  std::visit(Overloaded{
                 [&](const VoteRequest& request) { handle_vote_request(sender, request, now); },
                 [&](const VoteReply& reply) {
                   if (reply.is_granted && reply.election_id == election_id_ &&
                       (role_ == Role::kPreCandidate || role_ == Role::kCandidate)) {
                     record_vote(sender, message.status, now);
                   }
                 },
                 [&](const AppendRequest& request) { handle_append_request(sender, request, now); },
                 [&](const AppendReply& reply) { handle_append_reply(sender, reply, message.status); },
                 [&](const TransferLeadership&) { start_election(Role::kCandidate, now); },
             },
             message.body);
}

std::optional<TimePoint> RaftNode::get_deadline() const {
  // A voter whose removal is not committed may have the longest log, and then nobody else can be elected.
  if (is_leader() || absl::c_linear_search(state_.log.get_voters(), site_) ||
      absl::c_linear_search(state_.log.committed_voters, site_)) {
    return deadline_;
  }
  return std::nullopt;
}

void RaftNode::handle_timeout(TimePoint now) {
  if (!is_leader()) {
    start_election(Role::kPreCandidate, now);
    return;
  }
  // Heartbeats are counted instead of time, so a leader that was paused does not blame its followers.
  if (++heartbeat_count_ % kHeartbeatsPerQuorumCheck == 0) {
    if (!has_quorum(rounds_, quorum_check_round_)) {
      become_follower(now);
      return;
    }
    quorum_check_round_ = round_ + 1;
  }
  deadline_ = now + kHeartbeatInterval;
  broadcast_append(true);
  if (const SiteId voter = find_removed_fifth_voter(); voter != kNoSite) {
    send_append(voter, true);
  }
}

void RaftNode::handle_site_death(SiteId site, TimePoint now) {
  if (role_ != Role::kFollower || site != leader_) {
    return;
  }
  become_follower(now);
  const auto rank =
      absl::c_count_if(state_.log.get_voters(), [&](SiteId voter) { return voter != site && voter < site_; });
  deadline_ = now + kCandidacyStagger / 4 + rank * kCandidacyStagger;
}

void RaftNode::install_snapshot(const LogPosition& position, const std::vector<SiteId>& voters, TimePoint now) {
  enter_term(position.term, now);
  if (state_.log.contains(position)) {
    state_.log.commit_entries(position.index);
  } else {
    if (is_leader()) {
      become_follower(now);  // A later leader has committed this entry of an earlier term.
    }
    is_incumbent_ = false;
    state_.log = {.committed = position, .committed_voters = voters};
  }
  if (deferred_append_ && state_.log.contains(deferred_append_->committed)) {
    const AppendRequest request = std::move(*deferred_append_);
    handle_append_request(leader_, request, now);
  }
}

void RaftNode::discard_log(TimePoint now) {
  become_follower(now);
  state_.log = {};
}

void RaftNode::finish_recovery() {
  is_recovering_ = false;
  state_.closure.reset();
}

void RaftNode::begin_recovery(const std::optional<RaftClosure>& closure) {
  is_incumbent_ = false;
  if (!std::exchange(is_recovering_, true)) {
    state_.closure = closure;
  }
}

void RaftNode::propose_entry(std::vector<SiteId> voters, Message payload) {
  NEAP_ASSERT(can_propose());
  if (absl::c_linear_search(voters, learner_)) {
    learner_ = kNoSite;
  }
  append_entry(std::move(voters), std::move(payload));
}

void RaftNode::set_learner(SiteId site) {
  NEAP_ASSERT(is_leader());
  if (std::exchange(learner_, site) != site && site != kNoSite) {
    learner_start_index_ = state_.log.committed.index;
    send_append(site, true);
  }
}

bool RaftNode::can_promote_learner() const {
  return matches_.get_value(learner_) >= learner_start_index_ &&
         matches_.has_quorum(state_.log.get_voters(), state_.log.committed.index);
}

bool RaftNode::transfer_leadership(SiteId successor) {
  NEAP_ASSERT(can_propose());
  if (matches_.get_value(successor) < state_.log.committed.index) {
    return false;
  }
  send_message(successor, TransferLeadership{});
  return true;
}

uint64_t RaftNode::begin_read() {
  NEAP_ASSERT(is_leader());
  broadcast_append(false);
  return round_;
}

bool RaftNode::is_read_confirmed(uint64_t round) const {
  return is_leader() && state_.log.committed.term == state_.term && has_quorum(rounds_, round);
}

bool RaftNode::can_remove_voter(SiteId voter, uint64_t round) const {
  std::vector<SiteId> voters = state_.log.get_voters();
  std::erase(voters, voter);
  return has_quorum(rounds_, round, voters);
}

void RaftNode::handle_vote_request(SiteId sender, const VoteRequest& request, TimePoint now) {
  bool is_granted = request.last_position >= state_.log.get_last_position();
  if (request.is_pre_vote) {
    const bool has_leader =
        is_leader() || (leader_ != kNoSite && leader_ != sender && now < leader_contact_time_ + kElectionTimeout);
    is_granted = is_granted && !has_leader;
    if (is_granted) {
      // A candidacy of this node would now split the vote.
      deadline_ = std::max(deadline_, now + kElectionRetryInterval / 2);
    }
  } else {
    is_granted = is_granted && !state_.has_voted;
    if (is_granted) {
      state_.has_voted = true;
      output_.must_persist = true;
      become_follower(now);
    }
  }
  send_message(sender, VoteReply{.election_id = request.election_id, .is_granted = is_granted});
}

void RaftNode::record_vote(SiteId voter, const RecoveryStatus& status, TimePoint now) {
  votes_.record_value(voter, 1, status);
  if (!has_quorum(votes_, 1)) {
    return;
  }
  if (role_ == Role::kPreCandidate) {
    start_election(Role::kCandidate, now);
  } else {
    become_leader(now);
  }
}

void RaftNode::handle_append_request(SiteId sender, const AppendRequest& request, TimePoint now) {
  NEAP_ASSERT(!is_leader());
  become_follower(now);
  is_incumbent_ = false;
  leader_ = sender;
  leader_contact_time_ = now;
  election_count_ = 0;
  if (!state_.log.contains(request.committed)) {
    deferred_append_ = request;
    send_message(sender, AppendReply{.round = request.round});
    return;
  }
  commit_entries(request.committed.index);
  if (state_.log.merge_entries(request.committed.index, request.entries)) {
    output_.must_persist = true;
  }
  send_message(sender,
               AppendReply{.match_index = request.committed.index + request.entries.size(), .round = request.round});
}

void RaftNode::handle_append_reply(SiteId sender, const AppendReply& reply, const RecoveryStatus& status) {
  if (!is_leader()) {
    return;
  }
  matches_.record_value(sender, reply.match_index, status);
  rounds_.record_value(sender, reply.round, status);
  // Only the last entry is of the current term, so only its replicas may be counted.
  const RaftLog& log = state_.log;
  const uint64_t last_index = log.get_last_position().index;
  // Two voters have no majority plus one. Both must learn of a third, or an old disk and the other could ignore it.
  const bool has_previous_quorum =
      log.committed_voters.size() != 2 || matches_.has_quorum(log.committed_voters, last_index);
  const bool lacks_witness = is_removing_third_voter(log) && matches_.lacks_witness(log.get_voters(), last_index);
  if (has_previous_quorum && !lacks_witness && has_quorum(matches_, last_index)) {
    is_incumbent_ = !is_recovering_;
    commit_entries(last_index);
  }
}

bool RaftNode::has_quorum(const QuorumTracker& tracker, uint64_t value) const {
  return has_quorum(tracker, value, state_.log.get_voters());
}

bool RaftNode::has_quorum(const QuorumTracker& tracker, uint64_t value, const std::vector<SiteId>& voters) const {
  const std::vector<SiteId>& committed_voters = state_.log.committed_voters;
  return tracker.has_quorum(voters, value, voters.size() == 3 && voters == committed_voters) ||
         (is_incumbent_ && tracker.has_three_of_four(voters, value) &&
          (voters == committed_voters || tracker.has_quorum(committed_voters, value)));
}

SiteId RaftNode::find_removed_fifth_voter() const {
  const RaftLog& log = state_.log;
  if (is_incumbent_ && log.get_voters().size() == 4) {
    for (const SiteId voter : log.committed_voters) {
      if (voter != site_ && !absl::c_linear_search(log.get_voters(), voter)) {
        return voter;
      }
    }
  }
  return kNoSite;
}

void RaftNode::enter_term(uint64_t term, TimePoint now) {
  // The term reaches the disk with the first vote or entry in it; before that, this node has promised nothing.
  if (term > state_.term) {
    state_.term = term;
    state_.has_voted = false;
    become_follower(now);
  }
}

void RaftNode::become_follower(TimePoint now) {
  role_ = Role::kFollower;
  leader_ = kNoSite;
  deferred_append_.reset();
  deadline_ = now + draw_duration(kElectionTimeout, kElectionSpread);
}

void RaftNode::start_election(Role role, TimePoint now) {
  become_follower(now);
  role_ = role;
  const bool is_pre_vote = role == Role::kPreCandidate;
  Duration timeout = kElectionRetryInterval;
  if (!is_pre_vote) {
    ++state_.term;
    state_.has_voted = true;
    output_.must_persist = true;
    // A vote takes two fsyncs, which may be slow.
    timeout *= 1U << std::min(++election_count_, kMaxRetryDoublings);
  }
  deadline_ = now + draw_duration(timeout, timeout);
  votes_.clear();
  election_id_ = random_();
  send_message(site_, VoteReply{.election_id = election_id_, .is_granted = true});
  const VoteRequest request{
      .last_position = state_.log.get_last_position(), .is_pre_vote = is_pre_vote, .election_id = election_id_};
  for (const SiteId voter : state_.log.get_voters()) {
    if (voter != site_) {
      send_message(voter, request);
    }
  }
  if (const SiteId voter = find_removed_fifth_voter(); voter != kNoSite) {
    send_message(voter, request);
  }
}

void RaftNode::become_leader(TimePoint now) {
  role_ = Role::kLeader;
  election_count_ = 0;
  heartbeat_count_ = 0;
  learner_ = kNoSite;
  matches_.clear();
  rounds_.clear();
  quorum_check_round_ = round_ + 1;
  deadline_ = now + kHeartbeatInterval;
  append_entry(state_.log.get_voters(), {});
}

void RaftNode::append_entry(std::vector<SiteId> voters, Message payload) {
  state_.log.tail.push_back(
      {.term = state_.term, .leader = site_, .voters = std::move(voters), .payload = std::move(payload)});
  output_.must_persist = true;
  broadcast_append(true);
}

void RaftNode::commit_entries(uint64_t index) {
  absl::c_move(state_.log.commit_entries(index), std::back_inserter(output_.committed_entries));
}

void RaftNode::broadcast_append(bool includes_entries) {
  ++round_;
  const RaftLog& log = state_.log;
  for (const SiteId voter : is_removing_third_voter(log) ? log.committed_voters : log.get_voters()) {
    send_append(voter, includes_entries);
  }
  if (learner_ != kNoSite) {
    send_append(learner_, includes_entries);
  }
  // The leader's own fsync runs in parallel with those of its followers.
  send_message(site_, AppendReply{.match_index = state_.log.get_last_position().index, .round = round_});
}

void RaftNode::send_append(SiteId receiver, bool includes_entries) {
  // A leader that is no longer a voter can be its own learner.
  if (receiver == site_) {
    return;
  }
  AppendRequest request{.committed = state_.log.committed, .round = round_};
  if (includes_entries) {
    request.entries = state_.log.tail;
  }
  send_message(receiver, std::move(request));
}

void RaftNode::send_message(SiteId receiver, RaftMessage::Body body) {
  output_.messages.emplace_back(
      receiver, RaftMessage{.term = state_.term, .status = {is_recovering_, state_.closure}, .body = std::move(body)});
}

Duration RaftNode::draw_duration(Duration minimum, Duration spread) {
  constexpr int64_t kStepCount = 1024;
  return minimum + spread * static_cast<int64_t>(random_() % kStepCount) / kStepCount;
}

}  // namespace neap
