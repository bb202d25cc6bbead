// Encodes the bound arguments of a frame, and collects the accesses that they declare.
#pragma once

#include <set>

#include "neap/detail/encoder.h"

namespace neap {
inline namespace sdk {
namespace internal {

template <class T>
concept SingleAccess = requires(const typename T::Target& target) {
  { T::get_access(target) } -> std::same_as<abi::Access>;
};

template <class T>
concept AccessVector = kIsInstance<T, std::vector> && SingleAccess<typename T::value_type>;

template <class T>
concept OptionalAccess = kIsInstance<T, std::optional> && SingleAccess<typename T::value_type>;

template <class Argument, class Parameter>
consteval bool is_bindable() {
  if constexpr (SingleAccess<Parameter>) {
    return std::is_convertible_v<const Argument&, typename Parameter::Target>;
  } else if constexpr (OptionalAccess<Parameter>) {
    return std::is_convertible_v<const Argument&, std::optional<typename Parameter::value_type::Target>>;
  } else if constexpr (AccessVector<Parameter> && std::ranges::sized_range<const Argument>) {
    return is_bindable<std::ranges::range_value_t<const Argument>, typename Parameter::value_type>();
  } else {
    return EncodableAs<Argument, Parameter>;
  }
}

class FrameBuilder {
 public:
  FrameBuilder(uint32_t microthread, uint32_t slot_count) : microthread_(microthread), slot_count_(slot_count) {}

  template <class Parameter, class Argument>
  void bind_argument(const Argument& argument) {
    if constexpr (!is_bindable<Argument, Parameter>()) {
      static_assert(kAlwaysFalse<Parameter, Argument>,
                    "neap: the argument does not match the type of the microthread's parameter");
    } else if constexpr (SingleAccess<Parameter>) {
      const typename Parameter::Target& target = argument;
      const abi::Access access = Parameter::get_access(target);
      accesses_.append(&access, sizeof(access));
      if constexpr (requires { Parameter::get_signature_access(access); }) {
        declare_signature_access(Parameter::get_signature_access(access));
      }
      arguments_.write_value(target);
    } else if constexpr (OptionalAccess<Parameter>) {
      const std::optional<typename Parameter::value_type::Target>& target = argument;
      arguments_.write_value(target.has_value());
      if (target) {
        bind_argument<typename Parameter::value_type>(*target);
      }
    } else if constexpr (AccessVector<Parameter>) {
      check_limit("access count", std::ranges::size(argument), abi::kMaxAccessCount);
      arguments_.write_value(static_cast<uint32_t>(std::ranges::size(argument)));
      for (const auto& target : argument) {
        bind_argument<typename Parameter::value_type>(target);
      }
    } else {
      arguments_.write_value(convert_value<Parameter>(argument));
    }
  }

  void add_slots(uint32_t count) { slot_count_ += count; }
  uint32_t get_slot_count() const { return slot_count_; }

  /// The result refers to this object.
  abi::FrameSpec get_spec() const {
    return {microthread_, slot_count_, arguments_.get_bytes(), reinterpret_cast<const abi::Access*>(accesses_.data()),
            static_cast<uint32_t>(accesses_.size() / sizeof(abi::Access))};
  }

 private:
  void declare_signature_access(const std::optional<abi::Access>& access) {
    if (access && signature_items_.insert(access->item).second) {
      accesses_.append(&*access, sizeof(*access));
    }
  }

  uint32_t microthread_;
  uint32_t slot_count_;
  Encoder<Scope::kProgram> arguments_;
  SmallBuffer<8 * sizeof(abi::Access)> accesses_;
  std::set<abi::ItemId> signature_items_;
};

}  // namespace internal
}  // namespace sdk
}  // namespace neap
