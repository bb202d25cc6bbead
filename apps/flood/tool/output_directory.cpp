#include "tool/output_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <regex>
#include <system_error>
#include <vector>

#include "tool/error.h"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPreviousDirectoryName = ".previous";

/// Returns sorted names.
std::vector<fs::path> list_matching_files(const fs::path& directory, const std::regex& pattern) {
  std::vector<fs::path> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (std::regex_match(entry.path().filename().string(), pattern)) {
      names.push_back(entry.path().filename());
    }
  }
  std::ranges::sort(names);
  return names;
}

/// Returns the names of a forecast's files other than the summary and the state.
std::vector<fs::path> list_data_files(const fs::path& directory) {
  // GDAL keeps overviews, statistics, and a projection that GeoTIFF cannot express, in files beside a raster.
  static const std::regex kPattern(
      R"((depth_max|depth_p[-\d.e]+|exceedance_[\d.]+m|arrival_time)\.tif(\.aux\.xml|\.ovr)?)"
      R"(|(outflow|gauges|warnings)\.csv|gauges\.nc|report\.html)");
  return list_matching_files(directory, kPattern);
}

/// The next forecast may read a state from the directory that it writes to, so states are not replaced with the
/// results.
std::vector<fs::path> list_state_files(const fs::path& directory) {
  static const std::regex kPattern(R"(state_\d{8}T[\d.]+Z?\.bin)");
  return list_matching_files(directory, kPattern);
}

/// Keeps the last state before `newest`, from which the forecast can be repeated.
void remove_old_states(const fs::path& directory, const fs::path& newest) {
  const std::vector<fs::path> names = list_state_files(directory);
  for (size_t index = 1; index < names.size() && names[index] < newest; ++index) {
    fs::remove(directory / names[index - 1]);
  }
}

fs::path create_output_directory(fs::path path) {
  fs::create_directories(path);
  return path;
}

}  // namespace

OutputDirectory::Descriptor::Descriptor(const fs::path& path)
    : path_(path), number_(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (number_ < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + path_.string());
  }
}

OutputDirectory::Descriptor::~Descriptor() { close(number_); }

void OutputDirectory::Descriptor::start_writeback() const {
  sync_file_range(number_, 0, 0, SYNC_FILE_RANGE_WRITE);  // sync_file reports any error.
}

void OutputDirectory::Descriptor::sync_file() const {
  if (fsync(number_) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot sync " + path_.string());
  }
}

void OutputDirectory::Descriptor::lock_file() const {
  // Other errors mean that the file system, such as NFS, cannot lock a directory.
  if (flock(number_, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw_error("another forecast is writing to the output directory {}", path_.string());
  }
}

OutputDirectory::OutputDirectory(fs::path path) : path_(create_output_directory(std::move(path))), directory_(path_) {
  directory_.lock_file();
  fs::remove_all(get_staging_path());
  fs::create_directory(get_staging_path());
  std::vector<fs::path> names = list_data_files(path_);
  if (fs::exists(path_ / kSummaryFileName)) {
    names.emplace(names.begin(), kSummaryFileName);
  }
  for (const fs::path& name : names) {
    fs::create_directory(path_ / kPreviousDirectoryName);
    fs::rename(path_ / name, path_ / kPreviousDirectoryName / name);
  }
  directory_.sync_file();
}

OutputDirectory::~OutputDirectory() {
  std::error_code ignored_error;
  fs::remove_all(get_staging_path(), ignored_error);
}

void OutputDirectory::publish_files() const {
  const auto publish_file = [&](const fs::path& name) {
    Descriptor(get_staging_path() / name).sync_file();
    fs::rename(get_staging_path() / name, path_ / name);
  };
  for (const fs::path& name : list_data_files(get_staging_path())) {
    publish_file(name);
  }
  for (const fs::path& name : list_state_files(get_staging_path())) {
    publish_file(name);
    remove_old_states(path_, name);
  }
  directory_.sync_file();
  publish_file(kSummaryFileName);
  directory_.sync_file();
  fs::remove(get_staging_path());
  fs::remove_all(path_ / kPreviousDirectoryName);
}

}  // namespace flood
