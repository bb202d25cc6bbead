// RaftNodes under a scheduler that is harsher than any network: it delays, reorders, repeats and drops messages, fires
// timeouts at any moment, and restores old disks. Use --gtest_random_seed=N for other seeds.
#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <deque>

#include "base/codec.h"
#include "membership/raft_node.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class RaftScheduler {
 public:
  RaftScheduler(uint64_t seed, bool writes_closures, size_t min_voter_count)
      : writes_closures_(writes_closures),
        min_voter_count_(min_voter_count),
        random_(seed),
        nodes_(3 + (writes_closures ? seed % 4 / 3 * 2 : seed % 4)) {
    std::vector<SiteId> voters(2 + draw_index(nodes_.size() - 1));
    absl::c_iota(voters, 1);
    for (SiteId site = 1; site <= nodes_.size(); ++site) {
      get_node(site).disks = {{.log = {.committed_voters = voters}}};
      restart_node(site);
    }
  }

  void run_step() {
    now_ += 10ms;
    const SiteId site = 1 + draw_index(nodes_.size());
    RaftNode& raft = *get_node(site).raft;
    const size_t action = draw_index(200);
    if (action < 120) {
      deliver_packet();
    } else if (action < 160) {
      complete_write(site);
    } else if (action < 175) {
      propose_entry(site);
    } else if (action < 183) {
      install_snapshot(site);
    } else if (action < 188 && raft.is_leader()) {
      get_node(site).read = {.term = raft.get_state().term, .round = raft.begin_read(), .min_index = committed_.size()};
    } else if (action == 188 && writes_closures_) {
      write_closure(site);
    } else if (action >= 193 && action < 198 && raft.get_deadline()) {
      now_ += 2s;
      raft.handle_timeout(now_);
    } else if (action == 198) {
      restart_node(site);
    } else if (action == 199) {
      restore_old_disk(site);
    }
    process_output(site);
  }

  size_t get_commit_count() const { return committed_.size(); }

 private:
  struct Packet {
    SiteId sender = kNoSite;
    SiteId receiver = kNoSite;
    RaftMessage message;
    uint64_t incarnation = 0;
  };

  struct Write {
    RaftState state;
    bool is_recovered = false;
    std::vector<Packet> packets;
  };

  struct Read {
    uint64_t term = 0;
    uint64_t round = 0;
    uint64_t min_index = 0;
  };

  struct Node {
    std::optional<RaftNode> raft;
    std::vector<RaftState> disks;  ///< Every synced state; the last is current.
    std::deque<Write> writes;
    uint64_t incarnation = 0;
    uint64_t proposal_count_at_start = 0;
    bool is_recovered = false;
    Read read;
  };

  size_t draw_index(size_t count) { return random_() % count; }
  Node& get_node(SiteId site) { return nodes_.at(site - 1); }

  void restart_node(SiteId site) {
    Node& node = get_node(site);
    node = {.disks = std::move(node.disks),
            .incarnation = node.incarnation + 1,
            .proposal_count_at_start = proposal_count_};
    node.raft.emplace(site, node.disks.back(), random_(), now_);
  }

  void restore_old_disk(SiteId site) {
    if (old_disk_site_ == kNoSite || old_disk_site_ == site) {
      old_disk_site_ = site;
      std::vector<RaftState>& disks = get_node(site).disks;
      disks.resize(disks.size() - draw_index(std::min<size_t>(disks.size(), draw_index(2) == 0 ? 4 : 100)));
      while (writes_closures_ && disks.size() > 1 && !disks.back().closure) {
        disks.pop_back();
      }
      restart_node(site);
    }
  }

  void write_closure(SiteId site) {
    Node& node = get_node(site);
    const std::vector<SiteId>& voters = node.raft->get_state().log.get_voters();
    const SiteId witness = voters[draw_index(voters.size())];
    if (node.is_recovered && witness != site) {
      node.raft->begin_recovery(RaftClosure{node.incarnation, witness});
      node.writes.push_back({.state = node.raft->get_state(), .is_recovered = true});
    }
  }

  /// Each proposal admits the processes that are running when it is made.
  bool is_closure_current(const Packet& packet) {
    const auto admits_other_process = [&](const RaftEntry& entry) {
      if (entry.payload.header.empty()) {
        return false;
      }
      const uint64_t incarnation = admissions_.at({decode<uint64_t>(entry.payload), packet.sender});
      return incarnation != packet.message.status.closure->incarnation && incarnation != packet.incarnation;
    };
    const RaftLog& log = get_node(packet.receiver).raft->get_state().log;
    size_t index = log.committed.index;
    while (index > 0 && committed_[index - 1].payload.header.empty()) {
      --index;
    }
    return index > 0 && !admits_other_process(committed_[index - 1]) && absl::c_none_of(log.tail, admits_other_process);
  }

  void deliver_packet() {
    std::vector<Packet>& source = draw_index(20) == 0 ? delayed_packets_ : packets_;
    if (source.empty()) {
      return;
    }
    std::swap(source[draw_index(source.size())], source.back());
    Packet packet = std::move(source.back());
    source.pop_back();
    if (draw_index(writes_closures_ ? 300 : 100) == 0) {
      partition_mask_ = draw_index(2) == 0 ? 0 : random_();
    }
    const bool is_blocked = ((partition_mask_ >> packet.sender) & 1) != ((partition_mask_ >> packet.receiver) & 1);
    if (is_blocked || draw_index(50) == 0) {
      delayed_packets_.push_back(packet);
      if (delayed_packets_.size() > kMaxDelayedPackets) {
        delayed_packets_.erase(delayed_packets_.begin());
      }
    }
    if (!is_blocked) {
      if (packet.message.status.closure && !is_closure_current(packet)) {
        packet.message.status.closure.reset();
      }
      get_node(packet.receiver).raft->handle_message(packet.sender, packet.message, now_);
      process_output(packet.receiver);
    }
  }

  void complete_write(SiteId site) {
    Node& node = get_node(site);
    if (node.writes.empty()) {
      return;
    }
    Write& write = node.writes.front();
    node.disks.push_back(write.state);
    absl::c_move(write.packets, std::back_inserter(packets_));
    if (write.is_recovered && old_disk_site_ == site) {
      old_disk_site_ = kNoSite;
    }
    node.writes.pop_front();
  }

  void propose_entry(SiteId site) {
    RaftNode& raft = *get_node(site).raft;
    if (!raft.can_propose()) {
      return;
    }
    std::vector<SiteId> voters = raft.get_state().log.get_voters();
    const SiteId other = 1 + draw_index(nodes_.size());
    if (other != site && draw_index(2) == 0) {
      if (!absl::c_linear_search(voters, other)) {
        voters.push_back(other);
      } else if (voters.size() > min_voter_count_) {
        std::erase(voters, other);
      } else {
        raft.transfer_leadership(other);
      }
    }
    raft.propose_entry(voters, encode(++proposal_count_));
    for (SiteId member = 1; member <= nodes_.size(); ++member) {
      admissions_[{proposal_count_, member}] = get_node(member).incarnation;
    }
  }

  void install_snapshot(SiteId site) {
    RaftNode& raft = *get_node(site).raft;
    const uint64_t known_index = raft.get_state().log.committed.index;
    if (known_index < committed_.size()) {
      const uint64_t index = known_index + 1 + draw_index(committed_.size() - known_index);
      raft.install_snapshot({.term = committed_[index - 1].term, .index = index}, committed_[index - 1].voters, now_);
    }
  }

  void process_output(SiteId site) {
    Node& node = get_node(site);
    RaftOutput output = node.raft->take_output();
    check_safety(site, output.committed_entries);
    const uint64_t index = node.raft->get_state().log.committed.index;
    if (!node.is_recovered && index > 0 && !committed_.at(index - 1).payload.header.empty() &&
        decode<uint64_t>(committed_[index - 1].payload) > node.proposal_count_at_start) {
      node.is_recovered = true;
      node.raft->finish_recovery();
      output.must_persist = true;
    }
    if (output.must_persist) {
      node.writes.push_back({.state = node.raft->get_state(), .is_recovered = node.is_recovered});
    }
    for (auto& [receiver, message] : output.messages) {
      const bool is_immediate = node.writes.empty() || std::holds_alternative<AppendRequest>(message.body);
      (is_immediate ? packets_ : node.writes.back().packets)
          .push_back({site, receiver, std::move(message), node.incarnation});
    }
  }

  void check_safety(SiteId site, const std::vector<RaftEntry>& committed_entries) {
    const Node& node = get_node(site);
    const RaftState& state = node.raft->get_state();
    uint64_t index = state.log.committed.index - committed_entries.size();
    for (const RaftEntry& entry : committed_entries) {
      if (index == committed_.size()) {
        committed_.push_back(entry);
        commit_terms_.push_back(state.term);
      }
      ASSERT_TRUE(committed_.at(index++) == entry) << "two entries are committed at index " << index;
    }
    if (node.raft->is_leader()) {
      ASSERT_EQ(leaders_.try_emplace(state.term, site).first->second, site) << "two leaders in term " << state.term;
      for (; index < committed_.size() && commit_terms_[index] <= state.term; ++index) {
        ASSERT_TRUE(state.log.contains({.term = committed_[index].term, .index = index + 1}))
            << "leader lacks committed entry " << index + 1;
      }
    }
    if (node.read.term == state.term && node.raft->is_read_confirmed(node.read.round)) {
      ASSERT_GE(state.log.committed.index, node.read.min_index) << "stale read";
    }
  }

  static constexpr size_t kMaxDelayedPackets = 40;

  bool writes_closures_;
  size_t min_voter_count_;
  std::mt19937_64 random_;
  std::vector<Node> nodes_;
  TimePoint now_;
  std::vector<Packet> packets_;
  std::vector<Packet> delayed_packets_;
  uint64_t partition_mask_ = 0;
  SiteId old_disk_site_ = kNoSite;
  uint64_t proposal_count_ = 0;
  std::map<std::pair<uint64_t, SiteId>, uint64_t> admissions_;  ///< The incarnation for each proposal and site.
  std::vector<RaftEntry> committed_;
  std::vector<uint64_t> commit_terms_;  ///< The term in which each entry was first committed.
  std::map<uint64_t, SiteId> leaders_;
};

