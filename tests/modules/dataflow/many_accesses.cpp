// Tasks with very many accesses. Arguments: the case, and a count.
#include <neap/neap.h>

#include <array>
#include <numeric>

namespace {

using Table = neap::Item<uint32_t>;
using Elements = neap::Collection<uint32_t>;

constexpr uint32_t kTableLength = 1U << 20U;
constexpr uint32_t kWriterCount = 8;

/// The windows overlap, and the first element of each is its index.
neap::ItemRange<uint32_t> get_window(Table table, uint32_t index) {
  return table.get_range(index, index + kTableLength / 2);
}

void sum_windows(neap::Context& context, Table table, uint32_t count,
                 const std::vector<neap::Read<uint32_t>>& /*declared*/) {
  uint64_t sum = 0;
  for (uint32_t index = 0; index < count; ++index) {
    sum += context.read(get_window(table, index)).at(0);
  }
  context.print(sum);
}

neap::Done write_column(neap::Context& context, Table table, uint32_t column, uint32_t count) {
  for (uint32_t row = 0; row < count; ++row) {
    context.write_range(table, row * kWriterCount + column, std::array{1U});
  }
  return {};
}

void sum_table(neap::Context& context, neap::Read<uint32_t> table, neap::Tokens<neap::Done> /*writers*/) {
  context.print(std::reduce(table.begin(), table.end()));
}

void create_elements(neap::Context& context, Elements elements, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    context.replace(elements[index], 1);
  }
}

template <class Access>
void count_accesses(neap::Context& context, const std::vector<Access>& accesses) {
  context.print(accesses.size());
}

void count_tokens(neap::Context& context, neap::Tokens<neap::Done> tokens) { context.print(tokens.size()); }

void forward_token(neap::Context& context, neap::Slot<neap::Done> slot, neap::Done /*start*/) {
  context.send(slot, neap::Done());
}

/// One commit has `count` tokens, and with `creates_frames` also `count` frames with a slot.
void send_tokens(neap::Context& context, uint32_t count, bool creates_frames) {
  const auto slots = context.create_frame<count_tokens>(neap::SlotCount(count));
  for (uint32_t index = 0; index < count; ++index) {
    context.send(creates_frames ? context.create_frame<forward_token>(slots[index]) : slots[index], neap::Done());
  }
}

void write_first(neap::Write<uint32_t> element) { element.reset(1); }
void write_second(neap::Write<uint32_t> element) { element.reset(2); }

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const std::string name = arguments.get(0);
  const auto count = arguments.get<uint32_t>(1);
  const Elements elements = context.create_collection<uint32_t>();
  if (name == "tokens" || name == "frames") {
    return send_tokens(context, count, name == "frames");
  }
  if (name == "elements") {
    return context.spawn<create_elements>(elements, count);
  }
  if (name == "reads" || name == "writes") {
    create_elements(context, elements, count);
    std::vector<Table> items;
    for (uint32_t index = 0; index < count; ++index) {
      items.push_back(elements[index]);
    }
    return name == "reads" ? context.spawn<count_accesses<neap::Read<uint32_t>>>(items)
                           : context.spawn<count_accesses<neap::Write<uint32_t>>>(items);
  }
  if (name == "race") {
    create_elements(context, elements, count);
    context.update<write_first>(elements[uint64_t{8} * count]);
    return context.update<write_second>(elements[uint64_t{8} * count]);
  }
  const Table table = context.create_item<uint32_t>(kTableLength);
  if (name == "columns") {
    const auto slots = context.create_frame<sum_table>(table, neap::SlotCount(kWriterCount));
    for (uint32_t column = 0; column < kWriterCount; ++column) {
      context.spawn<write_column>(slots[column], table, column, count);
    }
    return;
  }
  const std::span<uint32_t> values = context.replace(table, kTableLength);
  std::iota(values.begin(), values.end(), 0);
  std::vector<neap::ItemRange<uint32_t>> windows;
  for (uint32_t index = 0; name == "declared_windows" && index < count; ++index) {
    windows.push_back(get_window(table, index));
  }
  context.spawn<sum_windows>(table, count, windows);
}
