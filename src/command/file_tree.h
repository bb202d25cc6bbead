// Converts between files on disk and the parts of a tree (protocol.h). Failures throw std::runtime_error with the path.
#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "base/system_call.h"
#include "command/protocol.h"

namespace neap::command {

/// Compares the paths lexically. A directory is inside itself.
bool is_inside(const std::filesystem::path& path, const std::filesystem::path& directory);

/// Returns whether the glob `pattern` matches `path` or one of its directories. "**/" stands for any directories.
bool matches_pattern(const std::string& pattern, const std::string& path);

/// Returns the SHA-256 digest of `bytes` in hexadecimal.
std::string compute_digest(std::string_view bytes);

/// `command_digest` is that of the encoded Command.
std::string compute_run_checksum(const std::string& command_digest, const Run& run);
/// `part_digests` are those of the parts of the run's files.
std::string compute_result_digest(const TreeDigests& part_digests, int32_t exit_code);

/// Packs files into parts of about 8 MiB. Equal files in the same order give equal parts.
class TreePacker {
 public:
  using PartHandler = std::function<void(std::string part)>;

  /// Throws once the files exceed `max_byte_count`.
  TreePacker(uint64_t max_byte_count, PartHandler on_part) : max_bytes_(max_byte_count), on_part_(std::move(on_part)) {}

  /// Adds the content of the regular file `source` as `path`. Throws if the tree has that path.
  void add_file(const std::filesystem::path& source, const std::string& path, bool keeps_time);
  /// As add_file(), for content in memory.
  void add_entry(const FilePart& entry);
  bool contains_path(const std::string& path) const { return paths_.contains(path); }
  /// Passes on the last part.
  void finish_tree();

 private:
  void add_path(const std::string& path);
  void add_part(FilePart part);

  uint64_t max_bytes_;
  PartHandler on_part_;
  std::set<std::string> paths_;
  std::vector<FilePart> pending_parts_;
  size_t pending_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

/// Writes parts below a new directory, and nowhere else, whatever their paths and links are.
class TreeWriter {
 public:
  explicit TreeWriter(const std::filesystem::path& directory);

  void write_part(std::string_view part);
  /// Creates the links, which come last so that no file is written through one.
  void finish_tree();

 private:
  std::filesystem::path directory_;
  std::string open_path_;
  FileDescriptor open_file_;
  std::vector<FilePart> links_;
};

/// As std::filesystem::remove_all, but also for directories that were created without permissions.
void remove_tree(const std::filesystem::path& path);

}  // namespace neap::command
