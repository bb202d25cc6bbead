#pragma once

#include <memory>

#include "client/recovery_memory.h"

namespace neap {

/// Returns the memory in the user's XDG state directory, or null if there is no such directory. It ignores I/O errors.
std::shared_ptr<RecoveryMemory> open_recovery_files();

}  // namespace neap
