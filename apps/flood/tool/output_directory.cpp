#include "tool/output_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <regex>
#include <system_error>
#include <vector>

#include "tool/error.h"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPreviousDirectoryName = ".previous";

/// Returns the names of a forecast's files other than the summary.
std::vector<fs::path> list_data_files(const fs::path& directory) {
  // GDAL keeps overviews, statistics, and a projection that GeoTIFF cannot express, in files beside a raster.
  static const std::regex kPattern(
      R"((depth_max|depth_p[-\d.e]+|exceedance_[\d.]+m|arrival_time)\.tif(\.aux\.xml|\.ovr)?)"
      R"(|(outflow|gauges|warnings)\.csv|gauges\.nc|report\.html)");
  std::vector<fs::path> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (std::regex_match(entry.path().filename().string(), kPattern)) {
      names.push_back(entry.path().filename());
    }
  }
  return names;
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
  directory_.sync_file();
  publish_file(kSummaryFileName);
  directory_.sync_file();
  fs::remove(get_staging_path());
  fs::remove_all(path_ / kPreviousDirectoryName);
}

}  // namespace flood
