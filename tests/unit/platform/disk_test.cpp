#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "platform/real/lmdb_store.h"
#include "platform/real/process_memory.h"
#include "test_environment.h"

namespace neap {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct DiskTest : testing::Test, RealEnvironment {
  /// Writes a record, replaces `original` in the store's file, and expects that opening it fails with `detail`.
  void expect_damage_detected(std::string_view original, std::string_view replacement, const std::string& detail) {
    sync_batch(*this, reopen_storage(), {{.key = "key", .value = make_text_message("stored value")}});
    storage.reset();
    const auto path = directory.get_path() / "store.mdb";
    std::string contents = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
    for (size_t offset = 0; (offset = contents.find(original, offset)) != std::string::npos;) {
      contents.replace(offset, original.size(), replacement);
    }
    std::ofstream(path) << contents;
    EXPECT_THAT([&] { reopen_storage(); }, ThrowsMessage<StorageError>(HasSubstr(detail)));
  }
};

TEST_F(DiskTest, DataDirectoryIsLocked) {
  reopen_storage();
  EXPECT_THAT([&] { open_disk_storage(loop, directory.get_path()); },
              ThrowsMessage<StorageError>(HasSubstr("in use by another process")));
}

TEST_F(DiskTest, ErasingManyRecordsKeepsFewPagesResident) {
  Storage& store = reopen_storage();
  std::vector<Mutation> mutations(1000, {.value = {make_pattern_buffer(60'000), {}}});
  for (size_t index = 0; index < mutations.size(); ++index) {
    mutations[index].key = fmt::format("a/{}", index);
  }
  sync_batch(*this, store, mutations);
  const uint64_t initial_bytes = read_resident_memory().file_bytes;
  sync_batch(*this, store, {{Mutation::Kind::kErasePrefix, "a/"}});
  EXPECT_LT(read_resident_memory().file_bytes, initial_bytes + 30'000'000);
}

TEST_F(DiskTest, DerivesNoMapAddressFromADamagedPageNumber) {
  constexpr uint64_t kFirstLeafOffset = uint64_t{2} * 4096;
  LmdbStore store(directory.get_path());
  std::fstream(directory.get_path() / "store.mdb").seekp(kFirstLeafOffset).put(1);
  const std::vector<Mutation> mutations{{.key = "key", .value = {make_pattern_buffer(2'000'000), {}}}};
  EXPECT_THAT([&] { store.commit_mutations(mutations); }, ThrowsMessage<StorageError>(HasSubstr("page number")));
}

TEST_F(DiskTest, DetectsADamagedValue) { expect_damage_detected("stored value", "stored valuE", "checksum mismatch"); }

TEST_F(DiskTest, DetectsADamagedKey) { expect_damage_detected("dkey", "dKey", "checksum mismatch"); }

TEST_F(DiskTest, DetectsAnUnreachableRecord) { expect_damage_detected("dkey", "ekey", "2 of 3 records"); }

TEST_F(DiskTest, DetectsATruncatedFile) {
  sync_batch(*this, reopen_storage(), {{.key = "key", .value = {make_pattern_buffer(100'000), {}}}});
  storage.reset();
  std::filesystem::resize_file(directory.get_path() / "store.mdb", 50'000);
  EXPECT_THAT([&] { reopen_storage(); }, ThrowsMessage<StorageError>(HasSubstr("is truncated")));
}

TEST_F(DiskTest, RefusesAnotherFormatVersion) {
  expect_damage_detected(fmt::format("version{}", kDiskFormatVersion), "version00", "disk format version 0");
}

TEST_F(DiskTest, MapGrowsForTheLargestValues) {
  const Message value{{}, {make_pattern_buffer(kMaxValueBytes)}};
  sync_batch(*this, reopen_storage(), {{.key = "first", .value = value}});
  sync_batch(*this, *storage, {{.key = "second", .value = value}});
  int match_count = 0;
  reopen_storage().scan_prefix("", [&](std::string_view, const Message& scanned) { match_count += scanned == value; });
  EXPECT_EQ(match_count, 2);
}

TEST_F(DiskTest, DestructorSyncsPendingBatches) {
  reopen_storage().write_batch({{.key = "key"}}, [] { FAIL() << "a callback outlived the storage"; });
  int record_count = 0;
  reopen_storage().scan_prefix("", [&](std::string_view, const Message&) { ++record_count; });
  EXPECT_EQ(record_count, 1);
  sync_batch(*this, *storage, {});
}

TEST_F(DiskTest, FailedWriteIsThrownFromTheLoopAndNeverAcknowledged) {
  reopen_storage();
  const Message value{make_pattern_buffer(4 << 20), {}};
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit limited{1 << 20, original.rlim_max};
  const auto watch = loop.watch_signals({SIGXFSZ}, [](int) {});
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limited), 0);
  EXPECT_THAT(([&] { sync_batch(*this, *storage, {{.key = "key", .value = value}}); }),
              ThrowsMessage<StorageError>(HasSubstr("cannot write")));
  EXPECT_EQ(::setrlimit(RLIMIT_FSIZE, &original), 0);
}

TEST_F(DiskTest, KeyFileIsPrivateAndNeverOverwritten) {
  using std::filesystem::perms;
  const auto path = directory.get_path() / "key";
  EXPECT_THAT([&] { load_key_file(path); }, ThrowsMessage<std::runtime_error>(HasSubstr("cannot read key file")));
  const ClusterKey key = create_key_file(path);
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THAT([&] { create_key_file(path); }, ThrowsMessage<std::runtime_error>(HasSubstr("File exists")));
  EXPECT_EQ(load_key_file(path), key);
  for (const std::string& text : {std::string(), std::string(62, 'a'), std::string(66, 'a'), std::string(64, 'x')}) {
    std::ofstream(path) << text;
    EXPECT_THAT([&] { load_key_file(path); }, ThrowsMessage<std::runtime_error>(HasSubstr("malformed")));
  }
}

}  // namespace
}  // namespace neap
