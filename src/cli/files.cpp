#include "cli/files.h"

#include <fmt/format.h>

#include <array>

#include "platform/real/file_system.h"

namespace neap::cli {

std::ifstream open_input_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  file.peek();  // A directory opens, and fails only when it is read.
  if (!file) {
    throw fmt::system_error(errno, "cannot read {}", path.string());
  }
  file.clear();
  return file;
}

std::string read_file(const std::filesystem::path& path, size_t max_byte_count) {
  std::ifstream file = open_input_file(path);
  std::string content;
  for (std::array<char, 65536> block; file.read(block.data(), block.size()).gcount() > 0;) {
    content.append(block.data(), file.gcount());
    if (content.size() > max_byte_count) {
      throw fmt::system_error(EFBIG, "{} exceeds the limit of {} bytes", path.string(), max_byte_count);
    }
  }
  if (file.bad()) {
    throw fmt::system_error(errno, "cannot read {}", path.string());
  }
  return content;
}

void replace_file(const std::filesystem::path& path, std::string_view content) {
  const std::string temporary_path = path.string() + ".tmp";
  const FileDescriptor file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  if (!file.is_open() || write(file.get_number(), content.data(), content.size()) != std::ssize(content) ||
      fsync(file.get_number()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0 ||
      !sync_directory_entry(path)) {
    throw fmt::system_error(errno, "cannot write {}", path.string());
  }
}

}  // namespace neap::cli
