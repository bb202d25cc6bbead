// A client that puts, gets and deletes named items, and records each operation.
#pragma once

#include <neap/client.h>

#include <random>

#include "record.h"

namespace neap::chaos {

inline constexpr uint32_t kKeyCount = 2048;

std::string format_key(uint32_t index);
/// Key n is chosen in proportion to 1/n, so a few keys are contended and most keep one value through many faults.
std::string choose_key(std::mt19937_64& random);
/// Returns a value that starts with `label` and continues with `padding_bytes` bytes that depend on it.
std::string create_value(const std::string& label, size_t padding_bytes);
/// Returns the label of a result of create_value(). For other bytes, it returns a label that no write has.
std::string extract_label(const std::string& value);

class ItemClient {
 public:
  ItemClient(std::string name, const ConnectOptions& options, uint64_t seed, Record& record);

  void run_random_operation();
  void read_item(const std::string& key);

 private:
  void write_item(const std::string& key);
  void record_operation(nlohmann::json entry, const std::function<void(nlohmann::json& entry)>& send_request);

  std::string name_;
  Client client_;
  std::mt19937_64 random_;
  Record& record_;
  uint64_t write_count_ = 0;
};

}  // namespace neap::chaos
