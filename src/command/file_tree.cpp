#include "command/file_tree.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include "base/hash.h"

namespace neap::command {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPartBytes = size_t{8} << 20;
/// Counted for each entry, which bounds their number too.
constexpr size_t kEntryOverheadBytes = 64;

template <class Result>
Result check_file_call(Result result, const char* action, const fs::path& path) {
  if (result < 0) {
    throw fmt::system_error(errno, "cannot {} {}", action, path.string());
  }
  return result;
}

void check_relative_path(const fs::path& path) {
  if (path.empty() || path.is_absolute() || std::ranges::count(path, fs::path("..")) > 0) {
    throw std::runtime_error(fmt::format("the path '{}' is outside its tree", path.string()));
  }
}

}  // namespace

bool is_inside(const fs::path& path, const fs::path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

bool matches_pattern(const std::string& pattern, const std::string& path) {
  const fs::path components(path);
  const std::vector<fs::path> names(components.begin(), components.end());
  // Element N tells whether the pattern so far matches the first N names.
  std::vector<bool> is_matched(names.size() + 1);
  is_matched[0] = true;
  for (const fs::path& glob : fs::path(pattern)) {
    std::vector<bool> next(names.size() + 1);
    next[0] = glob == "**" && is_matched[0];
    for (size_t index = 0; index < names.size(); ++index) {
      next[index + 1] = glob == "**" ? next[index] || is_matched[index + 1]
                                     : is_matched[index] && ::fnmatch(glob.c_str(), names[index].c_str(), 0) == 0;
    }
    is_matched = std::move(next);
  }
  return std::ranges::count(is_matched, true) > 0;
}

std::string compute_digest(std::string_view bytes) {
  return fmt::format("{:02x}", fmt::join(compute_sha256(std::as_bytes(std::span(bytes))), ""));
}

std::string compute_run_checksum(const std::string& command_digest, const Run& run) {
  constexpr size_t kLength = 16;
  return compute_digest(command_digest + encode_value(run)).substr(0, kLength);
}

std::string compute_result_digest(const TreeDigests& part_digests, int32_t exit_code) {
  return compute_digest(encode_value(std::pair(part_digests, exit_code)));
}

void TreePacker::add_file(const fs::path& source, const std::string& path, bool keeps_time) {
  add_path(path);
  const FileDescriptor file(source, O_RDONLY);
  check_file_call(file.get_number(), "read", source);
  struct stat status {};
  check_file_call(::fstat(file.get_number(), &status), "read", source);
  const auto kind = (status.st_mode & S_IXUSR) != 0 ? FilePart::Kind::kExecutable : FilePart::Kind::kFile;
  auto remaining_bytes = static_cast<size_t>(status.st_size);
  do {
    std::string data(std::min(remaining_bytes, kPartBytes), '\0');
    if (check_file_call(::read(file.get_number(), data.data(), data.size()), "read", source) != std::ssize(data)) {
      throw std::runtime_error(fmt::format("{} became shorter while it was read", source.string()));
    }
    remaining_bytes -= data.size();
    add_part({path, kind, keeps_time ? status.st_mtime : 0, std::move(data)});
  } while (remaining_bytes > 0);
}

void TreePacker::add_entry(const FilePart& entry) {
  add_path(entry.path);
  size_t offset = 0;
  do {
    add_part({entry.path, entry.kind, entry.modification_unix_s, entry.data.substr(offset, kPartBytes)});
  } while ((offset += kPartBytes) < entry.data.size());
}

void TreePacker::finish_tree() {
  if (!pending_parts_.empty()) {
    on_part_(encode_value(std::exchange(pending_parts_, {})));
    pending_bytes_ = 0;
  }
}

void TreePacker::add_path(const std::string& path) {
  if (!paths_.insert(path).second) {
    throw std::runtime_error(fmt::format("two files have the path '{}'", path));
  }
}

void TreePacker::add_part(FilePart part) {
  const size_t byte_count = part.path.size() + part.data.size() + kEntryOverheadBytes;
  total_bytes_ += byte_count;
  pending_bytes_ += byte_count;
  if (total_bytes_ > max_bytes_) {
    throw std::length_error(fmt::format("the files exceed the limit of {} MiB at '{}'", max_bytes_ >> 20U, part.path));
  }
  pending_parts_.push_back(std::move(part));
  if (pending_bytes_ >= kPartBytes) {
    finish_tree();
  }
}

TreeWriter::TreeWriter(const fs::path& directory) {
  remove_tree(directory);
  fs::create_directories(directory);
  directory_ = fs::canonical(directory);
}

void TreeWriter::write_part(std::string_view part) {
  for (FilePart& entry : decode_value<std::vector<FilePart>>(part)) {
    check_relative_path(entry.path);
    const fs::path path = directory_ / entry.path;
    fs::create_directories(entry.kind == FilePart::Kind::kDirectory ? path : path.parent_path());
    if (entry.kind == FilePart::Kind::kLink) {
      links_.push_back(std::move(entry));
    } else if (entry.kind != FilePart::Kind::kDirectory) {
      if (std::exchange(open_path_, entry.path) != entry.path) {
        const mode_t mode = entry.kind == FilePart::Kind::kExecutable ? 0777 : 0666;
        open_file_ = FileDescriptor(
            check_file_call(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode), "create", path));
      }
      for (std::string_view data = entry.data; !data.empty();) {
        data.remove_prefix(check_file_call(::write(open_file_.get_number(), data.data(), data.size()), "write", path));
      }
      if (entry.modification_unix_s != 0) {
        const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {entry.modification_unix_s, 0}}};
        check_file_call(::futimens(open_file_.get_number(), times.data()), "write", path);
      }
    }
  }
}

void TreeWriter::finish_tree() {
  open_file_ = {};
  // A link's parent exists already, so it is no other link.
  for (const FilePart& link : links_) {
    fs::create_symlink(link.data, directory_ / link.path);
  }
}

void remove_tree(const fs::path& path) {
  if (fs::is_directory(fs::symlink_status(path))) {
    fs::permissions(path, fs::perms::owner_all, fs::perm_options::add);
    for (const fs::path& child : std::vector<fs::path>(fs::directory_iterator(path), {})) {
      remove_tree(child);
    }
  }
  fs::remove(path);
}

}  // namespace neap::command
