#pragma once

#include <filesystem>
#include <string>

namespace neap {

/// A transaction writes the meta page whose index is its id modulo this count.
inline constexpr size_t kLmdbMetaPageCount = 2;

/// Throws StorageError unless the pages of the LMDB file at `path` form valid trees, and its meta pages describe two
/// consecutive commits.
///
/// LMDB has no checksums and trusts its pages, so a damaged one can make it crash, miss a key or reuse a live page.
void check_lmdb_pages(const std::filesystem::path& path);

/// Like check_lmdb_pages(), but of the record tree it checks only the pages of about `byte_count` bytes of records,
/// from `start_key` on. Returns the key of the next record, whose leaf page is checked too, or "" if there is none.
/// The lists of free pages grow with the file, so large ones are skipped unless `checks_large_free_trees`.
std::string check_lmdb_page_range(const std::filesystem::path& path, const std::string& start_key, size_t byte_count,
                                  bool checks_large_free_trees);

/// Returns the used bytes of a meta page. Those that cannot be read are 0.
std::string read_lmdb_meta_page(int descriptor, size_t index);
/// Writes back a result of read_lmdb_meta_page(). Returns whether that succeeded.
bool write_lmdb_meta_page(int descriptor, size_t index, std::string_view bytes);

}  // namespace neap
