#include "client/data_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdlib>

#include "memory/input_packing.h"

namespace neap {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagingPrefix = ".neap-partial-";

[[noreturn]] void fail_path(const fs::path& path, std::string_view reason) {
  throw ClientError(ClientError::Code::kInvalid, fmt::format("{}: {}", path.string(), reason));
}

[[noreturn]] void fail_system_call(const fs::path& path) { fail_path(path, std::generic_category().message(errno)); }

[[noreturn]] void fail_operation(const fs::filesystem_error& error) {
  fail_path(error.path1(), error.code().message());
}

struct DirectoryWalk {
  /// `prefix` is the path of `directory` in the data set: empty, or ending in '/'.
  void add_directory(const fs::path& directory, const std::string& prefix) {
    const fs::path real_path = fs::canonical(directory);
    if (!ancestors.insert(real_path).second) {
      fail_path(directory, "the symbolic link leads to a directory that contains it");
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      const std::string path = prefix + entry.path().filename().string();
      if (path.size() > kMaxDataPathBytes) {
        fail_path(entry.path(), fmt::format("its path in the data set has {} bytes, more than the limit of {}",
                                            path.size(), kMaxDataPathBytes));
      }
      const fs::file_status status = entry.status();
      if (fs::is_directory(status)) {
        if (++directory_count > kMaxDataFileCount) {
          fail_path(entry.path(), fmt::format("a data set has at most {} directories", kMaxDataFileCount));
        }
        add_directory(entry.path(), path + '/');
      } else if (!fs::is_regular_file(status)) {
        fail_path(entry.path(), fs::exists(status) ? "a data set holds only regular files and directories"
                                                   : "the target of the symbolic link does not exist");
      } else if (files.size() == kMaxDataFileCount) {
        fail_path(entry.path(), fmt::format("a data set has at most {} files", kMaxDataFileCount));
      } else {
        files.push_back({path, entry.file_size(), (status.permissions() & fs::perms::owner_exec) != fs::perms::none});
      }
    }
    ancestors.erase(real_path);
  }

  std::vector<DataFile> files;
  std::set<fs::path> ancestors;
  size_t directory_count = 0;
};

bool is_contained_path(const std::string& text) {
  const fs::path path(text);
  const auto is_special = [](const fs::path& name) { return name.empty() || name == "." || name == ".."; };
  return !text.empty() && text.size() <= kMaxDataPathBytes && text.find('\0') == std::string::npos &&
         path.is_relative() && std::ranges::none_of(path, is_special);
}

}  // namespace

std::vector<DataFile> list_directory(const fs::path& directory) try {
  DirectoryWalk walk;
  walk.add_directory(directory, "");
  std::ranges::sort(walk.files, {}, &DataFile::path);
  return std::move(walk.files);
} catch (const fs::filesystem_error& error) {
  fail_operation(error);
}

void read_parts(const fs::path& directory, DataFile& file,
                const std::function<void(const HashedBody& part, size_t part_index)>& on_part) {
  const fs::path path = directory / file.path;
  std::ifstream stream(path, std::ios::binary);
  if (!stream) {
    fail_system_call(path);
  }
  for (uint64_t offset = 0; offset < file.byte_count && stream; offset += file.get_part_stride()) {
    Buffer bytes = Buffer::allocate(std::min(file.get_part_stride(), file.byte_count - offset));
    if (stream.read(reinterpret_cast<char*>(bytes.get_mutable_data()), static_cast<std::streamsize>(bytes.size()))) {
      if (has_packing_tag(bytes.as_string_view())) {
        fail_path(path, "it starts with the 16 bytes that Neap reserves for its packed inputs");
      }
      const HashedBody part(std::move(bytes));
      file.part_digests.push_back(part.digest);
      on_part(part, file.part_digests.size() - 1);
    }
  }
  if (stream.bad()) {
    fail_system_call(path);
  }
  if (!stream || stream.peek() != std::ifstream::traits_type::eof()) {
    fail_path(path, fmt::format("its size has changed from {} bytes during the upload", file.byte_count));
  }
}

void check_files(const std::vector<DataFile>& files) {
  for (const DataFile& file : files) {
    const uint64_t stride = file.get_part_stride();
    if (!is_contained_path(file.path) ||
        file.part_digests.size() != file.byte_count / stride + (file.byte_count % stride == 0 ? 0 : 1)) {
      throw ClientError(ClientError::Code::kInvalid, fmt::format("the data set has an invalid file {:?}", file.path));
    }
  }
}

DirectoryWriter::DirectoryWriter(fs::path output_directory) try : output_directory_(std::move(output_directory)) {
  is_output_directory_new_ = fs::create_directories(output_directory_);
  lock_ = FileDescriptor(output_directory_, O_RDONLY | O_DIRECTORY);
  const bool is_locked = ::flock(lock_.get_number(), LOCK_EX | LOCK_NB) == 0;
  if (!is_locked && errno == EWOULDBLOCK) {
    fail_path(output_directory_, "another process is writing a data set to it");
  }
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(output_directory_), {})) {
    if (!is_locked || !path.filename().string().starts_with(kStagingPrefix)) {
      fail_path(output_directory_,
                fmt::format("the output directory is not empty: it has {:?}", path.filename().string()));
    }
    fs::remove_all(path);
  }
  std::string staging_path = output_directory_ / fmt::format("{}XXXXXX", kStagingPrefix);
  if (::mkdtemp(staging_path.data()) == nullptr) {
    fail_system_call(output_directory_);
  }
  staging_directory_ = staging_path;
} catch (const fs::filesystem_error& error) {
  fail_operation(error);
}

DirectoryWriter::~DirectoryWriter() {
  std::error_code ignored;
  fs::remove_all(staging_directory_, ignored);
  if (is_output_directory_new_) {
    fs::remove(output_directory_, ignored);
  }
}

void DirectoryWriter::begin_file(const DataFile& file) try {
  close_file();
  path_ = file.path;
  const fs::path path = staging_directory_ / path_;
  fs::create_directories(path.parent_path());
  stream_.open(path, std::ios::binary);
  if (!stream_) {
    fail_system_call(output_directory_ / path_);
  }
  if (file.is_executable) {
    // Those whom the umask lets read the file may execute it.
    const auto read_bits = static_cast<unsigned>(fs::status(path).permissions()) & 0444U;
    fs::permissions(path, static_cast<fs::perms>(read_bits >> 2U), fs::perm_options::add);
  }
} catch (const fs::filesystem_error& error) {
  fail_operation(error);
}

void DirectoryWriter::append_part(std::string_view part) {
  if (!stream_.write(part.data(), std::ssize(part))) {
    fail_system_call(output_directory_ / path_);
  }
}

void DirectoryWriter::close_file() {
  if (stream_.is_open()) {
    stream_.close();
    if (!stream_) {
      fail_system_call(output_directory_ / path_);
    }
  }
}

void DirectoryWriter::publish_files() try {
  close_file();
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(staging_directory_), {})) {
    fs::rename(path, output_directory_ / path.filename());
  }
  is_output_directory_new_ = false;
} catch (const fs::filesystem_error& error) {
  fail_operation(error);
}

}  // namespace neap
