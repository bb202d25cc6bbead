#pragma once

#include <cstdint>
#include <list>
#include <string>

#include "base/system_call.h"

namespace neap::cli {

/// Keeps TCP ports from other PortReservations, in any process, until it is destroyed. A site may listen on them.
class PortReservations {
 public:
  /// Returns a free port below Linux's default ephemeral range, so that no outgoing connection takes it while its site
  /// is stopped.
  uint16_t reserve_free_port();
  /// Reserves "ipv4:port" for a site that is about to start. Throws if another process listens on it or has reserved
  /// it, since that process would answer in the site's place.
  void reserve_site_address(const std::string& address);

 private:
  int open_socket(int family);
  bool try_reserve_port(uint16_t port);

  std::list<FileDescriptor> sockets_;
};

}  // namespace neap::cli
