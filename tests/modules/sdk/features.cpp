#include "cases.h"

namespace {

// frame_cases.cpp has another function with this name and signature.
void print_file_name(neap::Context& context) { context.emit_text(1, "features"); }

void spawn_equal_names(neap::Context& context) {
  context.spawn<print_file_name>();
  get_frame_cases().at("file_name")(context);
}

void emit_unordered_keys(neap::Context& context) {
  context.emit_text({"tile", 10}, "f");
  context.emit_text({"tile", 9U}, "e");
  context.emit_text(0, "d");
  context.emit_text(-1, "c");
  context.emit_text(-10, "b");
  context.emit_value("value", std::pair<char, uint16_t>('g', 'h' | 'i' << 8));
  context.print(0.1, ' ', 0.1F, ' ', true, ' ', uint8_t{7}, ' ', -std::nan(""), " a");
  context.add_progress(1, 5);
  context.add_progress(2);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  CaseTable cases = {
      {"equal_names", spawn_equal_names},
      {"output", emit_unordered_keys},
      {"throw_exception", [](neap::Context&) { throw std::runtime_error("depth_m is negative"); }},
      {"throw_integer", [](neap::Context&) { throw 1; }},
  };
  cases.merge(get_frame_cases());
  cases.merge(get_item_cases());
  cases.at(arguments.get(0))(context);
}
