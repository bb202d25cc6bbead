#pragma once

#include <string_view>

namespace neap {
inline namespace sdk {
namespace internal {

/// The first bytes of an array (neap/array.h): the magic of the NPY format, and its version 1.0.
inline constexpr std::string_view kArraySignature{"\x93NUMPY\x01\x00", 8};

}  // namespace internal
}  // namespace sdk
}  // namespace neap
