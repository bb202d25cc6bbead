// Replaces the results in a directory so that it never holds a partial or outdated forecast that looks complete.
#pragma once

#include <filesystem>

#include "tool/forecast_files.h"

namespace flood {

class OutputDirectory {
 public:
  /// Creates and locks the directory, and moves an earlier forecast's files to its subdirectory ".previous". Other
  /// files are left alone. Throws if another run holds the lock.
  explicit OutputDirectory(std::filesystem::path path);
  /// Deletes the files of a forecast that was not published completely, which may have filled the disk.
  ~OutputDirectory();

  /// Returns the subdirectory in which to write the new files.
  [[nodiscard]] std::filesystem::path get_staging_path() const { return path_ / ".partial"; }

  /// Syncs the staged files, moves them into the directory with the summary last, and deletes the earlier forecast.
  void publish_files(bool allows_missing_files = false) const;
  /// Records that the staged forecast is the result of `program_id`, and was collected as `name`.
  void record_collection(const std::string& name, const std::string& program_id) const;
  /// Returns whether the forecast in `path` has such a record. An empty `program_id` matches any.
  static bool has_collection(const std::filesystem::path& path, const std::string& name, const std::string& program_id);
  /// Undoes the withdrawal of the forecast in `path` if that has such a record. Returns whether it did.
  static bool restore_collection(const std::filesystem::path& path, const std::string& name,
                                 const std::string& program_id);
  /// Starts writing the current contents of a staged file to disk, so that publish_files has less to wait for.
  static void start_writeback(const std::filesystem::path& path) { Descriptor(path).start_writeback(); }

 private:
  class Descriptor {
   public:
    explicit Descriptor(const std::filesystem::path& path);
    Descriptor(const Descriptor&) = delete;
    Descriptor& operator=(const Descriptor&) = delete;
    ~Descriptor();

    void start_writeback() const;
    void sync_file() const;
    void lock_file() const;

   private:
    std::filesystem::path path_;
    int number_;
  };

  void discard_staged_forecast() const;
  void withdraw_forecast() const;

  std::filesystem::path path_;
  Descriptor directory_;
};

}  // namespace flood
