// Copies each input that an argument names to the output of the same key.
#include <neap/neap.h>

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    const auto key = arguments.get<std::string>(index);
    context.emit_value(key, context.read_input<std::string>(key));
  }
}
