// Sites with no program. The answer is correct if every site is still active at the end.
#include <algorithm>

#include "driver/timing.h"
#include "driver/workload.h"

namespace neap::bench {
namespace {

class IdleWorkload final : public Workload {
 public:
  explicit IdleWorkload(const WorkloadContext& context) : duration_s_(context.schedule.get_default_work_s(1)) {}

  std::vector<double> measure_costs() override { return {}; }
  std::vector<double> plan_work(const ClusterResources& /*resources*/, HostGroup& /*hosts*/) override { return {}; }

  std::vector<uint32_t> prepare_cluster(const ReadyCluster& /*cluster*/) override {
    sleep_interruptibly(duration_s_ / 4);  // Lets the shard moves of the start end.
    return {};
  }

  void run_workload(const ReadyCluster& /*cluster*/, double /*deadline_s*/) override {
    sleep_interruptibly(duration_s_);
  }

  bool verify_answers(const ReadyCluster& cluster) override {
    return std::ranges::count(cluster.client.get_status().sites, SiteStatus::State::kActive, &SiteStatus::state) ==
           std::ssize(cluster.addresses);
  }

  void add_figures(Json& /*report*/) const override {}

 private:
  double duration_s_;
};

}  // namespace

std::unique_ptr<Workload> create_idle_workload(const WorkloadContext& context) {
  return std::make_unique<IdleWorkload>(context);
}

}  // namespace neap::bench
