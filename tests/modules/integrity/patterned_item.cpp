// Rewrites an item with a repeated pattern, and later counts the bytes that differ from it.
// Argument: "hold" to count once the named item "resume" exists, or "stale" to write through a stale pointer first.
#include <neap/neap.h>

namespace {

constexpr std::string_view kPattern = "intact; ";
constexpr size_t kItemBytes = size_t{1} << 20U;

void count_differences(neap::Context& context, neap::Read<char> bytes) {
  size_t difference_count = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    difference_count += bytes[index] == kPattern[index % kPattern.size()] ? 0 : 1;
  }
  context.print(difference_count, " bytes differ\n");
}

void await_resumption(neap::Context& context, neap::Item<char> item, neap::Await<char> /*resume*/) {
  context.spawn<count_differences>(item);
}

void write_through_address(neap::Context& context, neap::Item<char> item, uintptr_t address) {
  reinterpret_cast<char*>(address)[kItemBytes / 2] = '!';  // NOLINT(performance-no-int-to-ptr)
  context.spawn<count_differences>(item);
}

void write_pattern(neap::Context& context, bool keeps_address, neap::Rewrite<char> item) {
  const std::span<char> bytes = item.allocate_elements(kItemBytes);
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] = kPattern[index % kPattern.size()];
  }
  if (keeps_address) {
    context.spawn<write_through_address>(item.get_item(), reinterpret_cast<uintptr_t>(bytes.data()));
  } else {
    context.spawn<await_resumption>(item.get_item(), context.get_named_item("resume"));
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  context.spawn<write_pattern>(arguments.get<std::string>(0) == "stale", context.create_item<char>(kItemBytes));
}
