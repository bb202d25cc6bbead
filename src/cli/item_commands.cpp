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
  std::ifstream file = path == "-" ? std::ifstream() : open_input_file(path);
  Client::connect(options.connection).put_item(name, file.is_open() ? file : std::cin);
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
    }
    print_json({{"items", entries}});
    return;
  }
  for (const NamedItemInfo& item : items) {
    std::cout << escape_text(item.name) << '\n';
  }
}

}  // namespace neap::cli
