#include "worker/process/perturbed_call.h"

#include <alloca.h>

#include <cstring>
#include <set>

#include "worker/fiber.h"
#include "worker/running_call.h"

namespace neap {
namespace {

/// The first call of a microthread fills the whole stack, apart from room for the worker's own frames. That takes a
/// millisecond, so later calls fill only its top, and find the first call's bytes below.
constexpr size_t kFirstFilledStackBytes = kFiberStackBytes - (128U << 10U);
constexpr size_t kFilledStackBytes = 256U << 10U;
/// Address space randomization leaves the low 12 bits of a stack address unchanged.
constexpr size_t kStackOffsetStepBytes = 1040;

/// The functions that the running call's perturbed ones forward to.
thread_local const abi::Host* original_host = nullptr;

uint8_t get_fill_byte(Perturbation perturbation) {
  switch (perturbation) {
    case Perturbation::kLargeNumbers:
      return 0x47;
    case Perturbation::kNans:
      return 0xff;
    default:
      return 0;
  }
}

/// Keeps the compiler from removing the allocation of `memory`, and writes to it.
void mark_used(void* memory) { asm volatile("" : : "r"(memory) : "memory"); }

[[gnu::noinline]] void fill_unused_stack(size_t size, uint8_t value) {
  mark_used(std::memset(alloca(size), value, size));
}

bool is_first_call(uint32_t microthread) {
  const ModuleCodeScope host_code(false);
  static std::set<std::pair<uint32_t, Perturbation>> earlier_calls;
  return earlier_calls.emplace(microthread, running_call.perturbation).second;
}

bool allocate_filled_item(abi::Task* task, const ItemId* item, size_t size, abi::ItemView* view) {
  const bool has_succeeded = original_host->allocate_item(task, item, size, view);
  if (has_succeeded) {
    std::memset(view->data, get_fill_byte(running_call.perturbation), size);
  }
  return has_succeeded;
}

/// Other calls run while this one is suspended.
bool access_item_and_restore_host(abi::Task* task, const abi::Access* access, abi::ItemView* view) {
  const abi::Host* host = original_host;
  const bool has_succeeded = host->access_item(task, access, view);
  original_host = host;
  return has_succeeded;
}

}  // namespace

AllocationPolicy get_allocation_policy(Perturbation perturbation) {
  return {.fill_byte = get_fill_byte(perturbation), .shuffle_state = static_cast<uint32_t>(perturbation)};
}

void run_perturbed_call(const abi::Module& module, uint32_t microthread, const abi::Invocation& invocation) {
  original_host = invocation.host;
  abi::Host host = *invocation.host;
  host.access_item = access_item_and_restore_host;
  host.allocate_item = allocate_filled_item;
  abi::Invocation perturbed_invocation = invocation;
  perturbed_invocation.host = &host;
  mark_used(alloca(kStackOffsetStepBytes * static_cast<size_t>(running_call.perturbation)));
  fill_unused_stack(is_first_call(microthread) ? kFirstFilledStackBytes : kFilledStackBytes,
                    get_fill_byte(running_call.perturbation));
  module.run_microthread(microthread, &perturbed_invocation);
}

}  // namespace neap
