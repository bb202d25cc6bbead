#include "cli/item_commands.h"

#include <iostream>

#include "cli/files.h"
#include "cli/json_output.h"
#include "cli/text_output.h"

namespace neap::cli {
namespace {

Json describe_item(const std::string& name, const Json& fields = Json::object()) {
  Json item = {{"name", name}};
  set_bytes_field(item, "name", name);
  item.update(fields);
  return item;
}

}  // namespace

void put_item(const ClientOptions& options, const std::string& name, const std::string& path) {
  std::error_code ignored;
  if (path != "-" && std::filesystem::is_directory(path, ignored)) {
    Client::connect(options.connection).put_data_set(name, path);
  } else {
    std::ifstream file = path == "-" ? std::ifstream() : open_input_file(path);
    Client::connect(options.connection).put_item(name, file.is_open() ? file : std::cin);
  }
  if (options.is_json) {
    print_json(describe_item(name));
  }
  flush_confirmation("item '" + name + "' is saved");
}

void print_item(const ClientOptions& options, const std::string& name) {
  Client client = Client::connect(options.connection);
  if (!options.is_json) {
    client.get_item(name, std::cout);
    return;
  }
  const std::string value = client.get_item(name);
  Json item = describe_item(name, {{"byte_count", value.size()}});
  set_bytes_field(item, "value", value);
  print_json(item);
}

void write_data_set(const ClientOptions& options, const std::string& name, const std::string& output_directory) {
  Client::connect(options.connection).get_data_set(name, output_directory);
  if (options.is_json) {
    print_json(describe_item(name));
  }
}

void delete_item(const ClientOptions& options, const std::string& name) {
  const bool did_exist = Client::connect(options.connection).delete_item(name);
  if (options.is_json) {
    print_json(describe_item(name, {{"did_exist", did_exist}}));
  } else if (!did_exist) {
    print_message("there was no item named '" + name + "'");
  }
  flush_confirmation("item '" + name + "' is deleted");
}

void list_items(const ClientOptions& options) {
  const std::vector<NamedItemInfo> items = Client::connect(options.connection).list_items();
  if (options.is_json) {
    Json entries = Json::array();
    for (const NamedItemInfo& item : items) {
      entries.push_back(describe_item(item.name, {{"byte_count", item.byte_count}}));
      if (item.is_data_set) {
        entries.back()["is_data_set"] = true;
      }
    }
    print_json({{"items", entries}});
    return;
  }
  for (const NamedItemInfo& item : items) {
    std::cout << escape_text(item.name) << '\n';
  }
}

void list_data_set(const ClientOptions& options, const std::string& name) {
  const std::vector<DataFileInfo> files = Client::connect(options.connection).list_data_set(name);
  if (options.is_json) {
    Json entries = Json::array();
    for (const DataFileInfo& file : files) {
      Json entry = {{"path", file.path}, {"byte_count", file.byte_count}, {"is_executable", file.is_executable}};
      set_bytes_field(entry, "path", file.path);
      entries.push_back(std::move(entry));
    }
    print_json(describe_item(name, {{"files", entries}}));
    return;
  }
  for (const DataFileInfo& file : files) {
    std::cout << escape_text(file.path) << '\n';
  }
}

}  // namespace neap::cli
