#include "base/temporary_file.h"

namespace neap {

uint64_t TemporaryFile::append_bytes(std::string_view bytes) {
  const std::filesystem::path directory = std::filesystem::temp_directory_path();
  const std::string subject = "a temporary file in " + directory.string();
  if (!file_.is_open()) {
    file_ = FileDescriptor(directory, O_TMPFILE | O_RDWR);
    check_system_call(file_.get_number(), subject.c_str());
  }
  const uint64_t offset = std::exchange(byte_count_, byte_count_ + bytes.size());
  while (!bytes.empty()) {
    bytes.remove_prefix(check_system_call(::write(file_.get_number(), bytes.data(), bytes.size()), subject.c_str()));
  }
  return offset;
}

std::string TemporaryFile::read_bytes(uint64_t offset, size_t byte_count) const {
  std::string bytes(byte_count, '\0');
  bytes.resize(check_system_call(::pread(file_.get_number(), bytes.data(), byte_count, static_cast<off_t>(offset)),
                                 "reading a temporary file"));
  return bytes;
}

}  // namespace neap
