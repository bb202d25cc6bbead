// Uses a handle with an overwritten shard id. The arguments are the use and the shard id.
#include <neap/neap.h>

namespace {

void receive_value(int /*value*/) {}
void read_declared(neap::Read<int> /*values*/) {}
void update_value(neap::CommutativeWrite<int> values) { ++values[0]; }

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto use = arguments.get<std::string>(0);
  const auto shard = arguments.get<uint32_t>(1);
  const neap::Item<int> item({1, 2, 0, neap::abi::ItemKind::kSingle, shard});
  if (use == "send") {
    context.send(neap::Slot<int>({1, 2, shard, 0}), 1);
  } else if (use == "read") {
    context.print(context.read(item).size());
  } else if (use == "declare") {
    context.spawn<read_declared>(item);
  } else if (use == "replace") {
    context.replace(item, 1);
  } else if (use == "accumulate") {
    context.accumulate<neap::Sum>(item, 0, 1);
  } else if (use == "update") {
    context.update<update_value>(item);
  } else if (use == "anchor") {
    context.send(context.get_keyed_frame<receive_value>(item, 0), 1);
  } else if (use == "named") {
    neap::abi::ItemId id = context.get_named_item("name").get_id();
    id.directory_shard = shard == id.directory_shard ? 0 : shard;
    context.print(context.read(neap::Item<char>(id)).size());
  }
}
