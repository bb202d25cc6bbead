// The two platforms behind one interface, for the contract tests.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <sstream>

#include "base/assert.h"
#include "network_recorder.h"
#include "platform/real/disk_storage.h"
#include "platform/real/tls_network.h"
#include "platform/simulation/simulator.h"

namespace neap {

inline constexpr Duration kTestTimeout = std::chrono::seconds(120);

class TemporaryDirectory {
 public:
  TemporaryDirectory() { NEAP_ASSERT(::mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path get_path() const { return path_; }

 private:
  std::string path_ = testing::TempDir() + "neap_platform_XXXXXX";
};

struct RealEnvironment {
  struct Process {
    std::unique_ptr<Network> network;
    std::unique_ptr<NetworkRecorder> recorder;
  };

  NetworkRecorder& start_site(const Address& address = "127.0.0.1:0") {
    options.listen_address = address;
    Process& process = processes.emplace_back();
    process.network = create_tls_network(loop, logger, options);
    process.recorder = std::make_unique<NetworkRecorder>(*process.network);
    return *process.recorder;
  }
  NetworkRecorder& start_client() { return start_site(""); }
  void stop_process(const NetworkRecorder& recorder) {
    std::erase_if(processes, [&](const Process& process) { return process.recorder.get() == &recorder; });
  }
  EventLoop& get_loop() { return loop; }
  Storage& reopen_storage() {
    storage.reset();
    storage = open_disk_storage(loop, directory.get_path());
    return *storage;
  }
  bool run_until(const std::function<bool()>& predicate) { return loop.run_until(predicate, kTestTimeout); }

  TemporaryDirectory directory;
  RealEventLoop loop;
  std::ostringstream log;
  spdlog::logger logger{"test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)};
  NetworkOptions options{.key = generate_cluster_key(), .handshake_timeout = kTestTimeout};
  std::vector<Process> processes;
  std::unique_ptr<Storage> storage;
};

struct SimulatedEnvironment {
  NetworkRecorder& start_site() { return start_recorder(add_host({})); }
  NetworkRecorder& start_site(const Address& address) { return start_recorder(*simulator.find_host(address)); }
  NetworkRecorder& start_client() { return start_recorder(add_host({.is_listening = false})); }
  void stop_process(const NetworkRecorder& recorder) { simulator.find_host(recorder.get_address())->exit_process(); }
  EventLoop& get_loop() { return add_host({}).start_process().loop; }
  Storage& reopen_storage() {
    storage_host.exit_process();
    return storage_host.start_process().storage;
  }
  bool run_until(const std::function<bool()>& predicate) { return simulator.run_until(predicate, kTestTimeout); }

  SimulatedHost& add_host(const HostOptions& options) {
    return simulator.add_host(fmt::format("host{}:1", simulator.get_host_count()), options);
  }
  static NetworkRecorder& start_recorder(SimulatedHost& host) {
    return host.emplace_object<NetworkRecorder>(host.start_process().network);
  }

  Simulator simulator{1};
  SimulatedHost& storage_host = add_host({});
};

using Environments = testing::Types<SimulatedEnvironment, RealEnvironment>;

/// Writes a batch and waits until it is synced.
template <class Environment>
void sync_batch(Environment& environment, Storage& storage, const std::vector<Mutation>& mutations) {
  bool is_synced = false;
  storage.write_batch(mutations, [&] { is_synced = true; });
  EXPECT_FALSE(is_synced);
  ASSERT_TRUE(environment.run_until([&] { return is_synced; }));
}

/// Sends a message and waits until it arrives.
template <class Environment>
void transfer_text(Environment& environment, NetworkRecorder& sender, NetworkRecorder& receiver,
                   std::string_view text) {
  sender.send_text(receiver.get_address(), text);
  ASSERT_TRUE(environment.run_until([&] { return !receiver.texts.empty() && receiver.texts.back() == text; }));
}

/// Waits for the next disconnect notification and checks it.
template <class Environment>
void expect_disconnect(Environment& environment, NetworkRecorder& recorder, DisconnectReason reason,
                       const std::string& detail = "") {
  ASSERT_TRUE(environment.run_until([&] { return !recorder.reasons.empty(); }));
  EXPECT_THAT(std::exchange(recorder.reasons, {}), testing::ElementsAre(reason)) << recorder.details.back();
  EXPECT_THAT(recorder.details.back(), testing::HasSubstr(detail));
}

}  // namespace neap
