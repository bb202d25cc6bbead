// The element-wise operators of the accumulating access modes. Each is exactly associative and commutative, so the
// result does not depend on the order or the grouping of the operands.
#pragma once

#include <span>

#include "task/item_id.h"

namespace neap {

/// Sets each element of `target` to its combination with the same element of `operand`. The spans have equal sizes, a
/// multiple of get_element_size(mode), and need no alignment. `mode` is a delta other than kWriteRange.
void combine_elements(AccessMode mode, std::span<std::byte> target, std::span<const std::byte> operand);

/// Fills `target` with the element that leaves every other unchanged under `mode`.
void fill_identity(AccessMode mode, std::span<std::byte> target);

}  // namespace neap
