#include "platform/real/lmdb_store.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <cstring>

#include "base/hash.h"
#include "platform/real/disk_space.h"
#include "platform/real/file_system.h"
#include "platform/real/lmdb_page_check.h"
#include "platform/real/message_stream.h"

namespace neap {
namespace {

constexpr std::string_view kVersionKey = "version";
constexpr char kDataKeyPrefix = 'd';
/// The page number 0, the type of a meta page, and LMDB's magic number.
constexpr std::array<uint32_t, 5> kFirstPagePrefix{0, 0, 0x0008'0000, 0, 0xBEEF'C0DE};
constexpr size_t kInitialMapBytes = size_t{1} << 20;
constexpr size_t kMaxTouchedBytes = size_t{8} << 20;
/// The kernel maps this much around a page that is read.
constexpr size_t kFaultAroundBytes = size_t{64} << 10;

class MapFullError : public StorageError {
 public:
  using StorageError::StorageError;
};

MDB_val make_value(std::string_view bytes) { return {bytes.size(), const_cast<char*>(bytes.data())}; }

std::string_view get_text(const MDB_val& value) { return {static_cast<const char*>(value.mv_data), value.mv_size}; }

std::string make_data_key(std::string_view key) { return kDataKeyPrefix + std::string(key); }

uint64_t compute_checksum(std::string_view key, std::span<const std::byte> stream) {
  return hash_text(key).high ^ hash_bytes(stream).low;
}

/// Returns nothing if the checksum does not match.
std::optional<Message> parse_record(std::string_view key, std::span<const std::byte> record) {
  if (record.size() < sizeof(uint64_t)) {
    return std::nullopt;
  }
  auto stream = record.first(record.size() - sizeof(uint64_t));
  const uint64_t checksum = compute_checksum(key, stream);
  if (std::memcmp(&checksum, stream.data() + stream.size(), sizeof(checksum)) != 0) {
    return std::nullopt;
  }
  MessageStreamReader reader;
  while (!stream.empty()) {
    const size_t byte_count = std::min(stream.size(), reader.get_destination().size());
    std::copy_n(stream.data(), byte_count, reader.get_destination().data());
    stream = stream.subspan(byte_count);
    if (auto content = reader.commit_bytes(byte_count)) {
      return std::move(content->message);
    }
  }
  return std::nullopt;
}

const std::filesystem::path& create_data_directory(const std::filesystem::path& path) {
  try {
    create_synced_directories(path);
  } catch (const std::system_error& error) {
    throw StorageError(fmt::format("cannot create data directory {}: {}", path.string(), error.code().message()));
  }
  return path;
}

}  // namespace

/// A transaction with one cursor. It is aborted unless committed.
class LmdbStore::Transaction {
 public:
  Transaction(LmdbStore& store, unsigned flags) : store_(store), action_(flags == MDB_RDONLY ? "read" : "write") {
    MDB_txn* transaction = nullptr;
    store_.check_status(mdb_txn_begin(store.environment_.get(), nullptr, flags, &transaction), action_);
    transaction_.reset(transaction);
    MDB_dbi database = 0;
    store_.check_status(mdb_dbi_open(transaction, nullptr, 0, &database), action_);
    MDB_cursor* cursor = nullptr;
    store_.check_status(mdb_cursor_open(transaction, database, &cursor), action_);
    cursor_.reset(cursor);
  }

  /// Moves to the first record under `prefix`, or returns false.
  bool seek_prefix(std::string_view prefix) {
    key_ = make_value(prefix);
    return move_cursor(MDB_SET_RANGE) && get_key().starts_with(prefix);
  }

  bool move_cursor(MDB_cursor_op operation) {
    const int status = mdb_cursor_get(cursor_.get(), &key_, &value_, operation);
    if (status != MDB_NOTFOUND) {
      store_.check_status(status, action_);
    }
    return status == MDB_SUCCESS;
  }

  std::string_view get_key() const { return get_text(key_); }
  std::string_view get_value() const { return get_text(value_); }

  /// Returns the storage of a new value for `key`, to be filled before the next call.
  std::span<std::byte> reserve_value(std::string_view key, size_t size) {
    key_ = make_value(key);
    value_ = {size, nullptr};
    store_.check_status(mdb_cursor_put(cursor_.get(), &key_, &value_, MDB_RESERVE), action_);
    return {static_cast<std::byte*>(value_.mv_data), size};
  }

