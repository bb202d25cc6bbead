#pragma once

#include "base/system_call.h"

namespace neap {

/// Keeps byte strings out of memory, in a file with no name in $TMPDIR. Failures throw std::system_error.
class TemporaryFile {
 public:
  /// Returns the offset of `bytes`. The first call creates the file.
  uint64_t append_bytes(std::string_view bytes);
  std::string read_bytes(uint64_t offset, size_t byte_count) const;

 private:
  FileDescriptor file_;
  uint64_t byte_count_ = 0;
};

}  // namespace neap
