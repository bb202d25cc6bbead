#include "client/request_channel.h"

#include <fmt/format.h>

namespace neap {
namespace {

constexpr size_t kMaxUploadCount = 64;
constexpr size_t kMaxUploadBytes = size_t{64} << 20;
constexpr size_t kInitialPartCount = 6;

}  // namespace

client_protocol::Reply await_success(ReplyFuture future) {
  client_protocol::Reply reply = future();
  if (const auto* error = std::get_if<client_protocol::Error>(&reply)) {
    const bool is_unknown = error->code == ClientError::Code::kOutcomeUnknown;
    throw ClientError(error->code, (is_unknown ? "the outcome is unknown: " : "") + error->message);
  }
  return reply;
}

void UploadPipeline::start_upload(catalog::Request request, size_t byte_count) {
  while (!uploads_.empty() && (uploads_.size() == kMaxUploadCount || in_flight_bytes_ + byte_count > kMaxUploadBytes)) {
    finish_oldest_upload();
  }
  uploads_.emplace_back(channel_.start_request(std::move(request)), byte_count);
  in_flight_bytes_ += byte_count;
}

void UploadPipeline::finish_uploads(size_t remaining_count) {
  while (uploads_.size() > remaining_count) {
    finish_oldest_upload();
  }
}

void UploadPipeline::finish_oldest_upload() {
  auto [future, byte_count] = std::move(uploads_.front());
  uploads_.pop_front();
  in_flight_bytes_ -= byte_count;
  const client_protocol::Reply reply = future();
  if (const auto* error = std::get_if<client_protocol::Error>(&reply)) {
    const bool is_unknown = error->code == ClientError::Code::kOutcomeUnknown;
    throw ClientError(is_unknown ? ClientError::Code::kUnavailable : error->code, error->message);
  }
}

PartedValue upload_parts(RequestChannel& channel, const ItemId& item, const Buffer& value, const Uid& value_id) {
  const PartedValue parted_value{value_id, value.size()};
  UploadPipeline pipeline(channel);
  for (size_t offset = 0; offset < value.size(); offset += kPartBytes) {
    // The window starts small, since the first parts may take the slower route through the gateway.
    pipeline.finish_uploads(kInitialPartCount + offset / kPartBytes / 4);
    const Buffer data = value.get_slice(offset, std::min(kPartBytes, value.size() - offset)).clone_storage();
    pipeline.start_upload(catalog::PutPart{item.directory_shard, {parted_value, offset, data}}, data.size());
  }
  pipeline.finish_uploads();
  return parted_value;
}

void check_name_length(std::string_view role, std::string_view name) {
  if (name.empty() || name.size() > abi::kMaxNameBytes) {
    throw ClientError(ClientError::Code::kInvalid,
                      fmt::format("{} has {} bytes, expected 1 to {}", role, name.size(), abi::kMaxNameBytes));
  }
}

}  // namespace neap
