// Two accesses to one item. The second ends a long chain of frames, so on one worker the depth rule passes. The
// arguments are the two access types and what orders them: "token", "await" or "nothing".
#include <neap/neap.h>

namespace {

void access_item(neap::Context& context, neap::Item<int> item, const std::string& type) {
  if (type == "read") {
    context.print(context.read(item).size());
  } else if (type == "write") {
    context.write(item)[0] = 1;
  } else if (type == "commutative") {
    ++context.write_commutative(item)[0];
  } else if (type == "sum") {
    context.accumulate<neap::Sum>(item, 0, 1);
  } else if (type == "max") {
    context.accumulate<neap::Max>(item, 0, 1);
  } else {
    context.write_range(item, type == "range0" ? 0 : 1, 1);
  }
}

void access_second(neap::Context& context, neap::Item<int> item, const std::string& type, int remaining_count) {
  if (remaining_count == 0) {
    return access_item(context, item, type);
  }
  context.send(context.get_keyed_frame<access_second>(item, remaining_count, item, type), remaining_count - 1);
}

int start_chain(std::optional<neap::Await<char>> /*flag*/) { return 50; }

void await_flag(neap::Context& context, neap::Slot<int> chain) {
  context.spawn<start_chain>(chain, context.get_named_item("flag"));
}

void access_first(neap::Context& context, neap::Item<int> item, const std::string& type,
                  std::optional<neap::Slot<int>> chain) {
  access_item(context, item, type);
  context.replace(context.get_named_item("flag"), 1);
  if (chain) {
    context.send(*chain, 1);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto order = arguments.get<std::string>(2);
  const auto item = context.create_item<int>(2);
  const auto chain = context.create_frame<access_second>(item, arguments.get<std::string>(1));
  context.spawn<access_first>(item, arguments.get<std::string>(0),
                              order == "token" ? std::optional(chain) : std::nullopt);
  if (order == "await") {
    context.spawn<await_flag>(chain);
  } else if (order == "nothing") {
    context.spawn<start_chain>(chain, std::nullopt);
  }
}
