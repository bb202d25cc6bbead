#pragma once

#include <stdexcept>

#include "platform/network.h"

namespace neap {

/// Ends a connection. Its message becomes the detail given to the disconnect handlers.
class ConnectionError : public std::runtime_error {
 public:
  ConnectionError(DisconnectReason reason, const std::string& detail) : runtime_error(detail), reason_(reason) {}

  DisconnectReason get_reason() const { return reason_; }

 private:
  DisconnectReason reason_;
};

}  // namespace neap
