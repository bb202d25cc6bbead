#include "catalog/run_verifier.h"

#include <fmt/core.h>

#include "base/assert.h"
#include "parameters/verification.h"

namespace neap {
namespace {

/// That of a site's second suspension in a row: see repetition/retry/site_health.cpp.
constexpr Duration kRepeatedSuspensionPeriod = std::chrono::seconds(30);

/// A primary, its backup, and a third site that settles their mismatches.
constexpr size_t kMinActiveBackupSiteCount = 3;

/// Returns whether a site with workers is suspect or suspended, and so may work again soon.
bool has_interrupted_site(const View& view) {
  return std::ranges::any_of(view.sites, [&view](const auto& entry) {
    const auto& [site, info] = entry;
    return info.worker_count > 0 && !is_quarantined(view, site) &&
           (info.state == SiteState::kSuspect || (info.state == SiteState::kActive && !may_run_tasks(view, site)));
  });
}

bool has_suspended_site(const View& view) {
  return std::ranges::any_of(std::views::keys(*view.suspensions),
                             [&view](SiteId site) { return view.is_site_live(site) && !is_quarantined(view, site); });
}

/// Returns whether some sites with workers do not work, and all of these are suspended for at least `min_period`.
bool has_only_long_suspensions(const View& view, Duration min_period) {
  std::vector<bool> is_long;
  for (const auto& [site, info] : view.sites) {
    if (info.worker_count > 0 && !is_quarantined(view, site) && !is_working_site(view, site)) {
      const std::optional<Suspension> suspension = find_suspension(view, site);
      is_long.push_back(suspension && std::chrono::seconds(suspension->period_s) >= min_period);
    }
  }
  return !is_long.empty() && std::ranges::count(is_long, false) == 0;
}

/// Includes the sites of the run's shards, which may have run a task that they have yet to report.
std::set<SiteId> list_used_sites(const View& view, const RunRecord& run) {
  std::set<SiteId> sites = run.state == RunState::kFinished ? run.result.sites : run.task_sites.sites;
  for (const ShardId shard : run.participants) {
    if (const auto config = view.shards.find(shard); config != view.shards.end()) {
      sites.insert(config->second.primary.site);
    }
  }
  return sites;
}

bool has_publishable_result(const RunRecord& run) {
  return run.state == RunState::kFinished && (run.role == RunRole::kOutput || run.result.has_failed());
}

}  // namespace

RunVerifier::RunVerifier(const CheckpointServices& services, RunHost& host, ProgramRecord& program,
                         std::deque<RunCoordinator>& runs)
    : services_(services), host_(host), program_(program), runs_(runs) {
  NEAP_ASSERT(program.runs.size() == 2 && !program.spec.is_durable);
}

void RunVerifier::advance() {
  wait_timer_.cancel();
  if (should_use_active_backups()) {
    runs_.front().set_initial_role(RunRole::kActiveBackup);
  }
  has_active_backups() ? advance_active_run() : compare_results();
  if (program_.state != ProgramState::kRunning) {
    return;
  }
  if (!has_active_backups()) {
    const std::vector<SiteId> sites = list_usable_sites();
    const bool has_new_sites = assign_new_sites(sites);
    if (supply_starved_run(sites) || has_new_sites) {
      host_.save_record();
    }
  }
  if (!wait_timer_.is_pending()) {
    wait_end_time_.reset();
  }
  for (RunCoordinator& run : runs_) {
    if (run.get_record().state == RunState::kWaiting) {
      run.handle_view_change();
    }
    run.update_site_filter();
  }
}

bool RunVerifier::should_use_active_backups() const {
  const RunRecord& run = program_.runs.front();
  const bool is_new = run.role == RunRole::kOutput && run.state == RunState::kWaiting && run.attempt_count == 1 &&
                      state_.partition.run_indexes.empty() && !state_.partition.has_default;
  // With ships_each_write, no task is logged.
  return parameters::use_active_backups != 0 && is_new && !services_.platform.trade_offs.ships_each_write &&
         list_working_sites(get_view()).size() >= kMinActiveBackupSiteCount;
}

void RunVerifier::advance_active_run() {
  RunCoordinator& run = runs_.front();
  const Outcome& outcome = run.get_record().outcome;
  if (run.has_finished() && outcome.phase == catalog::ProgramPhase::kSucceeded) {
    return host_.close_program(outcome, true);
  }
  if (!run.has_finished() && (list_working_sites(get_view()).size() != 1 || wait_for_sites())) {
    return;
  }
  run.abandon_active_backups(run.has_finished() ? outcome.error : "only one site works");
}

std::vector<RunResult> RunVerifier::list_results() const {
  std::vector<RunResult> results = state_.earlier_results;
  for (const RunRecord& run : program_.runs) {
    if (run.state == RunState::kFinished) {
      results.push_back(run.result);
    }
  }
  return results;
}

bool RunVerifier::allows_unconfirmed_result(const RunResult& result) const {
  return (state_.is_optional || result.has_failed()) && are_results_equal(list_results());
}

bool RunVerifier::lacks_second_site(const std::set<SiteId>& sites) const {
  const std::vector<SiteId> working_sites = list_working_sites(get_view());
  return working_sites.empty() || (working_sites.size() == 1 && sites.contains(working_sites.front()));
}

void RunVerifier::compare_results() {
  std::erase_if(state_.earlier_results,
                [this](const RunResult& result) { return find_quarantined_site(get_view(), result.sites) != kNoSite; });
  for (const RunRecord& run : program_.runs) {
    if (has_publishable_result(run) && is_digest_confirmed(list_results(), run.result.output_digest)) {
      return host_.close_program(run.outcome, true);
    }
  }
  if (std::ranges::any_of(program_.runs, [](const RunRecord& run) {
        return run.state == RunState::kFinished && !run.disputes.empty();
      })) {
    return;  // Only a confirmation outweighs an audit mismatch that has no verdict yet.
  }
  if (std::ranges::all_of(runs_, &RunCoordinator::has_finished)) {
    return handle_unconfirmed_pair();
  }
  for (size_t index = 0; index < 2; ++index) {
    const RunRecord& run = program_.runs[index];
    const RunRecord& other = program_.runs[1 - index];
    // Only the site of the entry task has had its required audits: see is_verified_run(). A second run that has begun
    // ends on the remaining site, so that the two are still compared.
    if (has_publishable_result(run) && run.result.sites.size() <= 1 && other.task_sites.sites.empty() &&
        other.state != RunState::kConfirming && allows_unconfirmed_result(run.result) &&
        lacks_second_site(run.result.sites) && !(has_interrupted_site(get_view()) && wait_for_sites())) {
      return host_.close_program(run.outcome, false);
    }
  }
}

void RunVerifier::handle_unconfirmed_pair() {
  const RunRecord& output_run = program_.runs.front();
  const bool is_overlapping = output_run.result.shares_site(program_.runs.back().result);
  const bool is_last_pair = is_overlapping ? ++state_.overlap_count >= Verification::kMaxOverlapCount
                                           : ++state_.disagreement_count >= Verification::kMaxDisagreementCount;
  if (allows_unconfirmed_result(output_run.result) && (is_last_pair || lacks_second_site(output_run.result.sites))) {
    return host_.close_program(output_run.outcome, false);
  }
  const std::string reason = fmt::format("no two of {} runs on disjoint sets of sites gave the same output",
                                         state_.earlier_totals.run_count + 2);
  if (is_last_pair) {
    const char* cause = is_overlapping ? ": runs had sites in common, because tasks failed on the other sites or these "
                                         "left; see --worker-memory"
                                       : ": the module is impure, its named items changed, or sites compute wrongly";
    return host_.close_program({catalog::ProgramPhase::kFailed, reason + cause}, false);
  }
  state_.avoided_sites = select_avoided_sites(list_results());
  state_.partition = {services_.platform.loop.generate_random()};
  // The partition is empty, so both runs wait until advance() has assigned the sites.
  restart_run(runs_.front(), is_overlapping ? "its two runs had a site in common, so both are repeated" : reason);
  restart_run(runs_.back(), "");
}

void RunVerifier::restart_run(RunCoordinator& run, const std::string& reason) {
  if (program_.state != ProgramState::kRunning) {
    return;
  }
  const RunRecord& record = run.get_record();
  if (run.has_finished()) {
    state_.earlier_results.push_back(record.result);
    if (record.result.has_failed()) {
      program_.log.add_line(fmt::format("attempt {} has failed: {}", record.attempt_count, record.outcome.error));
    }
  }
  run.end_run();  // So the restart counts as a further run, and not as a rollback.
  Verification::Totals& totals = state_.earlier_totals;
  totals = {totals.run_count + 1, totals.run_time_ns + record.totals.run_time_ns,
            std::max(totals.units_per_run, record.totals.total_units)};
  run.restart_attempt(reason, ResumePoint::kEntry);
}

std::vector<SiteId> RunVerifier::list_usable_sites() const {
  std::vector<SiteId> sites = list_working_sites(get_view());
  for (const std::set<SiteId>* excluded_sites : {&program_.blamed_sites, &state_.avoided_sites}) {
    std::vector<SiteId> other_sites;
    std::ranges::set_difference(sites, *excluded_sites, std::back_inserter(other_sites));
    if (other_sites.size() >= 2) {
      sites = std::move(other_sites);
    }
  }
  return sites;
}

SiteFilter RunVerifier::get_site_filter(size_t run_index) const {
  // The partition is empty while the first run has active backups.
  SiteFilter filter = has_active_backups() && run_index == 0 ? SiteFilter() : state_.partition.make_filter(run_index);
  if (!program_.blamed_sites.empty() || !state_.avoided_sites.empty()) {
    const std::vector<SiteId> usable_sites = list_usable_sites();
    for (const SiteId site : list_working_sites(get_view())) {
      if (!std::ranges::binary_search(usable_sites, site)) {
        filter.set_admission(site, false);
      }
    }
  }
  return filter;
}

bool RunVerifier::assign_new_sites(std::span<const SiteId> sites) {
  SitePartition& partition = state_.partition;
  std::vector<SiteId> new_sites;
  std::ranges::copy_if(sites, std::back_inserter(new_sites), [&](SiteId site) { return !partition.find_run(site); });
  if (std::ranges::any_of(runs_, &RunCoordinator::has_finished)) {
    for (const SiteId site : new_sites) {
      partition.run_indexes[site] = runs_.front().has_finished() ? 1 : 0;
    }
  } else if (!new_sites.empty()) {
    partition.balance_sites(get_view(), sites, new_sites);
  }
  return partition.enable_default(get_view()) || !new_sites.empty();
}

std::optional<size_t> RunVerifier::find_starved_run(std::span<const SiteId> sites) const {
  for (size_t index = 0; index < 2; ++index) {
    if (!runs_[index].has_finished() &&
        std::ranges::none_of(sites, [&](SiteId site) { return state_.partition.find_run(site) == index; })) {
      return index;
    }
  }
  return std::nullopt;
}

bool RunVerifier::supply_starved_run(std::span<const SiteId> sites) {
  const std::optional<size_t> index = sites.empty() ? std::nullopt : find_starved_run(sites);
  if (!index) {
    return false;
  }
  SitePartition& partition = state_.partition;
  RunCoordinator& other_run = runs_[1 - *index];
  const RunRecord& other = other_run.get_record();
  const std::set<SiteId> used_sites = list_used_sites(get_view(), other);
  std::vector<SiteId> unused_sites;
  std::ranges::set_difference(sites, used_sites, std::back_inserter(unused_sites));
  const auto take_sites = [&](std::span<const SiteId> taken_sites) {
    for (const SiteId site : taken_sites) {
      partition.run_indexes[site] = *index;
    }
    services_.platform.reach_fault_point("verification.sites_taken");
    return true;
  };
  if (!unused_sites.empty() && (other_run.has_finished() || (sites.size() == 1 && *index == 0))) {
    return take_sites(unused_sites);
  }
  if (sites.size() == 1) {
    // A site that fails every task is suspended ever longer. Runs without it bring the program to its limit of pairs.
    const bool may_share =
        other_run.has_finished() && (allows_unconfirmed_result(other.result) || has_suspended_site(get_view()));
    return may_share && !wait_for_sites() && take_sites(sites);
  }
  if (!unused_sites.empty()) {
    take_sites(std::span(unused_sites).last(1));
    unused_sites.pop_back();
    partition.balance_sites(get_view(), sites, unused_sites);
    return true;
  }
  // A leave or a crash must cost the other run nothing, but a slow site must not delay the program until that run ends.
  const Duration min_period = std::min(compute_wait_time(), kRepeatedSuspensionPeriod);
  const bool has_slow_site = std::ranges::any_of(*get_view().suspensions, [&](const auto& entry) {
    const auto& [site, suspension] = entry;
    return is_site_active(get_view(), site) && partition.find_run(site) == index &&
           std::chrono::seconds(suspension.period_s) >= min_period;
  });
  if (!has_slow_site && (!other_run.has_finished() || wait_for_sites())) {
    return false;
  }
  partition.balance_sites(get_view(), sites, {sites.begin(), sites.end()});
  restart_run(other_run, "one of its runs has lost all its sites, so it shares the rest with a further run");
  services_.platform.reach_fault_point("verification.sites_divided");
  return true;
}

Duration RunVerifier::compute_wait_time() const {
  const Duration age = std::chrono::milliseconds(services_.platform.loop.get_unix_time_ms() - program_.submit_unix_ms);
  return std::clamp(age, services_.get_intervals().min_wait, services_.get_intervals().base_loss);
}

bool RunVerifier::wait_for_sites() {
  // A site whose suspensions outlast the wait has failed repeatedly, and is not worth waiting for.
  if (has_only_long_suspensions(get_view(), services_.platform.limits->max_progress_loss)) {
    return false;
  }
  wait_end_time_ = wait_end_time_.value_or(services_.get_time() + compute_wait_time());
  if (services_.get_time() >= *wait_end_time_) {
    return false;
  }
  wait_timer_.start(services_.get_intervals().tick_interval, [this] {
    if (program_.state == ProgramState::kRunning) {
      advance();
    }
  });
  return true;
}

void RunVerifier::add_counts(ProgramCounts& counts) const {
  if (has_active_backups()) {
    counts.verification_run_count = 1;
    return;
  }
  const auto& [earlier_count, earlier_time_ns, units_per_run] = state_.earlier_totals;
  const std::set<SiteId>& output_sites = program_.runs.front().task_sites.sites;
  const bool runs_once = state_.is_optional && program_.runs.back().task_sites.sites.empty() && !output_sites.empty() &&
                         lacks_second_site(output_sites);
  if (counts.verification_run_count == 2 && runs_once) {
    counts.verification_run_count = 1;
  }
  counts.verification_run_count += earlier_count;
  const uint64_t unit_count = std::max(counts.totals.total_units, units_per_run);
  counts.totals.run_time_ns += earlier_time_ns;
  counts.totals.completed_units += earlier_count * unit_count;
  counts.totals.total_units = counts.verification_run_count * unit_count;
}

std::string RunVerifier::describe_wait() const {
  if (has_active_backups()) {
    return wait_timer_.is_pending() ? "the program is verified, and waits briefly for a second site with workers" : "";
  }
  if (wait_timer_.is_pending()) {
    return "the program is verified, and waits briefly for the return of a site that its other run does not use";
  }
  const bool may_end_unverified = state_.is_optional && are_results_equal(list_results());
  return find_starved_run(list_usable_sites()) && !may_end_unverified
             ? "the program is verified, and waits for two active sites with workers"
             : "";
}

}  // namespace neap
