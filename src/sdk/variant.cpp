// The microthread table of one instruction set variant. Each variant of a module links a private copy of this file.
#include <exception>

#include "neap/neap.h"

// Defined by variant.ld around the variant's static initializers, which the dynamic loader does not run.
using Initializer = void (*)();
extern "C" const Initializer neap_initializers_begin[];  // NOLINT
extern "C" const Initializer neap_initializers_end[];    // NOLINT

namespace neap {
inline namespace sdk {
namespace internal {
namespace {

void invoke_main(Context& context, const abi::Invocation& invocation) {
  neap_main(context, Arguments({static_cast<const char*>(invocation.arguments.data), invocation.arguments.size}));
}

struct MicrothreadTable {
  std::vector<MicrothreadFunction> functions{invoke_main};
  std::vector<const char*> names{"neap_main"};
  std::forward_list<std::string> name_storage;
};

MicrothreadTable& get_table() {
  static MicrothreadTable table;
  return table;
}

void run_microthread(uint32_t microthread, const abi::Invocation* invocation) {
  const auto fail_task = [&](std::string_view message) {
    invocation->host->fail_task(invocation->task, {message.data(), message.size()});
  };
  try {
    Context context(*invocation);
    get_table().functions.at(microthread)(context, *invocation);
    get_task_host(context).clear_item_padding();
  } catch (const TaskEnded&) {
    return;  // The host has recorded the reason.
  } catch (const std::exception& error) {
    fail_task(error.what());
  } catch (...) {
    fail_task("threw an exception that is not a std::exception");
  }
}

abi::Module initialize_variant() {
  std::for_each(+neap_initializers_begin, +neap_initializers_end, [](Initializer initialize) { initialize(); });
  const MicrothreadTable& table = get_table();
  return {abi::kVersion, static_cast<uint32_t>(table.names.size()), table.names.data(), run_microthread};
}

}  // namespace

uint32_t register_microthread(const char* description, MicrothreadFunction function) {
  // GCC writes "... [with auto kFunction = name]", and Clang "... [kFunction = &name]".
  std::string name = description;
  name.pop_back();
  name.erase(0, name.find_first_not_of("= &", name.find('=')));
  for (const std::string_view qualifier : {"{anonymous}::", "<unnamed>::", "(anonymous namespace)::"}) {
    if (const size_t offset = name.find(qualifier); offset != std::string::npos) {
      name.erase(offset, qualifier.size());
    }
  }
  MicrothreadTable& table = get_table();
  table.names.push_back(table.name_storage.emplace_front(std::move(name)).c_str());
  table.functions.push_back(function);
  return static_cast<uint32_t>(table.functions.size() - 1);
}

}  // namespace internal
}  // namespace sdk
}  // namespace neap

/// neap_add_module appends the variant's level to this name, and makes every other symbol of the variant local.
extern "C" const neap::abi::Module* neap_get_variant() {
  static const neap::abi::Module kModule = neap::sdk::internal::initialize_variant();
  return &kModule;
}
