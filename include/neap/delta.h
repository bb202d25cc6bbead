// Deltas: blind changes to a range of an existing item, which many sites can make at once. As a microthread's
// parameter, each type prefetches the permission for its deltas; the caller passes an Item<T>.
#pragma once

#include "neap/detail/encoder.h"
#include "neap/detail/task_host.h"
#include "neap/item.h"
#include "neap/real_sum.h"

namespace neap {
inline namespace sdk {

/// The operators of an accumulation.
struct Sum {};  ///< Of 32-bit and 64-bit integers, which wrap, and of RealSum.
struct Min {};  ///< Of int32_t, int64_t, float and double.
struct Max {};  ///< Of the same types as Min.

namespace internal {

template <class T, class Operator>
consteval abi::AccessMode get_accumulation_mode() {
  using Mode = abi::AccessMode;
  constexpr bool kIsWide = sizeof(T) == 8;
  if constexpr (std::is_same_v<Operator, Sum> && std::is_same_v<T, RealSum>) {
    return Mode::kAdd256;
  } else if constexpr (std::is_same_v<Operator, Sum>) {
    static_assert(std::is_integral_v<T> && (kIsWide || sizeof(T) == 4),
                  "neap: Sum needs 32-bit or 64-bit integers; for real numbers, use an Item<neap::RealSum>");
    return kIsWide ? Mode::kAdd64 : Mode::kAdd32;
  } else {
    constexpr bool kIsMin = std::is_same_v<Operator, Min>;
    static_assert(kIsMin || std::is_same_v<Operator, Max>, "neap: the operator is Sum, Min or Max");
    static_assert(std::is_signed_v<T> && (kIsWide || sizeof(T) == 4),
                  "neap: Min and Max need int32_t, int64_t, float or double");
    if constexpr (std::is_integral_v<T> && kIsWide) {
      return kIsMin ? Mode::kMinInt64 : Mode::kMaxInt64;
    } else if constexpr (std::is_integral_v<T>) {
      return kIsMin ? Mode::kMinInt32 : Mode::kMaxInt32;
    } else if constexpr (kIsWide) {
      return kIsMin ? Mode::kMinFloat64 : Mode::kMaxFloat64;
    } else {
      return kIsMin ? Mode::kMinFloat32 : Mode::kMaxFloat32;
    }
  }
}

}  // namespace internal

template <class T, abi::AccessMode kAccessMode>
class DeltaAccess {
  static_assert(std::is_trivially_copyable_v<T>, "neap: an item's element type is trivially copyable");

 public:
  static constexpr abi::AccessMode kMode = kAccessMode;
  using Target = Item<T>;

  static abi::Access get_access(const Target& item) { return {item.get_id(), kMode}; }

  DeltaAccess(internal::TaskHost host, const Target& item) : host_(host), item_(item) {}

  const Item<T>& get_item() const { return item_; }

  /// Applies one value, or a contiguous range of values, to the elements from index `offset`. RealSum elements also
  /// take float and double values.
  template <class Values = T>
  void apply(size_t offset, const Values& values) const {
    constexpr bool kIsReal = std::is_same_v<T, RealSum>;
    if constexpr (internal::ContiguousRangeOf<Values, T>) {
      std::span<const T> elements(values);
      [[maybe_unused]] std::vector<T> copy;
      if constexpr (internal::may_have_padding<T>()) {
        copy = std::vector<T>(elements.begin(), elements.end());
        internal::clear_padding(std::span(copy));
        elements = copy;
      }
      if (!elements.empty()) {
        host_.call<&abi::Host::apply_delta>(&item_.get_id(), kMode,
                                            internal::to_item_bytes<T>("element offset", offset),
                                            abi::Bytes{elements.data(), elements.size_bytes()});
      }
    } else if constexpr (kIsReal && std::is_floating_point_v<Values>) {
      apply(offset, RealSum::from_double(values));
    } else if constexpr (kIsReal &&
                         (internal::ContiguousRangeOf<Values, double> || internal::ContiguousRangeOf<Values, float>)) {
      std::vector<RealSum> terms(std::ranges::size(values));
      std::ranges::transform(values, terms.begin(), RealSum::from_double);
      apply(offset, terms);
    } else if constexpr (internal::EncodableAs<Values, T>) {
      apply(offset, std::array<T, 1>{internal::convert_value<T>(values)});
    } else {
      static_assert(internal::kAlwaysFalse<Values, T>, "neap: the values do not match the item's element type");
    }
  }

 private:
  internal::TaskHost host_;
  Item<T> item_;
};

/// Accumulations with the same operator do not conflict with each other.
template <class T, class Operator = Sum>
using Accumulate = DeltaAccess<T, internal::get_accumulation_mode<T, Operator>()>;

/// Writes of disjoint ranges do not conflict with each other.
template <class T>
using WriteRange = DeltaAccess<T, abi::AccessMode::kWriteRange>;

}  // namespace sdk
}  // namespace neap
