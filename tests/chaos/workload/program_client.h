// A client that runs one program after another, and records each submission and result.
#pragma once

#include <neap/client.h>

#include <random>

#include "record.h"

namespace neap::chaos {

inline constexpr uint32_t kCounterCount = 3;

class ProgramClient {
 public:
  ProgramClient(std::string name, const ConnectOptions& options, uint64_t seed, Record& record,
                std::filesystem::path module_directory);

  /// Runs a program that uses every access type, and records the output that a sequential computation expects.
  void run_random_plan();
  /// Reads or exchanges one of the ItemClients' keys in a task, and adds that operation to the history.
  void run_item_task();
  void increment_random_counter();
  void increment_counter(uint32_t counter_index, uint64_t increment_count);
  /// Records every program that the cluster lists, with its output.
  void record_listing();

 private:
  /// Returns the output if the program succeeded. Most programs are then removed; the others stay for the listing.
  std::optional<std::string> run_program(const std::string& module_name, const std::vector<std::string>& arguments,
                                         bool is_durable, nlohmann::json entry);
  nlohmann::json read_result(const ProgramInfo& program);

  std::string name_;
  Client client_;
  std::chrono::milliseconds timeout_;
  std::mt19937_64 random_;
  Record& record_;
  std::filesystem::path module_directory_;
  uint64_t program_count_ = 0;
};

}  // namespace neap::chaos
