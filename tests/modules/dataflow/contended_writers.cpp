// Each writer alternates between a task of its own and a change of one shared array, and waits for each change.
// Arguments: method, writer count, round count, item count, element count. Prints the sum of all elements.
// With the further argument "joins", all writers start as joins in one shard.
#include <neap/neap.h>

#include <numeric>

namespace {

/// The first argument is one of these names, in the same order.
enum class Method : uint64_t {
  kUpdate,
  kDeclared,
  kJoined,
  kUndeclared,
  kMigrate,
  kAccumulate,
  kWriteRange,
  kMixed,
  kThrow
};
constexpr std::array<std::string_view, 9> kMethodNames{"update",     "declared",    "joined", "undeclared", "migrate",
                                                       "accumulate", "write_range", "mixed",  "throw"};

struct Program {
  Method method;
  uint32_t writer_count;
  uint32_t round_count;
  uint32_t item_count;
  uint32_t element_count;
  neap::Collection<uint64_t> arrays;
  neap::Item<uint64_t> one;
};

struct Step {
  Program program;
  neap::Slot<neap::Done> done;
  uint32_t writer;
  uint32_t round;

  neap::Item<uint64_t> get_item() const { return program.arrays[writer % program.item_count]; }
  size_t get_index() const { return writer % program.element_count; }
};

void finish_step(neap::Context& context, const Step& step) { context.send(step.done, neap::Done()); }

void add_one(neap::Context& context, neap::CommutativeWrite<uint64_t> array, const Step& step) {
  ++array[step.get_index()];
  if (step.program.method == Method::kThrow && step.writer == 7 && step.round == 5) {
    throw std::runtime_error("writer 7 fails in round 5");
  }
  if (step.program.method == Method::kMixed && (step.writer + step.round) % 23 == 0) {
    array[step.get_index()] *= context.read(step.program.one)[0];
  }
  finish_step(context, step);
}

void add_token(neap::Context& context, neap::CommutativeWrite<uint64_t> array, const Step& step, uint64_t token) {
  array[step.get_index()] += token;
  finish_step(context, step);
}

/// With a second write, the frame is no update. It goes to the array only by a referral.
void add_with_second_write(neap::Context& context, neap::CommutativeWrite<uint64_t> array,
                           neap::Write<uint64_t> /*second*/, neap::Item<uint64_t> second_item, const Step& step) {
  context.free(second_item);
  add_one(context, array, step);
}

void add_undeclared(neap::Context& context, const Step& step) {
  add_one(context, context.write_commutative(step.get_item()), step);
}

void add_delta(neap::Context& context, neap::Accumulate<uint64_t> array, const Step& step) {
  array.apply(step.get_index(), std::array<uint64_t, 1>{1});
  finish_step(context, step);
}

void write_count(neap::Context& context, neap::WriteRange<uint64_t> array, const Step& step) {
  array.apply(step.get_index(), std::array<uint64_t, 1>{step.round + 1});
  finish_step(context, step);
}

void start_change(neap::Context& context, const Step& step) {
  const neap::Item<uint64_t> item = step.get_item();
  switch (step.program.method) {
    case Method::kDeclared:
      return context.spawn<add_one>(item, step);
    case Method::kJoined:
      return context.send(neap::Slot<uint64_t>(context.create_frame<add_token>(item, step)), uint64_t{1});
    case Method::kUndeclared:
      return context.spawn<add_undeclared>(step);
    case Method::kMigrate: {
      const neap::Item<uint64_t> second = context.create_item<uint64_t>(1);
      return context.spawn<add_with_second_write>(item, second, second, step);
    }
    case Method::kAccumulate:
      return context.spawn<add_delta>(item, step);
    case Method::kWriteRange:
      return context.spawn<write_count>(item, step);
    default:
      return context.update<add_one>(item, step);
  }
}

/// The frame of the next round waits in this shard, so a writer stays on its site wherever its changes run.
void run_writer(neap::Context& context, const Step& step, neap::Tokens<neap::Done> /*previous_change*/) {
  if (step.round == step.program.round_count) {
    return finish_step(context, step);
  }
  const auto next =
      context.create_frame<run_writer>(Step{step.program, step.done, step.writer, step.round + 1}, neap::SlotCount(1));
  start_change(context, {step.program, next[0], step.writer, step.round});
}

void start_writer(neap::Context& context, const Step& step) {
  context.send(context.create_frame<run_writer>(step, neap::SlotCount(1))[0], neap::Done());
}

void print_sum(neap::Context& context, const Program& program, neap::Tokens<neap::Done> /*writers*/) {
  uint64_t sum = 0;
  for (uint32_t index = 0; index < program.item_count; ++index) {
    const std::span<const uint64_t> array = context.read(program.arrays[index]);
    sum = std::accumulate(array.begin(), array.end(), sum);
  }
  context.print(sum);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto method = std::ranges::find(kMethodNames, arguments.get<std::string>(0)) - kMethodNames.begin();
  const Program program{static_cast<Method>(method),     arguments.get<uint32_t>(1),
                        arguments.get<uint32_t>(2),      arguments.get<uint32_t>(3),
                        arguments.get<uint32_t>(4),      context.create_collection<uint64_t>(),
                        context.create_item<uint64_t>(1)};
  context.write(program.one)[0] = 1;
  for (uint32_t index = 0; index < program.item_count; ++index) {
    context.replace(program.arrays[index], program.element_count);
  }
  const auto slots = context.create_frame<print_sum>(program, neap::SlotCount(program.writer_count));
  for (uint32_t writer = 0; writer < program.writer_count; ++writer) {
    const Step step{program, slots[writer], writer, 0};
    if (arguments.get(5, std::string()) == "joins") {
      start_writer(context, step);
    } else {
      context.spawn<start_writer>(step);
    }
  }
}
