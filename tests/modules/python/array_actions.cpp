// Performs the action that its first argument names, for tests of the Python package.
#include <neap/array.h>
#include <neap/neap.h>

void print_first_element(neap::Context& context, neap::Read<double> elements) { context.print(elements.at(0)); }

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const std::string action = arguments.get(0);
  if (action == "scale") {
    const neap::ArrayView<double> bed(context.read(context.get_named_item(arguments.get(1))));
    const neap::ArrayView<float> factor(context.read(context.get_input("factor")));
    std::vector<double> scaled(bed.size());
    std::ranges::transform(bed, scaled.begin(), [&](double value) { return value * factor.at(); });
    context.emit_value("scaled", neap::encode_array(scaled, bed.get_shape()));
    context.emit_value("element", bed.at(arguments.get(2, 0), arguments.get(3, 0)));
  } else if (action == "raw") {
    context.print(context.read(context.get_input<double>("values")).at(0));
  } else if (action == "declared_range") {
    context.spawn<print_first_element>(context.get_named_item<double>("values").get_range(50'000, 50'001));
  } else if (action == "undeclared_range") {
    context.print(context.read(context.get_named_item<double>("values").get_range(50'000, 50'001)).at(0));
  } else if (action == "input_range") {
    context.spawn<print_first_element>(context.get_input<double>("values").get_range(50'000, 50'001));
  } else if (action == "write_range") {
    context.write_range(context.get_named_item<double>("values"), 50'000, -1.0);
  } else if (action == "store") {
    context.assign(context.get_named_item(arguments.get(1)), neap::encode_array(std::array<int16_t, 3>{1, -2, 3}));
  } else if (action == "types") {
    context.emit_value("bool", neap::encode_array(std::array{true, false}));
    context.emit_value("uint8", neap::encode_array(std::array<uint8_t, 2>{1, 0}));
    context.emit_value("int64", neap::encode_array(std::array<int64_t, 2>{1, 0}));
    context.emit_value("float32", neap::encode_array(std::array<float, 2>{1, 0}));
  } else if (action == "keys") {
    context.print("first ");
    context.print("second");
    for (const int member : {-1, 2, 10}) {
      context.emit_value({"depth", member}, std::vector<float>(3, static_cast<float>(member)));
    }
    context.emit_value("twice", neap::encode_array(std::array{1.0}));
    context.emit_value("twice", neap::encode_array(std::array{2.0}));
  } else if (action == "wrong_shape") {
    context.emit_value("array", neap::encode_array(std::array{1.0, 2.0}, {3}));
  } else {
    throw std::invalid_argument("unknown action " + action);
  }
}
