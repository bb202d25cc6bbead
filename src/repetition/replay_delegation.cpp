#include "repetition/replay_delegation.h"

#include "membership/site_profile.h"
#include "parameters/repetition.h"
#include "repetition/repetition_queue.h"
#include "replication/shard.h"

namespace neap {
namespace {

/// A replay is starved if it has had ready tasks and at most a quarter of the workers at this many more polls than not.
constexpr uint32_t kMinStarvedPollCount = 4;
constexpr uint32_t kStarvedWorkerDivisor = 4;
constexpr uint32_t kMaxFailureCount = 3;
/// The server may have to fetch the module, and to finish its own tasks.
constexpr Duration kMinServerTimeout = std::chrono::seconds(5);
constexpr int kTimeoutTaskCount = 4;

using BodyAddress = std::pair<const std::byte*, size_t>;

}  // namespace

ReplayDelegation::ReplayDelegation(RepetitionQueue& queue, RepetitionGroup& group, SiteFilter site_filter,
                                   Callback on_finished)
    : service_(queue.get_remote_groups()),
      group_(group),
      site_filter_(std::move(site_filter)),
      on_finished_(std::move(on_finished)) {
  site_filter_.set_admission(service_.get_membership().get_local_process().site, false);
}

void ReplayDelegation::start_monitoring(uint32_t worker_count) {
  worker_count_ = worker_count;
  poll_timer_.start({}, [this] { poll_group(); });
}

void ReplayDelegation::poll_group() {
  if (group_.get_unfinished_count() == 0 || failure_count_ >= kMaxFailureCount) {
    return;
  }
  const bool is_starved =
      group_.get_ready_count() > 0 && kStarvedWorkerDivisor * group_.get_running_count() <= worker_count_;
  starved_poll_count_ = is_starved ? starved_poll_count_ + 1 : std::max(starved_poll_count_, 1U) - 1;
  if (worker_count_ == 0 || (starved_poll_count_ >= kMinStarvedPollCount && is_worth_delegating())) {
    server_ = select_server();
    if (server_ != kNoSite) {
      return start_delegation();
    }
  }
  poll_timer_.start(parameters::replay_starvation_time / kMinStarvedPollCount, [this] { poll_group(); });
}

bool ReplayDelegation::is_worth_delegating() const {
  absl::flat_hash_map<BodyAddress, size_t> sizes;
  Duration run_time{};
  for (const Repetition* repetition : group_.list_unfinished_repetitions()) {
    run_time += repetition->origin_run_time;
    for (const Buffer& input : repetition->inputs.attachments) {
      sizes[{input.data(), input.size()}] = parse_body_reference(input) ? 0 : input.size();
    }
  }
  uint64_t byte_count = 0;
  for (const auto& [address, size] : sizes) {
    byte_count += size;
  }
  // The replay may wait for as long again, so even a short one is worth its bytes in the end.
  const Duration wait_time = parameters::replay_starvation_time * starved_poll_count_ / kMinStarvedPollCount;
  return run_time + wait_time > 2 * service_.get_platform().estimate_transfer_time(byte_count);
}

SiteId ReplayDelegation::select_server() const {
  const View& view = service_.get_membership().get_view();
  const SiteInfo* local = view.find_site(service_.get_membership().get_local_process().site);
  std::vector<SiteId> sites = list_working_sites(view, site_filter_);
  const auto is_distant = [&](SiteId site) {
    return local != nullptr && estimate_round_trip(*local, view.sites.at(site)) >= kMinDistantRoundTrip;
  };
  if (!std::ranges::all_of(sites, is_distant)) {
    std::erase_if(sites, is_distant);
  }
  // The other parts of a spanning collection wait for the replay, so their sites have workers to spare.
  std::vector<SiteId> peer_sites;
  for (const ShardId shard : group_.get_settings().peer_shards) {
    if (const auto config = view.shards.find(shard);
        config != view.shards.end() && std::ranges::binary_search(sites, config->second.primary.site)) {
      peer_sites.push_back(config->second.primary.site);
    }
  }
  const std::vector<SiteId>& candidates = peer_sites.empty() ? sites : peer_sites;
  return candidates.empty() ? kNoSite : candidates[service_.get_platform().loop.generate_random() % candidates.size()];
}

void ReplayDelegation::start_delegation() {
  const RepetitionGroup::Settings& settings = group_.get_settings();
  site_filter_.set_admission(server_, false);
  group_.pause_repetitions();
  missing_ids_ = group_.list_missing_bodies();
  returned_bodies_.clear();
  has_sent_repetitions_ = false;
  remote_.emplace(service_, server_,
                  repetition::GroupOpening{settings.attempt, settings.module_digest, settings.microthread_names,
                                           settings.core_share, /*is_exclusive=*/true, missing_ids_},
                  [this] { handle_change(); });
}

void ReplayDelegation::send_repetitions() {
  // The inputs that have arrived here need ids again, since many tasks share one. The log's ids are all lower.
  BodyId next_id = UINT64_MAX;
  absl::flat_hash_map<BodyAddress, BodyId> ids_by_address;
  std::map<BodyId, size_t> last_task_indexes;
  std::vector<repetition::GroupTask> tasks;
  std::vector<std::vector<repetition::GroupBody>> bodies;
  Duration max_run_time{};
  for (const Repetition* repetition : group_.list_unfinished_repetitions()) {
    tasks.push_back({repetition->inputs, repetition->expected_digest, repetition->first_output_id});
    bodies.emplace_back();
    digests_[repetition->first_output_id] = repetition->expected_digest;
    max_run_time = std::max(max_run_time, repetition->origin_run_time);
    for (Buffer& input : tasks.back().inputs.attachments) {
      std::optional<BodyId> id = parse_body_reference(input);
      if (id && !last_task_indexes.contains(*id)) {
        tasks.front().retained_ids.push_back(*id);
      } else if (!id) {
        const auto [entry, is_new] = ids_by_address.try_emplace({input.data(), input.size()}, next_id);
        if (is_new) {
          bodies.back().push_back({next_id--, input});
        }
        id = entry->second;
        input = make_body_reference(*id);
      }
      last_task_indexes[*id] = tasks.size() - 1;
    }
  }
  for (const auto& [id, index] : last_task_indexes) {
    tasks[index].released_ids.push_back(id);
  }
  remote_->set_timeout(kMinServerTimeout + kTimeoutTaskCount * max_run_time);
  for (size_t index = 0; index < tasks.size(); ++index) {
    for (const auto& [id, body] : bodies[index]) {
      remote_->send_body(id, body, Priority::kBackground);
    }
    remote_->send_task(std::move(tasks[index]), Priority::kBackground);
  }
  service_.get_platform().reach_fault_point("replay.delegated");
}

bool ReplayDelegation::accept_result(const repetition::GroupResult& returned) {
  const auto digest = digests_.find(returned.first_output_id);
  if (digest == digests_.end() || !is_decodable(returned.result)) {
    return false;
  }
  auto result = decode<TaskResult>(returned.result);
  if (compute_result_digest(result) != digest->second) {
    return false;
  }
  for (BodyId id = returned.first_output_id; const Buffer* output : list_output_bodies(result)) {
    if (missing_ids_.contains(id)) {
      returned_bodies_[id] = *output;
    }
    ++id;
  }
  return true;
}

void ReplayDelegation::handle_change() {
  if (remote_->has_failed() ||
      !std::ranges::all_of(remote_->take_results(), std::bind_front(&ReplayDelegation::accept_result, this))) {
    failure_count_ += has_sent_repetitions_ ? 1 : 0;
    remote_.reset();
    group_.resume_repetitions();
    return poll_timer_.start({}, [this] { poll_group(); });
  }
  if (!std::exchange(has_sent_repetitions_, true)) {
    send_repetitions();
  }
  // A task that was running at the pause may have produced a body here.
  if (std::ranges::all_of(missing_ids_, [this](BodyId id) {
        return returned_bodies_.contains(id) || group_.find_body(id) != nullptr;
      })) {
    remote_.reset();
    group_.cancel_repetitions();
    for (const auto& [id, body] : std::exchange(returned_bodies_, {})) {
      group_.supply_body(id, body);
    }
    service_.get_platform().reach_fault_point("replay.returned");
    on_finished_();
  }
}

}  // namespace neap
