#pragma once

#include <array>
#include <cstdint>
#include <filesystem>

namespace neap {

/// The secret that all sites and clients of a cluster share.
struct ClusterKey {
  std::array<uint8_t, 32> bytes{};

  bool operator==(const ClusterKey&) const = default;
};

ClusterKey generate_cluster_key();
/// Writes a new key to `path` as 64 hexadecimal digits with mode 0600, syncs it and returns it. Throws
/// std::runtime_error if `path` exists or cannot be written.
ClusterKey create_key_file(const std::filesystem::path& path);
/// Throws std::runtime_error if `path` cannot be read or does not hold a key.
ClusterKey load_key_file(const std::filesystem::path& path);
/// Throws std::runtime_error if `path` is a regular file that its group or other users may read or write, or
/// whose owner is neither the effective user nor root.
void check_key_file_permissions(const std::filesystem::path& path);

}  // namespace neap
