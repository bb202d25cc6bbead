// A store holds exactly the records of one commit, and never returns to an earlier one.
#include "platform/real/lmdb_store.h"

#include <sys/mman.h>
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#include <sanitizer/common_interface_defs.h>
#endif

#include <fstream>

#include "platform/real/disk_storage.h"
#include "test_environment.h"

namespace neap {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Records = std::map<std::string, Message>;

constexpr size_t kPageBytes = 4096;
constexpr size_t kTransactionIdOffset = 144;

struct LmdbStoreTest : testing::Test, RealEnvironment {
  void reopen_store() { store.emplace(directory.get_path()); }

  void put_record(const std::string& key, const std::string& text) {
    store->commit_mutations({{.key = key, .value = make_text_message(text)}});
  }

  Records read_records() {
    Records records;
    store->scan_prefix("", [&](std::string_view key, Message value) { records.emplace(key, std::move(value)); });
    return records;
  }

  std::string read_file() const { return (std::ostringstream() << std::ifstream(path).rdbuf()).str(); }
  void overwrite_file(const std::string& bytes) const { std::fstream(path) << bytes; }

  /// Returns nothing if the store refuses a file that starts with `bytes`.
  std::optional<Records> open_file(const std::string& bytes) try {
    store.reset();
    overwrite_file(bytes);
    reopen_store();
    return read_records();
  } catch (const StorageError&) {
    return std::nullopt;
  }

  /// Rewrites the store as disk format 3, in one transaction, so that it has no free page.
  void convert_to_format_3() {
    store.reset();
    const std::array paths{directory.get_path() / "source.mdb", path};
    std::filesystem::rename(path, paths[0]);
    std::array<MDB_env*, 2> environments{};
    std::array<MDB_txn*, 2> transactions{};
    MDB_dbi database = 0;
    for (size_t index = 0; index < paths.size(); ++index) {
      mdb_env_create(&environments[index]);
      mdb_env_set_mapsize(environments[index], size_t{1} << 30U);
      ASSERT_EQ(mdb_env_open(environments[index], paths[index].c_str(), MDB_NOSUBDIR | MDB_NOLOCK, 0600), MDB_SUCCESS);
      mdb_txn_begin(environments[index], nullptr, 0, &transactions[index]);
      mdb_dbi_open(transactions[index], nullptr, 0, &database);
    }
    MDB_cursor* cursor = nullptr;
    mdb_cursor_open(transactions[0], database, &cursor);
    char version = '3';
    for (MDB_val key{}, value{}; mdb_cursor_get(cursor, &key, &value, MDB_NEXT) == MDB_SUCCESS;) {
      if (const std::string_view name(static_cast<char*>(key.mv_data), key.mv_size); name != "sum") {
        value = name == "version" ? MDB_val{1, &version} : value;
        mdb_put(transactions[1], database, &key, &value, 0);
      }
    }
    mdb_txn_abort(transactions[0]);
    EXPECT_EQ(mdb_txn_commit(transactions[1]), MDB_SUCCESS);
    std::ranges::for_each(environments, mdb_env_close);
  }

