// A worker's end of neap-runner. See src/command/protocol.h.
#pragma once

namespace neap {

/// Starts neap-runner, from the directory of this executable, and connects kCommandRunnerDescriptor to it. The process
/// has one thread, and still has kSharedStateDescriptor. Throws std::system_error.
void start_command_runner(const char* directory, const char* memory_cap_bytes);

/// Returns whether start_command_runner() was called. A module that runs commands imports it.
extern "C" bool neap_has_command_runner();

}  // namespace neap
