// `neap put`, `get`, `delete` and `list`.
#pragma once

#include "cli/client_options.h"

namespace neap::cli {

/// Stores the file at `path`, or stdin if `path` is "-". A directory becomes a data set.
void put_item(const ClientOptions& options, const std::string& name, const std::string& path);
void print_item(const ClientOptions& options, const std::string& name);
void write_data_set(const ClientOptions& options, const std::string& name, const std::string& output_directory);
/// Succeeds whether or not the item existed.
void delete_item(const ClientOptions& options, const std::string& name);
void list_items(const ClientOptions& options);
void list_data_set(const ClientOptions& options, const std::string& name);

}  // namespace neap::cli
