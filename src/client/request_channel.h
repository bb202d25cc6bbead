#pragma once

#include <deque>

#include "client/client_protocol.h"
#include "platform/event_loop.h"

namespace neap {

/// Blocks until a request has ended, and returns its reply. It is called at most once.
using ReplyFuture = absl::AnyInvocable<client_protocol::Reply()>;

/// Waits for `future`, and throws ClientError if the reply is an error.
client_protocol::Reply await_success(ReplyFuture future);

template <class Result>
Result await_result(ReplyFuture future) {
  return std::get<Result>(std::get<catalog::Reply>(await_success(std::move(future))));
}

/// Blocking access to a ClientSession, on which the operations of several requests are written. In the library, waiting
/// blocks the calling thread; in a simulation, it runs the simulator.
class RequestChannel {
 public:
  /// The timeout of a request that only releases storage after a failure, which should be reported without much delay.
  static constexpr Duration kCleanupTimeout = std::chrono::seconds(2);

  virtual ~RequestChannel() = default;

  /// The request proceeds even if the future is dropped.
  virtual ReplyFuture start_timed_request(client_protocol::Request request, Duration timeout) = 0;
  virtual Duration get_default_timeout() const = 0;
  virtual TimePoint get_time() const = 0;
  /// Returns whether any site has ever answered.
  virtual bool has_reached_site() const = 0;

  ReplyFuture start_request(client_protocol::Request request) {
    return start_timed_request(std::move(request), get_default_timeout());
  }

  template <class Result>
  Result run_request(catalog::Request request) {
    return await_result<Result>(start_request(std::move(request)));
  }

  ClusterStatus get_status() {
    return std::get<ClusterStatus>(await_success(start_request(client_protocol::GetStatus{})));
  }
};

/// Overlaps, in bounded memory, the uploads that prepare a final write. They have no visible effect without that write,
/// so an upload whose outcome is unknown throws kUnavailable.
class UploadPipeline {
 public:
  explicit UploadPipeline(RequestChannel& channel) : channel_(channel) {}

  /// First waits for earlier uploads if too many are in flight.
  void start_upload(catalog::Request request, size_t byte_count);
  /// Waits for all but the latest `remaining_count` uploads.
  void finish_uploads(size_t remaining_count = 0);

 private:
  void finish_oldest_upload();

  RequestChannel& channel_;
  std::deque<std::pair<ReplyFuture, size_t>> uploads_;
  size_t in_flight_bytes_ = 0;
};

inline constexpr size_t kPartBytes = size_t{256} << 10;

/// Saves `value` in the catalog shard of `item`, for a write that names the result. `value_id` is random.
/// `value` may be borrowed.
PartedValue upload_parts(RequestChannel& channel, const ItemId& item, const Buffer& value, const Uid& value_id);

/// Waits for `future`. Returns nothing if the reply is kNotFound, and throws ClientError for any other error.
template <class Result>
std::optional<Result> await_optional_result(ReplyFuture future) {
  try {
    return await_result<Result>(std::move(future));
  } catch (const ClientError& error) {
    if (error.get_code() != ClientError::Code::kNotFound) {
      throw;
    }
    return std::nullopt;
  }
}

/// Throws kInvalid unless `name` has 1 to abi::kMaxNameBytes bytes. `role` says what it is, such as "item name".
void check_name_length(std::string_view role, std::string_view name);

}  // namespace neap
