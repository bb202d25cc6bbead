// Programs at the edges of the access rules. The argument selects one.
#include <neap/neap.h>

#include <numeric>

namespace {

constexpr size_t kElementCount = size_t{1} << 18U;
constexpr size_t kPatchInterval = 1024;

void print_existence(neap::Context& context, neap::Read<int> values) { context.print(values.exists() ? 1 : 0); }
void create_element(neap::Write<int> values) { values.reset(1); }

void print_sum(neap::Context& context, neap::Read<int> values) {
  context.print(std::accumulate(values.begin(), values.end(), 0));
}

void await_trigger(neap::Context& context, neap::Item<int> item, neap::Await<char> /*trigger*/) {
  context.spawn<print_sum>(item);
}

void patch_range(neap::Context& context, neap::Item<int> item) {
  for (size_t index = 0; index < kElementCount; index += kPatchInterval) {
    context.write_range(item, index, 2);
  }
  context.spawn<await_trigger>(item, context.get_named_item("trigger"));
}

void fill_range(neap::Context& context, neap::Item<int> item) {
  context.write_range(item, 0, std::vector<int>(kElementCount, 1));
  context.spawn<patch_range>(item);
}

void write_scattered_ranges(neap::Context& context, neap::Item<char> item, size_t range_count) {
  for (size_t index = 0; index < range_count; ++index) {
    context.write_range(item, 2 * index, 'x');
  }
}

/// Leaves all but one element unwritten, in memory that has just held other values.
void rewrite_first_element(neap::Context& context, neap::Rewrite<int> values) {
  constexpr size_t kCount = 200;
  context.free(context.create_item(std::vector<int>(kCount, 7)));
  values.allocate_elements(kCount)[0] = values.get_old_elements()[0] + 1;
  context.spawn<print_sum>(values.get_item());
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto program = arguments.get<std::string>(0);
  if (program == "existence_race") {
    const auto element = context.create_collection<int>()[0];
    context.spawn<print_existence>(element.get_range(0, 0));
    context.spawn<create_element>(element);
  } else if (program == "patched_range") {
    context.spawn<fill_range>(context.create_item<int>(kElementCount));
  } else if (program == "scattered_ranges") {
    const auto range_count = arguments.get<size_t>(1);
    context.spawn<write_scattered_ranges>(context.create_item<char>(2 * range_count), range_count);
  } else if (program == "partial_rewrite") {
    context.spawn<rewrite_first_element>(context.create_item(std::vector{41}));
  } else if (program == "seal") {
    context.seal(context.get_named_item("name"));
  } else if (program == "replace") {
    context.replace(context.get_named_item("name"), 1);
  }
}
