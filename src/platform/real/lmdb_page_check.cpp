// The structures are those of LMDB's data format 1 on x86-64: MDB_page, MDB_node, MDB_db and MDB_meta in mdb.c.
#include "platform/real/lmdb_page_check.h"

#include <fmt/core.h>
#include <lmdb.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <tuple>

#include "base/system_call.h"
#include "platform/storage.h"

namespace neap {
namespace {

// LMDB 1.0 has data format 3, whose page header is longer. A build against it would call every store corrupt.
static_assert(MDB_VERSION_MAJOR == 0 && MDB_VERSION_MINOR == 9 && MDB_VERSION_PATCH < 90,
              "Neap needs a release of LMDB 0.9, whose data format is 1");

constexpr size_t kPageBytes = 4096;
/// Such a tree lists up to 128 MiB of free pages.
constexpr uint64_t kMaxSmallFreeTreePageCount = 64;
constexpr size_t kMaxTreeDepth = 31;
constexpr size_t kMaxNodeKeyBytes = 511;
constexpr uint64_t kNoPage = UINT64_MAX;
constexpr uint16_t kOverflowNodeFlag = 1;

enum class PageType : uint16_t { kBranch = 1, kLeaf = 2, kOverflow = 4 };

struct PageHeader {
  uint64_t number;
  uint16_t padding;
  PageType type;
  /// The bounds of the free space. In an overflow page, they are the halves of the page count.
  uint16_t lower;
  uint16_t upper;
};

struct NodeHeader {
  uint32_t value_size;  ///< In a branch page, this and `flags` are the child's page number.
  uint16_t flags;
  uint16_t key_size;
};

struct Tree {
  uint32_t page_bytes;
  uint16_t flags;
  uint16_t depth;
  uint64_t branch_page_count;
  uint64_t leaf_page_count;
  uint64_t overflow_page_count;
  uint64_t entry_count;
  uint64_t root;
};

struct MetaPage {
  PageHeader header;
  std::array<uint64_t, 3> format_and_mapping;
  Tree free_tree;
  Tree record_tree;
  uint64_t last_page;
  uint64_t transaction_id;
};

class PageChecker {
 public:
  PageChecker(const std::filesystem::path& path, std::string_view start_key, size_t max_record_bytes,
              bool checks_large_free_trees)
      : path_(path),
        file_(path, O_RDONLY),
        start_key_(start_key),
        max_record_bytes_(max_record_bytes),
        checks_large_free_trees_(checks_large_free_trees) {}

  std::string check_file() {
    if (!file_.is_open()) {
      throw StorageError(fmt::format("cannot open {}: {}", path_.string(), std::generic_category().message(errno)));
    }
    const size_t file_bytes = std::filesystem::file_size(path_);
    const std::array metas{parse_value<MetaPage>(read_bytes(0, kPageBytes), 0),
                           parse_value<MetaPage>(read_bytes(1, kPageBytes), 0)};
    const size_t newest = metas[0].transaction_id < metas[1].transaction_id ? 1 : 0;
    meta_ = metas.at(newest);
    require_valid(metas[0].free_tree.page_bytes == kPageBytes && meta_.free_tree.page_bytes == kPageBytes, "page size");
    require_valid(meta_.transaction_id % kLmdbMetaPageCount == newest && meta_.transaction_id < INT64_MAX,
                  "transaction id");
    require_valid((meta_.free_tree.flags & ~MDB_NOSUBDIR) == MDB_INTEGERKEY && meta_.record_tree.flags == 0,
                  "tree type");
    if (meta_.last_page >= file_bytes / kPageBytes) {
      fail_truncated(meta_.last_page);
    }
    require_valid(meta_.last_page + 1 >= kLmdbMetaPageCount, "page count");
    check_free_tree(meta_);
    check_tree(meta_.record_tree, false);
    // If damage has lowered the last commit's id, that commit's page seems to be the older one. LMDB reuses no page of
    // the last two commits.
    const MetaPage& older_meta = metas.at(1 - newest);
    require_valid(older_meta.transaction_id + 1 == std::max<uint64_t>(meta_.transaction_id, 1), "transaction id");
    check_free_tree(older_meta);
    return end_key_;
  }

