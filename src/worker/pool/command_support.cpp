#include "worker/pool/command_support.h"

#include <fmt/core.h>
#include <linux/landlock.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include "base/system_call.h"

namespace neap {

std::string find_command_obstacle(const std::filesystem::path& directory) {
  constexpr int kLandlockVersion = 2;
  const long version = ::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
  if (version < kLandlockVersion) {
    return fmt::format("commands need Landlock ABI {} (Linux 5.19), and this kernel has {}", kLandlockVersion,
                       version < 0 ? "none enabled" : std::to_string(version));
  }
  // A command would fail to start there, and that would pass for its result.
  struct statvfs file_system {};
  check_system_call(::statvfs(directory.c_str(), &file_system), "statvfs");
  return (file_system.f_flag & ST_NOEXEC) == 0
             ? ""
             : fmt::format("{} is on a file system that is mounted noexec", directory.string());
}

}  // namespace neap