  void apply_mutation(const Mutation& mutation) {
    const std::string key = make_data_key(mutation.key);
    store_.count_touched_bytes(kFaultAroundBytes);
    if (mutation.kind != Mutation::Kind::kPut) {
      while (seek_prefix(key) && (mutation.kind == Mutation::Kind::kErasePrefix || get_key() == key)) {
        store_.count_touched_bytes(std::min(key_.mv_size + value_.mv_size, kFaultAroundBytes));
        store_.check_status(mdb_cursor_del(cursor_.get(), 0), action_);
      }
      return;
    }
    writer_.append_message(Port::kSite, mutation.value);
    const size_t stream_size = writer_.get_pending_byte_count();
    const auto record = reserve_value(key, stream_size + sizeof(uint64_t));
    writer_.take_bytes(record.first(stream_size));
    const uint64_t checksum = compute_checksum(mutation.key, record.first(stream_size));
    if (!mutation.value.is_intact()) {
      throw StorageError(fmt::format("cannot write {}: checksum mismatch in memory for key {:?}", store_.path_.string(),
                                     mutation.key));
    }
    std::memcpy(record.data() + stream_size, &checksum, sizeof(checksum));
  }

  void commit_changes() {
    cursor_.reset();
    store_.check_status(mdb_txn_commit(transaction_.release()), action_);
  }

