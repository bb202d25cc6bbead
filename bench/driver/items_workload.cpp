// Clients on host 0 put and get small items for as long as the stencil loads the cluster. Large items follow, one at a
// time. A key's puts are serialized and numbered, so a get must return a version that was current during the call.
#include <fmt/format.h>

#include <future>

#include "driver/program_workload.h"
#include "driver/statistics.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr size_t kKeyCount = 1000;
constexpr size_t kClientCount = 8;
constexpr size_t kMinOperationsPerClient = 50;
constexpr uint64_t kOperationsPerPut = 4;
constexpr std::array<size_t, 3> kSmallItemBytes = {100, 1000, 10'000};
constexpr double kLargestItemMib = 64;
constexpr uint64_t kLargeItemRepetitions = 3;

/// The value starts with `version`, and is incompressible.
std::string generate_value(uint64_t key_seed, uint64_t version, size_t byte_count) {
  std::vector<uint64_t> words(byte_count / sizeof(uint64_t) + 1, version);
  for (size_t index = 1; index < words.size(); ++index) {
    words[index] = mix_words(mix_words(key_seed, version), index);
  }
  return {reinterpret_cast<const char*>(words.data()), byte_count};
}

class ItemsWorkload final : public ProgramWorkload {
 public:
  using ProgramWorkload::ProgramWorkload;

  void run_workload(const ReadyCluster& cluster, double deadline_s) override {
    const std::shared_future<void> load =
        std::async(std::launch::async, [&] { ProgramWorkload::run_workload(cluster, deadline_s); });
    run_in_parallel(kClientCount, kClientCount, [&](size_t index) {
      ConnectOptions connection = cluster.connection;
      connection.addresses = {cluster.addresses[index * cluster.addresses.size() / kClientCount]};
      Client client = Client::connect(connection);
      client.delete_item("bench/absent");  // Opens the connection.
      std::mt19937_64 generator(mix_words(get_context().options.seed, index));
      for (size_t count = 0;
           count < kMinOperationsPerClient || load.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
           ++count) {
        const uint32_t key = draw_zipf_rank<kKeyCount>(generator());
        if (keys_[key].saved_version == 0 || generator() % kOperationsPerPut == 0) {
          put_small_item(client, key);
        } else {
          get_small_item(client, key);
        }
      }
    });
    load.get();
  }

  bool verify_answers(const ReadyCluster& cluster) override {
    const double largest_bytes = get_context().options.data_mib.value_or(kLargestItemMib) * kMebibyte;
    for (const double divisor : {64, 8, 1}) {
      transfer_large_item(cluster.client, largest_bytes / divisor);
    }
    return wrong_value_count_ == 0 && ProgramWorkload::verify_answers(cluster);
  }

  void add_figures(Json& report) const override {
    ProgramWorkload::add_figures(report);
    const size_t operation_count = put_latencies_ms_.size() + get_latencies_ms_.size();
    report["sizes"].update(
        Json{{"key_count", kKeyCount}, {"client_count", kClientCount}, {"operation_count", operation_count}});
    report.update(Json{{"operations_per_s", operation_count / report["makespan_s"].get<double>()},
                       {"wrong_value_count", wrong_value_count_.load()},
                       {"put_latency_ms", summarize_values(put_latencies_ms_)},
                       {"get_latency_ms", summarize_values(get_latencies_ms_)},
                       {"large_items", large_items_}});
  }

 private:
  struct KeyState {
    std::mutex put_mutex;
    std::atomic<uint64_t> saved_version = 0;
  };

  static std::string get_item_name(uint32_t key) { return fmt::format("bench/item/{}", key); }

  std::string generate_small_value(uint32_t key, uint64_t version) const {
    const uint64_t key_seed = mix_words(get_context().options.seed, key);
    return generate_value(key_seed, version, kSmallItemBytes[mix_words(key_seed, version) % kSmallItemBytes.size()]);
  }

  void record_latency(std::vector<double>& latencies_ms, double start_s) {
    const double latency_ms = (get_time_s() - start_s) * 1e3;
    const std::lock_guard lock(latency_mutex_);
    latencies_ms.push_back(latency_ms);
  }

  void put_small_item(Client& client, uint32_t key) {
    const std::lock_guard lock(keys_[key].put_mutex);
    const std::string value = generate_small_value(key, keys_[key].saved_version + 1);
    const double start_s = get_time_s();
    client.put_item(get_item_name(key), value);
    record_latency(put_latencies_ms_, start_s);
    ++keys_[key].saved_version;
  }

  void get_small_item(Client& client, uint32_t key) {
    const uint64_t oldest_version = keys_[key].saved_version;
    const double start_s = get_time_s();
    const std::string value = client.get_item(get_item_name(key));
    record_latency(get_latencies_ms_, start_s);
    uint64_t version = 0;
    std::memcpy(&version, value.data(), std::min(value.size(), sizeof version));
    wrong_value_count_ += version < oldest_version || version > keys_[key].saved_version + 1 ||
                          value != generate_small_value(key, version);
  }

  void transfer_large_item(Client& client, size_t byte_count) {
    std::vector<double> put_mbit;
    std::vector<double> get_mbit;
    const auto get_rate_mbit = [byte_count](double start_s) { return byte_count * 8e-6 / (get_time_s() - start_s); };
    for (uint64_t version = 0; version < kLargeItemRepetitions; ++version) {
      const std::string name = get_item_name(kKeyCount + version);
      const std::string value = generate_value(get_context().options.seed, version, byte_count);
      double start_s = get_time_s();
      client.put_item(name, value);
      put_mbit.push_back(get_rate_mbit(start_s));
      start_s = get_time_s();
      const std::string received_value = client.get_item(name);
      get_mbit.push_back(get_rate_mbit(start_s));
      wrong_value_count_ += received_value != value;
    }
    large_items_.push_back({{"byte_count", byte_count},
                            {"put_mbit", get_percentile(put_mbit, 50)},
                            {"get_mbit", get_percentile(get_mbit, 50)}});
  }

  std::array<KeyState, kKeyCount> keys_;
  std::atomic<uint64_t> wrong_value_count_ = 0;
  std::mutex latency_mutex_;
  std::vector<double> put_latencies_ms_;
  std::vector<double> get_latencies_ms_;
  Json large_items_ = Json::array();
};

}  // namespace

std::unique_ptr<Workload> create_items_workload(const WorkloadContext& context) {
  return std::make_unique<ItemsWorkload>(context);
}

}  // namespace neap::bench
