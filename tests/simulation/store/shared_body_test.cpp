// Bodies that programs, nights and data sets share, on whole simulated sites.
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "client/data_directory.h"
#include "client/data_set_operations.h"
#include "client/recovery_operations.h"
#include "memory/input_reference.h"
#include "platform/cache_files.h"
#include "simulation_support/simulated_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr size_t kServerCount = 4;
constexpr size_t kDesktop = kServerCount;
constexpr size_t kBodyBytes = size_t{3} << 20U;

std::string generate_body(uint32_t seed, size_t byte_count = kBodyBytes) {
  std::string body(byte_count, '\0');
  std::ranges::generate(body, std::minstd_rand(seed));
  return body;
}

Sha256Digest compute_digest(const std::string& body) { return compute_sha256(std::as_bytes(std::span(body))); }

/// Four servers with no workers keep the catalog, and one desktop runs all tasks.
class SharedBodies : public testing::Test {
 public:
  SharedBodies() { fs::create_directories(directory); }
  ~SharedBodies() override { fs::remove_all(directory); }

  void SetUp() override {
    ASSERT_TRUE(cluster.wait_until_stable());
    cluster.get_simulator().set_fault_point_hook([this](SimulatedHost& host, std::string_view name) {
      download_count += name == "body.received" && &host == &cluster.get_host(kDesktop) ? 1 : 0;
      ++fault_point_counts[std::string(name)];
    });
  }

  static void configure_site(size_t index, MembershipOptions& options) {
    options.is_always_on = index < kServerCount;
    options.worker_count = index < kServerCount ? 0 : 2;
  }

  std::string wait_for_output(const ProgramUid& program) {
    const ProgramInfo info = client.wait_for_program(program);
    if (info.state != ProgramInfo::State::kSucceeded) {
      return info.error;
    }
    std::string text;
    for (const ProgramOutput& output : get_output(client, program)) {
      text += output.value;
    }
    run_for(2s);
    return text;
  }

  void run_for(Duration duration) { cluster.get_simulator().run_for(duration); }

  ProgramUid submit_echo(const std::string& key, const std::string& value) {
    return client.submit_program({.module_path = ECHO_INPUTS_MODULE, .arguments = {key}, .inputs = {{key, value}}});
  }

  std::string read_named_item(const std::string& name) {
    return wait_for_output(client.submit_program({.module_path = NAMED_ITEM_MODULE, .arguments = {"await", name}}));
  }

  ProgramUid submit_reader(const std::string& gate) {
    return client.submit_program(
        {.module_path = READ_DATA_SET_MODULE, .arguments = {"mesh", gate, "bed"}, .data_sets = {{"mesh"}}});
  }

  void put_mesh(const std::string& name, const std::string& bed) {
    std::ofstream(directory / "bed") << bed;
    put_data_set(client, name, directory, {cluster.get_simulator().generate_random(), 1});
  }

  bool is_body_stored(const std::string& value) {
    run_for(2s);
    const catalog::GetItem lookup{.name = make_body_name(compute_digest(value)), .max_byte_count = 0};
    return await_optional_result<catalog::ItemReply>(client.start_request(lookup)).has_value();
  }

  std::vector<size_t> find_body_replicas(const std::string& value) {
    return find_replicas(make_body_item_id(compute_digest(value)).directory_shard);
  }

  std::vector<size_t> find_replicas(ShardId shard) {
    const ShardConfig config = cluster.get_site(kDesktop).get_view().shards.at(shard);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      const SiteId site = cluster.get_site(index).get_report().process.site;
      if (site == config.primary.site || site == config.backup.site) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  void restart_desktop() {
    cluster.stop_site(kDesktop);
    ASSERT_TRUE(cluster.wait_until_exited(kDesktop));
    cluster.restart_site(kDesktop);
    ASSERT_TRUE(cluster.wait_until_stable());
  }

  uint64_t get_uploaded_bytes() { return client.get_host().get_traffic().sent_byte_count; }

  const fs::path directory = fs::path(testing::TempDir()) / fmt::format("shared-bodies-{}", ::getpid());
  const std::string body = generate_body(1);
  size_t download_count = 0;
  std::map<std::string, size_t> fault_point_counts;
  SimulatedCluster cluster{{.site_count = kServerCount + 1, .configure_site = configure_site}};
  SimulatedClient& client = cluster.add_client();
};

TEST_F(SharedBodies, ASecondNightNeitherUploadsNorDownloadsAnInput) {
  EXPECT_TRUE(wait_for_output(submit_echo("terrain", body)) == body);
  EXPECT_FALSE(is_body_stored(body));
  const uint64_t uploaded_bytes = get_uploaded_bytes();
  EXPECT_GT(uploaded_bytes, kBodyBytes);
  EXPECT_GT(std::exchange(download_count, 0), 0);
  run_for(1min);
  restart_desktop();
  EXPECT_TRUE(wait_for_output(submit_echo("another key", body)) == body);
  EXPECT_EQ(download_count, 0);
  EXPECT_LT(get_uploaded_bytes() - uploaded_bytes, uploaded_bytes - kBodyBytes * 9 / 10);
}

TEST_F(SharedBodies, ACachedNamedItemIsNeverStale) {
  const std::string other_body = generate_body(2);
  client.put_item("mesh", body);
  EXPECT_TRUE(read_named_item("mesh") == body);
  client.put_item("mesh", other_body);
  EXPECT_TRUE(read_named_item("mesh") == other_body);
  download_count = 0;
  restart_desktop();
  client.put_item("mesh", body);
  EXPECT_TRUE(read_named_item("mesh") == body);
  EXPECT_EQ(download_count, 0);
}

TEST_F(SharedBodies, CacheFilesWithOtherContentsAreFetchedAgain) {
  EXPECT_TRUE(wait_for_output(submit_echo("terrain", body)) == body);
  run_for(1min);
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    for (auto& [name, contents] : cluster.get_host(index).get_disk().files) {
      if (name.starts_with(kCacheFilePrefix)) {
        contents = Buffer::copy_from(generate_body(2, contents.size()));
        contents.add_checksums();
      }
    }
  }
  EXPECT_TRUE(wait_for_output(submit_echo("terrain", body)) == body);
  EXPECT_GE(fault_point_counts["store.damaged_on_disk"], 2);  // On the desktop, and on the body's server.
}

