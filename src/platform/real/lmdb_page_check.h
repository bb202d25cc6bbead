#pragma once

#include <filesystem>

namespace neap {

/// Throws StorageError unless the pages of the LMDB file at `path` form valid trees. An absent or empty file passes.
///
/// LMDB has no checksums and trusts its pages, so a damaged one can make it crash, miss a key or reuse a live page.
void check_lmdb_pages(const std::filesystem::path& path);

}  // namespace neap
