// Usage: chaos_workload MODULE_DIRECTORY RECORD_DIRECTORY SEED
//
// Loads the new cluster at NEAP_CONNECT until SIGTERM or SIGINT, and records all requests and replies. It then finishes
// the requests in progress, and reads back every key, counter and retained program.
#include <csignal>
#include <iostream>
#include <thread>

#include "item_client.h"
#include "program_client.h"

namespace neap::chaos {
namespace {

using namespace std::chrono_literals;

/// Longer than any outage in a fault schedule, so a request that exceeds it violates P6.
constexpr std::chrono::minutes kLongTimeout{5};
/// Shorter than a failover, so that the history has failed operations and unknown outcomes.
constexpr auto kShortTimeout = 700ms;

void record_status(Client& client, Record& record) {
  const ClusterStatus status = client.get_status();
  nlohmann::json sites = nlohmann::json::object();
  for (SiteStatus site : status.sites) {
    sites[site.address] = {{"state", get_state_name(site.state)},
                           {"committed_frame_count", site.counters["committed_frame_count"]}};
  }
  record.statuses.append_entry({{"cluster_id", status.cluster_id},
                                {"view_number", status.view_number},
                                {"has_quorum", status.has_quorum},
                                {"under_replicated_shard_count", status.under_replicated_shard_count},
                                {"unavailable_shard_count", status.unavailable_shard_count},
                                {"awaited_addresses", status.awaited_addresses},
                                {"sites", sites}});
}

template <class Actor, class Step>
std::jthread start_loop(Actor actor, Step step, std::chrono::milliseconds interval) {
  return std::jthread([actor = std::move(actor), step, interval](const std::stop_token& stop_token) mutable {
    while (!stop_token.stop_requested()) {
      std::invoke(step, actor);
      std::this_thread::sleep_for(interval);
    }
  });
}

void run_until_signal(const std::filesystem::path& module_directory, Record& record, uint64_t seed) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  std::mt19937_64 seeds(seed);
  std::vector<std::jthread> threads;
  const auto create_name = [&](const std::string& prefix) { return prefix + std::to_string(threads.size()); };
  for (int index = 0; index < 4; ++index) {
    threads.push_back(start_loop(ItemClient(create_name("long"), {.timeout = kLongTimeout}, seeds(), record),
                                 &ItemClient::run_random_operation, 10ms));
    threads.push_back(start_loop(ItemClient(create_name("short"), {.timeout = kShortTimeout}, seeds(), record),
                                 &ItemClient::run_random_operation, 10ms));
  }
  for (const auto step :
       {&ProgramClient::run_random_plan, &ProgramClient::run_item_task, &ProgramClient::increment_random_counter}) {
    for (int index = 0; index < 3; ++index) {
      ProgramClient client(create_name("program"), {.timeout = kLongTimeout}, seeds(), record, module_directory);
      threads.push_back(start_loop(std::move(client), step, 100ms));
    }
  }
  threads.push_back(start_loop(
      Client::connect({.timeout = kLongTimeout}), [&](Client& client) { record_status(client, record); }, 1000ms));

  int signal_number = 0;
  sigwait(&signals, &signal_number);
  for (std::jthread& thread : threads) {
    thread.request_stop();
  }
}

void read_final_state(const std::filesystem::path& module_directory, Record& record) {
  ItemClient item_client("final", {.timeout = kLongTimeout}, 0, record);
  for (uint32_t index = 0; index < kKeyCount; ++index) {
    item_client.read_item(format_key(index));
  }
  ProgramClient program_client("final", {.timeout = kLongTimeout}, 0, record, module_directory);
  for (uint32_t index = 0; index < kCounterCount; ++index) {
    program_client.increment_counter(index, 1);
  }
  program_client.record_listing();
}

}  // namespace
}  // namespace neap::chaos

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() != 3) {
    throw std::invalid_argument("usage: chaos_workload MODULE_DIRECTORY RECORD_DIRECTORY SEED");
  }
  using neap::chaos::RecordFile;
  const std::filesystem::path directory = arguments[1];
  std::filesystem::create_directories(directory);
  neap::chaos::Record record{RecordFile(directory / "history.jsonl"), RecordFile(directory / "programs.jsonl"),
                             RecordFile(directory / "statuses.jsonl")};
  neap::chaos::run_until_signal(arguments[0], record, std::stoull(arguments[2]));
  neap::chaos::read_final_state(arguments[0], record);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
