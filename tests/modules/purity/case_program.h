// A program that runs one case in many tasks, and prints the sum of their results.
// Arguments: the case's name, the task count, and 1 to suspend each task where it calls suspend_if_enabled().
#pragma once

#include <neap/neap.h>

#include <map>

struct CaseTask {
  neap::Context& context;
  unsigned index;
  std::optional<neap::Item<int>> undeclared_item;
  neap::Collection<uint64_t> items;

  void suspend_if_enabled() const {
    if (undeclared_item) {
      static_cast<void>(context.read(*undeclared_item));
    }
  }
};

/// Hides the origin and the uses of `*pointer` from the optimizer.
template <class T>
T* hide_pointer(T* pointer) {
  asm volatile("" : "+r"(pointer) : : "memory");
  return pointer;
}

using CaseTable = std::map<std::string_view, uint64_t (*)(const CaseTask&)>;

inline uint64_t add_results(uint64_t left, uint64_t right) { return left + right; }
inline void print_sum(neap::Context& context, uint64_t sum) { context.print(sum); }

template <const CaseTable& kCases>
void run_case(neap::Context& context, neap::Slot<uint64_t> result, std::string_view name, unsigned begin, unsigned end,
              std::optional<neap::Item<int>> undeclared_item, neap::Collection<uint64_t> items) {
  if (end - begin == 1) {
    return context.send(result, kCases.at(name)({context, begin, undeclared_item, items}));
  }
  const auto [left, right] = context.create_frame<add_results>(result);
  context.spawn<run_case<kCases>>(left, name, begin, (begin + end) / 2, undeclared_item, items);
  context.spawn<run_case<kCases>>(right, name, (begin + end) / 2, end, undeclared_item, items);
}

template <const CaseTable& kCases>
void start_case(neap::Context& context, const neap::Arguments& arguments) {
  context.spawn<run_case<kCases>>(context.create_frame<print_sum>(), arguments.get(0), 0, arguments.get<unsigned>(1),
                                  arguments.get(2, 0) != 0 ? std::optional(context.create_item<int>(1)) : std::nullopt,
                                  context.create_collection<uint64_t>());
}
