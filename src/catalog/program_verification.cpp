// The part of ProgramCoordinator that steers and compares the runs of a verified program; see verification.h.
#include <fmt/core.h>

#include "catalog/program_coordinator.h"

namespace neap {
namespace {

using catalog::ProgramPhase;

/// Returns whether a site with workers is suspect or suspended, and so may work again soon.
bool has_interrupted_site(const View& view) {
  return std::ranges::any_of(view.sites, [&view](const auto& entry) {
    const auto& [site, info] = entry;
    return info.worker_count > 0 && !is_quarantined(view, site) &&
           (info.state == SiteState::kSuspect || (info.state == SiteState::kActive && !may_run_tasks(view, site)));
  });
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

/// Adds the sites of `filter` that may have run a task which no shard has reported yet: all but those that have just
/// joined.
void add_unreported_sites(const View& view, const SiteFilter& filter, std::set<SiteId>& sites) {
  constexpr uint64_t kMaxNewSiteViewCount = 4;
  for (const SiteId site : list_working_sites(view, filter)) {
    if (view.sites.at(site).join_view_number + kMaxNewSiteViewCount <= view.number) {
      sites.insert(site);
    }
  }
}

}  // namespace

bool ProgramCoordinator::wait_for_sites() {
  EventLoop& loop = context_.platform.loop;
  const CheckpointIntervals intervals(*context_.platform.limits);
  if (!site_wait_end_time_) {
    // The wait costs about as much as the run that it may save.
    const Duration age = std::chrono::milliseconds(loop.get_unix_time_ms() - record_.status.submit_unix_ms);
    site_wait_end_time_ = loop.get_time() + std::clamp(age, intervals.min_wait, intervals.base_loss);
  }
  if (loop.get_time() >= *site_wait_end_time_) {
    return false;
  }
  site_wait_timer_.start(intervals.tick_interval,
                         [this] { record_.pending_outcome ? confirm_outcome() : handle_view_change(); });
  return true;
}

bool ProgramCoordinator::update_site_filter() {
  Verification& verification = **record_.verification;
  const View& view = context_.membership.get_view();
  verification.forget_quarantined_runs(view);
  std::set<SiteId> used_sites = *record_.task_sites;
  if (!record_.participants.empty()) {
    add_unreported_sites(view, verification.site_filter, used_sites);
  }
  const auto selection =
      verification.select_filter(view, used_sites, *record_.blamed_sites, record_.status.program.high % 2 == 0);
  const bool is_due =
      selection && (record_.participants.empty() || verification.is_filter_due(view, used_sites, *selection));
  // A site whose suspensions outlast the wait has failed repeatedly, and is not worth waiting for.
  if (is_due && selection->wastes_run &&
      !has_only_long_suspensions(view, context_.platform.limits->max_progress_loss) && wait_for_sites()) {
    return false;
  }
  if (is_due) {
    verification.site_filter = selection->filter;
  }
  site_wait_timer_.cancel();
  site_wait_end_time_.reset();
  return is_due;
}

bool ProgramCoordinator::verify_output() {
  if (!*record_.verification) {
    return true;
  }
  Verification& verification = **record_.verification;
  const View& view = context_.membership.get_view();
  verification.forget_quarantined_runs(view);
  Verification::Run run{output_.compute_digest(), *record_.task_sites};
  const std::string error = record_.pending_outcome.value_or("");
  if (!error.empty()) {
    run.output_digest = Verification::kFailureDigest;
    // The task sites omit those that have run only a failed task.
    std::ranges::copy(list_working_sites(view, get_site_filter()), std::inserter(run.sites, run.sites.end()));
  }
  *verification.is_confirmed = verification.confirms_run(run);
  if (*verification.is_confirmed) {
    return true;
  }
  const bool allows_unconfirmed_run = verification.allows_unconfirmed_run(run);
  if (allows_unconfirmed_run && lacks_second_site(view, run.sites)) {
    if (!has_interrupted_site(view) || !wait_for_sites()) {
      return true;
    }
    record_.status = get_attempt_status();
    record_.pending_outcome = error;
    save_record();
    return false;
  }
  verification.runs.push_back(std::move(run));
  const size_t unpaired_count = verification.count_unpaired_runs();
  const bool is_overlapping = unpaired_count >= Verification::kMaxUnpairedCount;
  if (is_overlapping && allows_unconfirmed_run) {
    return true;
  }
  if (!error.empty()) {
    record_.log.add_line(fmt::format("attempt {} has failed: {}", record_.status.attempt_number, error));
  }
  const std::string reason =
      fmt::format("no two of {} runs on disjoint sets of sites gave the same output", verification.runs.size());
  if (is_overlapping || verification.count_pairs() >= Verification::kMaxPairCount) {
    publish_outcome(ProgramPhase::kFailed,
                    reason + (is_overlapping ? ": runs had sites in common, because tasks failed on the other sites "
                                               "or these left; see --worker-memory"
                                             : ": the module is impure, its named items changed, or sites compute "
                                               "wrongly"));
    return false;
  }
  Verification::Totals& totals = *verification.totals;
  totals = {totals.run_count + 1, totals.run_time_ns + progress_.run_time_ns, progress_.total_units};
  progress_ = {};
  record_.pending_outcome.reset();
  if (verification.count_pairs() > 0) {
    recompute_program(reason);
    return false;
  }
  if (unpaired_count > 1) {
    context_.history.add_program_event(catalog::EventKind::kProgramRestarted, get_status(),
                                       "its last two runs had a site in common, so another one verifies them");
  }
  start_next_attempt();
  return false;
}

void ProgramCoordinator::add_other_runs(catalog::ProgramStatus& status) const {
  const std::optional<Verification>& verification = *record_.verification;
  if (!verification) {
    return;
  }
  const auto& [earlier_count, earlier_time_ns, units_per_run] = *verification->totals;
  const bool is_last_run =
      has_ended() || record_.stop || verification->is_last_run(context_.membership.get_view(), *record_.task_sites);
  // Disk format 4 has neither flag, and its verified programs succeeded only if they were confirmed.
  *status.verification = {
      earlier_count + (is_last_run ? 1 : 2),
      status.phase == ProgramPhase::kSucceeded && (*verification->is_confirmed || !*verification->is_optional)};
  const uint64_t unit_count = std::max(status.total_units, units_per_run);
  status.run_time_ns += earlier_time_ns;
  status.completed_units += earlier_count * unit_count;
  status.total_units = status.verification->run_count * unit_count;
}

std::string ProgramCoordinator::describe_site_wait() const {
  const std::optional<Verification>& verification = *record_.verification;
  if (!verification || record_.status.phase != ProgramPhase::kRunning || record_.stop) {
    return "";
  }
  if (record_.pending_outcome) {
    return site_wait_timer_.is_pending() ? "the program has run once, and waits for a second site to verify it" : "";
  }
  const View& view = context_.membership.get_view();
  if (!record_.participants.empty() && !list_working_sites(view, verification->site_filter).empty()) {
    return "";
  }
  if (site_wait_timer_.is_pending()) {
    return "the program is verified, and waits briefly for the return of a site that its other run does not use";
  }
  return *verification->is_optional && list_working_sites(view).empty()
             ? ""
             : "the program is verified, and waits for two active sites with workers";
}

}  // namespace neap