TEST_F(SharedBodies, AProgramKeepsItsVersionOfADataSet) {
  const std::string other_body = generate_body(2);
  put_mesh("mesh", body);
  const ProgramUid first = submit_reader("gate");
  put_mesh("mesh", other_body);
  const ProgramUid second = submit_reader("gate");
  EXPECT_TRUE(delete_item(client, "mesh"));
  for (const size_t index : find_body_replicas(body)) {
    cluster.restart_site(index);
    ASSERT_TRUE(cluster.wait_until_stable());
  }
  client.put_item("gate", "open");
  EXPECT_TRUE(wait_for_output(first) == body);
  EXPECT_TRUE(wait_for_output(second) == other_body);
  EXPECT_FALSE(is_body_stored(body));
  EXPECT_FALSE(is_body_stored(other_body));
}

TEST_F(SharedBodies, DeletingANameReleasesOnlyItsOwnPin) {
  put_mesh("first", body);
  const uint64_t uploaded_bytes = get_uploaded_bytes();
  put_mesh("mesh", body);
  EXPECT_LT(get_uploaded_bytes() - uploaded_bytes, kBodyBytes / 100);
  EXPECT_TRUE(delete_item(client, "first"));
  EXPECT_TRUE(is_body_stored(body));
  EXPECT_TRUE(wait_for_output(submit_reader("-")) == body);
  EXPECT_TRUE(is_body_stored(body));
  client.put_item("mesh", "a plain value");
  EXPECT_FALSE(is_body_stored(body));
}

TEST_F(SharedBodies, ProgramsWithEqualInputsOutliveBothReplicasOfTheBody) {
  std::ofstream(directory / "bed") << body;
  const std::vector<size_t> replicas = find_body_replicas(body);
  // The gate and the records of the programs must stay available.
  std::string gate = "gate";
  while (find_replicas(make_named_item_id(gate).directory_shard) == replicas) {
    gate += '+';
  }
  std::vector<ProgramUid> programs;
  for (ProgramUid program{1, 1}; programs.size() < 2; program = derive_uid(program, 0)) {
    if (find_replicas(get_catalog_shard(program)) != replicas) {
      submit_program(client, programs.emplace_back(program), read_module_file(READ_DATA_SET_MODULE),
                     {.arguments = {"mesh", gate, "bed"}, .data_sets = {{"mesh", directory}}});
    }
  }
  EXPECT_GT(fault_point_counts["checkpoint.block_copied"], 0);
  run_for(5s);
  for (const size_t index : replicas) {
    cluster.kill_site(index);
  }
  run_for(1min);
  client.put_item(gate, "open");
  for (const ProgramUid& program : programs) {
    EXPECT_TRUE(wait_for_output(program) == body);
  }
}

TEST_F(SharedBodies, ARecoveryThatLosesAFileFailsItsReadersUntilItIsPutAgain) {
  put_mesh("mesh", body);
  const std::vector<size_t> replicas = find_body_replicas(body);
  const ProgramUid program = submit_reader("gate");
  for (const size_t index : replicas) {
    cluster.kill_site(index);
  }
  run_for(1min);
  recover_cluster(client, plan_recovery(client));
  client.put_item("gate", "open");
  EXPECT_THAT(wait_for_output(program), testing::HasSubstr("a recovery may have lost"));
  EXPECT_THAT([&] { submit_reader("-"); },
              testing::ThrowsMessage<ClientError>(testing::HasSubstr("lost in a recovery")));
  const auto is_listed = testing::Contains(testing::Field(&NamedItemInfo::name, "mesh"));
  EXPECT_THAT(list_items(client), testing::Not(is_listed));
  put_mesh("mesh", body);
  EXPECT_THAT(list_items(client), is_listed);
  EXPECT_TRUE(wait_for_output(submit_reader("-")) == body);
}

TEST(DataFiles, APathThatLeavesItsDirectoryIsRefused) {
  EXPECT_NO_THROW(check_files({{"a/..b/c..", 0}, {"d", 1, false, {{}}}}));
  for (const std::string& path : {std::string("../a"), {"a/../../b"}, {"/etc/a"}, {"a/"}, {"."}, {}, {"a\0b", 3}}) {
    EXPECT_THROW(check_files({{path, 0}}), ClientError) << path;
  }
  EXPECT_THROW(check_files({{"a", 1}}), ClientError);
}

}  // namespace
}  // namespace neap
