#include "membership_cluster.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "membership/voter_selection.h"
#include "replica_model.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSeedCount = 3;
/// In a larger cluster, only a sample of the copies of each view is compared.
constexpr size_t kMaxFullyComparedSiteCount = 32;
constexpr size_t kComparedCopyCount = 4;

Address format_address(size_t index) { return fmt::format("host{}:7000", index); }

}  // namespace

MembershipCluster::MembershipCluster(uint64_t seed, size_t site_count, const HostOptions& host_options)
    : host_options_(host_options), simulator_(seed) {
  for (size_t index = 0; index < site_count; ++index) {
    add_host();
  }
  initialize_disk(0);
  for (size_t index = 0; index < site_count; ++index) {
    start_site(index);
  }
}

std::vector<size_t> MembershipCluster::get_running_indexes() {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (get_host(index).is_running()) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

size_t MembershipCluster::get_index(SiteId site) const {
  return std::ranges::find(sites_, site, [](const SiteSlot& slot) { return slot.process.site; }) - sites_.begin();
}

size_t MembershipCluster::find_non_voter_index() {
  std::vector<size_t> indexes = get_running_indexes();
  std::erase_if(indexes, [this](size_t index) { return latest_view_.is_voter(get_site_id(index)); });
  return indexes.at(indexes.size() - 1);
}

size_t MembershipCluster::add_host(MembershipOptions options) {
  for (size_t index = 0; index < kSeedCount; ++index) {
    options.seed_addresses.push_back(format_address(index));
  }
  sites_.push_back({.options = std::move(options)});
  return simulator_.add_host(format_address(sites_.size() - 1), host_options_).get_index();
}

size_t MembershipCluster::add_site(MembershipOptions options) {
  const size_t index = add_host(std::move(options));
  start_site(index);
  return index;
}

void MembershipCluster::initialize_disk(size_t index) {
  SimulatedHost& host = get_host(index);
  initialize_cluster(host.start_process().storage, {simulator_.generate_random(), simulator_.generate_random()},
                     [&host] { host.exit_process(); });
  ASSERT_TRUE(wait_until([&] { return !host.is_running(); }));
}

void MembershipCluster::start_site(size_t index) {
  SimulatedHost& host = get_host(index);
  Platform& platform = host.start_process();
  SiteSlot& slot = sites_.at(index);
  slot.service = &host.emplace_object<MembershipService>(platform, slot.options);
  slot.leave_timer = &host.emplace_object<Timer>(platform.loop);
  slot.is_stopping = false;
  slot.pending_read_count = 0;
  Membership& membership = slot.service->get_membership();
  slot.process = membership.get_local_process();
  membership.add_view_handler([this, &membership](const ViewChange& /*change*/) { check_view(membership.get_view()); });
  host.emplace_object<ReplicaModel>(membership);
}

void MembershipCluster::stop_site(size_t index) {
  if (get_host(index).is_running() && !std::exchange(sites_.at(index).is_stopping, true)) {
    get_service(index).begin_leave([this, index] { get_host(index).exit_process(); });
    poll_leave(index);
  }
}

void MembershipCluster::poll_leave(size_t index) {
  sites_.at(index).leave_timer->start(100ms, [this, index] {
    if (get_service(index).is_leave_blocked()) {
      get_service(index).exit_as_offline([this, index] { get_host(index).exit_process(); });
    } else {
      poll_leave(index);
    }
  });
}

void MembershipCluster::start_checked_read(size_t index) {
  ++sites_.at(index).pending_read_count;
  get_service(index).get_membership().synchronize_view([this, index, committed_number = latest_view_.number] {
    EXPECT_GE(get_view(index).number, committed_number) << "stale read on site " << index;
    --sites_.at(index).pending_read_count;
  });
}

std::string MembershipCluster::describe_instability() {
  const View& view = latest_view_;
  const std::vector<size_t> indexes = get_running_indexes();
  for (const size_t index : indexes) {
    if (sites_[index].is_stopping || !get_service(index).is_member()) {
      return fmt::format("site {}: {}", index, get_service(index).describe_wait());
    }
    if (get_view(index).number != view.number || view.sites.at(get_site_id(index)).state != SiteState::kActive) {
      return fmt::format("site {} is behind or not active in view {}", index, view.number);
    }
  }
  if (std::ranges::count_if(view.sites, [](const auto& entry) { return entry.second.is_live(); }) !=
      std::ssize(indexes)) {
    return "a dead site is listed as live";
  }
  if (plan_voter_change(view) != VoterChange{}) {
    return "the voters are not final";
  }
  for (const auto& [shard, config] : view.shards) {
    for (const auto& [replica, target] :
         {std::pair(config.primary, config.target_primary), std::pair(config.backup, config.target_backup)}) {
      if (target != kNoSite && replica != view.sites.at(target).process) {
        return fmt::format("shard {} has not reached its targets", shard);
      }
    }
  }
  return {};
}

Duration MembershipCluster::measure_until(const std::function<bool()>& predicate, Duration timeout) {
  for (Duration elapsed{}; elapsed <= timeout; elapsed += 1ms) {
    if (predicate()) {
      return elapsed;
    }
    simulator_.run_for(1ms);
  }
  return Duration::max();
}

testing::AssertionResult MembershipCluster::wait_until_stable(Duration timeout) {
  if (wait_until([this] { return describe_instability().empty(); }, timeout)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << describe_instability();
}

void MembershipCluster::check_view(const View& view) {
  if (latest_view_.number != 0 && view.cluster_id != latest_view_.cluster_id) {
    return;
  }
  if (sites_.size() <= kMaxFullyComparedSiteCount ||
      simulator_.generate_random() % sites_.size() < kComparedCopyCount) {
    const Uid hash = hash_bytes(encode(view).header.as_span());
    EXPECT_EQ(view_hashes_.try_emplace(view.number, hash).first->second, hash) << "view " << view.number << " differs";
  }
  if (view.number > latest_view_.number) {
    check_successor(view);
    latest_view_ = view;
  }
}

void MembershipCluster::check_successor(const View& view) const {
  SCOPED_TRACE(fmt::format("view {}", view.number));
  EXPECT_GE(view.voters.size(), std::min(latest_view_.voters.size(), kMinVoterCount - 1));
  for (const SiteId voter : latest_view_.voters) {
    if (view.number == latest_view_.number + 1 && view.voters.size() < kMinVoterCount && !view.is_voter(voter)) {
      const auto is_active = [&](SiteId site) { return view.sites.at(site).state == SiteState::kActive; };
      EXPECT_TRUE(!is_active(voter) && view.sites.at(voter).state != SiteState::kSuspect);
      EXPECT_TRUE(std::ranges::all_of(view.voters, is_active));
    }
  }
  for (const auto& [shard, config] : view.shards) {
    EXPECT_TRUE(view.sites.contains(config.primary.site));
    EXPECT_TRUE(config.epoch == 0 || view.sites.contains(config.backup.site));
    EXPECT_FALSE(latest_view_.is_shard_lost(shard));
    EXPECT_TRUE(config.target_backup == kNoSite || config.target_backup != config.target_primary);
    for (const SiteId target : {config.target_primary, config.target_backup}) {
      EXPECT_TRUE(target == kNoSite || view.sites.at(target).state == SiteState::kActive);
    }
  }
  for (const auto& [shard, previous] : latest_view_.shards) {
    if (view.is_shard_lost(shard)) {
      EXPECT_EQ(previous.kind, ShardKind::kRecomputable);
      continue;
    }
    const ShardConfig& config = view.shards.at(shard);
    const bool has_same_replicas = config.primary == previous.primary && config.backup == previous.backup;
    EXPECT_TRUE(config.epoch > previous.epoch ||
                (config.epoch == previous.epoch && (has_same_replicas || config.epoch == 0)));
  }
}

}  // namespace neap
