// The C interface that neap/_native.py loads with ctypes. It is private to the package, which ships both sides.
//
// A call runs on a thread of its own, while the Python thread waits for it in short intervals, and so handles signals:
//
//   neap_create_call -> neap_start_call -> neap_wait_for_call, repeatedly -> neap_get_results -> neap_destroy_call
//
// neap_destroy_call stops the thread and joins it. So the arguments, which are not copied, are never read after it.
#include <neap/stop_scope.h>

#include <future>
#include <shared_mutex>

#include "methods.h"

namespace neap::python {

struct Bytes {
  const char* data = nullptr;
  size_t size = 0;
};

/// Owns a Client from the call that creates it until neap_close_connection().
class Connection {
 public:
  /// Throws CallStopped once the connection is closed.
  Results run_call(std::string_view method, ArgumentReader arguments, std::stop_source& call_stop) {
    const std::shared_lock lock(mutex_);
    const std::stop_callback forward_stop(close_.get_token(), [&call_stop] { call_stop.request_stop(); });
    const StopScope scope(call_stop.get_token());
    StopScope::throw_if_stopped();
    if (client_) {
      return run_method(*client_, method, arguments);
    }
    client_ = create_client(method, arguments);
    return {};
  }

  void close_client() {
    close_.request_stop();
    const std::unique_lock lock(mutex_);
    client_.reset();
  }

 private:
  std::stop_source close_;
  std::shared_mutex mutex_;  ///< Calls share it. The first call, which sets `client_`, has no concurrent call.
  std::optional<Client> client_;
};

struct Call {
  std::stop_source stop;
  Results results;
  std::vector<Bytes> result_views;
  /// The name of the failure, or null. `results` is then its message.
  const char* error_name = nullptr;
  std::future<void> completion;  ///< It is last, since its destructor joins the thread.
};

namespace {

const char* get_error_name(ClientError::Code code) {
  switch (code) {
    using enum ClientError::Code;
    case kNotFound:
      return "not_found";
    case kOutcomeUnknown:
      return "outcome_unknown";
    case kInvalid:
      return "invalid";
    case kUnavailable:
      return "unavailable";
    case kRejected:
      return "rejected";
    case kLost:
      return "lost";
  }
  return "internal";
}

template <class Function>
void capture_error(Call& call, const Function& function) {
  const auto set_error = [&call](const char* name, const std::exception& error) {
    call.error_name = name;
    call.results = {error.what()};
  };
  try {
    function();
  } catch (const ClientError& error) {
    set_error(get_error_name(error.get_code()), error);
  } catch (const CallStopped& error) {
    set_error("closed", error);
  } catch (const std::bad_alloc& error) {
    set_error("memory", error);
  } catch (const std::exception& error) {
    set_error("internal", error);
  }
}

}  // namespace

extern "C" {

const char* neap_get_version() { return NEAP_VERSION; }

Connection* neap_create_connection() { return new Connection; }
/// Stops the running calls, and waits for them. Later calls fail.
void neap_close_connection(Connection* connection) { connection->close_client(); }
/// No call of `connection` exists.
void neap_destroy_connection(Connection* connection) { delete connection; }

Call* neap_create_call() { return new Call; }

void neap_start_call(Call* call, Connection* connection, const char* method, const Bytes* arguments, size_t count) {
  capture_error(*call, [&] {
    std::vector<std::string_view> views;
    for (const Bytes& argument : std::span(arguments, count)) {
      views.emplace_back(argument.data, argument.size);
    }
    call->completion =
        std::async(std::launch::async, [call, connection, name = std::string(method), views = std::move(views)] {
          capture_error(*call, [&] { call->results = connection->run_call(name, ArgumentReader(views), call->stop); });
        });
  });
}

/// Returns whether the call has ended.
bool neap_wait_for_call(Call* call, uint32_t timeout_ms) {
  return !call->completion.valid() ||
         call->completion.wait_for(std::chrono::milliseconds(timeout_ms)) == std::future_status::ready;
}

const char* neap_get_error_name(const Call* call) { return call->error_name; }

const Bytes* neap_get_results(Call* call, size_t* count) {
  for (const std::string& result : call->results) {
    call->result_views.push_back({result.data(), result.size()});
  }
  *count = call->results.size();
  return call->result_views.data();
}

/// Takes the result `index` from `call`, so that it lives until neap_free_result(). Sets `view` to its bytes.
std::string* neap_take_result(Call* call, size_t index, Bytes* view) {
  auto* result = new std::string(std::move(call->results[index]));
  *view = {result->data(), result->size()};
  return result;
}
void neap_free_result(std::string* result) { delete result; }

void neap_destroy_call(Call* call) {
  call->stop.request_stop();
  delete call;
}

}  // extern "C"

}  // namespace neap::python
