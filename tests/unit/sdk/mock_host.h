// A sequential, in-memory abi::Host that runs whole programs. It applies effects at once and has no depth rule.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "neap/abi.h"

namespace neap::test {

/// Returns the highest x86-64 level that this CPU can run: 1, 3 or 4.
uint32_t get_cpu_level();

/// Returns the path of a module. The environment variable NEAP_TEST_MODULE_DIRECTORY overrides this build's directory.
std::string get_module_path(const std::string& name);

const abi::Module& load_module(const std::string& name, uint32_t cpu_level);

struct MockFrame {
  uint32_t microthread = 0;
  std::string arguments;
  std::vector<abi::Access> accesses;
  std::vector<std::optional<std::string>> slots;
  bool is_update = false;
};

struct MockHost {
  /// Returns the output values in key order, or "error in <microthread>: <message>".
  std::string run_program(const abi::Module& module, const std::vector<std::string>& arguments = {});

  size_t misalignment_bytes = 0;  ///< Added to the address of arguments and tokens.
  bool rejects_output = false;    ///< emit_output returns false.
  std::map<std::pair<abi::ItemKind, std::string>, std::string> external_items;

  std::vector<MockFrame> frames;
  std::multimap<std::string, std::string> outputs;
  std::vector<abi::ItemId> sealed_items;
  uint64_t completed_units = 0;
  uint64_t total_units = 0;
};

}  // namespace neap::test
