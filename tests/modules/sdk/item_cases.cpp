#include "cases.h"

namespace {

using neap::Context;

void print_reads(Context& context, const std::vector<neap::Read<int>>& reads, std::optional<neap::Read<int>> present,
                 std::optional<neap::Read<int>> missing) {
  for (const auto& read : reads) {
    context.print(read.exists() ? "" : "absent");
    print_elements(context, read);
  }
  context.print(present->size(), missing.has_value());
}

void declare_reads(Context& context) {
  const auto item = context.create_item(std::vector{1, 2, 3, 4});
  context.seal(item);
  const auto absent = context.create_collection<int>()[5];
  context.spawn<print_reads>(
      std::array{item.get_range(1, 3), item.get_range(3, SIZE_MAX), item.get_range(8, 9), absent.get_range(0, 1)}, item,
      std::nullopt);
}

void follow_handle(Context& context, neap::Read<neap::Item<int>> handles) {
  print_elements(context, context.read(handles[0].get_range(1, 9)));
  context.print(context.read(handles[1]).exists());
}

void resize_element(Context& context, neap::Write<int> element, neap::Item<int> other) {
  context.print(element.exists());
  element.assign(context.write(other));
  element.assign(std::span(element).subspan(1));
  element.resize(3);
  context.free(other);
  context.spawn<follow_handle>(context.create_item(std::array{element.get_item(), other}));
}

void write_elements(Context& context) {
  const auto collection = context.create_collection<int>();
  context.assign(collection[1], std::array{5, 6, 7});
  context.spawn<resize_element>(collection[0], collection[1]);
}

template <class T>
void print_item(Context& context, int key, neap::Read<T> item) {
  context.emit_text(key, item[0], ",", item[1], ";");
}

template <class T, class Operator>
void accumulate_pair(Context& context, int key, neap::Item<T> item) {
  context.accumulate<Operator>(item, 0, std::array<T, 2>{-2, 5});
  context.accumulate<Operator>(item, 0, std::vector<T>());
  context.spawn<print_item<T>>(key, item);
}

template <class Operator, class... Types>
void accumulate_types(Context& context) {
  int key = 0;
  (context.spawn<accumulate_pair<Types, Operator>>(key++, context.create_item(std::array<Types, 2>{-1, -1})), ...);
}

void write_ranges(Context& context, neap::WriteRange<int> item) {
  item.apply(0, 8);
  context.write_range(item.get_item(), 1, std::vector{9});
  context.spawn<print_item<int>>(0, item.get_item());
}

int increment_counter(neap::CommutativeWrite<int> counter, int increment) {
  return std::exchange(counter[0], counter[0] + increment);
}

void print_counter(Context& context, neap::Item<int> counter, int first, int second) {
  context.print(context.read(counter)[0], " ", first + second);
}

void update_counter(Context& context) {
  const auto counter = context.create_item<int>(1);
  auto [first, second] = context.create_frame<print_counter>(counter);
  context.update<increment_counter>(first, counter, 3);
  context.update<increment_counter>(second, counter, 3);
}

void print_gauge(Context& context, neap::Await<char> gauge) { print_elements(context, gauge); }

}  // namespace

CaseTable get_item_cases() {
  return {
      {"reads", declare_reads},
      {"writes", write_elements},
      {"sum", accumulate_types<neap::Sum, int32_t, int64_t>},
      {"min", accumulate_types<neap::Min, int32_t, int64_t, float, double>},
      {"max", accumulate_types<neap::Max, int32_t, int64_t, float, double>},
      {"write_range", [](Context& context) { context.spawn<write_ranges>(context.create_item<int>(2)); }},
      {"update", update_counter},
      {"await", [](Context& context) { context.spawn<print_gauge>(context.get_named_item("gauge")); }},
      {"input",
       [](Context& context) { print_elements(context, context.read_input<std::vector<std::string>>("words")); }},
      {"element_size", [](Context& context) { (void)context.read(context.get_input<double>("words")); }},
      {"item_size", [](Context& context) { (void)context.create_item<double>(1ULL << 61); }},
      {"default_item", [](Context& context) { (void)context.read(neap::Item<int>()); }},
  };
}
