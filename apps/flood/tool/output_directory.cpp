#include "tool/output_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <regex>
#include <system_error>
#include <vector>

#include "tool/error.h"
#include "tool/standard_streams.h"

namespace flood {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPreviousDirectoryName = ".previous";
/// It holds the empty directory <name>/<program id>, so that the files of a forecast do not depend on how it was run.
constexpr std::string_view kCollectionDirectoryName = ".collected";

/// GDAL keeps overviews, statistics, and a projection that GeoTIFF cannot express, in files beside a raster.
std::vector<std::string> list_names_with_sidecars(const std::string& name) {
  return name.ends_with(".tif") ? std::vector{name + ".aux.xml", name + ".ovr", name} : std::vector{name};
}

/// Without its summary, a partly deleted forecast does not look complete.
void remove_forecast_directory(const fs::path& directory) {
  fs::remove(directory / kSummaryFileName);
  fs::remove_all(directory);
}

/// The next forecast may read a state from the directory that it writes to, so states are not replaced with the
/// results. This keeps the last one before the new state, and all from the start time on, for repeating the forecast.
void remove_old_states(const fs::path& directory, const ForecastFiles& files) {
  static const std::regex kPattern(R"(state_\d{8}T\d{6}(\.\d+)?Z?\.bin)");
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (const std::string name = entry.path().filename(); std::regex_match(name, kPattern) && name < files.state_name) {
      names.push_back(name);
    }
  }
  std::ranges::sort(names);
  for (size_t index = 0; index + 1 < names.size() && names[index] < files.initial_state_name; ++index) {
    fs::remove(directory / names[index]);
  }
}

/// Renames the files in `directory` that have `names`, as `cp --backup=numbered` does.
void back_up_other_files(const fs::path& directory, const std::vector<std::string>& names) {
  const auto has_file = [&](const std::string& name) { return fs::exists(directory / name); };
  if (std::ranges::all_of(list_common_file_names(), has_file)) {
    return;  // They are a forecast whose summary has been deleted.
  }
  for (const std::string& name : names) {
    for (int number = 1; has_file(name); ++number) {
      if (const std::string backup_name = fmt::format("{}.~{}~", name, number); !has_file(backup_name)) {
        fs::rename(directory / name, directory / backup_name);
      }
    }
  }
}

/// For a step that the next forecast in the directory repeats.
void run_cleanup(const auto& remove_files) try { remove_files(); } catch (const std::exception& error) {
  print_text(stderr, fmt::format("neap-flood: warning: {}\n", error.what()));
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
  discard_staged_forecast();
  withdraw_forecast();
  fs::create_directory(get_staging_path());
}

OutputDirectory::~OutputDirectory() {
  run_cleanup([this] { discard_staged_forecast(); });
}

void OutputDirectory::discard_staged_forecast() const {
  // The summary is staged last, so a file that it lists and that is no longer staged has been published.
  for (const std::string& data_name : read_forecast_files(get_staging_path()).data_names) {
    if (!fs::exists(get_staging_path() / data_name) && !fs::exists(path_ / kSummaryFileName)) {
      for (const std::string& name : list_names_with_sidecars(data_name)) {
        fs::remove(path_ / name);
      }
    }
  }
  remove_forecast_directory(get_staging_path());
}

void OutputDirectory::withdraw_forecast() const {
  const fs::path previous_path = path_ / kPreviousDirectoryName;
  // Unlike a new directory, this name needs no space on the disk.
  const fs::path withdrawn_path = path_ / ".withdrawn";
  if (fs::exists(path_ / kSummaryFileName)) {
    fs::rename(path_ / kSummaryFileName, withdrawn_path);
  }
  if (fs::exists(withdrawn_path)) {
    remove_forecast_directory(previous_path);
    fs::create_directory(previous_path);
    fs::rename(withdrawn_path, previous_path / kSummaryFileName);
    if (fs::exists(path_ / kCollectionDirectoryName)) {
      fs::rename(path_ / kCollectionDirectoryName, previous_path / kCollectionDirectoryName);
    }
  }
  // This also completes a withdrawal that was interrupted.
  for (const std::string& data_name : read_forecast_files(previous_path).data_names) {
    for (const std::string& name : list_names_with_sidecars(data_name)) {
      if (fs::exists(path_ / name) && !fs::exists(previous_path / data_name)) {
        fs::rename(path_ / name, previous_path / name);
      }
    }
  }
  fs::remove_all(path_ / kCollectionDirectoryName);
  directory_.sync_file();
}

void OutputDirectory::publish_files(bool allows_missing_files) const {
  const auto publish_file = [&](const fs::path& name) {
    Descriptor(get_staging_path() / name).sync_file();
    fs::rename(get_staging_path() / name, path_ / name);
  };
  const ForecastFiles files = read_forecast_files(get_staging_path());
  back_up_other_files(path_, files.data_names);
  for (const std::string& data_name : files.data_names) {
    for (const std::string& name : list_names_with_sidecars(data_name)) {
      if ((name == data_name && !allows_missing_files) || fs::exists(get_staging_path() / name)) {
        publish_file(name);
      } else {
        fs::remove(path_ / name);
      }
    }
  }
  // The state of a restored forecast was never withdrawn.
  if (!files.state_name.empty() && fs::exists(get_staging_path() / files.state_name)) {
    publish_file(files.state_name);
  }
  directory_.sync_file();
  publish_file(kSummaryFileName);
  directory_.sync_file();
  run_cleanup([&] {
    fs::remove(get_staging_path());
    remove_forecast_directory(path_ / kPreviousDirectoryName);
    remove_old_states(path_, files);
  });
}

void OutputDirectory::record_collection(const std::string& name, const std::string& program_id) const {
  fs::create_directories(path_ / kCollectionDirectoryName / name / program_id);
}

bool OutputDirectory::has_collection(const fs::path& path, const std::string& name, const std::string& program_id) {
  std::error_code ignored_error;
  return fs::exists(path / kCollectionDirectoryName / name / program_id, ignored_error) &&
         fs::exists(path / kSummaryFileName, ignored_error);
}

bool OutputDirectory::restore_collection(const fs::path& path, const std::string& name, const std::string& program_id) {
  const fs::path previous_path = path / kPreviousDirectoryName;
  if (fs::exists(path / kSummaryFileName) || !has_collection(previous_path, name, program_id)) {
    return false;
  }
  const OutputDirectory output(path);
  // With a copy, an interruption leaves the withdrawn forecast complete.
  for (const fs::directory_entry& entry : fs::directory_iterator(previous_path)) {
    if (entry.is_regular_file() && entry.path().filename() != kSummaryFileName) {
      fs::copy(entry, output.get_staging_path());
    }
  }
  fs::copy(previous_path / kSummaryFileName, output.get_staging_path());
  output.record_collection(name, program_id);
  output.publish_files(true);  // An importer may have moved some away.
  return true;
}

}  // namespace flood
