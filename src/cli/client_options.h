#pragma once

#include <neap/client.h>

namespace neap::cli {

/// The options of every command that connects to a cluster.
struct ClientOptions {
  ConnectOptions connection;
  /// Whether --timeout was given. Only then does it limit the wait for a program too.
  bool has_explicit_timeout = false;
  bool is_json = false;
};

}  // namespace neap::cli
