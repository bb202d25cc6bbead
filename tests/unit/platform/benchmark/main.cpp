// Prints the throughput and latency of both platforms. It asserts no speed.
#include <thread>

#include "../test_environment.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

double measure_seconds(const std::function<void()>& action) {
  const auto start = std::chrono::steady_clock::now();
  action();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

std::string format_latencies(std::vector<double> seconds) {
  std::ranges::sort(seconds);
  return fmt::format("median {:.3f} ms, p99 {:.3f} ms", seconds.at(seconds.size() / 2) * 1e3,
                     seconds.at(seconds.size() * 99 / 100) * 1e3);
}

/// Sends bulk messages to a site on another thread, and times control round trips meanwhile.
void measure_network(size_t message_bytes, size_t message_count, double link_mbit, double link_rtt_ms) {
  RealEnvironment local;
  RealEnvironment remote;
  local.options.link_mbit = link_mbit;
  local.options.link_rtt_ms = link_rtt_ms;
  remote.options = local.options;
  NetworkRecorder& sender = local.start_site();
  NetworkRecorder& receiver = remote.start_site();
  std::atomic<size_t> received_bytes = 0;
  receiver.network.set_message_handler(Port::kSite,
                                       [&](const Address& peer, const Message&) { receiver.send_text(peer, "reply"); });
  receiver.network.set_message_handler(
      Port::kClient, [&](const Address&, const Message& message) { received_bytes += message.get_byte_count(); });
  const std::jthread thread([&] { remote.loop.run_loop(); });
  const auto run_round_trip = [&] {
    sender.texts.clear();
    sender.send_text(receiver.get_address(), "request");
    const bool has_reply = local.run_until([&] { return !sender.texts.empty(); });
    NEAP_ASSERT(has_reply);
  };
  run_round_trip();
  const Message message{make_pattern_buffer(message_bytes), {}};
  std::vector<double> round_trips;
  const std::clock_t start_cpu_time = std::clock();
  const double seconds = measure_seconds([&] {
    for (size_t index = 0; index < message_count; ++index) {
      sender.network.send_message(receiver.network.get_local_address(), Port::kClient, Priority::kBulk, message);
    }
    while (received_bytes < message_bytes * message_count) {
      round_trips.push_back(measure_seconds(run_round_trip));
    }
  });
  remote.loop.stop_loop();
  fmt::print(
      "network, {} B, link_mbit {}, link_rtt_ms {}: {:.0f} messages/s, {:.1f} MB/s, {:.2f} ns of CPU time a byte; "
      "control round trip {}\n",
      message_bytes, link_mbit, link_rtt_ms, message_count / seconds, received_bytes / seconds / 1e6,
      1e9 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC / received_bytes, format_latencies(round_trips));
}

/// Bounces one message between two threads. Each reply follows a chain of zero-delay timers, as in the protocol layers.
void measure_hops(size_t message_bytes) {
  constexpr int kHopCount = 100'000;
  constexpr int kTimersPerHop = 3;
  std::array<RealEnvironment, 2> environments;
  environments[1].options = environments[0].options;
  std::atomic<int> hop_count = 0;
  const std::function<void(EventLoop&, int, Callback)> run_after_timers = [&](EventLoop& loop, int count,
                                                                              Callback action) {
    if (count == 0) {
      return action();
    }
    loop.schedule_timer(
        0s, [&, count, action = std::move(action)]() mutable { run_after_timers(loop, count - 1, std::move(action)); });
  };
  std::vector<Network*> networks;
  for (RealEnvironment& environment : environments) {
    Network& network = *networks.emplace_back(&environment.start_site().network);
    network.set_message_handler(Port::kSite, [&](const Address& peer, Message message) {
      if (++hop_count == kHopCount) {
        environments[0].loop.stop_loop();
        environments[1].loop.stop_loop();
      }
      run_after_timers(environment.loop, kTimersPerHop, [&network, peer, message = std::move(message)] {
        network.send_message(peer, Port::kSite, Priority::kBulk, message);
      });
    });
  }
  networks[0]->send_message(networks[1]->get_local_address(), Port::kSite, Priority::kBulk,
                            {make_pattern_buffer(message_bytes)});
  const std::clock_t start_cpu_time = std::clock();
  const double seconds = measure_seconds([&] {
    const std::jthread thread([&] { environments[1].loop.run_loop(); });
    environments[0].loop.run_loop();
  });
  fmt::print("hop, {} B: {:.1f} us, {:.1f} us of CPU time\n", message_bytes, seconds * 1e6 / kHopCount,
             1e6 * (std::clock() - start_cpu_time) / CLOCKS_PER_SEC / kHopCount);
}

void measure_storage(size_t value_bytes, size_t concurrent_count, size_t round_count) {
  RealEnvironment environment;
  Storage& storage = environment.reopen_storage();
  const Message value{make_pattern_buffer(value_bytes), {}};
  std::vector<double> latencies;
  for (size_t round = 0; round < round_count; ++round) {
    latencies.push_back(measure_seconds([&] {
      for (size_t index = 1; index < concurrent_count; ++index) {
        storage.write_batch({{.key = fmt::format("{}/{}", round, index), .value = value}}, nullptr);
      }
      sync_batch(environment, storage, {{.key = std::to_string(round), .value = value}});
    }));
  }
  fmt::print("storage, {} batches of {} B: {}\n", concurrent_count, value_bytes, format_latencies(latencies));
}

/// Each host starts one message, and forwards each that it receives to one of its next eight hosts.
void measure_simulator(size_t host_count, uint64_t seed_count) {
  uint64_t message_count = 0;
  const double seconds = measure_seconds([&] {
    for (uint64_t seed = 0; seed < seed_count; ++seed) {
      Simulator simulator(seed);
      for (size_t index = 0; index < host_count; ++index) {
        Network& network = simulator.add_host(fmt::format("host{}:1", index)).start_process().network;
        const auto forward_message = [&, index](const Address&, Message message) {
          ++message_count;
          const SimulatedHost& peer = simulator.get_host((index + 1 + simulator.generate_random() % 8) % host_count);
          network.send_message(peer.get_address(), Port::kSite, Priority::kControl, std::move(message));
        };
        network.set_message_handler(Port::kSite, forward_message);
        simulator.schedule_timer(0s, [forward_message] { forward_message({}, make_text_message("token")); });
      }
      simulator.run_for(1s);
    }
  });
  fmt::print("simulator, {} hosts, {} seeds: {:.0f} messages/s\n", host_count, seed_count, message_count / seconds);
}

}  // namespace
}  // namespace neap

/// An argument selects one group: hop, network, storage or simulator.
int main(int argument_count, char** arguments) {
  const auto is_selected = [&](std::string_view group) { return argument_count < 2 || group == arguments[1]; };
  if (is_selected("hop")) {
    neap::measure_hops(200);
    neap::measure_hops(8 << 10);
    neap::measure_hops(64 << 10);
  }
  if (is_selected("network")) {
    neap::measure_network(64, 3'000'000, 0, 0);
    neap::measure_network(1 << 20, 1000, 0, 0);
    neap::measure_network(64 << 20, 15, 0, 0);
    neap::measure_network(64 << 20, 2, 1000, 2);
  }
  if (is_selected("storage")) {
    neap::measure_storage(100, 1, 300);
    neap::measure_storage(100, 1000, 30);
    neap::measure_storage(1 << 20, 1, 200);
    neap::measure_storage(64 << 20, 1, 5);
  }
  if (is_selected("simulator")) {
    neap::measure_simulator(5, 200);
    neap::measure_simulator(1000, 1);
  }
}
