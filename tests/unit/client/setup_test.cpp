// Mistakes in creating a cluster, starting a site and connecting to one.
#include <unistd.h>

#include <thread>

#include "daemon/daemon.h"
#include "platform/real/tls_network.h"
#include "simulation_support/client_error_matcher.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Code = ClientError::Code;

auto throws_runtime_error(const std::string& text) {
  return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(text));
}

class SetupTest : public testing::Test {
 public:
  void SetUp() override { initialize_cluster(directory / "data", key_file); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  /// Expects a listener with `options` to reject a client's write, which would otherwise be retried for an hour.
  void expect_rejection(NetworkOptions options, const std::string& text) const {
    RealEventLoop loop;
    spdlog::logger logger("listener");
    options.listen_address = "127.0.0.1:0";
    const std::unique_ptr<Network> listener = create_tls_network(loop, logger, options);
    Client client = Client::connect({{listener->get_local_address()}, key_file, 1h});
    const std::jthread listener_thread([&loop] { loop.run_loop(); });
    EXPECT_THAT([&] { client.put_item("name", "value"); }, throws_client_error(Code::kRejected, text));
    loop.stop_loop();
  }

  std::filesystem::path directory = std::filesystem::temp_directory_path() / fmt::format("neap-setup-{}", ::getpid());
  std::filesystem::path key_file = directory / "key";
};

TEST_F(SetupTest, InitializationOverwritesNothing) {
  const ClusterKey key = load_key_file(key_file);
  EXPECT_THAT([&] { initialize_cluster(directory / "other data", key_file); }, throws_runtime_error("already exists"));
  EXPECT_THAT([&] { initialize_cluster(directory / "data", directory / "other key"); },
              throws_runtime_error("not empty"));
  EXPECT_THROW(initialize_cluster(key_file / "data", directory / "other key"), std::runtime_error);
  EXPECT_EQ(load_key_file(key_file), key);
  EXPECT_FALSE(std::filesystem::exists(directory / "other data"));
  EXPECT_FALSE(std::filesystem::exists(directory / "other key"));
}

TEST_F(SetupTest, SiteRefusesOptionsWithWhichItCouldNeverJoin) {
  DaemonOptions options{.listen_address = "127.0.0.1:0", .data_directory = directory / "new", .key_file = key_file};
  EXPECT_THAT([&] { run_site(options); }, throws_runtime_error("--join"));
  options.join_addresses = {"127.0.0.1"};
  EXPECT_THAT([&] { run_site(options); }, throws_runtime_error("127.0.0.1"));
  options.log_level = "loud";
  EXPECT_THAT([&] { run_site(options); }, throws_runtime_error("log level"));
  EXPECT_FALSE(std::filesystem::exists(options.data_directory));
}

TEST_F(SetupTest, ConnectChecksItsOptions) {
  EXPECT_THAT([&] { Client::connect({{"127.0.0.1"}, key_file}); }, throws_client_error(Code::kInvalid, "127.0.0.1"));
  EXPECT_THAT(
      [&] {
        Client::connect({{"127.0.0.1:1"}, directory / "absent"});
      },
      throws_client_error(Code::kInvalid, "absent"));
  EXPECT_THAT(
      [&] {
        Client::connect({{"127.0.0.1:1"}, key_file, 0s});
      },
      throws_client_error(Code::kInvalid, "timeout"));
}

TEST_F(SetupTest, WrongKeyIsRejected) { expect_rejection({.key = generate_cluster_key()}, "key"); }

TEST_F(SetupTest, WrongVersionIsRejected) {
  expect_rejection({.key = load_key_file(key_file), .wire_protocol_version = kWireProtocolVersion + 1}, "version");
}

}  // namespace
}  // namespace neap
