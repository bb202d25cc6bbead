// Splits a microthread's parameters into the bound arguments and the slots of a frame.
#pragma once

#include "neap/slot.h"

namespace neap {
inline namespace sdk {

class Context;

namespace internal {

template <class Return, class... Declared>
struct ParameterList {
  static_assert(((!std::is_lvalue_reference_v<Declared> || std::is_const_v<std::remove_reference_t<Declared>>)&&...),
                "neap: a microthread takes an optional Context& first, then parameters by value or const reference");

  static constexpr bool kHasResult = !std::is_void_v<Return>;
  /// The slot that receives the result is an implicit first parameter.
  using Parameters = std::conditional_t<
      kHasResult, std::tuple<std::optional<Slot<Owned<std::remove_cvref_t<Return>>>>, std::remove_cvref_t<Declared>...>,
      std::tuple<std::remove_cvref_t<Declared>...>>;
  template <size_t kIndex>
  using Parameter = std::tuple_element_t<kIndex, Parameters>;

  static constexpr size_t kCount = std::tuple_size_v<Parameters>;
  static constexpr bool kHasTokens = (kIsInstance<std::remove_cvref_t<Declared>, Tokens> || ...);
};

template <class Function>
struct Signature {
  static_assert(kAlwaysFalse<Function>, "neap: a microthread is a function, not a lambda or a member function");
};
template <class Return, bool kIsNoexcept, class... Declared>
struct Signature<Return (*)(Declared...) noexcept(kIsNoexcept)> : ParameterList<Return, Declared...> {
  static constexpr bool kHasContext = false;
};
template <class Return, bool kIsNoexcept, class... Declared>
struct Signature<Return (*)(Context&, Declared...) noexcept(kIsNoexcept)> : ParameterList<Return, Declared...> {
  static constexpr bool kHasContext = true;
};

/// The frame that results from passing arguments of types `Bound` to a microthread with the signature `Function`.
template <class Function, class... Bound>
class FrameLayout {
  static constexpr size_t kSlotCountArguments = (size_t{std::is_same_v<Bound, SlotCount>} + ... + 0);
  static_assert(kSlotCountArguments == size_t{Function::kHasTokens},
                "neap: pass one neap::SlotCount if and only if the microthread has a Tokens parameter");

 public:
  static constexpr size_t kBoundCount = sizeof...(Bound) - kSlotCountArguments;
  static_assert(kBoundCount + kSlotCountArguments <= Function::kCount, "neap: too many arguments for the microthread");
  static_assert(!Function::kHasResult || kBoundCount > 0,
                "neap: the first argument for a microthread that returns a value is a Slot, or std::nullopt");
  static constexpr size_t kUnboundCount = Function::kCount - std::min(kBoundCount, Function::kCount);

  static FrameBuilder build_frame(uint32_t microthread, const Bound&... arguments) {
    FrameBuilder builder(microthread, static_cast<uint32_t>(kUnboundCount - kSlotCountArguments));
    [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      (bind_argument<kIndexes>(builder, arguments), ...);
    }(std::index_sequence_for<Bound...>());
    return builder;
  }

  /// Returns the slot of the one unbound parameter, or a tuple of the slots of several.
  template <class... Address>
  static auto make_slots(const Address&... address) {
    return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      if constexpr (kUnboundCount == 1) {
        return make_slot<Unbound<0>>(0, address...);
      } else {
        return std::tuple(make_slot<Unbound<kIndexes>>(kIndexes, address...)...);
      }
    }(std::make_index_sequence<kUnboundCount>());
  }

 private:
  template <size_t kIndex>
  using Unbound = typename Function::template Parameter<kBoundCount + kIndex>;

  template <size_t kIndex, class Argument>
  static void bind_argument(FrameBuilder& builder, const Argument& argument) {
    if constexpr (std::is_same_v<Argument, SlotCount>) {
      static_assert(kIndex == kBoundCount, "neap: SlotCount is the last argument");
      builder.add_slots(argument.get());
    } else if constexpr (kIndex < Function::kCount) {
      using Parameter = typename Function::template Parameter<kIndex>;
      static_assert(!Function::kHasResult || kIndex != 0 || is_bindable<Argument, Parameter>(),
                    "neap: the first argument for a microthread that returns T is a Slot<T>, or std::nullopt");
      builder.bind_argument<Parameter>(argument);
    }
  }

  template <class Parameter>
  static auto make_slot(uint32_t index, abi::SlotId id, uint32_t slot_count) {
    id.index = index;
    if constexpr (kIsInstance<Parameter, Tokens>) {
      return SlotArray<Owned<typename Parameter::value_type>>(id, slot_count - index);
    } else {
      return Slot<Owned<Parameter>>(id);
    }
  }

  template <class Parameter>
  static auto make_slot(uint32_t index, const KeyedFrame& frame) {
    if constexpr (kIsInstance<Parameter, Tokens>) {
      return KeyedSlotArray<Owned<typename Parameter::value_type>>(frame, index);
    } else {
      return KeyedSlot<Owned<Parameter>>(frame, index);
    }
  }
};

}  // namespace internal
}  // namespace sdk
}  // namespace neap
