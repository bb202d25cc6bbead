// The read-only dashboard and the Prometheus metrics. The service is an ordinary client of its site, on its own
// threads.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

namespace neap {

struct HttpOptions {
  std::string listen_address;        ///< "host:port".
  std::filesystem::path token_file;  ///< Required unless the host is a loopback address.
};

/// Returns an error message if the address requires a token file and has none, or else an empty string.
std::string check_token_presence(const HttpOptions& options);

/// Throws std::runtime_error if the address is malformed or lacks a valid token.
void check_http_options(const HttpOptions& options);

/// Serves the cluster of the site that listens on `site_address`, until the result is destroyed. The threads inherit
/// the caller's signal mask. Throws std::runtime_error if the token is missing or the address cannot be bound.
[[nodiscard]] std::shared_ptr<void> start_http_service(const HttpOptions& options, const std::string& site_address,
                                                       const std::filesystem::path& key_file);

}  // namespace neap
