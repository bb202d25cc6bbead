// Fails if a site's cached copy of a named item is stale or torn. For each version from 1, the client fills the item
// NAME with that number, and then creates the item NAME-<version>. Readers that start after that must see no older one.
// Arguments: NAME, words of the item, version count.
#include <neap/neap.h>

#include <algorithm>
#include <stdexcept>

namespace {

constexpr size_t kReaderCount = 12;
constexpr size_t kSpinCount = 3'000'000;  // Long enough for other sites to steal readers.

struct Plan {
  std::string name;
  uint64_t word_count;
  uint64_t version_count;
};

neap::Done check_version(uint64_t min_version, neap::Read<uint64_t> words) {
  const auto [oldest, newest] = std::ranges::minmax(words);
  if (oldest < min_version || oldest != newest) {
    throw std::runtime_error("read versions " + std::to_string(oldest) + " to " + std::to_string(newest) +
                             " after version " + std::to_string(min_version) + " was saved");
  }
  for (volatile size_t index = 0; index < kSpinCount; index = index + 1) {
  }
  return {};
}

void await_version(neap::Context& context, const Plan& plan, uint64_t version);

void finish_version(neap::Context& context, const Plan& plan, uint64_t version, neap::Tokens<neap::Done> /*readers*/) {
  await_version(context, plan, version + 1);
}

void start_readers(neap::Context& context, const Plan& plan, uint64_t version, neap::Await<char> /*marker*/) {
  const auto item = context.get_named_item<uint64_t>(plan.name);
  const auto slots = context.create_frame<finish_version>(plan, version, neap::SlotCount(kReaderCount));
  const size_t range_length = plan.word_count / kReaderCount;
  for (size_t index = 0; index < kReaderCount; ++index) {
    if (version % 3 == 0 && index % 2 == 0) {
      context.spawn<check_version>(slots[index], version, item);
    } else {
      context.spawn<check_version>(slots[index], version,
                                   item.get_range(index * range_length, (index + 1) * range_length));
    }
  }
}

void await_version(neap::Context& context, const Plan& plan, uint64_t version) {
  if (version > plan.version_count) {
    return context.print(plan.version_count);
  }
  context.spawn<start_readers>(plan, version, context.get_named_item(plan.name + "-" + std::to_string(version)));
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  await_version(context, {arguments.get<std::string>(0), arguments.get<uint64_t>(1), arguments.get<uint64_t>(2)}, 1);
}
