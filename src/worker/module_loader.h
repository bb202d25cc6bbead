#pragma once

#include <neap/abi.h>

#include <stdexcept>

#include "base/buffer.h"
#include "base/hash.h"
#include "base/system_call.h"

namespace neap {

class ModuleError : public std::runtime_error {
 public:
  explicit ModuleError(const std::string& reason) : std::runtime_error("cannot load the module: " + reason) {}
};

/// Returns the highest x86-64 microarchitecture level (1 to 4) that this CPU supports.
uint32_t get_cpu_level();

/// Throws ModuleError if `code` does not match `digest` or fails inspect_module().
void check_module_code(const Sha256Digest& digest, const Buffer& code);

/// Returns an immutable in-memory file that holds `code`. Throws std::system_error.
FileDescriptor create_module_file(const Buffer& code);

/// Loads the shared object at `path` for the life of the process, and returns its variant for this CPU. Throws
/// ModuleError.
const abi::Module& load_module(const std::string& path);

}  // namespace neap
