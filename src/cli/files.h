// File access whose failures throw std::system_error with the path.
#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

namespace neap::cli {

/// Opens a file or a pipe for reading.
std::ifstream open_input_file(const std::filesystem::path& path);

/// Returns the whole content. Throws once it exceeds `max_byte_count`.
std::string read_file(const std::filesystem::path& path, size_t max_byte_count = size_t{1} << 20);

/// Replaces the file atomically, with mode 0600.
void replace_file(const std::filesystem::path& path, std::string_view content);

}  // namespace neap::cli
