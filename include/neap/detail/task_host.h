#pragma once

#include <map>
#include <set>
#include <stdexcept>

#include "neap/abi.h"
#include "neap/detail/padding.h"

namespace neap {
inline namespace sdk {
namespace internal {

/// Unwinds a task that the host has ended. It is not a std::exception, so that programs' handlers let it pass.
struct TaskEnded {};

/// The items to which a task has written elements with padding, each with the function that zeroes it.
using PaddedItems = std::map<abi::ItemId, void (*)(const abi::ItemView&)>;

/// What the SDK knows of one running task.
struct TaskState {
  PaddedItems padded_items;
  std::set<abi::ItemId> checked_items;  ///< Those whose first bytes were read to exclude an array.
  bool is_in_parallel_loop = false;
};

/// The host's functions, bound to one task.
struct TaskHost {
  const abi::Host* functions = nullptr;
  abi::Task* task = nullptr;
  TaskState* state = nullptr;

  void check_outside_parallel_loop() const {
    if (state->is_in_parallel_loop) {
      throw std::logic_error("a part of a parallel loop cannot access a further item, have an effect or start a loop");
    }
  }

  template <auto kFunction, class... Values>
  void call(Values... values) const {
    check_outside_parallel_loop();
    if (!(functions->*kFunction)(task, values...)) {
      throw TaskEnded();
    }
  }

  /// Records that the task's new value of `item` has elements of type T.
  template <class T>
  void record_element_type(const abi::ItemId& item) const {
    if constexpr (may_have_padding<T>()) {
      state->padded_items[item] = [](const abi::ItemView& view) {
        clear_padding(std::span(static_cast<T*>(view.data), view.size / sizeof(T)));
      };
    } else if (!state->padded_items.empty()) {
      state->padded_items.erase(item);
    }
  }

  /// Called once the microthread has returned.
  void clear_item_padding() const {
    for (const auto& [item, clear_view] : state->padded_items) {
      const abi::Access access{item};
      abi::ItemView view;
      call<&abi::Host::access_item>(&access, &view);
      clear_view(view);
    }
  }
};

}  // namespace internal
}  // namespace sdk
}  // namespace neap
