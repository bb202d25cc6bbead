#include "site/status_service.h"

#include <algorithm>

#include "replication/shard_health.h"

namespace neap {
namespace {

constexpr Duration kReportTimeout = std::chrono::milliseconds(600);

}  // namespace

StatusService::StatusService(EventLoop& loop, Membership& membership, const View& known_view, Messenger& messenger,
                             Address local_address, ReportCollector::ReportSource get_local_report)
    : local_process_(membership.get_local_process()),
      view_(known_view),
      local_address_(std::move(local_address)),
      quorum_monitor_(loop, membership),
      collector_(loop, messenger, std::move(get_local_report)) {}

StatusService::RequestId StatusService::request_status(StatusHandler on_status) {
  handlers_.emplace(++last_request_, std::move(on_status));
  if (!last_request_of_round_) {
    start_round();
  }
  return last_request_;
}

void StatusService::find_full_successors(absl::AnyInvocable<void(std::vector<Address>)> on_result) {
  std::set<SiteId> successors;
  for (const auto& [shard, config] : view_.shards) {
    const auto is_holder = [&config = config](SiteId site) {
      return site == config.primary.site || site == config.backup.site;
    };
    for (const SiteId target : {config.target_primary, config.target_backup}) {
      if (is_holder(local_process_.site) && !is_holder(target) && find_live_process(view_, target)) {
        successors.insert(target);
      }
    }
  }
  auto on_reports = [this, on_result = std::move(on_result)](const SiteReports& reports) mutable {
    std::vector<Address> addresses;
    for (const auto& [site, report] : reports) {
      if (site != local_process_.site && report.memory.is_full && view_.sites.contains(site)) {
        addresses.push_back(view_.sites.at(site).address);
      }
    }
    on_result(std::move(addresses));
  };
  collector_.collect_reports({successors.begin(), successors.end()}, kReportTimeout, std::move(on_reports));
}

void StatusService::start_round() {
  last_request_of_round_ = last_request_;
  quorum_monitor_.confirm_view([this](bool has_quorum) { collect_reports(has_quorum); });
}

void StatusService::collect_reports(bool has_quorum) {
  std::vector<SiteId> sites;
  for (const auto& [id, site] : view_.sites) {
    // Without a quorum, a site that has returned is still offline or suspect in the view.
    if (id != local_process_.site && (!has_quorum || find_live_process(view_, id))) {
      sites.push_back(id);
    }
  }
  // The voters' reports matter most, so they must not depend on a site above them in the tree.
  std::stable_partition(sites.begin(), sites.end(),
                        [this](SiteId site) { return std::ranges::count(view_.voters, site) > 0; });
  collector_.collect_reports(sites, kReportTimeout, [this, has_quorum](SiteReports reports) {
    finish_round(build_cluster_status(view_, {local_process_, local_address_, has_quorum, std::move(reports)}));
  });
}

void StatusService::finish_round(const ClusterStatus& status) {
  while (!handlers_.empty() && handlers_.begin()->first <= *last_request_of_round_) {
    handlers_.extract(handlers_.begin()).mapped()(status);
  }
  last_request_of_round_.reset();
  if (!handlers_.empty()) {
    start_round();
  }
}

}  // namespace neap
