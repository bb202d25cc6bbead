#include "monitor/bounded_http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <poll.h>

#include "base/system_call.h"

namespace neap {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kThreadCount = 16;
constexpr size_t kMaxRequestBytes = 8192;
constexpr auto kRequestTimeout = std::chrono::seconds(3);
constexpr auto kConnectionTimeout = std::chrono::seconds(20);

/// Blocks the accepting thread while all threads are busy, so further connections wait in the kernel's backlog.
class BlockingThreadPool final : public httplib::ThreadPool {
 public:
  BlockingThreadPool() : ThreadPool(kThreadCount) {}

  void enqueue(std::function<void()> task) override {
    task_count_.wait(kThreadCount);
    ++task_count_;
    ThreadPool::enqueue([this, task = std::move(task)] {
      task();
      --task_count_;
      task_count_.notify_all();
    });
  }

 private:
  std::atomic<uint32_t> task_count_ = 0;
};

class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(int descriptor) : socket_(descriptor) {}

  bool is_readable() const override {
    return received_text_.size() < kMaxRequestBytes && wait_for_event(POLLIN, kRequestTimeout);
  }
  bool is_writable() const override { return wait_for_event(POLLOUT, kConnectionTimeout); }

  ssize_t read(char* data, size_t size) override {
    size = std::min(size, kMaxRequestBytes - received_text_.size());
    const ssize_t count = is_readable() ? ::recv(socket(), data, size, MSG_DONTWAIT) : -1;
    received_text_.append(data, std::max<ssize_t>(count, 0));
    return count;
  }

  ssize_t write(const char* data, size_t size) override {
    return is_writable() ? ::send(socket(), data, size, MSG_DONTWAIT | MSG_NOSIGNAL) : -1;
  }

  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  int socket() const override { return socket_.get_number(); }
  const std::string& get_received_text() const { return received_text_; }

 private:
  bool wait_for_event(short event, Clock::duration timeout) const {
    const int64_t remaining_ms = (start_time_ + timeout - Clock::now()) / std::chrono::milliseconds(1);
    pollfd descriptor{socket(), event};
    return remaining_ms > 0 && ::poll(&descriptor, 1, remaining_ms) > 0;
  }

  FileDescriptor socket_;
  Clock::time_point start_time_ = Clock::now();
  std::string received_text_;
};

/// The library percent-decodes header values, which HTTP does not encode. This restores them from `request_text`.
void restore_header_values(httplib::Request& request, const std::string& request_text) {
  request.headers.clear();
  const std::vector<std::string> lines = absl::StrSplit(request_text, "\r\n");
  for (size_t index = 1; index < lines.size() && !lines[index].empty(); ++index) {
    const std::pair<std::string, std::string> field = absl::StrSplit(lines[index], absl::MaxSplits(':', 1));
    request.headers.emplace(field.first, absl::StripAsciiWhitespace(field.second));
  }
}

}  // namespace

BoundedHttpServer::BoundedHttpServer() {
  new_task_queue = [] { return new BlockingThreadPool(); };
  // The default, SO_REUSEPORT, would let two sites share the port unnoticed.
  set_socket_options([](int socket) {
    const int is_enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  });
  // The library initializes its function-local statics (the set of methods, the Range patterns) on first use. That is
  // thread-safe, but TSan cannot see the guard checks in uninstrumented code, so do it before any thread starts.
  constexpr std::string_view kRequest = "GET / HTTP/1.1\r\nRange: bytes=0-0\r\n\r\n";
  httplib::detail::BufferStream stream;
  stream.write(kRequest.data(), kRequest.size());
  serve_request(stream, stream.get_buffer());
}

bool BoundedHttpServer::process_and_close_socket(int socket) {
  BoundedStream stream(socket);
  return serve_request(stream, stream.get_received_text());
}

bool BoundedHttpServer::serve_request(httplib::Stream& stream, const std::string& received_text) {
  bool is_closed = false;
  return process_request(stream, /*close_connection=*/true, is_closed, [&received_text](httplib::Request& request) {
    request.ranges.clear();
    restore_header_values(request, received_text);
  });
}

}  // namespace neap
