#include "store/body_store.h"

#include <gtest/gtest.h>

#include "parameters/body_store.h"
#include "parameters/table.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBodyBytes = size_t{1} << 20U;
/// The quota of three bodies, with the overhead of their files.
constexpr size_t kQuotaBytes = 7 * kBodyBytes / 2;

Buffer make_body(char fill) { return Buffer::copy_from(std::string(kBodyBytes, fill)); }
Sha256Digest make_digest(char fill) { return compute_sha256(make_body(fill).as_span()); }

class BodyStoreTest : public testing::Test {
 public:
  BodyStoreTest() {
    parameters::body_store_disk_bytes = kQuotaBytes;
    restart_site();
  }
  ~BodyStoreTest() override { parameters::reset_parameters(); }

  void restart_site() {
    store.reset();
    if (host.is_running()) {
      host.crash_process();
    }
    Platform& platform = host.start_process();
    store.emplace(platform, &platform.storage.get_file_store());
  }

  void change_host(const std::function<void(HostOptions& options)>& change_options) {
    HostOptions options = host.get_options();
    change_options(options);
    host.set_options(options);
  }

  BodyStore::Handle add_body(char fill) {
    BodyStore::Handle pin = store->add_body(make_digest(fill), make_body(fill));
    simulator.run_for(100ms);
    return pin;
  }

  std::optional<Buffer> load_body(char fill) {
    std::optional<Buffer> body;
    bool has_ended = false;
    const BodyStore::Handle load = store->load_body(make_digest(fill), [&](std::optional<Buffer> loaded) {
      body = std::move(loaded);
      has_ended = true;
    });
    EXPECT_TRUE(!load || simulator.run_until([&] { return has_ended; }, 10s));
    return body;
  }

  /// Returns the fill characters of the files on the disk, in order.
  std::string list_file_contents() {
    simulator.run_for(100ms);
    std::string fills;
    for (const auto& [name, contents] : host.get_disk().files) {
      fills.push_back(contents.as_string_view().front());
    }
    std::ranges::sort(fills);
    return fills;
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.add_host("site");
  std::optional<BodyStore> store;
};

TEST_F(BodyStoreTest, ABodySurvivesARestart) {
  add_body('a');
  EXPECT_TRUE(store->find_body(make_digest('a')) == make_body('a'));
  restart_site();
  EXPECT_FALSE(store->find_body(make_digest('a')));
  EXPECT_TRUE(store->has_body(make_digest('a')));
  EXPECT_TRUE(load_body('a') == make_body('a'));
  EXPECT_FALSE(load_body('b'));
}

TEST_F(BodyStoreTest, TheQuotaEvictsTheLeastRecentlyUsedFile) {
  for (const char fill : {'a', 'b', 'c'}) {
    add_body(fill);
  }
  EXPECT_TRUE(load_body('a'));
  add_body('d');
  EXPECT_EQ(list_file_contents(), "acd");
  parameters::body_store_disk_bytes = kQuotaBytes / 3;
  restart_site();
  EXPECT_EQ(list_file_contents(), "d");
}

TEST_F(BodyStoreTest, PinnedBodiesAreNotEvicted) {
  const std::vector pins{add_body('a'), add_body('b'), add_body('c')};
  add_body('d');
  EXPECT_EQ(list_file_contents(), "abc");
  change_host([](HostOptions& options) { options.is_under_memory_pressure = true; });
  simulator.run_for(1s);
  EXPECT_TRUE(store->find_body(make_digest('a')));
  EXPECT_FALSE(store->has_body(make_digest('d')));
  store->remove_body(make_digest('a'));
  EXPECT_EQ(list_file_contents(), "abc");
}

TEST_F(BodyStoreTest, UnpinnedBodiesLeaveTheMemoryAtItsShareAndWhenIdle) {
  parameters::body_store_memory_fraction = 2.5 / 1024;
  for (const char fill : {'a', 'b', 'c'}) {
    add_body(fill);
  }
  simulator.run_for(1s);
  EXPECT_FALSE(store->find_body(make_digest('a')));
  EXPECT_EQ(store->get_unpinned_memory_bytes(), 2 * kBodyBytes);
  simulator.run_for(parameters::body_store_memory_timeout);
  EXPECT_EQ(store->get_unpinned_memory_bytes(), 0);
  EXPECT_EQ(list_file_contents(), "abc");
}

TEST_F(BodyStoreTest, DamageInMemoryFallsBackToTheFile) {
  change_host([](HostOptions& options) { options.has_private_memory = true; });
  add_body('a');
  store->find_body(make_digest('a')).value().get_mutable_data()[kBodyBytes / 2] ^= std::byte{1};
  EXPECT_FALSE(store->find_body(make_digest('a')));
  EXPECT_TRUE(load_body('a') == make_body('a'));
}

TEST_F(BodyStoreTest, ADamagedMisnamedOrMissingFileIsForgotten) {
  for (const char fill : {'a', 'b', 'c'}) {
    add_body(fill);
  }
  restart_site();
  auto& files = host.get_disk().files;
  Buffer& damaged = files.begin()->second;
  damaged.get_mutable_data()[1] ^= std::byte{1};
  Buffer& misnamed = std::next(files.begin())->second = make_body('x');
  misnamed.add_checksums();
  files.erase(std::prev(files.end()));
  for (const char fill : {'a', 'b', 'c'}) {
    EXPECT_FALSE(load_body(fill));
    EXPECT_FALSE(store->has_body(make_digest(fill)));
  }
  EXPECT_EQ(list_file_contents(), "");
  EXPECT_EQ(store->get_disk_bytes(), 0);
}

TEST_F(BodyStoreTest, AFullDiskShrinksTheStore) {
  add_body('a');
  add_body('b');
  host.get_disk().is_full = true;
  add_body('c');
  EXPECT_EQ(list_file_contents(), "");
  EXPECT_TRUE(store->find_body(make_digest('c')));
}

TEST_F(BodyStoreTest, AStalledDiskEndsItsLoadsAndKeepsTheFile) {
  add_body('a');
  restart_site();
  change_host([](HostOptions& options) { options.sync_latency = 1min; });
  EXPECT_FALSE(load_body('a'));
  EXPECT_FALSE(store->has_body(make_digest('a')));
  change_host([](HostOptions& options) { options.sync_latency = 1ms; });
  simulator.run_for(2min);
  EXPECT_TRUE(load_body('a') == make_body('a'));
}

TEST_F(BodyStoreTest, AnUnnamedBodyIsStoredUnderItsDigestUnlessItIsDamaged) {
  Buffer damaged = make_body('b');
  damaged.add_checksums();
  damaged.get_mutable_data()[kBodyBytes - 1] ^= std::byte{1};
  store->add_unnamed_body(damaged);
  store->add_unnamed_body(make_body('a'));
  EXPECT_EQ(list_file_contents(), "a");
  EXPECT_TRUE(store->has_body(make_digest('a')));
}

}  // namespace
}  // namespace neap
