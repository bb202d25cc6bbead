// Registers the functions that a program uses as microthreads, and calls them with decoded parameters.
#pragma once

#include "neap/detail/signature.h"
#include "neap/detail/task_host.h"

namespace neap {
inline namespace sdk {
namespace internal {

using MicrothreadFunction = void (*)(Context&, const abi::Invocation&);

/// Adds a microthread to the module's table during static initialization, and returns its index. `description` is a
/// result of describe_function.
uint32_t register_microthread(const char* description, MicrothreadFunction function);

template <auto kFunction>
constexpr const char* describe_function() {
  return __PRETTY_FUNCTION__;
}

/// Decodes the parameters of one task, in order. It owns the memory behind those that are spans.
class ParameterReader {
 public:
  ParameterReader(const TaskHost& host, const abi::Invocation& invocation)
      : host_(host), arguments_(invocation.arguments, &copies_), tokens_(invocation.slots, invocation.slot_count) {}

  template <class Function, size_t kIndex, size_t kBoundCount>
  auto read_parameter() {
    using T = typename Function::template Parameter<kIndex>;
    if constexpr (kIsInstance<T, Tokens>) {
      static_assert(kIndex + 1 == Function::kCount, "neap: Tokens is the last parameter of a microthread");
      return T(tokens_.subspan(kIndex - kBoundCount), &copies_);
    } else if constexpr (kIndex < kBoundCount) {
      return read_argument<T>();
    } else {
      static_assert(!SingleAccess<T> && !AccessVector<T> && !OptionalAccess<T>,
                    "neap: a declared access cannot be a slot; pass its item when the frame is created");
      return Tokens<T>(tokens_, &copies_)[kIndex - kBoundCount];
    }
  }

 private:
  template <class T>
  T read_argument() {
    if constexpr (SingleAccess<T>) {
      return T(host_, arguments_.read_value<typename T::Target>());
    } else if constexpr (OptionalAccess<T>) {
      return arguments_.read_value<bool>() ? T(read_argument<typename T::value_type>()) : std::nullopt;
    } else if constexpr (AccessVector<T>) {
      const auto count = arguments_.read_value<uint32_t>();
      T accesses;
      accesses.reserve(count);
      while (accesses.size() < count) {
        accesses.push_back(read_argument<typename T::value_type>());
      }
      return accesses;
    } else {
      return arguments_.read_value<T>();
    }
  }

  TaskHost host_;
  AlignedCopies copies_;
  Decoder arguments_;
  std::span<const abi::Bytes> tokens_;
};

/// `TaskContext` is Context, which is incomplete here.
template <auto kFunction, size_t kBoundCount, class TaskContext>
void invoke_microthread(TaskContext& context, const abi::Invocation& invocation) {
  using Function = Signature<decltype(kFunction)>;
  ParameterReader reader(get_task_host(context), invocation);
  auto parameters = [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    // Braces evaluate from left to right.
    return typename Function::Parameters{reader.read_parameter<Function, kIndexes, kBoundCount>()...};
  }(std::make_index_sequence<Function::kCount>());

  const auto call_function = [&](auto&... values) -> decltype(auto) {
    if constexpr (Function::kHasContext) {
      return kFunction(context, std::move(values)...);
    } else {
      return kFunction(std::move(values)...);
    }
  };
  if constexpr (Function::kHasResult) {
    const auto send_result = [&](const auto& result_slot, auto&... values) {
      const auto& result = call_function(values...);
      if (result_slot) {
        context.send(*result_slot, result);
      }
    };
    std::apply(send_result, parameters);
  } else {
    std::apply(call_function, parameters);
  }
}

/// Naming this variable anywhere in a module registers the function, whether or not that code runs.
template <auto kFunction, size_t kBoundCount>
inline const uint32_t kMicrothreadIndex =
    register_microthread(describe_function<kFunction>(), invoke_microthread<kFunction, kBoundCount, Context>);

}  // namespace internal
}  // namespace sdk
}  // namespace neap
