// Programs that share named items with clients. Arguments: "await NAME", "store NAME", "seal NAME", "accumulate NAME",
// "free NAME", "increment NAME COUNT", "loop" or "overwrite PREFIX COUNT", which writes COUNT items until the item
// "fail" exists, and then fails. "store_and_await NAME" stores NAME, and awaits "fail" likewise.
#include <neap/neap.h>

namespace {

void print_item(neap::Context& context, neap::Await<char> text) {
  context.print(std::string(text.begin(), text.end()));
}

void increment_counter(neap::CommutativeWrite<uint64_t> counter) { ++counter.at(0); }

void loop_forever(neap::Context& context) { context.spawn<loop_forever>(); }

void overwrite_forever(neap::Context& context, neap::Item<char> item) {
  context.assign(item, std::string_view("program"));
  context.spawn<overwrite_forever>(item);
}

void fail_program(neap::Await<char> /*trigger*/) { throw std::runtime_error("the item 'fail' exists"); }

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const std::string action = arguments.get(0, std::string());
  const std::string name = arguments.get(1, std::string());
  if (action == "await") {
    return context.spawn<print_item>(context.get_named_item(name));
  }
  if (action == "store") {
    return context.assign(context.get_named_item(name), name);
  }
  if (action == "free") {
    return context.free(context.get_named_item(name));
  }
  if (action == "store_and_await") {
    context.assign(context.get_named_item(name), name);
    return context.spawn<fail_program>(context.get_named_item("fail"));
  }
  if (action == "seal") {
    return context.seal(context.get_named_item(name));
  }
  if (action == "accumulate") {
    return context.accumulate(context.get_named_item<uint64_t>(name), 0, 1);
  }
  if (action == "overwrite") {
    context.spawn<fail_program>(context.get_named_item("fail"));
  }
  for (unsigned index = 0; index < arguments.get(2, 16U); ++index) {
    if (action == "loop") {
      context.spawn<loop_forever>();
    } else if (action == "overwrite") {
      context.spawn<overwrite_forever>(context.get_named_item(name + std::to_string(index)));
    } else {
      context.spawn<increment_counter>(context.get_named_item<uint64_t>(name));
    }
  }
}
