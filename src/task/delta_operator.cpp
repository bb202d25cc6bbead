#include "task/delta_operator.h"

#include <array>
#include <cstring>
#include <limits>

#include "base/assert.h"

namespace neap {
namespace {

template <class T>
struct Add {
  static constexpr T kIdentity = 0;
  static T combine(T left, T right) { return left + right; }
};

struct Add256 {
  using Words = std::array<uint64_t, 4>;
  static constexpr Words kIdentity{};
  static Words combine(Words left, const Words& right) {
    __uint128_t sum = 0;
    for (size_t index = 0; index < left.size(); ++index) {
      sum = (sum >> 64U) + left[index] + right[index];
      left[index] = static_cast<uint64_t>(sum);
    }
    return left;
  }
};

/// Maps the bits of a float to an integer that compares as IEEE 754 totalOrder does. It is its own inverse.
template <class T, bool kIsFloat>
constexpr T get_order_key(T bits) {
  return kIsFloat && bits < 0 ? bits ^ std::numeric_limits<T>::max() : bits;
}

template <class T, bool kIsFloat>
struct Min {
  static constexpr T kIdentity = get_order_key<T, kIsFloat>(std::numeric_limits<T>::max());
  static T combine(T left, T right) {
    return get_order_key<T, kIsFloat>(right) < get_order_key<T, kIsFloat>(left) ? right : left;
  }
};

template <class T, bool kIsFloat>
struct Max {
  static constexpr T kIdentity = get_order_key<T, kIsFloat>(std::numeric_limits<T>::min());
  static T combine(T left, T right) {
    return get_order_key<T, kIsFloat>(right) > get_order_key<T, kIsFloat>(left) ? right : left;
  }
};

template <class Operator>
void combine_with(std::span<std::byte> target, std::span<const std::byte> operand) {
  auto left = Operator::kIdentity;
  auto right = Operator::kIdentity;
  for (size_t offset = 0; offset < target.size(); offset += sizeof left) {
    std::memcpy(&left, &target[offset], sizeof left);
    std::memcpy(&right, &operand[offset], sizeof right);
    left = Operator::combine(left, right);
    std::memcpy(&target[offset], &left, sizeof left);
  }
}

template <class Operator>
[[gnu::target("avx2"), gnu::flatten]] void combine_with_avx2(std::span<std::byte> target,
                                                             std::span<const std::byte> operand) {
  combine_with<Operator>(target, operand);
}

template <class Operator>
[[gnu::target("avx512f"), gnu::flatten]] void combine_with_avx512(std::span<std::byte> target,
                                                                  std::span<const std::byte> operand) {
  combine_with<Operator>(target, operand);
}

template <class Visitor>
void visit_operator(AccessMode mode, const Visitor& visitor) {
  switch (mode) {
    case AccessMode::kAdd32:
      return visitor(Add<uint32_t>{});
    case AccessMode::kAdd64:
      return visitor(Add<uint64_t>{});
    case AccessMode::kAdd256:
      return visitor(Add256{});
    case AccessMode::kMinInt32:
      return visitor(Min<int32_t, false>{});
    case AccessMode::kMaxInt32:
      return visitor(Max<int32_t, false>{});
    case AccessMode::kMinInt64:
      return visitor(Min<int64_t, false>{});
    case AccessMode::kMaxInt64:
      return visitor(Max<int64_t, false>{});
    case AccessMode::kMinFloat32:
      return visitor(Min<int32_t, true>{});
    case AccessMode::kMaxFloat32:
      return visitor(Max<int32_t, true>{});
    case AccessMode::kMinFloat64:
      return visitor(Min<int64_t, true>{});
    case AccessMode::kMaxFloat64:
      return visitor(Max<int64_t, true>{});
    default:
      fail_assertion("mode accumulates", __FILE__, __LINE__);
  }
}

}  // namespace

void combine_elements(AccessMode mode, std::span<std::byte> target, std::span<const std::byte> operand) {
  NEAP_ASSERT(target.size() == operand.size() && target.size() % get_element_size(mode) == 0);
  visit_operator(mode, [target, operand]<class Operator>(Operator /*operator*/) {
    (__builtin_cpu_supports("avx512f") ? combine_with_avx512<Operator>
     : __builtin_cpu_supports("avx2")  ? combine_with_avx2<Operator>
                                       : combine_with<Operator>)(target, operand);
  });
}

void fill_identity(AccessMode mode, std::span<std::byte> target) {
  NEAP_ASSERT(target.size() % get_element_size(mode) == 0);
  visit_operator(mode, [target]<class Operator>(Operator /*operator*/) {
    for (size_t offset = 0; offset < target.size(); offset += sizeof Operator::kIdentity) {
      std::memcpy(&target[offset], &Operator::kIdentity, sizeof Operator::kIdentity);
    }
  });
}

}  // namespace neap
