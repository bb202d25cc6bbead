#include "platform/real/disk_space.h"

#include <fcntl.h>

#include "base/system_call.h"

namespace neap {

bool is_disk_full(const std::filesystem::path& directory, uint64_t required_bytes) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  if (!error && space.available < std::min<uint64_t>(required_bytes, space.capacity / 4)) {
    return true;
  }
  // The free space shows neither a quota nor a lack of inodes.
  constexpr off_t kProbeBytes = 1 << 20;
  const FileDescriptor probe(directory, O_TMPFILE | O_WRONLY);
  return (!probe.is_open() || ::fallocate(probe.get_number(), 0, 0, kProbeBytes) != 0) &&
         (errno == EDQUOT || errno == ENOSPC);
}

}  // namespace neap
