#include "base/shared_arena.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstring>

namespace neap {
namespace {

/// Makes fallocate() fail in this process, as on a file system without that operation.
void disable_fallocate() {
  std::array<sock_filter, 4> instructions{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
  check_system_call(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), "prctl");
}

TEST(SharedArenaDeathTest, SpillsToAFileSystemWithoutFallocate) {
  const auto fill_buffer = [] {
    constexpr size_t kBufferBytes = size_t{1} << 20U;
    std::string path = testing::TempDir() + "neap_spill_XXXXXX";
    FileDescriptor file(::mkstemp(path.data()), "mkstemp");
    std::filesystem::remove(path);
    disable_fallocate();
    SharedArena arena(std::move(file), 2 * kBufferBytes, SharedArena::Backing::kDisk);
    if (std::optional<Buffer> buffer = arena.allocate_buffer(kBufferBytes)) {
      std::memset(buffer->get_mutable_data(), 1, kBufferBytes);  // A page beyond the end of the file raises SIGBUS.
      std::_Exit(0);
    }
  };
  EXPECT_EXIT(fill_buffer(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace neap
