// Outputs the input that each argument names, under the same key.
#include <neap/neap.h>

void echo_input(neap::Context& context, const std::string& key) {
  const auto input = context.read(context.get_input(key));
  if (!input.exists()) {
    throw std::invalid_argument("there is no input " + key);
  }
  context.emit_value(key, std::string(input.begin(), input.end()));
  context.add_progress(1);
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  context.add_progress(0, arguments.size());
  for (size_t index = 0; index < arguments.size(); ++index) {
    context.spawn<echo_input>(arguments.get(index, std::string()));
  }
}
