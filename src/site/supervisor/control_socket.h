// A Unix datagram socket through which any local user can pause and resume a site. A request is the datagram "pause"
// or "resume", and its reply is a sentence for that user.
#pragma once

#include <functional>
#include <string>

#include "base/system_call.h"

namespace neap {

class ControlSocket {
 public:
  /// Replaces a socket that no process serves. Throws if `path` is any other file, or cannot be created.
  explicit ControlSocket(const std::filesystem::path& path);
  ~ControlSocket() { ::unlink(path_.c_str()); }

  int get_descriptor() const { return socket_.get_number(); }
  /// Answers one request if there is one. It never blocks.
  void serve_request(const std::function<std::string(std::string_view request)>& handle_request) const;

 private:
  std::filesystem::path path_;
  FileDescriptor socket_;
};

/// Returns the reply of the site at `path`. Throws if there is none.
std::string send_control_request(const std::filesystem::path& path, std::string_view request);

}  // namespace neap
