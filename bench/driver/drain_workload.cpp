// The stencil, beside a second program that holds items and half-filled frames on some sites. A module cannot choose
// its sites, so the driver finds out from the status which sites hold that state, and makes those leave.
#include <algorithm>

#include "driver/program_workload.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr uint32_t kLeaversPerHolder = 20;
constexpr double kFullHeldMib = 2048;
constexpr uint64_t kFramesPerHolder = 10'000;
constexpr double kHolderPaddingS = 0.3;
constexpr double kDrainPollIntervalS = 2;
/// A moving item exists on up to four sites, and the hosts keep half their memory for the rest.
constexpr double kMemoryPerHeldByte = 8;

class DrainWorkload final : public ProgramWorkload {
 public:
  using ProgramWorkload::ProgramWorkload;

  std::vector<double> plan_work(const ClusterResources& resources, HostGroup& hosts) override {
    const Options& options = get_context().options;
    const uint32_t leaver_count = get_context().schedule.get_leaver_count();
    const uint32_t default_holder_count = std::max(1U, leaver_count / kLeaversPerHolder);
    const uint32_t holder_count = options.holder_count.value_or(default_holder_count);
    const double host_mib = resources.memory_bytes_per_site * options.site_count / options.host_count / kMebibyte;
    // Several holders and their replicas may share a host by chance.
    const double holders_per_host = std::max(0.5, static_cast<double>(holder_count) / options.host_count);
    const double full_mib = kFullHeldMib * std::min(leaver_count, kLeaversPerHolder) / kLeaversPerHolder;
    const double held_mib =
        options.data_mib.value_or(std::min(full_mib, host_mib / holders_per_host / kMemoryPerHeldByte));
    spec_ = {options.seed, holder_count, static_cast<uint32_t>(std::ceil(held_mib * kMebibyte / kHeldItemBytes)),
             std::max<uint64_t>(kFramesPerHolder * default_holder_count / holder_count, 1),
             static_cast<uint64_t>(kHolderPaddingS / resources.costs_s[kPaddingStep])};
    return ProgramWorkload::plan_work(resources, hosts);
  }

  std::vector<uint32_t> prepare_cluster(const ReadyCluster& cluster) override {
    print_progress("creating the items and frames that the leavers hold");
    held_run_.emplace(ProgramSpec{.held_state = spec_}, MeshSpec(), get_context().options.module_path);
    held_run_->submit_program(cluster.client);
    held_run_->wait_for_progress(cluster.client, get_time_s() + get_context().options.timeout_s);
    if (get_context().options.server_count > 0) {
      // Otherwise the first checkpoint would count as traffic of the drain.
      held_run_->wait_for_checkpoint(cluster.client, get_time_s() + get_context().options.timeout_s);
    }
    sleep_interruptibly(4e-3 * *get_context().options.sample_ms);  // The counter files show the state too.
    std::vector<SiteStatus> sites = cluster.client.get_status().sites;
    std::vector<uint32_t> holders;
    for (const char* counter : {"private_item_count", "frame_count"}) {
      std::ranges::sort(sites, std::greater(), [counter](const SiteStatus& site) {
        return site.counters.empty() ? 0 : site.counters.at(counter);
      });
      for (const SiteStatus& site : std::span(sites).first(spec_.holder_count)) {
        holders.push_back(std::ranges::find(cluster.addresses, site.address) - cluster.addresses.begin());
      }
    }
    return holders;
  }

  /// A full drain outlasts the stencil, and ends when only the servers are left.
  void run_workload(const ReadyCluster& cluster, double deadline_s) override {
    ProgramWorkload::run_workload(cluster, deadline_s);
    const Options& options = get_context().options;
    const auto is_running = [](const SiteStatus& site) { return site.state != SiteStatus::State::kOffline; };
    while (options.server_count > 0 && options.has_churn &&
           std::ranges::count_if(cluster.client.get_status().sites, is_running) > options.server_count) {
      if (get_time_s() > deadline_s) {
        throw std::runtime_error("the drain has not ended within --run-timeout");
      }
      sleep_interruptibly(kDrainPollIntervalS);
    }
  }

  bool verify_answers(const ReadyCluster& cluster) override {
    cluster.client.put_item(kReleaseItemName, "");
    held_run_->wait_for_output(cluster.client, get_time_s() + get_context().options.timeout_s);
    return held_run_->verify_answers() && ProgramWorkload::verify_answers(cluster);
  }

  void add_figures(Json& report) const override {
    ProgramWorkload::add_figures(report);
    report["held_state_attempt_count"] = held_run_->get_program().attempt_number;
    if (get_context().options.server_count > 0) {
      report["sent_state_ratio"] =
          report["sent_bytes"].get<double>() / spec_.holder_count / spec_.items_per_holder / kHeldItemBytes;
    }
    report["sizes"].update(Json{{"holder_count", spec_.holder_count},
                                {"item_bytes_per_holder", spec_.items_per_holder * kHeldItemBytes},
                                {"frames_per_holder", spec_.frames_per_holder}});
  }

 private:
  HeldStateSpec spec_;
  std::optional<ProgramRun> held_run_;
};

}  // namespace

std::unique_ptr<Workload> create_drain_workload(const WorkloadContext& context) {
  return std::make_unique<DrainWorkload>(context);
}

}  // namespace neap::bench
