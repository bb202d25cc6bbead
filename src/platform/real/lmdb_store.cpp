#include "platform/real/lmdb_store.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cstring>

#include "base/hash.h"
#include "platform/real/disk_space.h"
#include "platform/real/file_system.h"
#include "platform/real/lmdb_page_check.h"
#include "platform/real/message_stream.h"

namespace neap {
namespace {

constexpr std::string_view kVersionKey = "version";
constexpr std::string_view kDigestKey = "sum";
constexpr uint32_t kFirstVersionWithDigest = 4;
constexpr char kDataKeyPrefix = 'd';
/// The page number 0, the type of a meta page, and LMDB's magic number.
constexpr std::array<uint32_t, 5> kFirstPagePrefix{0, 0, 0x0008'0000, 0, 0xBEEF'C0DE};
constexpr size_t kInitialMapBytes = size_t{1} << 20;
constexpr size_t kMaxTouchedBytes = size_t{8} << 20;
constexpr size_t kScrubStepBytes = size_t{1} << 20;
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

/// Returns the last 8 bytes of `record`, or 0 if it is shorter.
uint64_t get_stored_checksum(std::string_view record) {
  uint64_t checksum = 0;
  if (record.size() >= sizeof checksum) {
    std::memcpy(&checksum, &record[record.size() - sizeof checksum], sizeof checksum);
  }
  return checksum;
}

bool has_valid_checksum(std::string_view key, std::span<const std::byte> record) {
  if (record.size() < sizeof(uint64_t)) {
    return false;
  }
  const uint64_t checksum = compute_checksum(key, record.first(record.size() - sizeof checksum));
  return std::memcmp(&checksum, record.last(sizeof checksum).data(), sizeof checksum) == 0;
}

/// Returns nothing if the checksum does not match.
std::optional<Message> parse_record(std::string_view key, std::span<const std::byte> record) {
  if (!has_valid_checksum(key, record)) {
    return std::nullopt;
  }
  auto stream = record.first(record.size() - sizeof(uint64_t));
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
    store_.verify_meta_pages();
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
  bool seek_prefix(std::string_view prefix) { return seek_from(prefix) && get_key().starts_with(prefix); }

  /// Moves to the first record whose key is at least `key`, or returns false.
  bool seek_from(std::string_view key) {
    key_ = make_value(key);
    return move_cursor(MDB_SET_RANGE);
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

  bool seek_key(std::string_view key) { return seek_prefix(key) && get_key() == key; }

  /// Returns nothing unless the record `key` holds a decimal number.
  std::optional<uint64_t> read_number(std::string_view key) {
    uint64_t number = 0;
    return seek_key(key) && absl::SimpleAtoi(std::string(get_value()), &number) ? std::optional(number) : std::nullopt;
  }

  void write_number(std::string_view key, uint64_t number) {
    const std::string text = std::to_string(number);
    std::ranges::copy(std::as_bytes(std::span(text)), reserve_value(key, text.size()).begin());
  }

  bool has_changes() const { return has_changes_; }

  /// Also updates `digest`.
  void apply_mutation(const Mutation& mutation, uint64_t& digest) {
    const std::string key = make_data_key(mutation.key);
    store_.count_touched_bytes(kFaultAroundBytes);
    if (mutation.kind != Mutation::Kind::kPut) {
      while (mutation.kind == Mutation::Kind::kErasePrefix ? seek_prefix(key) : seek_key(key)) {
        digest -= read_checksum();
        store_.check_status(mdb_cursor_del(cursor_.get(), 0), action_);
        has_changes_ = true;
      }
      return;
    }
    if (seek_key(key)) {
      digest -= read_checksum();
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
    digest += checksum;
    has_changes_ = true;
  }

  void commit_changes() {
    cursor_.reset();
    const uint64_t id = mdb_txn_id(transaction_.get());
    if (id != store_.transaction_id_ + 1) {
      store_.fail_corrupt(fmt::format("transaction {} follows transaction {}", id, store_.transaction_id_));
    }
    const int status = mdb_txn_commit(transaction_.release());
    if (status != MDB_SUCCESS && status != MDB_MAP_FULL) {
      // LMDB undoes a failed write of a meta page only in part, and the rest would count as damage at the next start.
      write_lmdb_meta_page(store_.get_descriptor(), id % kLmdbMetaPageCount,
                           store_.meta_pages_[id % kLmdbMetaPageCount]);
    }
    store_.check_status(status, action_);
    store_.transaction_id_ = id;
    store_.meta_pages_[id % kLmdbMetaPageCount] = read_lmdb_meta_page(store_.get_descriptor(), id % kLmdbMetaPageCount);
  }

 private:
  /// Of the record at the cursor, which is about to be replaced or erased. That touches its first and last pages.
  uint64_t read_checksum() {
    store_.count_touched_bytes(std::min(key_.mv_size + value_.mv_size, 2 * kFaultAroundBytes));
    return get_stored_checksum(get_value());
  }

  LmdbStore& store_;
  std::string_view action_;
  MappedReadGuard guard_{&store_.file_};
  std::unique_ptr<MDB_txn, void (*)(MDB_txn*)> transaction_{nullptr, mdb_txn_abort};
  std::unique_ptr<MDB_cursor, void (*)(MDB_cursor*)> cursor_{nullptr, mdb_cursor_close};
  MDB_val key_{};
  MDB_val value_{};
  MessageStreamWriter writer_;
  bool has_changes_ = false;
};

LmdbStore::LmdbStore(const std::filesystem::path& data_directory)
    : path_(create_data_directory(data_directory) / "store.mdb"),
      file_{.fault_line = fmt::format("neap: {} is corrupt or unreadable: an access to its pages raised a signal\n",
                                      path_.string()),
            .crash_line =
                fmt::format("neap: a signal occurred during a transaction on {}, but not at an address in that file\n",
                            path_.string())},
      lock_file_(data_directory / "lock", O_RDWR | O_CREAT),
      environment_(nullptr, mdb_env_close) {
  if (!lock_file_.is_open() || ::flock(lock_file_.get_number(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) {
      throw StorageLockedError(
          fmt::format("cannot lock data directory {}: it is in use by another process", data_directory.string()));
    }
    throw StorageError(fmt::format("cannot lock data directory {}: {}", data_directory.string(),
                                   std::generic_category().message(errno)));
  }
  if (!std::filesystem::exists(path_)) {
    create_file();
    return;
  }
  check_lmdb_pages(path_);
  open_environment(path_);
  read_format_version();
  verify_records();
  if (format_version_ != kDiskFormatVersion) {
    commit_mutations({}, true);
  }
}

// The file gets its name only after its first commit, so an empty one is a truncated one.
void LmdbStore::create_file() {
  const std::filesystem::path temporary_path = path_.string() + ".new";
  ::unlink(temporary_path.c_str());
  open_environment(temporary_path);
  commit_mutations({}, true);
  locate_map();
  if (::rename(temporary_path.c_str(), path_.c_str()) != 0 || !sync_directory_entry(path_)) {
    check_status(errno, "create");
  }
}

void LmdbStore::scan_prefix(std::string_view prefix, const Storage::Visitor& visitor) {
  scan_records(prefix, [&visitor](std::string_view key, Message value, uint64_t) { visitor(key, std::move(value)); });
}

void LmdbStore::scan_records(std::string_view prefix, const RecordVisitor& visitor) {
  const std::lock_guard lock(mutex_);
  const std::string data_prefix = make_data_key(prefix);
  Transaction transaction(*this, MDB_RDONLY);
  for (bool is_found = transaction.seek_prefix(data_prefix); is_found && transaction.get_key().starts_with(data_prefix);
       is_found = transaction.move_cursor(MDB_NEXT)) {
    count_touched_bytes(transaction.get_key().size() + transaction.get_value().size());
    const std::string_view key = transaction.get_key().substr(1);
    auto value = parse_record(key, std::as_bytes(std::span(transaction.get_value())));
    if (!value) {
      fail_corrupt(fmt::format("checksum mismatch for key {:?}", key));
    }
    const uint64_t checksum = get_stored_checksum(transaction.get_value());
    const MappedReadGuard visitor_guard(nullptr);
    visitor(key, std::move(*value), checksum);
  }
}

bool LmdbStore::scrub_records() {
  const std::lock_guard lock(mutex_);
  const bool is_first_step = scrub_key_.empty();
  if (is_first_step) {
    scrub_key_ = kDataKeyPrefix;
    // Cached pages would hide the device's damage.
    ::madvise(file_.map.data(), file_.map.size(), MADV_DONTNEED);
    ::posix_fadvise(get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
  const std::string end_key = check_lmdb_page_range(path_, scrub_key_, kScrubStepBytes, is_first_step);
  Transaction transaction(*this, MDB_RDONLY);
  for (bool is_found = transaction.seek_from(scrub_key_);
       is_found && transaction.get_key().starts_with(kDataKeyPrefix) && transaction.get_key() != end_key;
       is_found = transaction.move_cursor(MDB_NEXT)) {
    count_touched_bytes(transaction.get_key().size() + transaction.get_value().size());
    const std::string_view key = transaction.get_key().substr(1);
    if (!has_valid_checksum(key, std::as_bytes(std::span(transaction.get_value())))) {
      fail_corrupt(fmt::format("checksum mismatch for key {:?}", key));
    }
  }
  scrub_key_ = end_key;
  return !end_key.empty();
}

// Pages that were read through the map count as resident memory.
void LmdbStore::count_touched_bytes(size_t byte_count) {
  if (touched_bytes_ += byte_count; touched_bytes_ > kMaxTouchedBytes) {
    touched_bytes_ = byte_count;
    ::madvise(file_.map.data(), file_.map.size(), MADV_DONTNEED);
  }
}

// LMDB does not report the map's address. A committed key lies in the map, in a page that starts with its own number.
void LmdbStore::locate_map() {
  file_.map = {};
  if (Transaction transaction(*this, MDB_RDONLY); transaction.move_cursor(MDB_FIRST)) {
    const size_t page_bytes = get_statistics().ms_psize;
    auto* page = static_cast<std::byte*>(make_value(transaction.get_key()).mv_data);
    page -= reinterpret_cast<uintptr_t>(page) % page_bytes;
    size_t page_number = 0;
    std::memcpy(&page_number, page, sizeof(page_number));
    std::byte* first_page = page - page_number * page_bytes;
    // Unmapping at a wrong address would silently zero the heap.
    if (std::memcmp(first_page, kFirstPagePrefix.data(), sizeof kFirstPagePrefix) != 0) {
      fail_corrupt(fmt::format("the page number {} is wrong", page_number));
    }
    file_.map = {first_page, get_information().me_mapsize};
  }
}

bool LmdbStore::commit_mutations(const std::vector<Mutation>& mutations, bool is_write_required) {
  const std::lock_guard lock(mutex_);
  while (true) {
    try {
      Transaction transaction(*this, 0);
      uint64_t digest = digest_;
      for (const Mutation& mutation : mutations) {
        transaction.apply_mutation(mutation, digest);
      }
      if (!transaction.has_changes() && !is_write_required) {
        return false;
      }
      transaction.write_number(kDigestKey, digest);
      transaction.write_number(kVersionKey, kDiskFormatVersion);
      transaction.commit_changes();
      digest_ = digest;
      format_version_ = kDiskFormatVersion;
      return true;
    } catch (const MapFullError&) {
      resize_map(2 * get_information().me_mapsize);
    }
  }
}

void LmdbStore::fail_corrupt(std::string_view reason) const {
  throw StorageError(fmt::format("{} is corrupt: {}", path_.string(), reason));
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

void LmdbStore::open_environment(const std::filesystem::path& path) {
  MDB_env* environment = nullptr;
  check_status(mdb_env_create(&environment), "open");
  environment_.reset(environment);
  check_status(mdb_env_set_mapsize(environment, kInitialMapBytes), "open");
  check_status(mdb_env_open(environment, path.c_str(), MDB_NOSUBDIR | MDB_NOLOCK | MDB_NOTLS, S_IRUSR | S_IWUSR),
               "open");
  // LMDB leaves this descriptor inheritable, and a worker must not get it. A restored file may not be synced yet.
  if (::fcntl(get_descriptor(), F_SETFD, FD_CLOEXEC) != 0 || ::fdatasync(get_descriptor()) != 0 ||
      !sync_directory_entry(path)) {
    check_status(errno, "open");
  }
  transaction_id_ = get_information().me_last_txnid;
  meta_pages_ = {read_lmdb_meta_page(get_descriptor(), 0), read_lmdb_meta_page(get_descriptor(), 1)};
  resize_map(get_information().me_mapsize);
}

// Inode numbers are reused, and some file systems have no birth time. Device numbers can change at a reboot.
uint64_t LmdbStore::read_file_id() const {
  struct statx status {};
  check_status(::statx(get_descriptor(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) == 0 ? 0 : errno, "read");
  return hash_text(fmt::format("{} {}.{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec)).low | 1U;
}

int LmdbStore::get_descriptor() const {
  int descriptor = -1;
  check_status(mdb_env_get_fd(environment_.get(), &descriptor), "open");
  return descriptor;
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
  check_status(::ftruncate(get_descriptor(), static_cast<off_t>(map_bytes)) == 0 ? MDB_SUCCESS : errno, "write");
  check_status(mdb_env_set_mapsize(environment_.get(), map_bytes), "map");
  locate_map();
}

// LMDB starts each transaction from the meta pages in the file, so it would continue from an older commit.
void LmdbStore::verify_meta_pages() const {
  for (size_t index = 0; index < kLmdbMetaPageCount; ++index) {
    if (read_lmdb_meta_page(get_descriptor(), index) != meta_pages_[index]) {
      fail_corrupt(fmt::format("meta page {} has changed since this process wrote it", index));
    }
  }
}

// A record whose key is damaged would be missing from the scan of its prefix, so all records are checked once.
void LmdbStore::verify_records() {
  const bool has_digest = format_version_ >= kFirstVersionWithDigest;
  size_t record_count = (format_version_ != 0 ? 1 : 0) + (has_digest ? 1 : 0);
  scan_records("", [&](std::string_view, const Message&, uint64_t checksum) {
    ++record_count;
    digest_ += checksum;
  });
  if (const size_t entry_count = get_statistics().ms_entries; record_count != entry_count) {
    fail_corrupt(fmt::format("{} of {} records are readable", record_count, entry_count));
  }
  if (has_digest && Transaction(*this, MDB_RDONLY).read_number(kDigestKey) != digest_) {
    fail_corrupt("its records are not those of one commit, as in a copy that was made while the site ran");
  }
}

void LmdbStore::read_format_version() {
  if (transaction_id_ == 0) {
    return;  // Up to format 3, the file had its name before its first commit.
  }
  const std::optional<uint64_t> version = Transaction(*this, MDB_RDONLY).read_number(kVersionKey);
  if (!version) {
    fail_corrupt("it has no disk format version");
  }
  if (*version < kOldestDiskFormatVersion || *version > kDiskFormatVersion) {
    throw StorageError(fmt::format("{} has disk format version {}, but this build reads versions {} to {}",
                                   path_.string(), *version, kOldestDiskFormatVersion, kDiskFormatVersion));
  }
  format_version_ = *version;
}

}  // namespace neap
