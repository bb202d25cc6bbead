#include "membership/site_record.h"

#include "base/codec.h"

namespace neap {
namespace {

constexpr std::string_view kRecordKey = "membership/site";
constexpr std::string_view kReceiptKey = "membership/view_receipt";

}  // namespace

std::optional<SiteRecord> read_site_record(Storage& storage) {
  std::optional<SiteRecord> record;
  storage.scan_prefix(kRecordKey,
                      [&](std::string_view /*key*/, const Message& value) { record = decode<SiteRecord>(value); });
  return record;
}

void write_site_record(Storage& storage, SiteId site, const RaftState& raft, const View& view,
                       const ViewReceipt& receipt, Callback on_synced) {
  Encoder encoder;
  encoder(site, raft, view);  // The fields of a SiteRecord, without a copy of the view.
  storage.write_batch({{.key = std::string(kRecordKey), .value = encoder.take_message()},
                       {.key = std::string(kReceiptKey), .value = encode(receipt)}},
                      std::move(on_synced));
}

ViewReceipt read_view_receipt(Storage& storage) {
  ViewReceipt receipt;
  storage.scan_prefix(kReceiptKey,
                      [&](std::string_view /*key*/, const Message& value) { receipt = decode<ViewReceipt>(value); });
  return receipt;
}

}  // namespace neap
