#include "program_client.h"

#include "item_client.h"
#include "random_plan.h"

namespace neap::chaos {

using nlohmann::json;
using std::to_string;

ProgramClient::ProgramClient(std::string name, const ConnectOptions& options, uint64_t seed, Record& record,
                             std::filesystem::path module_directory)
    : name_(std::move(name)),
      client_(Client::connect(options)),
      timeout_(options.timeout),
      random_(seed),
      record_(record),
      module_directory_(std::move(module_directory)) {}

void ProgramClient::run_random_plan() {
  // A large plan spans several faults; small ones start and end during them.
  const uint64_t task_count_range = random_() % 16 == 0 ? 200 : 24;
  const random_plan::Plan plan{.seed = random_(),
                               .round_count = static_cast<uint32_t>(2 + random_() % 30),
                               .task_count = static_cast<uint32_t>(4 + random_() % task_count_range)};
  run_program("random_program", {to_string(plan.seed), to_string(plan.round_count), to_string(plan.task_count)},
              random_() % 3 == 0,
              {{"kind", "plan"}, {"expected_output", to_string(random_plan::compute_expected_hash(plan))}});
}

void ProgramClient::run_item_task() {
  const std::string key = choose_key(random_);
  const std::string label = name_ + "-" + to_string(program_count_);
  const bool is_write = random_() % 4 == 0;
  const std::string action = is_write ? "exchange" : "read";
  json entry{{"key", key},
             {"client", name_},
             {"operation", is_write ? "write" : "read"},
             {"value", is_write ? json(label) : json()},
             {"start", get_time_us()}};
  const auto output = run_program("named_item_tasks", {action, key, create_value(label, 0)},
                                  is_write || random_() % 4 == 0, {{"kind", action}});
  entry["outcome"] = output ? "ok" : "unknown";
  if (output) {
    entry[is_write ? "previous" : "value"] = output->empty() ? json() : json(*output);
  }
  record_.history.append_entry(std::move(entry));
}

void ProgramClient::increment_random_counter() {
  const uint32_t counter_index = random_() % kCounterCount;
  increment_counter(counter_index, 1 + random_() % 32);
}

void ProgramClient::increment_counter(uint32_t counter_index, uint64_t increment_count) {
  run_program("named_item_tasks", {"increment", "counter-" + to_string(counter_index), to_string(increment_count)},
              true, {{"kind", "increment"}});
}

void ProgramClient::record_listing() {
  for (const ProgramInfo& program : client_.list_programs()) {
    json entry = read_result(program);
    entry.update({{"kind", "listing"}, {"name", program.name}, {"id", program.id}});
    record_.programs.append_entry(std::move(entry));
  }
}

std::optional<std::string> ProgramClient::run_program(const std::string& module_name,
                                                      const std::vector<std::string>& arguments, bool is_durable,
                                                      json entry) {
  const bool is_retained = program_count_ % 16 == 0;
  const std::string name = name_ + "-" + to_string(program_count_++) + "-" + entry["kind"].get<std::string>();
  entry.update({{"name", name},
                {"arguments", arguments},
                {"is_durable", is_durable},
                {"is_retained", is_retained},
                {"start", get_time_us()}});
  try {
    const std::string id = client_.submit_program({.module_path = module_directory_ / (module_name + ".so"),
                                                   .arguments = arguments,
                                                   .name = name,
                                                   .is_durable = is_durable});
    entry["id"] = id;
    entry.update(read_result(client_.wait_for_program(id, {}, timeout_)));
    if (!is_retained) {
      client_.remove_program(id);
    }
  } catch (const ClientError& error) {
    entry["error"] = error.what();
  }
  record_.programs.append_entry(entry);
  return entry.contains("output") ? std::optional(entry["output"].get<std::string>()) : std::nullopt;
}

json ProgramClient::read_result(const ProgramInfo& program) {
  json result{{"state", get_state_name(program.state)},
              {"error", program.error},
              {"attempt_number", program.attempt_number},
              {"task_count", program.task_count},
              {"shard_count", program.shard_count}};
  if (program.state == ProgramInfo::State::kSucceeded) {
    std::string output;
    client_.read_output(program.id, [&](std::string_view /*key*/, std::string_view value) { output += value; });
    const bool is_item_value = program.name.ends_with("read") || program.name.ends_with("exchange");
    result["output"] = is_item_value && !output.empty() ? extract_label(output) : output;
  }
  return result;
}

}  // namespace neap::chaos
