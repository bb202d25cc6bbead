// Programs that share named items with clients. Arguments: "await NAME", "increment NAME COUNT" or "loop".
#include <neap/neap.h>

namespace {

void print_item(neap::Context& context, neap::Await<char> text) {
  context.print(std::string(text.begin(), text.end()));
}

void increment_counter(neap::CommutativeWrite<uint64_t> counter) { ++counter.at(0); }

void loop_forever(neap::Context& context) { context.spawn<loop_forever>(); }

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const std::string action = arguments.get(0, std::string());
  const std::string name = arguments.get(1, std::string());
  if (action == "await") {
    return context.spawn<print_item>(context.get_named_item(name));
  }
  for (unsigned index = 0; index < arguments.get(2, 16U); ++index) {
    if (action == "loop") {
      context.spawn<loop_forever>();
    } else {
      context.spawn<increment_counter>(context.get_named_item<uint64_t>(name));
    }
  }
}
