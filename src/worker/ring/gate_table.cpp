#include "worker/ring/gate_table.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <ctime>

namespace neap {

void GateTable::open_gate(GateIndex index) {
  gates_[index] = 0;
  ::syscall(SYS_futex, &gates_[index], FUTEX_WAKE, INT_MAX);
}

void GateTable::wait_for_gate(const std::atomic<GateIndex>& index) {
  // In case a stray write closes the gate again just after the site has opened it.
  static constexpr timespec kTimeout{.tv_sec = 1};
  for (GateIndex gate = index; gate != kNoGate && gates_[gate] == kClosed; gate = index) {
    ::syscall(SYS_futex, &gates_[gate], FUTEX_WAIT, kClosed, &kTimeout);
  }
}

}  // namespace neap
