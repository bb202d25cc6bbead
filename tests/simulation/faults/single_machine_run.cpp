#include "faults/single_machine_run.h"

#include "base/assert.h"
#include "membership/local_membership.h"
#include "platform/simulation/simulator.h"
#include "replication/local_shard_host.h"
#include "scheduler/engine.h"
#include "worker/in_process_executor.h"

namespace neap::faults {

ProgramResult run_on_single_machine(const std::vector<catalog::Request>& submission) {
  Simulator simulator(0);
  // A reference must not share the defects of fused tasks.
  Platform& platform = simulator.add_host("single-machine", {.limits = {.max_keyed_fusion_time = {}}}).start_process();
  platform.logger.set_level(spdlog::level::off);
  LocalMembership membership(platform.loop);
  LocalMessenger messenger(platform.loop);
  const auto executor = create_in_process_executor(platform.loop, {});
  const auto engine = create_engine(platform, membership, messenger, *executor);
  const LocalShardHost shard_host(platform.loop, membership.get_view(), *engine);

  const auto run_request = [&](const catalog::Request& request) {
    std::optional<catalog::Reply> result;
    engine->submit_request(request, [&result](catalog::Reply reply) { result = std::move(reply); });
    const bool is_answered = simulator.run_until([&result] { return result.has_value(); }, std::chrono::minutes(1));
    NEAP_ASSERT(is_answered);
    return *std::move(result);
  };
  std::ranges::for_each(submission, run_request);
  const ProgramUid program = std::get<catalog::StartProgram>(submission.back()).program;
  ProgramResult result{std::get<catalog::ProgramStatus>(run_request(catalog::GetProgram{program, 10'000}))};
  if (result.status.phase == catalog::ProgramPhase::kSucceeded) {
    result.output = std::get<catalog::OutputPage>(run_request(catalog::GetOutput{program})).entries;
  }
  return result;
}

}  // namespace neap::faults
