// A recovery continues from an old disk, and loses no shard, during or after an upload.
#include "client/recovery_operations.h"
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class StaleUpload : public testing::TestWithParam<uint64_t>, public DataflowFixture {
 protected:
  StaleUpload()
      : DataflowFixture(
            {.seed = GetParam(), .site_count = 3, .executor = {.min_task_duration = 1s, .max_task_duration = 1s}}) {}

  void recover_from_disk(const SimulatedDisk& old_disk) {
    cluster.kill_site(1);
    cluster.kill_site(2);
    cluster.get_host(1).get_disk() = old_disk;
    cluster.restart_site(1);
    cluster.get_simulator().run_for(3s);
    const RecoveryPlan plan = plan_recovery(client);
    ASSERT_EQ(plan.lost_catalog_shard_count + plan.lost_work_shard_count, 0);
    recover_cluster(client, plan);
  }
};

TEST_P(StaleUpload, FailsAndKeepsTheOldValue) {
  client.put_item("terrain", "old");
  cluster.get_simulator().run_for(15s);
  const SimulatedDisk old_disk = cluster.get_host(1).get_disk();
  size_t byte_count = 0;
  const ValueSource source = [&](size_t max_byte_count) {
    if (byte_count > abi::kMaxItemBytes) {
      recover_from_disk(old_disk);
      return Buffer();
    }
    byte_count += max_byte_count;
    return Buffer::copy_from(std::string(max_byte_count, 'x'));
  };
  const Uid upload_id{1, GetParam()};
  EXPECT_THAT([&] { put_item(client, "terrain", source, upload_id); },
              testing::ThrowsMessage<ClientError>(testing::HasSubstr("put it again")));
  EXPECT_TRUE(get_item(client, "terrain") == "old");
}

TEST_P(StaleUpload, ProgramKeepsItsInputs) {
  constexpr int kInputCount = 64;
  cluster.get_simulator().run_for(15s);
  const SimulatedDisk old_disk = cluster.get_host(1).get_disk();
  Submission submission{.module_path = NEAP_MODULE_DIRECTORY "/echo_inputs.so"};
  for (int index = 0; index < kInputCount; ++index) {
    submission.inputs.push_back({std::to_string(index), "x"});
    submission.arguments.push_back(std::to_string(index));
  }
  const ProgramUid program = client.submit_program(submission);
  recover_from_disk(old_disk);
  EXPECT_EQ(wait_for_output(program), std::string(kInputCount, 'x'));
}

TEST_P(StaleUpload, DurableProgramFailsWithTheCause) {
  cluster.get_simulator().run_for(15s);
  cluster.kill_site(1);
  const SimulatedDisk old_disk = cluster.get_host(1).get_disk();
  cluster.restart_site(1);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.get_simulator().run_for(15s);
  // The record must survive.
  Site& survivor = cluster.get_site(0);
  ProgramUid program{1, 1};
  while (!survivor.get_view().shards.at(get_catalog_shard(program)).has_holder(survivor.get_report().process.site)) {
    ++program.low;
  }
  const Submission submission{
      .module_path = NEAP_MODULE_DIRECTORY "/fibonacci.so", .arguments = {"8"}, .is_durable = true};
  submit_program(client, program, read_module_file(submission.module_path), submission,
                 [] { return WorkDeclaration(); });
  recover_from_disk(old_disk);
  EXPECT_THAT(wait_for_output(program), testing::HasSubstr("a recovery"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StaleUpload, testing::Values(1, 2));

}  // namespace
}  // namespace neap