 private:
  /// Each transaction after the first frees a page, so the last key of its free tree is its id.
  void check_free_tree(const MetaPage& meta) {
    is_page_used_.assign(meta_.last_page + 1, false);
    claim_pages(0, kLmdbMetaPageCount);
    if (!checks_large_free_trees_ &&
        meta.free_tree.leaf_page_count + meta.free_tree.overflow_page_count > kMaxSmallFreeTreePageCount) {
      return;
    }
    last_free_key_ = std::min<uint64_t>(meta.transaction_id, 1);
    check_tree(meta.free_tree, true);
    require_valid(last_free_key_ == meta.transaction_id, "transaction id");
  }

  void check_tree(const Tree& tree, bool is_free_tree) {
    require_valid(tree.depth <= kMaxTreeDepth && (tree.depth == 0) == (tree.root == kNoPage), "tree depth");
    is_free_tree_ = is_free_tree;
    min_key_.clear();
    if (tree.depth > 0) {
      check_subtree(tree.root, tree.depth);
    }
  }

  [[noreturn]] void fail_truncated(uint64_t page) const {
    throw StorageError(fmt::format("{} is truncated: it ends before page {} does", path_.string(), page));
  }

  void require_valid(bool is_valid, std::string_view field) const {
    if (!is_valid) {
      throw StorageError(fmt::format("{} is corrupt: a page has an invalid {}", path_.string(), field));
    }
  }

  std::string read_bytes(uint64_t page, size_t size) const {
    std::string bytes(size, '\0');
    const ssize_t read_count = ::pread(file_.get_number(), bytes.data(), size, static_cast<off_t>(page * kPageBytes));
    if (read_count < 0) {
      throw StorageError(fmt::format("cannot read {}: {}", path_.string(), std::generic_category().message(errno)));
    }
    if (read_count < std::ssize(bytes)) {
      fail_truncated(page);
    }
    return bytes;
  }

  std::string_view get_range(std::string_view bytes, size_t offset, size_t size) const {
    require_valid(offset + size <= bytes.size(), "offset or size");
    return bytes.substr(offset, size);
  }

  template <class T>
  T parse_value(std::string_view bytes, size_t offset) const {
    T value;
    std::memcpy(&value, get_range(bytes, offset, sizeof value).data(), sizeof value);
    return value;
  }

  /// Each page has one use, so the trees have no cycle and no live page is listed as free.
  void claim_pages(uint64_t first_page, uint64_t count) {
    for (uint64_t page = first_page; page - first_page < count; ++page) {
      require_valid(page < is_page_used_.size() && !is_page_used_[page], "page reference");
      is_page_used_[page] = true;
    }
  }

  void check_subtree(uint64_t page, size_t depth) {
    claim_pages(page, 1);
    const std::string bytes = read_bytes(page, kPageBytes);
    const auto header = parse_value<PageHeader>(bytes, 0);
    const bool is_leaf = depth == 1;
    require_valid(header.number == page && header.type == (is_leaf ? PageType::kLeaf : PageType::kBranch), "header");
    const size_t min_lower = sizeof header + (is_leaf || is_free_tree_ ? 1 : 2) * sizeof(uint16_t);
    require_valid(min_lower <= header.lower && header.lower <= header.upper && header.lower % 2 == 0, "node count");
    std::vector<std::pair<size_t, size_t>> node_ranges;
    for (size_t position = sizeof header; position < header.lower; position += sizeof(uint16_t)) {
      const size_t offset = parse_value<uint16_t>(bytes, position);
      const auto node = parse_value<NodeHeader>(bytes, offset);
      const std::string_view key = read_key(bytes, position);
      size_t end = offset + sizeof node + key.size();
      if (is_leaf || !node_ranges.empty()) {  // The first key of a branch page is unused.
        check_key(std::string(key), is_leaf);
      }
      if (is_leaf) {
        const size_t stored_size = node.flags == kOverflowNodeFlag ? sizeof page : node.value_size;
        if (const std::string_view value = get_range(bytes, end, stored_size); select_record(key, node.value_size)) {
          check_value(node, value);
        }
        end += stored_size;
      } else if (const size_t next = position + sizeof(uint16_t);
                 is_free_tree_ || (end_key_.empty() && (next == header.lower || read_key(bytes, next) > start_key_))) {
        check_subtree(uint64_t{node.flags} << 32U | node.value_size, depth - 1);
      }
      node_ranges.emplace_back(offset, end + end % 2);
    }
    std::ranges::sort(node_ranges);
    size_t previous_end = header.upper;
    for (const auto& [begin, end] : node_ranges) {
      require_valid(begin == previous_end && begin % 2 == 0, "node offset");
      previous_end = end;
    }
    require_valid(previous_end == kPageBytes, "node offset");  // LMDB leaves no gap, so one would be a missing node.
  }

