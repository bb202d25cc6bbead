// NEAP_FUZZ_TARGET names the target. If the last argument is an empty directory, it is filled with valid inputs.
#include <filesystem>
#include <fstream>
#include <iostream>

#include "fuzz/fuzz_targets.h"

namespace {

const neap::fuzz::Target& find_target() {
  const char* name = std::getenv("NEAP_FUZZ_TARGET");
  for (const neap::fuzz::Target* target : neap::fuzz::kTargets) {
    if (name != nullptr && target->name == name) {
      return *target;
    }
  }
  std::cerr << "NEAP_FUZZ_TARGET must name a target of docs/testing.md\n";
  std::exit(EXIT_FAILURE);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer looks up these names.
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  const neap::fuzz::Target& target = find_target();
  const std::filesystem::path corpus_directory = (*arguments)[*argument_count - 1];
  if (std::filesystem::is_directory(corpus_directory) && std::filesystem::is_empty(corpus_directory)) {
    neap::fuzz::Random random(1);
    for (int index = 0; index < 500; ++index) {
      std::ofstream(corpus_directory / std::to_string(index)) << target.generate_input(random);
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const neap::fuzz::Target& target = find_target();
  target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
