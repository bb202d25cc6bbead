// Stops a blocking call of a Client from another thread.
//
//   std::jthread thread([&](std::stop_token token) {
//     const neap::StopScope scope(token);
//     try {
//       client.wait_for_program(program);
//     } catch (const neap::CallStopped&) {
//     }
//   });
#pragma once

#include <stop_token>

#include "neap/client.h"

namespace neap {
inline namespace client_v1 {

/// A stopped write may still take effect, as after ClientError::Code::kOutcomeUnknown. A stopped submission is
/// cancelled if a site answers within 2 s.
class NEAP_CLIENT_API CallStopped : public std::exception {
 public:
  const char* what() const noexcept override { return "the call was stopped"; }
};

/// Within 50 ms of a stop request, the Client call that waits on this object's thread throws CallStopped. That happens
/// once for each scope, so that the call can release what it has uploaded.
class NEAP_CLIENT_API StopScope {
 public:
  explicit StopScope(std::stop_token token);
  StopScope(const StopScope&) = delete;
  StopScope& operator=(const StopScope&) = delete;
  ~StopScope();

  /// Throws CallStopped if the innermost scope of this thread has a stop request that has not been thrown yet.
  static void throw_if_stopped();

 private:
  std::stop_token outer_token_;
};

}  // namespace client_v1
}  // namespace neap
