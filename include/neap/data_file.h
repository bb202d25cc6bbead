// The description of a data set's files, which the client library writes and neap/data_set.h reads.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "neap/abi.h"

namespace neap {
inline namespace sdk {

inline constexpr size_t kMaxDataSetNameBytes = 48;
inline constexpr size_t kMaxDataPathBytes = 200;
inline constexpr size_t kMaxDataFileCount = 100'000;
/// A file that exceeds the size limit of an item has parts of this size.
inline constexpr size_t kDataPartBytes = size_t{16} << 20U;

struct DataFile {
  std::string path;  ///< Relative, with '/' between its components.
  uint64_t byte_count = 0;
  bool is_executable = false;
  /// The SHA-256 digest of each part. An empty file has no part, and any other of up to 64 MiB has one.
  std::vector<std::array<uint8_t, 32>> part_digests;

  /// Returns the size of each part but the last.
  uint64_t get_part_stride() const { return byte_count > abi::kMaxItemBytes ? kDataPartBytes : abi::kMaxItemBytes; }
};

namespace internal {

// A program gets a data set as inputs with these keys.

inline std::string make_data_index_key(std::string_view name) { return std::string(1, '\0').append(name); }

inline std::string make_data_file_key(std::string_view name, std::string_view path) {
  return make_data_index_key(name).append(1, '\0').append(path);
}

inline std::string make_data_part_key(std::string_view name, const DataFile& file, size_t part_index) {
  std::string key = make_data_file_key(name, file.path);
  if (file.byte_count > abi::kMaxItemBytes) {
    key.push_back('\0');
    for (const unsigned shift : {0U, 8U, 16U, 24U}) {
      key.push_back(static_cast<char>(part_index >> shift));
    }
  }
  return key;
}

static_assert(kMaxDataSetNameBytes + kMaxDataPathBytes + 7 <= abi::kMaxNameBytes);

}  // namespace internal
}  // namespace sdk
}  // namespace neap
