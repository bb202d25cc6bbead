#include "platform/real/disk_file_store.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "platform/real/site_file_store.h"

namespace neap {
namespace {

class DiskFileStoreTest : public testing::Test {
 protected:
  DiskFileStoreTest() { contents.add_checksums(); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::string write_file(const std::string& name) {
    std::string result;
    store->write_file(name, contents, [&](const std::string& error) {
      result = error;
      loop.stop_loop();
    });
    loop.run_loop();
    return result;
  }

  std::optional<Buffer> read_file(const std::string& name) {
    std::optional<Buffer> result;
    store->read_file(name, [&](std::optional<Buffer> buffer) {
      result = std::move(buffer);
      loop.stop_loop();
    });
    loop.run_loop();
    return result;
  }

  std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("neap-files-" + std::to_string(::getpid()));
  Buffer contents = Buffer::copy_from(std::string(100'000, 'x'));
  RealEventLoop loop;
  std::unique_ptr<FileStore> store = open_disk_file_store(loop, directory);
};

TEST_F(DiskFileStoreTest, ListsOnlyCompleteFilesAfterARestart) {
  EXPECT_EQ(write_file("removed"), "");
  store->remove_file("removed");
  EXPECT_EQ(write_file("kept"), "");
  std::ofstream(directory / "0.partial") << "half";
  store = open_disk_file_store(loop, directory);
  EXPECT_THAT(store->list_files(), testing::ElementsAre("kept"));
  EXPECT_FALSE(std::filesystem::exists(directory / "0.partial"));
  EXPECT_TRUE(read_file("kept") == contents);
  EXPECT_FALSE(read_file("removed"));
}

TEST_F(DiskFileStoreTest, LargeContentsAreWrittenInPieces) {
  std::string text;
  while (text.size() < 9'000'000) {
    text += std::to_string(text.size());
  }
  contents = Buffer::copy_from(text);
  contents.add_checksums();
  EXPECT_EQ(write_file("large"), "");
  EXPECT_TRUE(read_file("large") == contents);
}

TEST_F(DiskFileStoreTest, SiteEmptiesOnlyItsCacheWhenTheSpaceIsNeeded) {
  std::atomic<bool> is_space_needed = false;
  store = open_site_file_store(
      loop, directory, [&](const auto& /*path*/) { return is_space_needed.exchange(false); },
      std::chrono::milliseconds(1));
  EXPECT_EQ(write_file("bodies/body"), "");
  EXPECT_EQ(write_file("block"), "");
  EXPECT_THAT(store->list_files(), testing::UnorderedElementsAre("block", "bodies/body"));
  is_space_needed = true;
  for (int count = 0; count < 60'000 && std::filesystem::exists(directory / "bodies"); ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_FALSE(read_file("bodies/body"));
  EXPECT_TRUE(read_file("block") == contents);
  EXPECT_EQ(write_file("bodies/next"), "");
  store.reset();
}

TEST_F(DiskFileStoreTest, RemovedFileIsReusedForShorterContents) {
  EXPECT_EQ(write_file("old"), "");
  std::filesystem::create_hard_link(directory / "old", directory / "link");
  store->remove_file("old");
  contents = Buffer::copy_from(std::string(50'001, 'y'));
  contents.add_checksums();
  EXPECT_EQ(write_file("new"), "");
  EXPECT_TRUE(std::filesystem::equivalent(directory / "new", directory / "link"));
  EXPECT_TRUE(read_file("new") == contents);
  EXPECT_FALSE(read_file("old"));
}

TEST_F(DiskFileStoreTest, ReadsAFileWithoutPaddingButNoShorterOne) {
  EXPECT_EQ(write_file("file"), "");
  const size_t size = sizeof(uint64_t) + contents.get_checksums().size_bytes() + contents.size();
  std::filesystem::resize_file(directory / "file", size);
  EXPECT_TRUE(read_file("file") == contents);
  std::filesystem::resize_file(directory / "file", size - 1);
  EXPECT_FALSE(read_file("file"));
}

TEST_F(DiskFileStoreTest, DetectsDamageInTheSizeTheChecksumsAndTheContents) {
  for (const int offset : {0, 7, 10, 90'000}) {
    EXPECT_EQ(write_file("file"), "");
    std::fstream(directory / "file").seekp(offset).put('?');
    EXPECT_FALSE(read_file("file")) << offset;
  }
}

TEST_F(DiskFileStoreTest, RefusesContentsThatWereDamagedInMemory) {
  contents.get_mutable_data()[0] = std::byte{0};
  EXPECT_THAT(write_file("file"), testing::HasSubstr("checksum mismatch"));
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

}  // namespace
}  // namespace neap
