#pragma once

#include <set>

#include "client/request_channel.h"

namespace neap {

/// A body with its checksums and its digest. The checksums come first, so a later fault cannot separate the two.
struct HashedBody {
  explicit HashedBody(Buffer value);

  Buffer bytes;
  Sha256Digest digest{};
};

/// Pins bodies in the catalog for one holder (catalog/pinned_bodies.h), and uploads only those that it lacks.
class BodyUploader {
 public:
  BodyUploader(RequestChannel& channel, const Uid& holder, catalog::BodyHolderKind holder_kind)
      : channel_(channel), holder_(holder), holder_kind_(holder_kind), uploads_(channel) {}

  /// `body` is not empty. It may wait for earlier bodies, so that the memory is bounded.
  void add_body(const HashedBody& body, const std::optional<ItemId>& archived_input);
  /// As add_body(), but calls `produce_body` only if the cluster lacks the body.
  void add_known_body(const Sha256Digest& digest, uint32_t byte_count, std::function<Buffer()> produce_body,
                      const std::optional<ItemId>& archived_input);
  /// Waits until all pins are saved.
  void finish_uploads();
  /// Pins bodies of which the client has no copy. Returns the least BodyPinned::recovery_count, or nothing if a body is
  /// missing.
  std::optional<uint64_t> pin_stored_bodies(const std::set<Sha256Digest>& digests);

 private:
  struct Query {
    catalog::PinBody request;
    std::function<Buffer()> produce_body;
    ReplyFuture reply;
  };

  /// Waits for the oldest query, and starts the upload if its body is missing.
  void finish_query();

  RequestChannel& channel_;
  Uid holder_;
  catalog::BodyHolderKind holder_kind_;
  std::deque<Query> queries_;
  size_t queried_bytes_ = 0;
  UploadPipeline uploads_;
};

}  // namespace neap