/// Returns the number of committed entries.
size_t run_schedule(uint64_t seed, bool writes_closures = false, size_t min_voter_count = 3) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  RaftScheduler scheduler(seed, writes_closures, min_voter_count);
  for (int step = 0; step < 10000 && !testing::Test::HasFailure(); ++step) {
    scheduler.run_step();
  }
  return scheduler.get_commit_count();
}

void run_schedules(bool writes_closures, size_t min_voter_count = 3) {
  constexpr uint64_t kSeedCount = 3000;
  const uint64_t first_seed = kSeedCount * GTEST_FLAG_GET(random_seed);
  size_t commit_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    commit_count += run_schedule(seed, writes_closures, min_voter_count);
  }
  EXPECT_GT(commit_count, 10 * kSeedCount);
}

TEST(RaftRandomSchedules, CommitsLeadersAndReadsAreConsistent) { run_schedules(false); }

TEST(RaftRandomSchedules, ClosuresKeepThemConsistent) { run_schedules(true); }

TEST(RaftRandomSchedules, ChangesToTwoVotersKeepThemConsistent) { run_schedules(true, 2); }

TEST(RaftRandomSchedules, DeposedLeaderInstallsSnapshotOfEarlierTerm) { EXPECT_GT(run_schedule(6528), 0); }

TEST(RaftRandomSchedules, CandidateWithOldDiskRepeatsTerm) { EXPECT_GT(run_schedule(18520), 0); }

TEST(RaftRandomSchedules, OldDiskReturnsWhileTwoVotersBecomeThree) { EXPECT_GT(run_schedule(82588), 0); }

}  // namespace
}  // namespace neap