  std::filesystem::path path = directory.get_path() / "store.mdb";
  std::optional<LmdbStore> store{directory.get_path()};
};

TEST_F(LmdbStoreTest, UpgradesAStoreWithNoFreePage) {
  put_record("key", std::string(2'000'000, 'v'));
  const Records expected = read_records();
  convert_to_format_3();
  for (int start = 0; start < 2; ++start) {
    reopen_store();
    EXPECT_EQ(read_records(), expected);
  }
}

TEST_F(LmdbStoreTest, RefusesAnEmptyFile) {
  store.reset();
  std::filesystem::resize_file(path, 0);
  EXPECT_THAT([&] { reopen_store(); }, ThrowsMessage<StorageError>(HasSubstr("is truncated")));
}

TEST_F(LmdbStoreTest, ScrubbingFindsARecordThatIsDamagedWhileTheStoreIsOpen) {
  put_record("first", std::string(size_t{2} << 20U, 'v'));
  put_record("second", "marker");
  EXPECT_TRUE(store->scrub_records());
  EXPECT_FALSE(store->scrub_records());
  store.reset();
  const auto storage = open_disk_storage(loop, directory.get_path(), std::chrono::milliseconds(1));
  std::fstream(path).seekp(static_cast<std::streamoff>(read_file().find("marker"))).put('M');
  EXPECT_THAT([&] { return loop.run_until([] { return false; }, std::chrono::minutes(1)); },
              ThrowsMessage<StorageError>(HasSubstr("checksum mismatch for key \"second\"")));
}

TEST_F(LmdbStoreTest, ScrubbingFindsEachDamagedIndexPageThatHidesARecord) {
  std::vector<Mutation> mutations;
  constexpr int kRecordCount = 60;
  mutations.reserve(kRecordCount);
  for (int index = 0; index < kRecordCount; ++index) {
    mutations.push_back({.key = std::to_string(index) + std::string(300, 'k'),
                         .value = make_text_message(std::string(index == 30 ? size_t{1} << 20U : 10, 'v'))});
  }
  store->commit_mutations(mutations);
  const Records expected = read_records();
  const std::string bytes = read_file();
  const auto is_damage_found = [this] {
    try {
      while (store->scrub_records()) {
      }
      return false;
    } catch (const StorageError&) {
      return true;
    }
  };
  constexpr size_t kPageTypeOffset = 10;
  constexpr size_t kDamagedBytes = 24;  // The header, and the offsets of the first nodes.
  size_t detection_count = 0;
  for (size_t page = kLmdbMetaPageCount * kPageBytes; page < bytes.size(); page += kPageBytes) {
    const bool is_index_page = bytes[page + kPageTypeOffset] == 1 || bytes[page + kPageTypeOffset] == 2;
    for (size_t offset = page; is_index_page && offset < page + kDamagedBytes; ++offset) {
      std::fstream(path).seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(bytes[offset] - 2));
      if (is_damage_found()) {
        ++detection_count;
      } else {
        ASSERT_TRUE(read_records() == expected) << offset;
      }
      std::fstream(path).seekp(static_cast<std::streamoff>(offset)).put(bytes[offset]);
      ASSERT_FALSE(is_damage_found());
    }
  }
  EXPECT_GT(detection_count, 100);
}

// A page beyond the end of the file raises SIGBUS, like an unreadable sector.
TEST_F(LmdbStoreTest, UnreadablePageEndsTheProcessWithAnError) {
  put_record("key", "value");
  std::filesystem::resize_file(path, kLmdbMetaPageCount * kPageBytes);
  EXPECT_EXIT(read_records(), testing::ExitedWithCode(1), "store.mdb is corrupt or unreadable");
  EXPECT_EXIT(put_record("key", "other"), testing::ExitedWithCode(1), "store.mdb is corrupt or unreadable");
}

