#include "catalog/checkpoints/input_archiver.h"

#include "memory/input_reference.h"
#include "memory/record_key.h"
#include "program/shared_items.h"
#include "task/body_names.h"

namespace neap {

void InputArchiver::handle_request(ShardId sender, const InputsRequest& request) {
  const ProgramUid& program = request.attempt.program;
  if (uploads_.contains(program) && uploads_.at(program).request_number >= request.number) {
    return;
  }
  // The id of an input starts with that of its program.
  std::string key_prefix = make_record_key(SharedItems::kKeyPrefix, program);
  std::vector<StoredInput> inputs;
  bool has_inputs = false;  // Even with none to store, the program depends on this shard.
  services_.shard.scan_records(key_prefix, [&](std::string_view key, const Message& /*value*/) {
    const auto id = read_key_part<ItemId>(make_record_key("", program).append(key), 0);
    if (const Item* item = items_.find_item(id);
        key.back() == ItemTable::kState && item != nullptr && item->state.value.exists) {
      has_inputs = true;
      if (!parse_input_reference(id, item->body).value_or(InputReference()).is_archived) {
        inputs.push_back({id, item->body});
      }
    }
  });
  std::vector<Sha256Digest> digests;
  for (auto& [id, digest, body] : bodies_.list_archived_inputs(program)) {
    digests.push_back(digest);
    inputs.push_back({id, std::move(body)});
    has_inputs = true;
    key_prefix = make_record_key(SharedItems::kKeyPrefix, kBodyItemIdHigh);  // A replica has most of the bytes there.
  }
  const Message contents = encode(inputs);
  const auto send_report = [this, sender, request, contents, has_inputs](std::optional<StoredObject> object) {
    if (!object && !contents.is_intact()) {
      services_.shard.report_damage("an input");
    }
    services_.shard.send_message(
        sender, encode_shard_message(InputsReport{request.attempt, request.number, has_inputs, std::move(object)}));
    cancel_upload(ProgramUid(request.attempt.program));
  };
  if (!has_inputs) {
    return send_report(std::nullopt);
  }
  const auto sharing_key =
      digests.empty() ? std::nullopt : std::optional(compute_sha256(std::as_bytes(std::span(digests))));
  const checkpoint::ReplicaRange range{services_.shard.get_id(), key_prefix, sharing_key};
  uploads_[program] = {request.number, sharing_key, [this, request, contents, range, send_report] {
                         return services_.store->store_object(request.attempt.program, contents, {request.number},
                                                              range, {std::true_type()}, send_report);
                       }};
  start_uploads();
  services_.platform.reach_fault_point("checkpoint.inputs_requested");
}

void InputArchiver::cancel_upload(const ProgramUid& program) {
  if (uploads_.erase(program) > 0) {
    start_uploads();
  }
}

void InputArchiver::start_uploads() {
  std::set<Sha256Digest> busy_keys;
  for (const auto& [program, upload] : uploads_) {
    if (upload.transfer && upload.sharing_key) {
      busy_keys.insert(*upload.sharing_key);
    }
  }
  for (auto& [program, upload] : uploads_) {
    if (!upload.transfer && (!upload.sharing_key || busy_keys.insert(*upload.sharing_key).second)) {
      upload.transfer = std::exchange(upload.start_transfer, nullptr)();
    }
  }
}

void InputArchiver::restore_inputs(std::span<const StoredInput> inputs) {
  for (const auto& [id, value] : inputs) {
    // A reference that is already here may name a shard that is unavailable.
    if (Item& item = items_.get_item(id); !item.state.value.exists || parse_input_reference(id, item.body)) {
      item.state.holders.clear();  // The copies of an input end with their attempt.
      items_.set_value(item, value);
      items_.seal_item(item);
    }
  }
}

}  // namespace neap
