#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace neap::cli {

/// Values as they are written on the command line, by option name: {"--workers": "2"}.
using OptionValues = std::map<std::string, std::string>;

/// Reads the TOML file of `neap site --config`. The key `data_dir` gives the option --data-dir, and an array gives a
/// comma-separated list. Paths are relative to the file. The caller checks the names and the values.
OptionValues read_site_config(const std::filesystem::path& path);

}  // namespace neap::cli
