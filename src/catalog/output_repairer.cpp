#include "catalog/output_repairer.h"

#include "base/assert.h"

namespace neap {
namespace {

/// A repair passes through this site, so more would only compete with clients for its link.
constexpr size_t kMaxRepairCount = 2;
/// In units of the interval of retention queries.
constexpr int kReportLifetimeFactor = 2;
constexpr int kOmissionTimeoutFactor = 6;
/// Views change many times a second in a drain, and a scan visits every block.
constexpr int kMaxScanCountPerTick = 10;

bool is_always_on(const View& view, SiteId site) {
  return is_site_active(view, site) && view.sites.at(site).is_always_on;
}

size_t count_always_on_sites(const View& view, const std::vector<SiteId>& sites) {
  return std::ranges::count_if(sites, [&view](SiteId site) { return is_always_on(view, site); });
}

}  // namespace

const StoredObject* OutputRepairer::find_block(const ProgramUid& program, const BlockId& root) const {
  const auto entry = programs_.find(program);
  return entry == programs_.end() ? nullptr : entry->second.get_output().find_block(root);
}

bool OutputRepairer::has_named_block(const ProgramState& state, SiteId holder, const BlockId& root) const {
  const auto report = state.reports.find(holder);
  return report != state.reports.end() && !is_unchecked(state, holder) && report->second.roots.contains(root) &&
         services_.get_time() - report->second.time <=
             kReportLifetimeFactor * services_.get_intervals().retention_query_interval;
}

bool OutputRepairer::is_unchecked(const ProgramState& state, SiteId holder) const {
  const auto entry = state.checked_processes.find(holder);
  return entry != state.checked_processes.end() && services_.get_view().is_site_live(holder) &&
         !services_.get_view().has_process(entry->second);
}

bool OutputRepairer::lacks_copies(const StoredObject& block) const {
  const View& view = services_.get_view();
  if (shortages_.first != view.number) {
    shortages_ = {view.number, {}};
  }
  const auto [entry, is_new] = shortages_.second.try_emplace(block.holders);
  if (is_new) {
    entry->second = checkpoint::lacks_copies(view, block);
  }
  return entry->second;
}

bool OutputRepairer::is_surplus_holder(const ProgramState& state, const StoredObject& block, SiteId holder) const {
  const View& view = services_.get_view();
  StoredObject others;
  std::ranges::copy_if(block.holders, std::back_inserter(others.holders), [&](SiteId site) {
    return site != holder && is_site_active(view, site) && has_named_block(state, site, block.root);
  });
  return others.holders.size() >= StoredObject::kCopyCount && !lacks_copies(others) &&
         (!is_always_on(view, holder) || count_always_on_sites(view, others.holders) >= StoredObject::kCopyCount);
}

void OutputRepairer::retain_blocks(const ProgramUid& program, SiteId holder, const std::set<BlockId>& roots,
                                   checkpoint::RetentionReply& reply) {
  ProgramCoordinator& coordinator = programs_.at(program);
  if (coordinator.has_ended() && !coordinator.get_checkpointer().is_storing_result()) {
    reply.min_open_number = UINT64_MAX;
  }
  ProgramOutput& output = coordinator.get_output();
  if (output.list_blocks().empty()) {
    return;
  }
  ProgramState& state = states_[program];
  if (is_unchecked(state, holder)) {
    for (const StoredObject& block : output.list_blocks()) {
      if (std::vector<SiteId> holders = block.holders; !roots.contains(block.root) && std::erase(holders, holder) > 0) {
        output.set_block_holders(block.root, std::move(holders));
        schedule_scan();
      }
    }
  }
  if (const SiteInfo* info = services_.get_view().find_site(holder)) {
    state.checked_processes[holder] = info->process;
  }
  HolderReport& report = state.reports[holder] = {services_.get_time()};
  for (const BlockId& root : roots) {
    const StoredObject* block = output.find_block(root);
    if (block == nullptr) {
      continue;
    }
    std::vector<SiteId> holders = block->holders;
    // Until the program's end, the label of a block keeps it on the disk anyway.
    if (reply.min_open_number == UINT64_MAX && is_surplus_holder(state, *block, holder)) {
      std::erase(holders, holder);
    } else {
      if (std::ranges::count(holders, holder) == 0) {
        holders.push_back(holder);
      }
      report.roots.insert(root);
      reply.retained_objects[root] = holders;
      reply.lasting_roots.insert(root);
      reply.is_result = false;  // Unlike the manifest, a block cannot be stored again from the catalog shard.
    }
    if (holders != block->holders) {
      output.set_block_holders(root, std::move(holders));
    }
  }
}

std::optional<checkpoint::ExtraCopy> OutputRepairer::plan_copy(const ProgramUid& program,
                                                               const StoredObject& block) const {
  const View& view = services_.get_view();
  checkpoint::ExtraCopy copy{block.holders, block.root.hash.low, true};
  if (block.count_live_holders(view) == 0) {
    return std::nullopt;
  }
  if (lacks_copies(block)) {
    return copy;
  }
  // Most results are read and removed at once, and their readers need the links of the always-on sites.
  const auto state = states_.find(program);
  const std::optional<TimePoint> end_time = state == states_.end() ? std::nullopt : state->second.end_time;
  if (!end_time || services_.get_time() - *end_time < services_.get_intervals().max_result_delay ||
      count_always_on_sites(view, block.holders) >= StoredObject::kCopyCount) {
    return std::nullopt;
  }
  bool has_candidate = false;
  for (const auto& [site, info] : view.sites) {
    if (!info.is_always_on) {
      copy.other_holders.push_back(site);
    } else if (info.state == SiteState::kActive && std::ranges::count(block.holders, site) == 0) {
      has_candidate = true;
    }
  }
  return has_candidate ? std::optional(copy) : std::nullopt;
}

bool OutputRepairer::awaits_copies() const {
  return std::ranges::any_of(programs_, [this](auto& entry) {
    const auto state = states_.find(entry.first);
    return entry.second.has_ended() &&
           std::ranges::any_of(entry.second.get_output().list_blocks(), [&](const StoredObject& block) {
             if (state == states_.end()) {
               return last_scan_time_ == TimePoint::min() || lacks_copies(block);
             }
             return (lacks_copies(block) && block.count_live_holders(services_.get_view()) > 0 &&
                     !state->second.failure_times.contains(block.root)) ||
                    std::ranges::any_of(block.holders, [&](SiteId site) { return is_unchecked(state->second, site); });
           });
  });
}

void OutputRepairer::schedule_scan() {
  const TimePoint now = services_.get_time();
  const TimePoint time =
      std::max(now, last_scan_time_ + services_.get_intervals().tick_interval / kMaxScanCountPerTick);
  if (services_.store != nullptr && (!scan_timer_.is_pending() || time < next_scan_time_)) {
    next_scan_time_ = time;
    scan_timer_.start(time - now, [this] { scan_programs(); });
  }
}

void OutputRepairer::scan_programs() {
  const TimePoint now = services_.get_time();
  const bool is_first_scan = std::exchange(last_scan_time_, now) == TimePoint::min();
  const CheckpointIntervals intervals = services_.get_intervals();
  std::erase_if(states_, [this](const auto& entry) {
    return !programs_.contains(entry.first) || programs_.at(entry.first).get_output().list_blocks().empty();
  });
  due_blocks_.clear();
  for (auto& [program, coordinator] : programs_) {
    ProgramOutput& output = coordinator.get_output();
    if (output.list_blocks().empty()) {
      continue;
    }
    ProgramState& state = states_[program];
    for (const StoredObject& block : output.list_blocks()) {
      for (const SiteId holder : block.holders) {
        const SiteInfo* info = is_first_scan ? nullptr : services_.get_view().find_site(holder);
        state.checked_processes.try_emplace(holder, info == nullptr ? ProcessId() : info->process);
      }
    }
    remove_empty_holders(state, output);
    if (coordinator.has_ended()) {
      state.end_time = state.end_time.value_or(now);
    } else {
      check_absent_blocks(state, coordinator);
      coordinator.handle_output_copies();
    }
    for (const StoredObject& block : output.list_blocks()) {
      const auto failure = state.failure_times.find(block.root);
      if ((failure == state.failure_times.end() || now - failure->second >= intervals.min_wait) &&
          plan_copy(program, block)) {
        lacks_copies(block) ? due_blocks_.push_front({program, block.root})
                            : due_blocks_.push_back({program, block.root});
      }
    }
  }
  start_repairs();
  if (!states_.empty() && !scan_timer_.is_pending()) {
    next_scan_time_ = now + intervals.tick_interval;
    scan_timer_.start(intervals.tick_interval, [this] { scan_programs(); });
  }
}

void OutputRepairer::remove_empty_holders(ProgramState& state, ProgramOutput& output) const {
  const View& view = services_.get_view();
  const TimePoint now = services_.get_time();
  const Duration timeout = kOmissionTimeoutFactor * services_.get_intervals().retention_query_interval;
  std::erase_if(state.reports, [&](const auto& entry) { return now - entry.second.time > timeout; });
  auto previous_times = std::exchange(state.omission_times, {});
  for (const StoredObject& block : output.list_blocks()) {
    std::vector<SiteId> holders = block.holders;
    std::erase_if(holders, [&](SiteId site) {
      if (!view.is_site_live(site)) {
        // If it returns, it names its blocks again.
        return block.count_live_holders(view) >= StoredObject::kCopyCount;
      }
      if (has_named_block(state, site, block.root)) {
        return false;
      }
      const std::pair key(block.root, site);
      return now - (state.omission_times[key] = previous_times.try_emplace(key, now).first->second) >= timeout;
    });
    if (holders != block.holders) {
      output.set_block_holders(block.root, std::move(holders));
    }
  }
}

void OutputRepairer::check_absent_blocks(ProgramState& state, ProgramCoordinator& coordinator) const {
  const auto is_absent = [this](const StoredObject& block) {
    return block.count_live_holders(services_.get_view()) == 0;
  };
  if (std::ranges::none_of(coordinator.get_output().list_blocks(), is_absent)) {
    state.restart_time.reset();
  } else if (!state.restart_time) {
    const Duration age =
        std::chrono::milliseconds(services_.platform.loop.get_unix_time_ms() - coordinator.get_status().submit_unix_ms);
    const CheckpointIntervals intervals = services_.get_intervals();
    // The upper bound limits the effect of a wrong clock.
    state.restart_time = services_.get_time() + std::clamp(age, intervals.relocation_delay, 60 * intervals.base_loss);
  } else if (services_.get_time() >= *state.restart_time) {
    state.restart_time.reset();
    services_.platform.reach_fault_point("output.block_lost");
    coordinator.handle_lost_output();
  }
}

void OutputRepairer::start_repairs() {
  while (repairs_.size() < kMaxRepairCount && !due_blocks_.empty()) {
    const auto key = due_blocks_.front();
    due_blocks_.pop_front();
    const StoredObject* block = find_block(key.first, key.second);
    if (block == nullptr || !plan_copy(key.first, *block) || std::ranges::any_of(repairs_, [&](const Repair& repair) {
          return std::pair(repair.program, repair.root) == key;
        })) {
      continue;
    }
    const auto repair = repairs_.emplace(repairs_.end(), services_.platform.loop);
    std::tie(repair->program, repair->root) = key;
    // A load waits for absent holders.
    repair->timer.start(services_.get_intervals().max_result_delay, [this, repair] { end_repair(repair, true); });
    repair->transfer = services_.store->load_object(key.first, *block, [this, repair](std::optional<Message> contents) {
      repair->timer.cancel();
      contents ? store_copy(repair, *contents) : end_repair(repair, true);
    });
    services_.platform.reach_fault_point("output.repair_started");
  }
}

void OutputRepairer::store_copy(RepairIterator repair, const Message& contents) {
  const StoredObject* block = find_block(repair->program, repair->root);
  const std::optional<checkpoint::ExtraCopy> copy =
      block == nullptr ? std::nullopt : plan_copy(repair->program, *block);
  if (!copy) {
    return end_repair(repair, false);
  }
  repair->transfer = services_.store->store_object(
      repair->program, contents, {kResultBlockNumber}, {}, {.extra_copy = copy},
      [this, repair, contents](const std::optional<StoredObject>& object) {
        const StoredObject* current = find_block(repair->program, repair->root);
        if (!object || current == nullptr) {
          return end_repair(repair, true);
        }
        NEAP_ASSERT(object->root == repair->root);
        if (std::vector<SiteId> holders = current->holders; std::ranges::count(holders, object->holders.at(0)) == 0) {
          holders.push_back(object->holders.at(0));
          programs_.at(repair->program).get_output().set_block_holders(repair->root, std::move(holders));
        }
        store_copy(repair, contents);
      });
}

void OutputRepairer::end_repair(RepairIterator repair, bool has_failed) {
  if (const auto state = states_.find(repair->program); state != states_.end()) {
    if (has_failed) {
      state->second.failure_times[repair->root] = services_.get_time();
    } else {
      state->second.failure_times.erase(repair->root);
    }
  }
  repairs_.erase(repair);
  start_repairs();
  if (repairs_.empty()) {
    schedule_scan();  // An outcome may wait for the copies.
  }
}

}  // namespace neap
