// Sites verify each modelled body several times, which amounts to a terabyte in a night. The linker sends the calls of
// the hash function here, and this looks up the checksums of those bodies. The simulation damages no data.
#include <array>
#include <cstring>
#include <string>

#include "simulation_support/modelled_executor.h"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" uint64_t __real_XXH3_64bits_dispatch(const char* data, size_t size);

extern "C" uint64_t __wrap_XXH3_64bits_dispatch(const char* data, size_t size) {
  static const std::string modelled_chunk(neap::kChecksumChunkBytes, 1);
  static std::array<uint64_t, neap::kChecksumChunkBytes + 1> checksums_by_size;
  const std::string_view bytes(data, size);
  if (std::array<neap::ModelledBodies::Element, 2> elements;
      size >= sizeof elements && bytes.starts_with(neap::ModelledBodies::kPrefix)) {
    std::memcpy(elements.data(), data, sizeof elements);
    if (elements[1].prefix == elements[0].prefix && elements[1].index == elements[0].index + 1) {
      // These two numbers determine a chunk of a distinct body.
      const std::array<uint64_t, 2> identity{elements[0].index, size};
      return __real_XXH3_64bits_dispatch(reinterpret_cast<const char*>(identity.data()), sizeof identity);
    }
  }
#ifdef NEAP_HASHES_CHUNK_ENDS
  if (size == neap::kChecksumChunkBytes && !bytes.starts_with(neap::ModelledBodies::kPrefix)) {
    // The two ends distinguish the real tiles and mesh chunks of the storm.
    constexpr size_t kEndBytes = 128;
    return __real_XXH3_64bits_dispatch(data, kEndBytes) * 3 +
           __real_XXH3_64bits_dispatch(data + size - kEndBytes, kEndBytes);
  }
#endif
  const std::string_view sample(modelled_chunk.data(), 32);
  if (size > modelled_chunk.size() || !bytes.starts_with(sample) || !bytes.ends_with(sample)) {
    return __real_XXH3_64bits_dispatch(data, size);
  }
  uint64_t& checksum = checksums_by_size[size];
  return checksum != 0 ? checksum : checksum = __real_XXH3_64bits_dispatch(modelled_chunk.data(), size);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
