#include "memory/input_reference.h"

#include <cstring>

#include "membership/view.h"
#include "store/digest_calculator.h"
#include "task/body_names.h"

namespace neap {
namespace {

/// Part of the disk format.
struct EncodedReference {
  Uid tag;
  Sha256Digest digest{};
  uint64_t recovery_count = 0;
  uint32_t byte_count = 0;
  uint32_t is_archived = 0;
};
static_assert(std::has_unique_object_representations_v<EncodedReference>);

Uid make_tag(const ItemId& input) { return derive_uid(derive_uid({input.high, input.low}, input.index), 1); }

}  // namespace

Buffer encode_input_reference(const ItemId& input, const InputReference& reference) {
  const EncodedReference encoded{make_tag(input), reference.digest, reference.recovery_count, reference.byte_count,
                                 reference.is_archived ? 1U : 0U};
  return Buffer::copy_from(std::as_bytes(std::span(&encoded, 1)));
}

std::optional<InputReference> parse_input_reference(const ItemId& item, const Buffer& value) {
  EncodedReference encoded;
  if (item.kind != ItemKind::kInput || value.size() != sizeof encoded) {
    return std::nullopt;
  }
  std::memcpy(static_cast<void*>(&encoded), value.data(), sizeof encoded);
  if (encoded.tag != make_tag(item) || encoded.byte_count > abi::kMaxItemBytes || !value.is_intact()) {
    return std::nullopt;
  }
  return InputReference{encoded.digest, encoded.byte_count, encoded.is_archived != 0, encoded.recovery_count};
}

uint64_t count_lossy_recoveries(const RecoveryHistory& history) {
  return history.reset_view_number + history.earlier_history_ids.size();
}

std::string make_body_name(const Sha256Digest& digest) { return std::string(kBodyNamePrefix) + format_digest(digest); }

Uid make_body_version(const Sha256Digest& digest) {
  Uid version;
  std::memcpy(static_cast<void*>(&version), digest.data(), sizeof version);
  return version;
}

}  // namespace neap
