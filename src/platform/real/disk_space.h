#pragma once

#include <cstdint>
#include <filesystem>

namespace neap {

/// Returns whether the file system of the existing `directory` has less than `required_bytes` free, or less than a
/// quarter of its capacity if that is smaller, or whether the user's quota on it is exhausted.
bool is_disk_full(const std::filesystem::path& directory, uint64_t required_bytes);

}  // namespace neap
