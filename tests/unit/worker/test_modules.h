#pragma once

#include <fstream>
#include <iterator>
#include <vector>

#include "base/buffer.h"
#include "script.h"

namespace neap {

using script::Operation;
using Script = std::vector<script::Step>;

inline std::string read_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit);
  return {std::istreambuf_iterator<char>(file), {}};
}

inline Buffer read_module(const std::string& name) {
  return Buffer::copy_from(read_file(MODULE_DIRECTORY "/" + name + ".so"));
}

inline Buffer encode_script(const Script& steps) { return Buffer::copy_from(std::as_bytes(std::span(steps))); }

}  // namespace neap
