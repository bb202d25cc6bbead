#include "worker/ring/cpu_selector.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace neap {

CpuSelector::CpuSelector(uint32_t core_count) {
  ::sched_getaffinity(0, sizeof allowed_cpus_, &allowed_cpus_);
  if (std::cmp_equal(CPU_COUNT(&allowed_cpus_), core_count) && core_count <= std::numeric_limits<CpuMask>::digits) {
    for (int number = 0; number < CPU_SETSIZE; ++number) {
      if (CPU_ISSET(number, &allowed_cpus_)) {
        cpu_numbers_.push_back(number);
      }
    }
  }
}

CpuMask CpuSelector::get_current_cpu() const {
  const auto position = std::ranges::lower_bound(cpu_numbers_, cpu_numbers_.empty() ? 0 : ::sched_getcpu());
  return position == cpu_numbers_.end() ? 0 : CpuMask{1} << (position - cpu_numbers_.begin());
}

CpuMask CpuSelector::bind_thread(pid_t thread, CpuMask busy_cpus, CpuMask last_cpu) const {
  const size_t index = (last_cpu & ~busy_cpus) != 0 ? std::countr_zero(last_cpu) : std::countr_one(busy_cpus);
  if (index >= cpu_numbers_.size()) {
    return 0;
  }
  cpu_set_t cpus{};
  CPU_SET(cpu_numbers_[index], &cpus);
  return ::sched_setaffinity(thread, sizeof cpus, &cpus) == 0 ? CpuMask{1} << index : 0;
}

void CpuSelector::unbind_thread(pid_t thread) const {
  ::sched_setaffinity(thread, sizeof allowed_cpus_, &allowed_cpus_);
}

}  // namespace neap
