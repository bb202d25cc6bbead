#include "tool/binary_file.h"

#include <cerrno>
#include <cstring>

#include "tool/error.h"

namespace flood {

BinaryFile::BinaryFile(const std::string& path) : file_(VSIFOpenL(path.c_str(), "rb"), VSIFCloseL) {
  if (file_ == nullptr || VSIFSeekL(file_.get(), 0, SEEK_END) != 0) {
    throw_error("{}", std::strerror(errno));
  }
  size_ = VSIFTellL(file_.get());
}

void BinaryFile::check_range(uint64_t offset, uint64_t byte_count) const {
  if (offset > size_ || byte_count > size_ - offset) {
    throw_error("the file is truncated: it has {} bytes, but its headers require at least {}", size_,
                offset + byte_count);
  }
}

std::string BinaryFile::read_bytes(uint64_t offset, uint64_t byte_count) const {
  check_range(offset, byte_count);
  std::string bytes(byte_count, '\0');
  if (VSIFSeekL(file_.get(), offset, SEEK_SET) != 0 ||
      VSIFReadL(bytes.data(), 1, byte_count, file_.get()) != byte_count) {
    throw_error("cannot read {} bytes at offset {}", byte_count, offset);
  }
  return bytes;
}

uint64_t BinaryFile::read_big_endian(uint64_t offset, uint64_t byte_count) const {
  uint64_t value = 0;
  for (const char byte : read_bytes(offset, byte_count)) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

}  // namespace flood