  /// Returns the key of the node whose offset is at `position` of the page `bytes`.
  std::string_view read_key(std::string_view bytes, size_t position) const {
    const size_t offset = parse_value<uint16_t>(bytes, position);
    return get_range(bytes, offset + sizeof(NodeHeader), parse_value<NodeHeader>(bytes, offset).key_size);
  }

  /// Returns whether the next record of the traversal is in the range to check.
  bool select_record(std::string_view key, size_t value_bytes) {
    if (is_free_tree_ || key < start_key_ || !end_key_.empty()) {
      return is_free_tree_;
    }
    if (record_bytes_ >= max_record_bytes_) {
      end_key_ = key;
    }
    record_bytes_ += key.size() + value_bytes;
    return end_key_.empty();
  }

  void check_key(std::string key, bool is_leaf) {
    if (is_free_tree_) {
      last_free_key_ = parse_value<uint64_t>(key, 0);
      require_valid(key.size() == sizeof last_free_key_, "free list key");
      std::ranges::reverse(key);
    }
    require_valid(!key.empty() && key.size() <= kMaxNodeKeyBytes && key >= min_key_, "key order");
    min_key_ = is_leaf ? key + '\0' : key;
  }

  void check_value(const NodeHeader& node, std::string_view value) {
    require_valid(node.flags <= kOverflowNodeFlag, "node type");
    std::string overflow_value;
    if (node.flags == kOverflowNodeFlag) {
      const auto page = parse_value<uint64_t>(value, 0);
      claim_pages(page, 1);
      const auto header = parse_value<PageHeader>(read_bytes(page, sizeof(PageHeader)), 0);
      const size_t page_count = size_t{header.upper} << 16U | header.lower;
      const size_t byte_count = sizeof header + node.value_size;
      require_valid(
          header.number == page && header.type == PageType::kOverflow && byte_count <= page_count * kPageBytes,
          "overflow header");
      claim_pages(page + 1, page_count - 1);
      if (is_free_tree_) {
        value = overflow_value = read_bytes(page, byte_count).substr(sizeof header);
      }
    }
    // A value of the free tree is a count and that many page numbers, in descending order.
    uint64_t previous_page = kNoPage;
    for (uint64_t index = 1; is_free_tree_ && index <= parse_value<uint64_t>(value, 0); ++index) {
      const auto page = parse_value<uint64_t>(value, index * sizeof index);
      require_valid(page < previous_page, "free list order");
      claim_pages(previous_page = page, 1);
    }
  }

  const std::filesystem::path& path_;
  FileDescriptor file_;
  std::string_view start_key_;
  size_t max_record_bytes_;
  bool checks_large_free_trees_;
  size_t record_bytes_ = 0;
  std::string end_key_;
  MetaPage meta_{};
  std::vector<bool> is_page_used_;
  bool is_free_tree_ = false;
  uint64_t last_free_key_ = 0;
  std::string min_key_;  ///< The lower bound of the next key in the traversal.
};

}  // namespace

void check_lmdb_pages(const std::filesystem::path& path) { check_lmdb_page_range(path, "", SIZE_MAX, true); }

std::string check_lmdb_page_range(const std::filesystem::path& path, const std::string& start_key, size_t byte_count,
                                  bool checks_large_free_trees) {
  return PageChecker(path, start_key, byte_count, checks_large_free_trees).check_file();
}

std::string read_lmdb_meta_page(int descriptor, size_t index) {
  std::string bytes(sizeof(MetaPage), '\0');
  std::ignore = ::pread(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(index * kPageBytes));
  return bytes;
}

bool write_lmdb_meta_page(int descriptor, size_t index, std::string_view bytes) {
  return ::pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(index * kPageBytes)) == std::ssize(bytes);
}

}  // namespace neap