 private:
  LmdbStore& store_;
  std::string_view action_;
  std::unique_ptr<MDB_txn, void (*)(MDB_txn*)> transaction_{nullptr, mdb_txn_abort};
  std::unique_ptr<MDB_cursor, void (*)(MDB_cursor*)> cursor_{nullptr, mdb_cursor_close};
  MDB_val key_{};
  MDB_val value_{};
  MessageStreamWriter writer_;
};

LmdbStore::LmdbStore(const std::filesystem::path& data_directory)
    : path_(create_data_directory(data_directory) / "store.mdb"),
      lock_file_(data_directory / "lock", O_RDWR | O_CREAT),
      environment_(nullptr, mdb_env_close) {
  if (!lock_file_.is_open() || ::flock(lock_file_.get_number(), LOCK_EX | LOCK_NB) != 0) {
    const std::string cause =
        errno == EWOULDBLOCK ? "it is in use by another process" : std::generic_category().message(errno);
    throw StorageError(fmt::format("cannot lock data directory {}: {}", data_directory.string(), cause));
  }
  check_lmdb_pages(path_);
  open_environment();
  resize_map(get_information().me_mapsize);
  check_format_version();
  verify_records();
}

void LmdbStore::scan_prefix(std::string_view prefix, const Storage::Visitor& visitor) {
  const std::lock_guard lock(mutex_);
  const std::string data_prefix = make_data_key(prefix);
  Transaction transaction(*this, MDB_RDONLY);
  for (bool is_found = transaction.seek_prefix(data_prefix); is_found && transaction.get_key().starts_with(data_prefix);
       is_found = transaction.move_cursor(MDB_NEXT)) {
    count_touched_bytes(transaction.get_key().size() + transaction.get_value().size());
    const std::string_view key = transaction.get_key().substr(1);
    auto value = parse_record(key, std::as_bytes(std::span(transaction.get_value())));
    if (!value) {
      throw StorageError(fmt::format("{} is corrupt: checksum mismatch for key {:?}", path_.string(), key));
    }
    visitor(key, std::move(*value));
  }
}

// Pages that were read through the map count as resident memory.
void LmdbStore::count_touched_bytes(size_t byte_count) {
  if (touched_bytes_ += byte_count; touched_bytes_ > kMaxTouchedBytes) {
    touched_bytes_ = byte_count;
    ::madvise(map_.data(), map_.size(), MADV_DONTNEED);
  }
}

// LMDB does not report the map's address. A committed key lies in the map, in a page that starts with its own number.
void LmdbStore::locate_map() {
  map_ = {};
  if (Transaction transaction(*this, MDB_RDONLY); transaction.move_cursor(MDB_FIRST)) {
    const size_t page_bytes = get_statistics().ms_psize;
    auto* page = static_cast<std::byte*>(make_value(transaction.get_key()).mv_data);
    page -= reinterpret_cast<uintptr_t>(page) % page_bytes;
    size_t page_number = 0;
    std::memcpy(&page_number, page, sizeof(page_number));
    std::byte* first_page = page - page_number * page_bytes;
    // Unmapping at a wrong address would silently zero the heap.
    if (std::memcmp(first_page, kFirstPagePrefix.data(), sizeof kFirstPagePrefix) != 0) {
      throw StorageError(fmt::format("{} is corrupt: the page number {} is wrong", path_.string(), page_number));
    }
    map_ = {first_page, get_information().me_mapsize};
  }
}

void LmdbStore::commit_mutations(const std::vector<Mutation>& mutations) {
  const std::lock_guard lock(mutex_);
  while (true) {
    try {
      Transaction transaction(*this, 0);
      for (const Mutation& mutation : mutations) {
        transaction.apply_mutation(mutation);
      }
      transaction.commit_changes();
      return;
    } catch (const MapFullError&) {
      resize_map(2 * get_information().me_mapsize);
    }
  }
}

void LmdbStore::check_status(int status, std::string_view action) const {
  if (status == MDB_MAP_FULL) {
    throw MapFullError(mdb_strerror(status));
  }
  // LMDB reports a partial write as EIO.
  if (status == ENOSPC || status == EDQUOT || (status == EIO && is_disk_full(path_.parent_path(), 0))) {
    throw StorageError(
        fmt::format("cannot {} {}: the disk is full, or the quota is exhausted", action, path_.string()));
  }
  if (status != MDB_SUCCESS) {
    throw StorageError(fmt::format("cannot {} {}: {}", action, path_.string(), mdb_strerror(status)));
  }
}

void LmdbStore::open_environment() {
  MDB_env* environment = nullptr;
  check_status(mdb_env_create(&environment), "open");
  environment_.reset(environment);
  check_status(mdb_env_set_mapsize(environment, kInitialMapBytes), "open");
  check_status(mdb_env_open(environment, path_.c_str(), MDB_NOSUBDIR | MDB_NOLOCK | MDB_NOTLS, S_IRUSR | S_IWUSR),
               "open");
  // LMDB leaves this descriptor inheritable, and a worker must not get it.
  int descriptor = -1;
  check_status(mdb_env_get_fd(environment, &descriptor), "open");
  if (::fcntl(descriptor, F_SETFD, FD_CLOEXEC) != 0 || !sync_directory_entry(path_)) {
    check_status(errno, "open");
  }
}

MDB_envinfo LmdbStore::get_information() const {
  MDB_envinfo information;
  check_status(mdb_env_info(environment_.get(), &information), "read");
  return information;
}

MDB_stat LmdbStore::get_statistics() const {
  MDB_stat statistics;
  check_status(mdb_env_stat(environment_.get(), &statistics), "read");
  return statistics;
}

// LMDB may leave its last pages unwritten. The file is extended sparsely to the map, so a short file is a truncated
// one.
void LmdbStore::resize_map(size_t map_bytes) {
  check_status(::truncate(path_.c_str(), static_cast<off_t>(map_bytes)) == 0 ? MDB_SUCCESS : errno, "write");
  check_status(mdb_env_set_mapsize(environment_.get(), map_bytes), "map");
  locate_map();
}

// A record whose key is damaged would be missing from the scan of its prefix, so all records are checked once.
void LmdbStore::verify_records() {
  size_t record_count = 1;  // The version.
  scan_prefix("", [&](std::string_view, const Message&) { ++record_count; });
  const MDB_stat statistics = get_statistics();
  if (record_count != statistics.ms_entries) {
    throw StorageError(fmt::format("{} is corrupt: {} of {} records are readable", path_.string(), record_count,
                                   statistics.ms_entries));
  }
}

void LmdbStore::check_format_version() {
  Transaction transaction(*this, 0);
  uint32_t version = 0;
  if (transaction.move_cursor(MDB_FIRST)) {
    if (!transaction.seek_prefix(kVersionKey) || !absl::SimpleAtoi(std::string(transaction.get_value()), &version)) {
      throw StorageError(fmt::format("{} is corrupt: it has no disk format version", path_.string()));
    }
    if (version < kOldestDiskFormatVersion || version > kDiskFormatVersion) {
      throw StorageError(fmt::format("{} has disk format version {}, but this build reads versions {} to {}",
                                     path_.string(), version, kOldestDiskFormatVersion, kDiskFormatVersion));
    }
  }
  if (version != kDiskFormatVersion) {
    const std::string text = std::to_string(kDiskFormatVersion);
    std::ranges::copy(std::as_bytes(std::span(text)), transaction.reserve_value(kVersionKey, text.size()).begin());
    transaction.commit_changes();
  }
}

}  // namespace neap
