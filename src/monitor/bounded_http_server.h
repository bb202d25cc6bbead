#pragma once

#include <httplib.h>

namespace neap {

/// An httplib::Server that answers one request for each connection, and limits a request's size, a connection's
/// duration and the number of connections. The library limits none of these, so a peer without the token could
/// otherwise exhaust the site's memory or descriptors, or delay its exit.
class BoundedHttpServer final : public httplib::Server {
 public:
  BoundedHttpServer();

 private:
  bool process_and_close_socket(int socket) override;
  /// `received_text` holds what has been read from `stream` so far.
  bool serve_request(httplib::Stream& stream, const std::string& received_text);
};

}  // namespace neap
