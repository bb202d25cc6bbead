// Apart from hash.cpp, so that a worker starts without loading libcrypto.
#include <openssl/sha.h>

#include "base/hash.h"

namespace neap {

Sha256Digest compute_sha256(std::span<const std::byte> bytes) {
  Sha256Digest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return digest;
}

}  // namespace neap
