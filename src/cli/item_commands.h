// `neap put`, `get`, `delete` and `list`.
#pragma once

#include "cli/client_options.h"

namespace neap::cli {

/// Stores the file at `path`, or stdin if `path` is "-".
void put_item(const ClientOptions& options, const std::string& name, const std::string& path);
void print_item(const ClientOptions& options, const std::string& name);
/// Succeeds whether or not the item existed.
void delete_item(const ClientOptions& options, const std::string& name);
void list_items(const ClientOptions& options);

}  // namespace neap::cli
