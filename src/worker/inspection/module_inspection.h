// Checks of a module that do not load it. CMake target: neap_module_inspection, which uses no other layer.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>

namespace neap {

/// Returns why `code` is not an acceptable module, or nothing if it is one: an x86-64 ELF shared object that exports
/// neap_get_module, needs only the libraries of a worker, and imports no function whose result depends on the machine,
/// the time or earlier tasks. The error names the library or symbol. `code` may be arbitrary bytes.
std::optional<std::string> inspect_module(std::span<const std::byte> code);

/// Returns whether `code`, which inspect_module() accepts, imports neap_has_command_runner (src/command/protocol.h).
bool needs_command_runner(std::span<const std::byte> code);

}  // namespace neap
