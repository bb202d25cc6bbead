#include "command/runner/site_identity.h"

#include <cpuid.h>
#include <fmt/format.h>

#include <random>

#include "base/hash.h"

namespace neap::command {

SiteIdentity load_site_identity(const std::filesystem::path& directory) {
  // A link is created atomically with its content, so all runners of the site read the same number.
  const std::filesystem::path path = directory / "site";
  std::filesystem::create_directories(directory);
  std::random_device random;
  std::error_code error;
  std::filesystem::create_symlink(fmt::format("{:x}.{:x}", random(), random()), path, error);
  // The vendor, and then the family, the model and the stepping.
  std::array<unsigned, 5> words{};
  __cpuid(0, words[0], words[1], words[2], words[3]);
  std::array<unsigned, 3> unused{};
  __cpuid(1, words[4], unused[0], unused[1], unused[2]);
  return {hash_text(std::filesystem::read_symlink(path).string()).low,
          hash_bytes(std::as_bytes(std::span(words))).low | 1U};
}

}  // namespace neap::command
