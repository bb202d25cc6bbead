// Random access to the bytes of a file, through GDAL's file layer, which also opens archives.
#pragma once

#include <cpl_vsi.h>

#include <cstdint>
#include <memory>
#include <string>

namespace flood {

class BinaryFile {
 public:
  explicit BinaryFile(const std::string& path);

  [[nodiscard]] uint64_t get_size() const { return size_; }

  /// Throws an error that calls the file truncated if it ends before `offset + byte_count`.
  void check_range(uint64_t offset, uint64_t byte_count) const;
  /// These call check_range.
  [[nodiscard]] std::string read_bytes(uint64_t offset, uint64_t byte_count) const;
  [[nodiscard]] uint64_t read_big_endian(uint64_t offset, uint64_t byte_count) const;

 private:
  std::unique_ptr<VSILFILE, int (*)(VSILFILE*)> file_;
  uint64_t size_ = 0;
};

}  // namespace flood
