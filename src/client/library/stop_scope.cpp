#include <neap/stop_scope.h>

#include <utility>

namespace neap {
inline namespace client_v1 {
namespace {

thread_local std::stop_token current_token;

}  // namespace

StopScope::StopScope(std::stop_token token) : outer_token_(std::exchange(current_token, std::move(token))) {}

StopScope::~StopScope() { current_token = std::move(outer_token_); }

void StopScope::throw_if_stopped() {
  if (current_token.stop_requested()) {
    current_token = {};
    throw CallStopped();
  }
}

}  // namespace client_v1
}  // namespace neap
