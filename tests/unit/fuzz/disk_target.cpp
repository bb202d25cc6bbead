// Opens a damaged store. An input is a list of 4-byte edits to a valid file. The store must be refused with a
// StorageError, or hold its last commit and stay writable.
#include <fmt/core.h>

#include <cstring>
#include <fstream>
#include <map>
#include <sstream>

#include "base/assert.h"
#include "fuzz/fuzz_targets.h"
#include "platform/real/lmdb_store.h"

namespace neap::fuzz {
namespace {

using Records = std::map<std::string, Message>;

constexpr size_t kPageBytes = 4096;

struct Edit {
  uint8_t page = 0;
  uint8_t xor_mask = 0;
  uint16_t offset = 0;
};

/// Some values need overflow pages, and the erasures fill the free list.
void commit_random_batch(LmdbStore& store, Records& records, Random& random) {
  std::vector<Mutation> mutations(40);
  for (Mutation& mutation : mutations) {
    mutation.key = fmt::format("{:<200}", random() % 200);
    if (random() % 4 == 0) {
      mutation.kind = Mutation::Kind::kErase;
      records.erase(mutation.key);
    } else {
      mutation.value.header = Buffer::copy_from(std::string(random() % 16 == 0 ? 5000 : random() % 400, 'v'));
      records[mutation.key] = mutation.value;
    }
  }
  store.commit_mutations(mutations);
}

Records read_records(LmdbStore& store) {
  Records records;
  store.scan_prefix("", [&records](std::string_view key, Message value) { records.emplace(key, std::move(value)); });
  return records;
}

struct ValidStore {
  ValidStore() {
    NEAP_ASSERT(::mkdtemp(directory.data()) != nullptr);
    Random random(1);
    for (int batch = 0; batch < 20; ++batch) {
      LmdbStore store(directory);
      commit_random_batch(store, records, random);
    }
    file_bytes = (std::ostringstream() << std::ifstream(directory + "/store.mdb").rdbuf()).str();
  }
  ~ValidStore() { std::filesystem::remove_all(directory); }

  std::string directory = "/dev/shm/neap_fuzz_XXXXXX";  ///< In memory, so that a sync costs nothing.
  Records records;
  std::string file_bytes;
};

/// Most edits hit the start of a page, where its header and node offsets are. Those with mask 0 change nothing.
std::string generate_input(Random& random) {
  std::array<Edit, 4> edits;
  for (Edit& edit : edits) {
    edit.page = random() % 8 == 0 ? random() % 2 : random();
    edit.offset = random() % kPageBytes;
    edit.offset >>= random() % 9;
  }
  return {reinterpret_cast<const char*>(edits.data()), sizeof edits};
}

bool run_input(std::string_view input) {
  static const ValidStore kValid;
  static const size_t kPageCount = kValid.file_bytes.find_last_not_of('\0') / kPageBytes + 1;
  std::string bytes = kValid.file_bytes;
  for (Edit edit; input.size() >= sizeof edit; input.remove_prefix(sizeof edit)) {
    std::memcpy(&edit, input.data(), sizeof edit);
    bytes.at(edit.page % kPageCount * kPageBytes + edit.offset % kPageBytes) ^= static_cast<char>(edit.xor_mask);
  }
  std::ofstream(kValid.directory + "/store.mdb") << bytes;
  std::optional<LmdbStore> store;
  try {
    store.emplace(kValid.directory);
  } catch (const StorageError&) {
    return false;
  }
  Records records = read_records(*store);
  NEAP_ASSERT(records == kValid.records);
  Random random(2);
  for (int batch = 0; batch < 3; ++batch) {
    commit_random_batch(*store, records, random);
  }
  store.emplace(kValid.directory);
  NEAP_ASSERT(read_records(*store) == records);
  return true;
}

}  // namespace

const Target kDiskTarget{"disk", generate_input, run_input, 5'000};

}  // namespace neap::fuzz
