#include "membership/site_record.h"

#include "base/codec.h"

namespace neap {
namespace {

constexpr std::string_view kRecordKey = "membership/site";
constexpr std::string_view kReceiptKey = "membership/view_receipt";
constexpr std::string_view kProvenanceKey = "membership/provenance";

template <class Record>
std::optional<Record> read_record(Storage& storage, std::string_view key) {
  std::optional<Record> record;
  storage.scan_prefix(key, [&](std::string_view /*key*/, const Message& value) { record = decode<Record>(value); });
  return record;
}

}  // namespace

std::optional<SiteRecord> read_site_record(Storage& storage) { return read_record<SiteRecord>(storage, kRecordKey); }

void write_site_record(Storage& storage, SiteId site, const RaftState& raft, const View& view,
                       const ViewReceipt& receipt, const DiskProvenance& provenance, Callback on_synced) {
  Encoder encoder;
  encoder(site, raft, view);  // The fields of a SiteRecord, without a copy of the view.
  storage.write_batch({{.key = std::string(kRecordKey), .value = encoder.take_message()},
                       {.key = std::string(kReceiptKey), .value = encode(receipt)},
                       {.key = std::string(kProvenanceKey), .value = encode(provenance)}},
                      std::move(on_synced));
}

ViewReceipt read_view_receipt(Storage& storage) {
  return read_record<ViewReceipt>(storage, kReceiptKey).value_or(ViewReceipt{});
}

DiskProvenance read_disk_provenance(Storage& storage) {
  return read_record<DiskProvenance>(storage, kProvenanceKey).value_or(DiskProvenance{});
}

}  // namespace neap
