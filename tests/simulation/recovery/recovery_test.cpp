// Random sites are destroyed while durable programs write named items, and the others continue after a recovery.
#include "client/recovery_operations.h"
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr int kItemCount = 64;
constexpr int kCounterCount = 8;
constexpr uint64_t kIncrementCount = 40;
constexpr const char* kLost = "<lost>";

class Recovery : public testing::TestWithParam<uint64_t>, public DataflowFixture {
 protected:
  Recovery() : DataflowFixture({.seed = GetParam(), .site_count = 7}) {}

  uint64_t draw_number(uint64_t limit) { return cluster.get_simulator().generate_random() % limit; }

  ProgramUid submit_increments(const std::string& name) {
    return submit_module("named_item_programs", {"increment", name, std::to_string(kIncrementCount)}, true);
  }

  static std::string encode_counter(uint64_t value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }

  std::string read_item(const std::string& name) {
    try {
      const Buffer value = client.run_request<catalog::ItemReply>(catalog::GetItem{name}).value;
      return {reinterpret_cast<const char*>(value.data()), value.size()};
    } catch (const ClientError& error) {
      return error.get_code() == ClientError::Code::kLost ? kLost : error.what();
    }
  }

  /// Returns the values by name. Work shards own the counters, and catalog shards the other items.
  std::map<std::string, std::string> write_items(uint64_t first_value) {
    std::map<std::string, std::string> values;
    for (int index = 0; index < kItemCount; ++index) {
      const std::string name = fmt::format("{}-{}", index < kCounterCount ? "counter" : "item", index);
      client.put_item(name, values[name] = encode_counter(first_value + index));
      if (index < kCounterCount) {
        EXPECT_EQ(wait_for_output(submit_increments(name)), "");
        values[name] = encode_counter(first_value + index + kIncrementCount);
      }
    }
    return values;
  }

  /// Kills 2 to 4 sites. In half of the runs, the others lose power too and return.
  std::set<size_t> destroy_sites() {
    std::set<size_t> destroyed;
    for (const size_t count = 2 + draw_number(3); destroyed.size() < count;) {
      destroyed.insert(draw_number(cluster.get_site_count()));
    }
    const bool is_cold_start = draw_number(2) == 0;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      if (destroyed.contains(index)) {
        cluster.kill_site(index);
      } else if (is_cold_start) {
        cluster.restart_site(index);
      }
    }
    cluster.get_simulator().run_for(20s);
    return destroyed;
  }

  void verify_items(const std::map<std::string, std::string>& values, const View& view, const RecoveryPlan& plan) {
    const auto is_excluded = [&](const ProcessId& replica) {
      return std::ranges::count(plan.excluded_addresses, view.sites.at(replica.site).address) > 0;
    };
    for (const auto& [name, value] : values) {
      const ShardConfig& config = view.shards.at(make_named_item_id(name).directory_shard);
      if (is_excluded(config.primary) && is_excluded(config.backup)) {
        EXPECT_GT(plan.lost_catalog_shard_count, 0);
        EXPECT_EQ(read_item(name), kLost) << name;
      } else if (name.starts_with("counter") && plan.lost_work_shard_count > 0) {
        EXPECT_THAT(read_item(name), testing::AnyOf(value, kLost)) << name;
      } else {
        EXPECT_EQ(read_item(name), value) << name;
      }
      if (read_item(name) == kLost) {
        EXPECT_THAT(wait_for_output(submit_increments(name)), HasSubstr("was lost in a recovery"));
        for (const std::string action : {"accumulate", "seal"}) {
          EXPECT_THAT(wait_for_output(submit_module("named_item_programs", {action, name}, true)),
                      HasSubstr("was lost in a recovery"));
        }
        EXPECT_THAT(list_items(client), testing::Not(testing::Contains(testing::Field(&NamedItemInfo::name, name))));
        EXPECT_TRUE(delete_item(client, name)) << "a lost item may have existed";
        EXPECT_THAT(read_item(name), HasSubstr("no item is named"));
      }
    }
  }

  void verify_interrupted_program(const ProgramUid& program, const RecoveryPlan& plan) {
    std::string output;
    try {
      output = wait_for_output(program);
    } catch (const ClientError& error) {
      output = error.what();
    }
    if (plan.lost_catalog_shard_count + plan.lost_work_shard_count == 0) {
      EXPECT_EQ(output, "");
      EXPECT_EQ(read_item("interrupted"), encode_counter(kIncrementCount));
    } else if (output.empty()) {
      EXPECT_THAT(read_item("interrupted"), testing::AnyOf(encode_counter(kIncrementCount), kLost));
    } else {
      EXPECT_THAT(output, HasSubstr("a recovery"));
      EXPECT_THAT(read_item("interrupted"), testing::AnyOf(testing::SizeIs(sizeof(uint64_t)), kLost));
    }
  }

  /// The sites return together with their disks. If they are excluded, they exit and join with empty ones.
  void return_sites(const std::set<size_t>& indexes, bool are_excluded) {
    for (const size_t index : indexes) {
      cluster.restart_site(index);
    }
    for (const size_t index : are_excluded ? indexes : std::set<size_t>()) {
      ASSERT_TRUE(cluster.wait_until_exited(index));
      cluster.get_host(index).get_disk() = {};
      cluster.restart_site(index);
    }
    ASSERT_TRUE(cluster.wait_until_stable());
  }
};

TEST_P(Recovery, LosesOnlyWhatThePlanNamesAndReportsItAsLost) {
  // The second round starts from emptied shards and replaced voters.
  for (const uint64_t first_value : {1000, 2000}) {
    const auto values = write_items(first_value);
    EXPECT_TRUE(plan_recovery(client).is_empty());
    const View view = cluster.get_site(0).get_view();
    client.put_item("interrupted", encode_counter(0));
    const ProgramUid program = submit_increments("interrupted");
    cluster.get_simulator().run_for(std::chrono::milliseconds(draw_number(60)));
    const std::set<size_t> destroyed = destroy_sites();

    const RecoveryPlan plan = plan_recovery(client);
    if (!plan.is_empty()) {
      EXPECT_EQ(plan.excluded_addresses.size(), destroyed.size());
      EXPECT_THROW(recover_cluster(client, {.excluded_addresses = {"other:1"}}), ClientError);
    }
    recover_cluster(client, plan);
    if (draw_number(2) == 0) {
      ASSERT_TRUE(cluster.wait_until_stable());
    }
    ASSERT_NO_FATAL_FAILURE(return_sites(destroyed, !plan.is_empty()));
    verify_interrupted_program(program, plan);
    verify_items(values, view, plan);
    EXPECT_EQ(wait_for_output(submit_module("fibonacci", {"12"})), "144\n");
    expect_no_program_state();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Recovery, testing::Range<uint64_t>(1, 201));

}  // namespace
}  // namespace neap
