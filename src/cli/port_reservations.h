#pragma once

#include <cstdint>
#include <list>

#include "base/system_call.h"

namespace neap::cli {

/// Keeps TCP ports from other PortReservations, in any process, until it is destroyed. A site may listen on them.
class PortReservations {
 public:
  /// Returns a free port below Linux's default ephemeral range, so that no outgoing connection takes it while its site
  /// is stopped.
  uint16_t reserve_free_port();

 private:
  bool try_reserve_port(uint16_t port);

  std::list<FileDescriptor> sockets_;
};

}  // namespace neap::cli
