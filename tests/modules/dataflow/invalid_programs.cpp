// Programs that the runtime must fail. The argument selects one.
#include <neap/neap.h>

namespace {

neap::Done write_first(neap::Write<int> values) { return values[0] = 1, neap::Done(); }
neap::Done write_second(neap::Write<int> values) { return values[0] = 2, neap::Done(); }
int read_value(neap::Read<int> values) { return values[0]; }
void add_value(neap::Accumulate<int> values, size_t index) { values.apply(index, 1); }
void await_pair(int /*first*/, int /*second*/) {}
void do_nothing() {}
void free_item(neap::Context& context, neap::Item<int> item) { context.free(item); }

void free_and_reuse(neap::Context& context, neap::Read<int> values, bool frees_again) {
  context.free(values.get_item());
  if (frees_again) {
    context.spawn<free_item>(values.get_item());
  } else {
    context.spawn<read_value>(std::nullopt, values.get_item());
  }
}

neap::Done write_element(neap::Context& context, neap::Item<int> item, size_t index) {
  context.write_range(item, index, 1);
  return {};
}

void publish_value(neap::Context& context, neap::Read<int> values, neap::Tokens<neap::Done> /*writers*/) {
  context.replace(context.get_named_item<int>("published"), 1)[0] = values[0];
}

neap::Item<int> create_values(neap::Context& context, size_t count) { return context.create_item<int>(count); }

/// Only the writers `racing_index` and 0 race. The last of `items` is the likeliest to have another owner.
void start_range_writers(neap::Context& context, size_t racing_index, neap::Tokens<neap::Item<int>> items) {
  const neap::Item<int> item = items[items.size() - 1];
  const auto slots = context.create_frame<publish_value>(item, neap::SlotCount(items.size()));
  for (size_t index = 0; index < items.size(); ++index) {
    context.spawn<write_element>(slots[index], item, index == racing_index ? 0 : index);
  }
  context.free(context.get_named_item<int>("published"));  // So that publish_value need not wait for it.
}

void fire_keys(neap::Context& context, neap::Item<int> anchor, uint64_t key_step, uint64_t remaining_count) {
  if (remaining_count > 0) {
    context.send(context.get_keyed_frame<fire_keys>(anchor, remaining_count * key_step, anchor, key_step),
                 remaining_count - 1);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const std::string fault = arguments.get(0, std::string());
  const auto item = context.create_item<int>(4);
  if (fault == "write_write") {
    context.spawn<write_first>(std::nullopt, item);
    context.spawn<write_second>(std::nullopt, item);
  } else if (fault == "read_accumulate") {
    context.spawn<read_value>(std::nullopt, item);
    context.spawn<add_value>(item, size_t{0});
  } else if (fault == "write_sealed") {
    context.seal(item);
    context.spawn<write_first>(std::nullopt, item);
  } else if (fault == "read_freed") {
    context.spawn<read_value>(std::nullopt, item);
    context.free(item);
  } else if (fault == "remote_read_freed" || fault == "remote_double_free") {
    for (int index = 0; index < 1000; ++index) {
      context.spawn<do_nothing>();
    }
    context.spawn<free_and_reuse>(item, fault == "remote_double_free");  // The last frame is stolen first.
  } else if (fault == "out_of_range") {
    context.spawn<add_value>(item, size_t{4});
  } else if (fault == "write_named") {
    context.replace(context.get_named_item("gauge"), 1);
  } else if (fault == "reserved_name") {
    context.replace(context.get_named_item(".neap/gauge"), 1);
  } else if (fault == "racing_ranges") {
    constexpr size_t kWriterCount = 32;
    const auto slots =
        context.create_frame<start_range_writers>(arguments.get<size_t>(1), neap::SlotCount(kWriterCount));
    for (size_t index = 0; index < kWriterCount; ++index) {
      context.spawn<create_values>(slots[index], kWriterCount);
    }
  } else if (fault == "keys") {
    context.spawn<fire_keys>(item, arguments.get<uint64_t>(2), arguments.get<uint64_t>(1));
  } else if (fault == "deadlock") {
    context.send(std::get<0>(context.create_frame<await_pair>()), 1);
  } else if (fault == "repeated_token") {
    const auto [first, second] = context.create_frame<await_pair>();
    context.send(first, 1);
    context.send(first, 2);
  } else if (fault == "late_token") {
    const auto [first, second] = context.get_keyed_frame<await_pair>(item, 7);
    context.send(first, 1);
    context.send(second, 2);
    context.send(first, 3);
  }
}
