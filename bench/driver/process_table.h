// Reads /proc. A process that has exited gives zeros.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace neap::bench {

std::vector<pid_t> list_children(pid_t pid);

/// Returns the CPU seconds of all descendants of the process, including those that have exited.
double read_descendant_cpu_s(pid_t pid);

/// Returns whether the process is on a core or waiting for one.
bool is_process_runnable(pid_t pid);

/// Returns a size from /proc/<pid>/status, such as "VmHWM:".
uint64_t read_memory_bytes(pid_t pid, std::string_view field);

std::string read_boot_id();

/// Returns the memory of this machine, or the limit of its control group if that is lower.
uint64_t get_host_memory_bytes();

}  // namespace neap::bench
