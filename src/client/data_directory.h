// A data set's files in the client's file system. All failures throw ClientError with kInvalid, and name the path.
#pragma once

#include <neap/data_file.h>

#include <filesystem>
#include <fstream>
#include <functional>

#include "base/system_call.h"
#include "client/body_uploader.h"

namespace neap {

/// Returns the regular files under `directory` in path order, with no digests yet. It follows symbolic links.
std::vector<DataFile> list_directory(const std::filesystem::path& directory);

/// Passes each part of `file` to `on_part`, and appends its digest to the file first.
void read_parts(const std::filesystem::path& directory, DataFile& file,
                const std::function<void(const HashedBody& part, size_t part_index)>& on_part);

/// Throws unless each file has a path that stays inside a directory, and as many parts as its size requires.
void check_files(const std::vector<DataFile>& files);

/// Writes files to a hidden subdirectory of a new or empty directory, and moves them up once all are complete.
class DirectoryWriter {
 public:
  explicit DirectoryWriter(std::filesystem::path output_directory);
  DirectoryWriter(const DirectoryWriter&) = delete;
  DirectoryWriter& operator=(const DirectoryWriter&) = delete;
  /// Removes the files unless they have been published.
  ~DirectoryWriter();

  /// `file` has passed check_files().
  void begin_file(const DataFile& file);
  void append_part(std::string_view part);
  void publish_files();

 private:
  void close_file();

  std::filesystem::path output_directory_;
  std::filesystem::path staging_directory_;
  FileDescriptor lock_;  ///< Of the output directory. A subdirectory that exists without it is from a killed process.
  bool is_output_directory_new_ = false;
  std::filesystem::path path_;  ///< Of `stream_`, relative to the two directories.
  std::ofstream stream_;
};

}  // namespace neap
