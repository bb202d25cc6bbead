#include "monitor/http_service.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <future>

#include "assets.h"
#include "monitor/bounded_http_server.h"
#include "monitor/status_cache.h"
#include "platform/real/tcp_socket.h"

namespace neap {
namespace {

constexpr size_t kMinTokenLength = 16;
constexpr auto kStatusTimeout = std::chrono::seconds(5);
constexpr const char* kPlainText = "text/plain; charset=utf-8";
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

bool is_loopback_host(const std::string& host) {
  std::error_code error;
  return host == "localhost" || asio::ip::make_address(host, error).is_loopback();
}

std::string get_request_host(const httplib::Request& request) {
  const std::string header = request.get_header_value("Host");
  return header.starts_with('[') ? header.substr(1, header.find(']') - 1) : header.substr(0, header.find(':'));
}

std::string load_token(const HttpOptions& options) {
  std::string token;
  if (!options.token_file.empty()) {
    std::ifstream file(options.token_file);
    if (!file) {
      throw fmt::system_error(errno, "cannot read token file {}", options.token_file.string());
    }
    std::getline(file >> std::ws, token);
    if (absl::StripTrailingAsciiWhitespace(&token); token.size() < kMinTokenLength) {
      throw std::runtime_error(fmt::format("the token in {} has {} characters, expected at least {}",
                                           options.token_file.string(), token.size(), kMinTokenLength));
    }
  } else if (const std::string error = check_token_presence(options); !error.empty()) {
    throw std::runtime_error(error);
  }
  return token;
}

/// Accepts a bearer token, or the token as the password of any user, for which a browser prompts.
bool has_token(const httplib::Request& request, const std::string& expected_token) {
  const std::string header = request.get_header_value("Authorization");
  std::string token = header.substr(header.find(' ') + 1);
  if (std::string credentials; header.starts_with("Basic ") && absl::Base64Unescape(token, &credentials)) {
    token = credentials.substr(credentials.find(':') + 1);
  }
  return token.size() == expected_token.size() && CRYPTO_memcmp(token.data(), expected_token.data(), token.size()) == 0;
}

std::string replace_wildcard_host(const std::string& listen_address) {
  HostPort address = parse_address(listen_address);
  if (address.host == "0.0.0.0" || address.host == "::") {
    address.host = address.host == "::" ? "::1" : "127.0.0.1";
  }
  return format_address(address);
}

class HttpService {
 public:
  HttpService(const HttpOptions& options, const ConnectOptions& connection)
      : token_(load_token(options)), reader_(connection), cache_([this] { return reader_.read_report(); }) {
    server_.set_default_headers({{"Content-Security-Policy", kContentSecurityPolicy},
                                 {"X-Content-Type-Options", "nosniff"},
                                 {"Cross-Origin-Resource-Policy", "same-origin"},
                                 {"Cache-Control", "no-store"}});
    // This handler runs before a request's body is read, so none ever is.
    server_.set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      handle_request(request, response);
      return httplib::Server::HandlerResponse::Handled;
    });
    const HostPort address = parse_address(options.listen_address);
    if (!server_.bind_to_port(address.host, address.port)) {
      throw fmt::system_error(errno, "cannot listen on --http {}", options.listen_address);
    }
    listener_ = std::async(std::launch::async, [this] { server_.listen_after_bind(); });
    // stop() has no effect until the server is running.
    while (!server_.is_running() && listener_.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
    }
  }

  ~HttpService() { server_.stop(); }

 private:
  void handle_request(const httplib::Request& request, httplib::Response& response) {
    const auto set_response = [&response](int status, const std::string& body, const char* content_type = kPlainText) {
      response.status = status;
      response.set_content(body, content_type);
    };
    if (token_.empty() && !is_loopback_host(get_request_host(request))) {
      // A page whose DNS name was rebound to this machine sends that name.
      set_response(403, "the Host header must be localhost or a loopback address\n");
    } else if (!token_.empty() && !has_token(request, token_)) {
      response.set_header("WWW-Authenticate", "Basic realm=\"Neap\"");
      set_response(401, "send the token as a bearer token, or as the password of any user name\n");
    } else if (request.method != "GET" && request.method != "HEAD") {
      response.set_header("Allow", "GET, HEAD");
      set_response(405, "the dashboard is read-only\n");
    } else if (request.path == "/") {
      set_response(200, kDashboardHtml, "text/html; charset=utf-8");
    } else if (request.path == "/dashboard.css") {
      set_response(200, kDashboardCss, "text/css; charset=utf-8");
    } else if (request.path == "/dashboard.js") {
      set_response(200, kDashboardScript, "text/javascript; charset=utf-8");
    } else if (request.path != "/metrics" && request.path != "/status.json") {
      set_response(404, "not found\n");
    } else if (const auto documents = cache_.get_documents(); !documents->error.empty()) {
      set_response(503, documents->error + '\n');
    } else if (request.path == "/metrics") {
      set_response(200, documents->metrics, "text/plain; version=0.0.4; charset=utf-8");
    } else {
      set_response(200, documents->dashboard_json, "application/json; charset=utf-8");
    }
  }

  std::string token_;
  StatusReader reader_;
  StatusCache cache_;
  BoundedHttpServer server_;
  std::future<void> listener_;
};

}  // namespace

std::string check_token_presence(const HttpOptions& options) {
  const std::string& address = options.listen_address;
  return address.empty() || !options.token_file.empty() || is_loopback_host(parse_address(address).host)
             ? ""
             : fmt::format("--http {} is not a loopback address, so it requires --http-token-file", address);
}

void check_http_options(const HttpOptions& options) {
  parse_address(options.listen_address);
  load_token(options);
}

std::shared_ptr<void> start_http_service(const HttpOptions& options, const std::string& site_address,
                                         const std::filesystem::path& key_file) {
  return std::make_shared<HttpService>(options,
                                       ConnectOptions{{replace_wildcard_host(site_address)}, key_file, kStatusTimeout});
}

}  // namespace neap