TEST_F(LmdbStoreTest, UnreadableValueOfTheCallerIsNotBlamedOnTheStore) {
  const auto put_unreadable_value = [this] {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    __sanitizer_set_report_path("stderr");  // This child's fault is intended, and a report file would fail the run.
#endif
    const MemoryMapping mapping(kPageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    const Buffer value({mapping.get_bytes().data(), [](std::byte* /*bytes*/) {}}, kPageBytes);
    store->commit_mutations({{.key = "key", .value = {value, {}}}});
  };
  const auto has_failed = [](int status) { return status != 0; };  // A sanitizer turns the signal into an exit code.
  EXPECT_EXIT(put_unreadable_value(), has_failed,
              testing::AllOf(HasSubstr("not at an address in that file"), testing::Not(HasSubstr("is corrupt"))));
}

TEST_F(LmdbStoreTest, CommitsExactlyIfARecordIsPutOrErased) {
  const std::vector<Mutation> put{{.key = "key", .value = make_text_message("value")}};
  const std::vector<Mutation> erasure{{.kind = Mutation::Kind::kErase, .key = "key"}};
  EXPECT_FALSE(store->commit_mutations(erasure));
  EXPECT_TRUE(store->commit_mutations(put));
  EXPECT_TRUE(store->commit_mutations(put));  // The sum of the checksums stays the same, as after a collision.
  EXPECT_TRUE(store->commit_mutations(erasure));
  EXPECT_FALSE(store->commit_mutations({}));
}

TEST_F(LmdbStoreTest, EmptyBatchWritesToTheDeviceOnlyAfterTheProbeInterval) {
  store.reset();
  for (const Duration probe_interval : {Duration(std::chrono::hours(1)), Duration()}) {
    const auto storage = open_disk_storage(loop, directory.get_path(), std::chrono::hours(1), probe_interval);
    const std::string previous_bytes = read_file();
    sync_batch(*this, *storage, {});
    EXPECT_EQ(read_file() != previous_bytes, probe_interval == Duration());
  }
}

TEST_F(LmdbStoreTest, ScrubbingReadsLargeFreeListsOnlyInItsFirstStep) {
  const Message large_value{Buffer::copy_from(std::string(size_t{80} << 20U, 'v')), {}};
  store->commit_mutations({{.key = "freed1", .value = large_value}, {.key = "freed2", .value = large_value}});
  put_record("key1", std::string(size_t{2} << 20U, 'v'));
  put_record("key2", "value");
  store->commit_mutations({{.kind = Mutation::Kind::kErasePrefix, .key = "freed"}});
  const auto measure_step_bytes = [this] {
    const auto count_read_bytes = [] {
      std::string name;
      size_t byte_count = 0;
      std::ifstream("/proc/self/io") >> name >> byte_count;
      return byte_count;
    };
    const size_t previous_count = count_read_bytes();
    store->scrub_records();
    return count_read_bytes() - previous_count;
  };
  const size_t free_list_bytes = 2 * large_value.get_byte_count() / kPageBytes * sizeof(uint64_t);
  EXPECT_GT(measure_step_bytes(), free_list_bytes);
  EXPECT_LT(measure_step_bytes(), free_list_bytes);
}

TEST_F(LmdbStoreTest, RepeatsAnInterruptedCreation) {
  store.reset();
  std::filesystem::resize_file(path, 100);
  std::filesystem::rename(path, path.string() + ".new");
  reopen_store();
  EXPECT_EQ(read_records(), Records());
}

TEST_F(LmdbStoreTest, StopsIfItsFileRevertsWhileItIsOpen) {
  put_record("key", "first");
  const std::string old_bytes = read_file();
  put_record("key", "second");
  overwrite_file(old_bytes);
  EXPECT_THROW(read_records(), StorageError);
  EXPECT_THROW(put_record("other", "value"), StorageError);
}

TEST_F(LmdbStoreTest, DetectsEachFlippedBitOfATransactionId) {
  for (int commit = 0; commit < 4; ++commit) {
    put_record("key", std::to_string(commit));
    const std::string meta_pages = read_file().substr(0, 2 * kPageBytes);
    for (size_t bit = 0; bit < 128; ++bit) {
      SCOPED_TRACE(fmt::format("commit {}, page {}, bit {}", commit, bit / 64, bit % 64));
      std::string damaged = meta_pages;
      damaged[bit / 64 * kPageBytes + kTransactionIdOffset + bit % 64 / 8] ^= static_cast<char>(1U << bit % 8);
      overwrite_file(damaged);
      ASSERT_THROW(put_record("other", "value"), StorageError);
      ASSERT_EQ(open_file(damaged), std::nullopt);
      ASSERT_NE(open_file(meta_pages), std::nullopt);
    }
  }
}

// The values have pages of their own, which later versions of the same record reuse.
TEST_F(LmdbStoreTest, RefusesRecordsOfDifferentCommits) {
  std::vector<std::string> files;
  std::vector<Records> committed_states;
  for (char version = 'a'; version < 'k'; ++version) {
    store->commit_mutations({{.key = "item", .value = make_text_message(std::string(3000, version))},
                             {.key = "position", .value = make_text_message(std::string(1, version))}});
    files.push_back(read_file());
    committed_states.push_back(read_records());
  }
  const size_t used_bytes = files.back().find_last_not_of('\0') + kPageBytes;
  for (const std::string& old_file : files) {
    for (size_t offset = 0; offset < used_bytes; offset += kPageBytes) {
      const std::string mixed =
          files.back().substr(0, 2 * used_bytes).replace(offset, kPageBytes, old_file, offset, kPageBytes);
      if (const std::optional<Records> records = open_file(mixed)) {
        ASSERT_TRUE(std::ranges::count(committed_states, *records) > 0) << "page " << offset / kPageBytes;
      }
    }
  }
}

}  // namespace
}  // namespace neap
