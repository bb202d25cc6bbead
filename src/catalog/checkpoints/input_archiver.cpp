#include "catalog/checkpoints/input_archiver.h"

#include "memory/record_key.h"
#include "program/shared_items.h"

namespace neap {

void InputArchiver::handle_request(ShardId sender, const InputsRequest& request) {
  const ProgramUid& program = request.attempt.program;
  if (uploads_.contains(program) && uploads_.at(program).first >= request.number) {
    return;
  }
  // The id of an input starts with that of its program.
  const std::string key_prefix = make_record_key(SharedItems::kKeyPrefix, program);
  std::vector<StoredInput> inputs;
  services_.shard.scan_records(key_prefix, [&](std::string_view key, const Message& /*value*/) {
    const auto id = read_key_part<ItemId>(make_record_key("", program).append(key), 0);
    if (const Item* item = items_.find_item(id);
        key.back() == ItemTable::kState && item != nullptr && item->state.value.exists) {
      inputs.push_back({id, item->body});
    }
  });
  const Message contents = encode(inputs);
  const auto send_report = [this, sender, request, contents,
                            has_inputs = !inputs.empty()](std::optional<StoredObject> object) {
    if (!object && !contents.is_intact()) {
      services_.shard.report_damage("an input");
    }
    services_.shard.send_message(
        sender, encode_shard_message(InputsReport{request.attempt, request.number, has_inputs, std::move(object)}));
    uploads_.erase(request.attempt.program);
  };
  if (inputs.empty()) {
    return send_report(std::nullopt);
  }
  uploads_[program] = {request.number, services_.store->store_object(program, contents, {request.number},
                                                                     {services_.shard.get_id(), key_prefix},
                                                                     {std::true_type()}, send_report)};
  services_.platform.reach_fault_point("checkpoint.inputs_requested");
}

}  // namespace neap
