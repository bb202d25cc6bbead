#include "client/body_uploader.h"

#include "memory/input_reference.h"

namespace neap {
namespace {

/// Asking for a smaller body costs more than sending it.
constexpr size_t kMinQueriedBodyBytes = 4096;
/// Smaller bodies overlap each other well enough.
constexpr size_t kMinPartedBodyBytes = size_t{8} << 20;
/// The queries run this far ahead of the uploads, so that their round trips leave the link busy.
constexpr size_t kMaxQueriedBytes = size_t{64} << 20;
constexpr size_t kMaxQueryCount = 256;

/// Returns nothing if the body or one of its parts is missing. A pin has no visible effect, as in UploadPipeline.
std::optional<catalog::BodyPinned> await_pin(ReplyFuture reply) {
  try {
    return await_optional_result<catalog::BodyPinned>(std::move(reply));
  } catch (const ClientError& error) {
    if (error.get_code() != ClientError::Code::kOutcomeUnknown) {
      throw;
    }
    throw ClientError(ClientError::Code::kUnavailable, error.what());
  }
}

}  // namespace

HashedBody::HashedBody(Buffer value) : bytes(std::move(value)) {
  bytes.add_checksums();
  digest = compute_sha256(bytes.as_span());
}

void BodyUploader::add_body(const HashedBody& body, const std::optional<ItemId>& archived_input) {
  const auto byte_count = static_cast<uint32_t>(body.bytes.size());
  if (byte_count < kMinQueriedBodyBytes) {
    return uploads_.start_upload(
        catalog::PinBody{body.digest, holder_, holder_kind_, archived_input, byte_count, body.bytes}, byte_count);
  }
  add_known_body(
      body.digest, byte_count, [bytes = body.bytes] { return bytes; }, archived_input);
}

void BodyUploader::add_known_body(const Sha256Digest& digest, uint32_t byte_count, std::function<Buffer()> produce_body,
                                  const std::optional<ItemId>& archived_input) {
  const catalog::PinBody request{digest, holder_, holder_kind_, archived_input, byte_count};
  queries_.push_back({request, std::move(produce_body), channel_.start_request(request)});
  queried_bytes_ += byte_count;
  while (queries_.size() > kMaxQueryCount || queried_bytes_ > kMaxQueriedBytes) {
    finish_query();
  }
}

void BodyUploader::finish_query() {
  auto [request, produce_body, reply] = std::move(queries_.front());
  queries_.pop_front();
  queried_bytes_ -= request.uploadable_byte_count;
  if (await_pin(std::move(reply))) {
    return;
  }
  const Buffer body = produce_body();
  if (body.size() >= kMinPartedBodyBytes) {
    const Uid value_id = derive_uid(holder_, make_body_version(request.digest).low);
    request.parted_value = upload_parts(channel_, make_body_item_id(request.digest), body, value_id);
    if (await_pin(channel_.start_request(request))) {
      return;
    }
    request.parted_value.reset();  // The parts have expired.
  }
  request.value = body;
  uploads_.start_upload(request, body.size());
}

void BodyUploader::finish_uploads() {
  while (!queries_.empty()) {
    finish_query();
  }
  uploads_.finish_uploads();
}

std::optional<uint64_t> BodyUploader::pin_stored_bodies(const std::set<Sha256Digest>& digests) {
  uint64_t recovery_count = UINT64_MAX;
  std::deque<ReplyFuture> replies;
  for (auto next = digests.begin(); next != digests.end() || !replies.empty(); replies.pop_front()) {
    for (; next != digests.end() && replies.size() < kMaxQueryCount; ++next) {
      replies.push_back(channel_.start_request(catalog::PinBody{*next, holder_, holder_kind_}));
    }
    const std::optional<catalog::BodyPinned> pinned = await_pin(std::move(replies.front()));
    if (!pinned) {
      return std::nullopt;
    }
    recovery_count = std::min(recovery_count, pinned->recovery_count);
  }
  return recovery_count;
}

}  // namespace neap
