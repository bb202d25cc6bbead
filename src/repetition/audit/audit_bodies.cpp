#include "repetition/audit/audit_bodies.h"

#include "memory/record_key.h"

namespace neap {
namespace {

constexpr Duration kOutputLifetime = std::chrono::seconds(2);

}  // namespace

std::optional<Buffer> AuditBodies::find_body(BodyId id, const repetition::AuditTerms& terms) const {
  if (const auto output = outputs_.find(id); output != outputs_.end()) {
    return output->second.body;
  }
  const std::optional<Message> record = read_replica_(terms.shard, make_record_key(terms.body_key_prefix, id));
  return record && is_decodable(*record) ? std::optional(decode<Buffer>(*record)) : std::nullopt;
}

bool AuditBodies::resolve_references(Message& inputs, const repetition::AuditTerms& terms) {
  bool is_complete = true;
  std::vector<BodyId> resolved_ids;
  for (Buffer& input : inputs.attachments) {
    const std::optional<BodyId> id = parse_body_reference(input);
    if (const std::optional<Buffer> body = id ? find_body(*id, terms) : std::nullopt) {
      input = *body;
      resolved_ids.push_back(*id);
    } else if (id) {
      is_complete = false;
    }
  }
  for (const BodyId id : resolved_ids) {
    outputs_.erase(id);
  }
  return is_complete;
}

void AuditBodies::add_outputs(BodyId first_id, TaskResult& result) {
  for (BodyId id = first_id; const Buffer* output : list_output_bodies(result)) {
    outputs_[id++] = {*output, loop_.get_time() + kOutputLifetime};
  }
  expire_outputs();
}

void AuditBodies::expire_outputs() {
  std::erase_if(outputs_, [this](const auto& entry) { return entry.second.expiry_time <= loop_.get_time(); });
  if (!outputs_.empty()) {
    expiry_timer_.start(kOutputLifetime / 4, [this] { expire_outputs(); });
  }
}

size_t AuditBodies::count_output_bytes() const {
  size_t byte_count = 0;
  for (const auto& [id, output] : outputs_) {
    byte_count += output.body.size();
  }
  return byte_count;
}

}  // namespace neap
