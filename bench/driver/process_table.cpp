#include "driver/process_table.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

namespace neap::bench {
namespace {

struct ProcessState {
  char state = 0;
  pid_t parent = 0;
  double own_cpu_s = 0;
  double reaped_cpu_s = 0;  ///< Of the descendants that have exited.
};

ProcessState read_process_state(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  ProcessState process;
  // The fields follow the command name, which may hold any character.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  fields >> process.state >> process.parent;
  // They are fields 5 to 17 of proc(5), and end with utime, stime, cutime and cstime.
  std::array<double, 13> numbers{};
  for (double& number : numbers) {
    fields >> number;
  }
  const auto ticks_per_s = static_cast<double>(sysconf(_SC_CLK_TCK));
  process.own_cpu_s = (numbers[9] + numbers[10]) / ticks_per_s;
  process.reaped_cpu_s = (numbers[11] + numbers[12]) / ticks_per_s;
  return process;
}

}  // namespace

std::vector<pid_t> list_children(pid_t pid) {
  std::vector<pid_t> children;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error);
       thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    std::ifstream file(thread->path() / "children");
    children.insert(children.end(), std::istream_iterator<pid_t>(file), {});
  }
  return children;
}

double read_descendant_cpu_s(pid_t pid) {
  double cpu_s = 0;
  // Parents come first, so a process that is reaped meanwhile is not counted twice.
  for (std::vector<pid_t> pending = {pid}; !pending.empty();) {
    const pid_t current = pending.back();
    pending.pop_back();
    const ProcessState process = read_process_state(current);
    cpu_s += process.reaped_cpu_s + (current == pid ? 0 : process.own_cpu_s);
    std::ranges::copy(list_children(current), std::back_inserter(pending));
  }
  return cpu_s;
}

bool is_process_runnable(pid_t pid) { return read_process_state(pid).state == 'R'; }

uint64_t read_memory_bytes(pid_t pid, std::string_view field) {
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(field)) {
      return std::stoull(line.substr(field.size())) * 1024;
    }
  }
  return 0;
}

std::string read_boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

uint64_t get_host_memory_bytes() {
  const uint64_t physical_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  uint64_t limit_bytes = 0;
  return std::ifstream("/sys/fs/cgroup/memory.max") >> limit_bytes ? std::min(physical_bytes, limit_bytes)
                                                                   : physical_bytes;
}

}  // namespace neap::bench
