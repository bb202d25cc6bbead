// An audit of a rolled-back attempt can end after the program has.
#include "checkpoint_fixture.h"

namespace neap {
namespace {

TEST(LateVerdict, RefusesNoOutputThatLacksTheDisputedResult) {
  CheckpointFixture fixture(CheckpointFixture::make_options(4));
  fixture.submit_chains({.chain_count = 2, .duration = 30s});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.run_for(2s);
  fixture.interrupt_power(fixture.list_running_sites());
  ASSERT_EQ(fixture.client.wait_for_program(fixture.program).attempt_number, 2);
  // No result of this site is in the output.
  const SiteId origin = fixture.cluster.get_site(fixture.cluster.add_site()).get_report().process.site;
  const auto is_output_served_after = [&](catalog::AuditFinding finding) {
    fixture.client.run_request<catalog::Done>(
        catalog::ReportAudit{fixture.program, 1, 1, finding, "the late verdict", 0, origin});
    try {
      get_output(fixture.client, fixture.program);
      return true;
    } catch (const ClientError& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("the late verdict"));
      return false;
    }
  };
  EXPECT_TRUE(is_output_served_after(catalog::AuditFinding::kWrongResult));
  EXPECT_TRUE(is_output_served_after(catalog::AuditFinding::kUndecided));
  EXPECT_FALSE(is_output_served_after(catalog::AuditFinding::kImpureModule));
}

TEST(LateVerdict, RefusesAnOutputOfTheAuditorIfItIsUndecided) {
  CheckpointFixture fixture(CheckpointFixture::make_options(4));
  fixture.submit_chains({.chain_count = 8, .duration = 30s});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.run_for(2s);
  fixture.interrupt_power(fixture.list_running_sites());
  ASSERT_EQ(fixture.client.wait_for_program(fixture.program).attempt_number, 2);
  const auto get_site_id = [&](size_t index) { return fixture.cluster.get_site(index).get_report().process.site; };
  ASSERT_GT(fixture.read_counter(&EngineCounters::committed_frame_count).front(), 0);
  catalog::ReportAudit report{fixture.program, 1, 1, catalog::AuditFinding::kUndecided, "the late verdict"};
  report.origin = get_site_id(fixture.cluster.add_site());
  report.arbiter_site = get_site_id(fixture.cluster.add_site());
  fixture.client.run_request<catalog::Done>(report);
  EXPECT_NO_THROW(get_output(fixture.client, fixture.program));
  report.arbiter_site = get_site_id(0);
  fixture.client.run_request<catalog::Done>(report);
  EXPECT_THAT([&] { get_output(fixture.client, fixture.program); },
              testing::ThrowsMessage<ClientError>(testing::HasSubstr("the late verdict")));
}

}  // namespace
}  // namespace neap
