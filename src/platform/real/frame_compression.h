// LZ4 of a frame's payload, after a transposition that puts the like bytes of 4-byte numbers side by side.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace neap {

/// Compresses `payload`, of at most kMaxFrameBytes, in place and returns its new size. If that would save less than an
/// eighth, it leaves the payload unchanged.
size_t compress_payload(std::span<std::byte> payload);

/// Throws DecodeError if `compressed` is malformed or expands to more than kMaxFrameBytes.
std::vector<std::byte> decompress_payload(std::span<const std::byte> compressed);

}  // namespace neap
