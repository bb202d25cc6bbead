#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/hash.h"
#include "platform/event_loop.h"

namespace neap {

/// Computes the SHA-256 digests of buffers on the event loop, in order, and in steps that delay no other event.
class DigestCalculator {
 public:
  /// A step hashes at most this much: 0.2 ms with the SHA extensions of x86, and 0.7 ms without.
  static constexpr size_t kStepBytes = size_t{256} << 10U;

  /// `digest` is empty if the buffer does not match its checksums.
  using Handler = absl::AnyInvocable<void(std::optional<Sha256Digest> digest)>;
  /// Cancels the computation when destroyed, which the handler may do.
  using Handle = std::shared_ptr<const void>;

  explicit DigestCalculator(EventLoop& loop) : timer_(loop) {}

  /// `on_end` never runs inside this call.
  [[nodiscard]] Handle compute_digest(Buffer body, Handler on_end);

 private:
  struct Job;

  void run_step();

  std::deque<std::weak_ptr<Job>> jobs_;
  Timer timer_;
};

/// Returns 64 hexadecimal digits, which parse_digest() reads back.
std::string format_digest(const Sha256Digest& digest);
std::optional<Sha256Digest> parse_digest(std::string_view text);

}  // namespace neap
