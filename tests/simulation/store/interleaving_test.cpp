// Each operation on a data set, with one other event before each of its requests in turn.
#include <gmock/gmock.h>

#include <fstream>
#include <numeric>
#include <random>

#include "client/data_set_operations.h"
#include "client/recovery_operations.h"
#include "memory/input_reference.h"
#include "simulation_support/simulated_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr size_t kSiteCount = 6;
constexpr Duration kUploadTimeout = 200s;

using Files = std::map<std::string, std::string>;

enum class Operation : uint8_t { kPut, kGet, kSubmitStored, kSubmitDirectory };
enum class Event : uint8_t {
  kDelete,
  kReplace,
  kCrash,
  kLeave,
  kPowerCut,
  kRecovery,
  kExpiry,
  kClientDeath,
  kDeathAfterExpiry
};

std::string generate_body(uint32_t seed, size_t byte_count) {
  std::string body(byte_count, '\0');
  std::ranges::generate(body, std::minstd_rand(seed));
  return body;
}

/// Versions 1 and 2 share the file "a". The sizes are above and below those at which the client asks before an upload.
Files generate_files(uint32_t version) {
  return {{"a", generate_body(version < 3 ? 100 : 200, 300'000)},
          {"b", generate_body(version + 10, 70'000)},
          {"c", generate_body(version + 20, 100)}};
}

/// Returns the output of the module read_data_set.
std::string describe_files(const Files& files) {
  std::string text;
  for (const auto& [path, contents] : files) {
    const auto add_byte = [](uint64_t sum, char byte) { return sum + static_cast<uint8_t>(byte); };
    text += fmt::format("{} {} {}\n", path, contents.size(),
                        std::accumulate(contents.begin(), contents.end(), uint64_t{0}, add_byte));
  }
  return text;
}

Sha256Digest compute_digest(const std::string& body) { return compute_sha256(std::as_bytes(std::span(body))); }

/// Calls `on_request` before it forwards each request.
class ObservedChannel final : public RequestChannel {
 public:
  ObservedChannel(RequestChannel& channel, std::function<void()> on_request)
      : channel_(channel), on_request_(std::move(on_request)) {}

  ReplyFuture start_timed_request(client_protocol::Request request, Duration timeout) override {
    on_request_();
    return channel_.start_timed_request(std::move(request), timeout);
  }
  Duration get_default_timeout() const override { return channel_.get_default_timeout(); }
  TimePoint get_time() const override { return channel_.get_time(); }
  bool has_reached_site() const override { return channel_.has_reached_site(); }

 private:
  RequestChannel& channel_;
  std::function<void()> on_request_;
};

/// The data set "mesh" starts as version 1. A put stores version 2, and the other client's replacement version 3.
class InterleavedRun {
 public:
  InterleavedRun(Operation operation, Event event, size_t request_index)
      : operation_(operation),
        event_(event),
        request_index_(request_index),
        cluster_({.seed = request_index + 1,
                  .site_count = kSiteCount,
                  .host = {.limits = {.upload_timeout = kUploadTimeout}}}) {
    for (const uint32_t version : {1U, 2U, 3U}) {
      fs::create_directories(get_directory(version));
      for (const auto& [path, contents] : generate_files(version)) {
        std::ofstream(get_directory(version) / path) << contents;
      }
    }
  }
  InterleavedRun(const InterleavedRun&) = delete;
  InterleavedRun& operator=(const InterleavedRun&) = delete;
  ~InterleavedRun() { fs::remove_all(directory_); }

  bool has_event_occurred() const { return request_count_ > request_index_; }

  void run_and_verify() {
    ASSERT_TRUE(cluster_.wait_until_stable());
    put_data_set(other_client_, "mesh", get_directory(1), generate_uid());
    while (list_replicas(make_named_item_id(gate_).directory_shard) == list_body_replicas()) {
      gate_ += '+';
    }
    try {
      run_operation();
    } catch (const ClientError& error) {
      const bool may_fail = event_ == Event::kRecovery || event_ == Event::kExpiry || event_ == Event::kClientDeath ||
                            event_ == Event::kDeathAfterExpiry ||
                            (event_ == Event::kDelete && error.get_code() == ClientError::Code::kNotFound);
      EXPECT_TRUE(may_fail && has_event_occurred()) << error.what();
      EXPECT_FALSE(fs::exists(directory_ / "output"));
      if (event_ == Event::kExpiry || event_ == Event::kClientDeath) {
        EXPECT_TRUE(read_files(other_client_) == generate_files(1));
      }
      return verify_reclamation();
    }
    if (operation_ == Operation::kPut) {
      run_for(2 * kUploadTimeout);
      EXPECT_TRUE(read_files(other_client_) == generate_files(2));
    } else if (operation_ != Operation::kGet) {
      verify_program();
    }
    verify_reclamation();
  }

 private:
  fs::path get_directory(uint32_t version) const { return directory_ / std::to_string(version); }
  Uid generate_uid() {
    return {cluster_.get_simulator().generate_random(), cluster_.get_simulator().generate_random()};
  }
  void run_for(Duration duration) { cluster_.get_simulator().run_for(duration); }

  std::vector<size_t> list_running_sites() {
    std::vector<size_t> indexes(kSiteCount);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::erase_if(indexes, [this](size_t index) { return !cluster_.is_running(index); });
    return indexes;
  }

  std::vector<size_t> list_replicas(ShardId shard) {
    std::vector<size_t> indexes = list_running_sites();
    const ShardConfig config = cluster_.get_site(indexes.front()).get_view().shards.at(shard);
    std::erase_if(indexes,
                  [&](size_t index) { return !config.has_holder(cluster_.get_site(index).get_report().process.site); });
    return indexes;
  }

  std::vector<size_t> list_body_replicas() {
    return list_replicas(make_body_item_id(compute_digest(generate_files(1).at("a"))).directory_shard);
  }

  void lose_body_replicas() {
    for (const size_t index : list_body_replicas()) {
      cluster_.kill_site(index);
    }
    run_for(15s);
    recover_cluster(other_client_, plan_recovery(other_client_));
  }

  void handle_request() {
    if (request_count_++ == request_index_) {
      inject_event();
    }
    if ((event_ == Event::kClientDeath && has_event_occurred()) ||
        (event_ == Event::kDeathAfterExpiry && request_count_ > request_index_ + 3)) {
      throw ClientError(ClientError::Code::kUnavailable, "the client has died");
    }
  }

  void inject_event() {
    const size_t site = list_body_replicas().at(request_index_ % 2);
    if (event_ == Event::kDelete) {
      delete_item(other_client_, "mesh");
    } else if (event_ == Event::kReplace) {
      put_data_set(other_client_, "mesh", get_directory(3), generate_uid());
    } else if (event_ == Event::kCrash) {
      cluster_.kill_site(site);
    } else if (event_ == Event::kLeave) {
      cluster_.stop_site(site);
    } else if (event_ == Event::kPowerCut) {
      for (size_t index = 0; index < kSiteCount; ++index) {
        cluster_.get_host(index).cut_power();
      }
      for (size_t index = 0; index < kSiteCount; ++index) {
        cluster_.restart_site(index);
      }
    } else if (event_ == Event::kRecovery) {
      lose_body_replicas();
    } else if (event_ == Event::kExpiry || event_ == Event::kDeathAfterExpiry) {
      run_for(kUploadTimeout * 3 / 2);
    }
  }

  Files read_files(RequestChannel& channel) {
    get_data_set(channel, "mesh", directory_ / "output");
    Files files;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_ / "output")) {
      std::ifstream stream(entry.path());
      files[entry.path().filename()].assign(std::istreambuf_iterator<char>(stream), {});
    }
    fs::remove_all(directory_ / "output");
    return files;
  }

  void run_operation() {
    ObservedChannel channel(client_, [this] { handle_request(); });
    if (operation_ == Operation::kPut) {
      put_data_set(channel, "mesh", get_directory(2), generate_uid());
    } else if (operation_ == Operation::kGet) {
      const Files files = read_files(channel);
      EXPECT_TRUE(files == generate_files(1) || (event_ == Event::kReplace && files == generate_files(3)));
    } else {
      const fs::path directory = operation_ == Operation::kSubmitDirectory ? get_directory(1) : fs::path();
      submit_program(channel, program_ = generate_uid(), read_module_file(READ_DATA_SET_MODULE),
                     {.arguments = {"mesh", gate_}, .data_sets = {{"mesh", directory}}});
    }
  }

  /// The program has read no file yet, so no cache can hide a missing pin.
  void verify_program() {
    delete_item(other_client_, "mesh");
    run_for(20s);
    const bool has_recovered = event_ == Event::kRecovery && has_event_occurred();
    if (operation_ == Operation::kSubmitDirectory && !has_recovered &&
        list_replicas(make_named_item_id(gate_).directory_shard) != list_body_replicas()) {
      lose_body_replicas();  // The skipped upload of "a" must have left three copies.
    }
    other_client_.put_item(gate_, "open");
    const ProgramInfo info = other_client_.wait_for_program(program_);
    ASSERT_EQ(info.state, ProgramInfo::State::kSucceeded) << info.error;
    std::string text;
    for (const ProgramOutput& output : get_output(other_client_, program_)) {
      text += output.value;
    }
    const bool may_be_replaced = event_ == Event::kReplace && operation_ == Operation::kSubmitStored;
    EXPECT_THAT(text, testing::AnyOf(describe_files(generate_files(1)),
                                     describe_files(generate_files(may_be_replaced ? 3 : 1))));
  }

  void verify_reclamation() {
    delete_item(other_client_, "mesh");
    run_for(kUploadTimeout * 3 / 2);
    for (const uint32_t version : {1U, 2U, 3U}) {
      for (const auto& [path, contents] : generate_files(version)) {
        const catalog::GetItem lookup{.name = make_body_name(compute_digest(contents)), .max_byte_count = 0};
        bool is_lost = false;
        EXPECT_FALSE(await_item(other_client_.start_request(lookup), is_lost).has_value())
            << "file " << path << " of version " << version << " is still pinned";
      }
    }
  }

  Operation operation_;
  Event event_;
  size_t request_index_;
  size_t request_count_ = 0;
  const fs::path directory_ = fs::path(testing::TempDir()) / fmt::format("interleaving-{}", ::getpid());
  std::string gate_ = "gate";
  ProgramUid program_;
  SimulatedCluster cluster_;
  SimulatedClient& client_ = cluster_.add_client({}, 10min);
  SimulatedClient& other_client_ = cluster_.add_client();
};

class DataSetInterleaving : public testing::TestWithParam<std::tuple<Operation, Event>> {};

TEST_P(DataSetInterleaving, GivesOneWholeVersionAndLeaksNoPin) {
  const auto [operation, event] = GetParam();
  for (size_t request_index = 0;; ++request_index) {
    SCOPED_TRACE(fmt::format("the event precedes request {}", request_index));
    InterleavedRun run(operation, event, request_index);
    EXPECT_NO_THROW(run.run_and_verify());
    if (!run.has_event_occurred()) {
      EXPECT_GE(request_index, 4);
      return;
    }
  }
}

std::string format_case_name(const testing::TestParamInfo<std::tuple<Operation, Event>>& info) {
  constexpr std::array kOperationNames{"Put", "Get", "SubmitStored", "SubmitDirectory"};
  constexpr std::array kEventNames{"Delete",   "Replace", "Crash",       "Leave",           "PowerCut",
                                   "Recovery", "Expiry",  "ClientDeath", "DeathAfterExpiry"};
  return fmt::format("{}With{}", kOperationNames.at(static_cast<size_t>(std::get<Operation>(info.param))),
                     kEventNames.at(static_cast<size_t>(std::get<Event>(info.param))));
}

INSTANTIATE_TEST_SUITE_P(, DataSetInterleaving,
                         testing::Combine(testing::Values(Operation::kPut, Operation::kGet, Operation::kSubmitStored,
                                                          Operation::kSubmitDirectory),
                                          testing::Values(Event::kDelete, Event::kReplace, Event::kCrash, Event::kLeave,
                                                          Event::kPowerCut, Event::kRecovery, Event::kExpiry,
                                                          Event::kClientDeath, Event::kDeathAfterExpiry)),
                         format_case_name);

}  // namespace
}  // namespace neap
