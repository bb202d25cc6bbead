#include "item_client.h"

#include <cmath>
#include <sstream>

namespace neap::chaos {

constexpr size_t kMaxPaddingBytes = size_t{4} << 20U;

std::string format_key(uint32_t index) { return "key-" + std::to_string(index); }

std::string choose_key(std::mt19937_64& random) {
  const double exponent = std::uniform_real_distribution<double>()(random);
  return format_key(static_cast<uint32_t>(std::pow(kKeyCount, exponent)) - 1);
}

std::string create_value(const std::string& label, size_t padding_bytes) {
  std::string value = label + " " + std::to_string(padding_bytes) + " ";
  std::minstd_rand random(std::hash<std::string>()(label));
  std::generate_n(std::back_inserter(value), padding_bytes, [&] { return static_cast<char>(random()); });
  return value;
}

std::string extract_label(const std::string& value) {
  std::string label;
  size_t padding_bytes = 0;
  std::istringstream(value.substr(0, 64)) >> label >> padding_bytes;
  return padding_bytes <= kMaxPaddingBytes && value == create_value(label, padding_bytes) ? label : "corrupt:" + label;
}

ItemClient::ItemClient(std::string name, const ConnectOptions& options, uint64_t seed, Record& record)
    : name_(std::move(name)), client_(Client::connect(options)), random_(seed), record_(record) {}

void ItemClient::run_random_operation() {
  const std::string key = choose_key(random_);
  const uint64_t percentile = random_() % 100;
  if (percentile < 55) {
    read_item(key);
  } else if (percentile < 93) {
    write_item(key);
  } else {
    record_operation({{"key", key}, {"operation", "delete"}},
                     [&](nlohmann::json& entry) { entry["existed"] = client_.delete_item(key); });
  }
}

void ItemClient::read_item(const std::string& key) {
  record_operation({{"key", key}, {"operation", "read"}, {"value", nullptr}},
                   [&](nlohmann::json& entry) { entry["value"] = extract_label(client_.get_item(key)); });
}

void ItemClient::write_item(const std::string& key) {
  const std::array<size_t, 3> size_limits_bytes{200, 100'000, kMaxPaddingBytes};
  const size_t limit_bytes = size_limits_bytes.at(std::discrete_distribution<size_t>({90, 9.5, 0.5})(random_));
  const std::string label = name_ + "-" + std::to_string(++write_count_);
  const std::string value = create_value(label, random_() % limit_bytes);
  record_operation({{"key", key}, {"operation", "write"}, {"value", label}},
                   [&](nlohmann::json& /*entry*/) { client_.put_item(key, value); });
}

void ItemClient::record_operation(nlohmann::json entry, const std::function<void(nlohmann::json&)>& send_request) {
  entry.update({{"client", name_}, {"start", get_time_us()}, {"outcome", "ok"}});
  try {
    send_request(entry);
  } catch (const ClientError& error) {
    if (error.get_code() != ClientError::Code::kNotFound || entry["operation"] != "read") {
      entry["outcome"] = error.get_code() == ClientError::Code::kOutcomeUnknown ? "unknown" : "failed";
      entry["error"] = error.what();
    }
  }
  record_.history.append_entry(std::move(entry));
}

}  // namespace neap::chaos
