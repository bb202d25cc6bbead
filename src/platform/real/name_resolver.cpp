#include "platform/real/name_resolver.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include <map>
#include <mutex>
#include <thread>

namespace neap {
namespace {

/// At this count of running lookups, a further one fails at once.
constexpr size_t kMaxLookupCount = 1024;

NameResolver::Result look_up_host(const std::string& host) try {
  NameResolver::Result result;
  asio::io_context context;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host, "")) {
    result.addresses.push_back(entry.endpoint().address());
  }
  return result;
} catch (const std::system_error& error) {
  return {.error = error.code()};
}

}  // namespace

struct NameResolver::State : std::enable_shared_from_this<State> {
  void post_result(const std::string& host, Result result) {
    const std::lock_guard lock(mutex);
    if (loop != nullptr) {
      loop->post_callback([self = shared_from_this(), host, result = std::move(result)] {
        if (const auto entry = self->handlers.extract(host)) {
          for (const ResultHandler& handler : entry.mapped()) {
            handler(result);
          }
        }
      });
    }
  }

  std::mutex mutex;
  RealEventLoop* loop = nullptr;  ///< Guarded by `mutex`, and null once the resolver is destroyed.
  std::map<std::string, std::vector<ResultHandler>> handlers;  ///< By host. Only the loop's thread uses it.
};

NameResolver::NameResolver(RealEventLoop& loop) : state_(std::make_shared<State>()) { state_->loop = &loop; }

NameResolver::~NameResolver() {
  const std::lock_guard lock(state_->mutex);
  state_->loop = nullptr;
  state_->handlers.clear();
}

void NameResolver::resolve_host(const std::string& host, ResultHandler on_result) {
  std::vector<ResultHandler>& handlers = state_->handlers[host];
  handlers.push_back(std::move(on_result));
  if (handlers.size() > 1) {
    return;
  }
  try {
    if (state_->handlers.size() > kMaxLookupCount) {
      throw std::system_error(EAGAIN, std::generic_category());
    }
    std::thread([state = state_, host] { state->post_result(host, look_up_host(host)); }).detach();
  } catch (const std::system_error& error) {
    state_->post_result(host, {.error = error.code()});
  }
}

}  // namespace neap
