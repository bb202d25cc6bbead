#include "replication/local_shard_host.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/codec.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class RecordingStateMachine final : public StateMachine {
 public:
  RecordingStateMachine(ShardId id, std::vector<std::string>& events) : id_(id), events_(events) {}

  void collect_changes(std::vector<Mutation>& /*mutations*/) override {
    events_.push_back(fmt::format("collect {}", id_));
  }
  void handle_message(ShardId sender, const Message& message) override {
    events_.push_back(fmt::format("{} to {}: {}", sender, id_, decode<int>(message)));
  }

 private:
  ShardId id_;
  std::vector<std::string>& events_;
};

class LocalShardHostTest : public testing::Test, public StateMachineFactory {
 protected:
  std::unique_ptr<StateMachine> restore_state_machine(Shard& shard, const RecordMap& /*records*/) override {
    shards[shard.get_id()] = &shard;
    return std::make_unique<RecordingStateMachine>(shard.get_id(), events);
  }

  void SetUp() override { host.emplace(simulator, View{.shards = {{1, {}}, {2, {}}}}, *this); }

  Simulator simulator{1};
  std::map<ShardId, Shard*> shards;
  std::vector<std::string> events;
  std::optional<LocalShardHost> host;
};

TEST_F(LocalShardHostTest, DeliversMessagesAndCallbacksInOrderFromTheLoop) {
  shards[1]->send_message(2, encode(10));
  shards[1]->call_when_saved([&] { events.emplace_back("saved"); });
  shards[1]->send_message(3, encode(11));
  shards[1]->send_message(1, encode(12));
  EXPECT_THAT(events, IsEmpty());
  simulator.run_for(1ms);
  EXPECT_THAT(events, ElementsAre("1 to 2: 10", "saved", "1 to 1: 12"));
}

TEST_F(LocalShardHostTest, CollectsChangesOnceAtTheAgeLimit) {
  shards[2]->mark_changed();
  simulator.run_for(kBatchAgeLimit / 2);
  shards[2]->mark_changed();
  EXPECT_THAT(events, IsEmpty());
  simulator.run_for(10s);
  EXPECT_THAT(events, ElementsAre("collect 2"));
}

TEST_F(LocalShardHostTest, DestructionDropsPendingCallbacks) {
  shards[1]->call_when_saved([&] { events.emplace_back("saved"); });
  host.reset();
  simulator.run_for(1s);
  EXPECT_THAT(events, IsEmpty());
}

}  // namespace
}  // namespace neap
