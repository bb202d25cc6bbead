#pragma once

#include <asio/ip/address.hpp>

#include "platform/real/real_event_loop.h"

namespace neap {

/// Looks up each host name on a thread of its own, so that a slow lookup delays neither another nor the destructor.
/// Asio's asynchronous resolver has one thread for all. Concurrent requests for one name share a lookup.
class NameResolver {
 public:
  struct Result {
    std::error_code error;
    std::vector<asio::ip::address> addresses;
  };
  using ResultHandler = std::function<void(const Result& result)>;

  explicit NameResolver(RealEventLoop& loop);
  NameResolver(const NameResolver&) = delete;
  NameResolver& operator=(const NameResolver&) = delete;
  ~NameResolver();

  /// Calls `on_result` on the loop, never inside this call, unless the resolver is destroyed first.
  void resolve_host(const std::string& host, ResultHandler on_result);

 private:
  struct State;
  std::shared_ptr<State> state_;  ///< Shared with the threads, which can outlive the resolver and its loop.
};

}  // namespace neap
