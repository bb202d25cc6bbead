#include "methods.h"

#include <istream>

#include "job_methods.h"
#include "monitor/status_report.h"

namespace neap::python {
namespace {

using std::chrono::milliseconds;

/// Reads an array's header and then its elements, so that they need not be joined in memory.
class JoinedBuffer final : public std::streambuf {
 public:
  JoinedBuffer(std::string_view first, std::string_view second) : second_(second) { set_part(first); }

 private:
  int_type underflow() override {
    set_part(std::exchange(second_, {}));
    return gptr() == egptr() ? traits_type::eof() : traits_type::to_int_type(*gptr());
  }
  void set_part(std::string_view part) {
    char* begin = const_cast<char*>(part.data());
    setg(begin, begin, begin + part.size());
  }

  std::string_view second_;
};

/// A braced list would copy `value`.
Results make_result(std::string value) {
  Results results;
  results.push_back(std::move(value));
  return results;
}

std::string format_program(const ProgramInfo& program) {
  Json object = describe_program(program);
  object["log_lines"] = program.log_lines;
  return format_json(object);
}

Results put_item(Client& client, ArgumentReader& arguments) {
  const std::string_view name = arguments.read_bytes();
  const std::string_view header = arguments.read_bytes();
  const std::string_view data = arguments.read_bytes();
  if (header.empty()) {
    client.put_item(name, data);
  } else {
    JoinedBuffer buffer(header, data);
    std::istream input(&buffer);
    client.put_item(name, input);
  }
  return {};
}

Results get_item(Client& client, ArgumentReader& arguments) {
  return make_result(client.get_item(arguments.read_bytes()));
}

Results delete_item(Client& client, ArgumentReader& arguments) {
  return {client.delete_item(arguments.read_bytes()) ? "1" : "0"};
}

Results list_items(Client& client, ArgumentReader& arguments) {
  const bool lists_data_sets = arguments.read_flag();
  Results results;
  for (const NamedItemInfo& item : client.list_items()) {
    if (item.is_data_set == lists_data_sets) {
      results.insert(results.end(), {item.name, std::to_string(item.byte_count)});
    }
  }
  return results;
}

/// Returns nothing if the name is absent.
Results find_item(Client& client, ArgumentReader& arguments) {
  const std::optional<NamedItemInfo> item = client.find_item(arguments.read_bytes());
  return item ? Results{item->is_data_set ? "data_set" : "item"} : Results{};
}

Results put_data_set(Client& client, ArgumentReader& arguments) {
  const std::string_view name = arguments.read_bytes();
  client.put_data_set(name, arguments.read_bytes());
  return {};
}

Results get_data_set(Client& client, ArgumentReader& arguments) {
  const std::string_view name = arguments.read_bytes();
  client.get_data_set(name, arguments.read_bytes());
  return {};
}

Results list_data_set(Client& client, ArgumentReader& arguments) {
  Results results;
  for (const DataFileInfo& file : client.list_data_set(arguments.read_bytes())) {
    results.insert(results.end(), {file.path, std::to_string(file.byte_count)});
  }
  return results;
}

Results submit_program(Client& client, ArgumentReader& arguments) {
  Submission submission;
  submission.module_path = arguments.read_string();
  submission.arguments = arguments.read_strings();
  submission.name = arguments.read_string();
  submission.is_durable = arguments.read_flag();
  submission.is_verified = arguments.read_flag();
  if (const int64_t deadline_unix_ms = arguments.read_integer(); deadline_unix_ms != 0) {
    submission.deadline = std::chrono::system_clock::time_point(milliseconds(deadline_unix_ms));
  }
  submission.data_sets.resize(arguments.read_integer());
  for (DataSetBinding& binding : submission.data_sets) {
    binding = {arguments.read_string(), arguments.read_bytes()};
  }
  while (arguments.has_more()) {
    SubmissionInput& input = submission.inputs.emplace_back();
    input.key = arguments.read_string();
    const std::string_view header = arguments.read_bytes();
    input.produce_value = [header, data = arguments.read_bytes()] { return std::string(header).append(data); };
  }
  return {client.submit_program(submission)};
}

Results get_program(Client& client, ArgumentReader& arguments) {
  return {format_program(client.get_program(arguments.read_bytes()))};
}

Results wait_for_program(Client& client, ArgumentReader& arguments) {
  const std::string_view program_id = arguments.read_bytes();
  const auto timeout = arguments.has_more() ? std::optional(milliseconds(arguments.read_integer())) : std::nullopt;
  return {format_program(client.wait_for_program(program_id, {}, timeout))};
}

Results get_output(Client& client, ArgumentReader& arguments) {
  Results results;
  client.read_output(arguments.read_bytes(), [&results](std::string_view key, std::string_view value) {
    results.emplace_back(key);
    results.emplace_back(value);
  });
  return results;
}

Results cancel_program(Client& client, ArgumentReader& arguments) {
  return {format_program(client.cancel_program(arguments.read_bytes()))};
}

Results remove_program(Client& client, ArgumentReader& arguments) {
  client.remove_program(arguments.read_bytes());
  return {};
}

Results list_programs(Client& client, ArgumentReader& /*arguments*/) {
  Results results;
  std::ranges::transform(client.list_programs(), std::back_inserter(results), format_program);
  return results;
}

Results explain_program(Client& client, ArgumentReader& arguments) {
  return client.explain_program(arguments.read_bytes());
}

Results get_status(Client& client, ArgumentReader& /*arguments*/) {
  return {format_json(describe_cluster(client.get_status()))};
}

}  // namespace

std::string_view ArgumentReader::read_bytes() {
  if (arguments_.empty()) {
    throw std::logic_error("the call has too few arguments");
  }
  return std::exchange(arguments_, arguments_.subspan(1)).front();
}

int64_t ArgumentReader::read_integer() { return std::stoll(read_string()); }

std::vector<std::string> ArgumentReader::read_strings() {
  std::vector<std::string> strings(read_integer());
  std::ranges::generate(strings, [this] { return read_string(); });
  return strings;
}

Client create_client(std::string_view method, ArgumentReader arguments) {
  if (method == "connect") {
    return Client::connect({.addresses = arguments.read_strings(),
                            .key_file = arguments.read_string(),
                            .timeout = milliseconds(arguments.read_integer())});
  }
  return Client::start_local({.worker_count = static_cast<uint32_t>(arguments.read_integer()),
                              .checks_races = arguments.read_flag(),
                              .trace_file = arguments.read_string()});
}

Results run_method(Client& client, std::string_view method, ArgumentReader arguments) {
  // The map is never destroyed, since a daemon thread can make a call while the process exits.
  static const auto& kMethods = *new std::map<std::string_view, Results (*)(Client&, ArgumentReader&)>{
      {"put_item", put_item},
      {"get_item", get_item},
      {"delete_item", delete_item},
      {"list_items", list_items},
      {"find_item", find_item},
      {"put_data_set", put_data_set},
      {"get_data_set", get_data_set},
      {"list_data_set", list_data_set},
      {"submit_program", submit_program},
      {"get_program", get_program},
      {"wait_for_program", wait_for_program},
      {"get_output", get_output},
      {"cancel_program", cancel_program},
      {"remove_program", remove_program},
      {"list_programs", list_programs},
      {"explain_program", explain_program},
      {"get_status", get_status},
      {"pack_command", pack_command},
      {"submit_job", submit_job},
      {"read_job_runs", read_job_runs},
      {"close_job", close_job},
  };
  return kMethods.at(method)(client, arguments);
}

}  // namespace neap::python
