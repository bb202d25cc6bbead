#include "driver/site_launcher.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

#include "cli/files.h"
#include "cli/json_output.h"
#include "daemon/stop_signals.h"
#include "driver/timing.h"
#include "platform/real/cluster_key.h"
#include "platform/real/tcp_socket.h"

namespace neap::bench {
namespace {

constexpr int kStatusTimeoutS = 3;

/// Returns the local IPv4 address of the route to `destination`. Connecting a UDP socket sends nothing.
std::string find_local_host(const HostPort& destination) {
  using asio::ip::udp;
  asio::io_context context;
  udp::socket socket(context);
  socket.connect(*udp::resolver(context).resolve(udp::v4(), destination.host, std::to_string(destination.port)));
  return socket.local_endpoint().address().to_string();
}

/// Returns this host's part of `root`, which is the value of `option_name`.
std::filesystem::path create_host_directory(const Options& options, const std::filesystem::path& root,
                                            std::string_view option_name) {
  std::filesystem::path path = std::filesystem::absolute(root);
  if (options.host_count > 1) {
    path /= fmt::format("host-{}", options.host_index);
  }
  if (!options.is_resumed && !std::filesystem::create_directories(path) && !std::filesystem::is_empty(path)) {
    throw std::runtime_error(fmt::format("{}: {} is not empty", option_name, path.string()));
  }
  return path;
}

std::filesystem::path create_temporary_directory() {
  std::string pattern = std::filesystem::temp_directory_path() / "neap-bench-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) {
    throw fmt::system_error(errno, "cannot create {}", pattern);
  }
  return pattern;
}

}  // namespace

RunDirectory::RunDirectory(const Options& options)
    : path_(options.directory.empty() ? create_temporary_directory()
                                      : create_host_directory(options, options.directory, "--dir")),
      data_path_((options.data_directory.empty()
                      ? path_
                      : create_host_directory(options, options.data_directory, "--data-dir")) /
                 "data"),
      is_temporary_(options.directory.empty()),
      lock_(path_, O_RDONLY) {
  if (options.is_resumed && !(exists(get_state_file()) && exists(get_key_file()))) {
    throw std::runtime_error(fmt::format("--resume: {} holds no interrupted run", path_.string()));
  }
  if (flock(lock_.get_number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw std::runtime_error(fmt::format("--dir: another neap bench uses {}", path_.string()));
  }
  std::filesystem::create_directory(data_path_);
}

RunDirectory::~RunDirectory() {
  std::error_code ignored_error;
  std::filesystem::remove_all(data_path_, ignored_error);
  std::filesystem::remove_all(is_temporary_ ? path_ : get_state_file(), ignored_error);
}

SiteLauncher::SiteLauncher(const Options& options, const RunDirectory& directory)
    : options_(options), directory_(directory), join_address_(options.join_address) {
  const HostPort first_site = parse_address(join_address_.empty() ? "127.0.0.1:0" : join_address_);
  std::string host = options.listen_host;
  if (host.empty()) {
    host = options.is_local_site(0) ? first_site.host : find_local_host(first_site);
  }
  const uint32_t base_port = options.base_port != 0 ? options.base_port : first_site.port;
  if (base_port + options.site_count > UINT16_MAX) {
    throw std::runtime_error(fmt::format("{} ports from {} exceed 65535", options.site_count, base_port));
  }
  std::string address_lines;
  for (uint32_t site = 0; site < options.site_count; ++site) {
    if (!options.is_local_site(site)) {
      continue;
    }
    const uint32_t fixed_port = site == 0 && first_site.port != 0 ? first_site.port : base_port + site;
    addresses_[site] = fmt::format("{}:{}", host, base_port == 0 ? ports_.reserve_free_port() : fixed_port);
    address_lines += addresses_[site] + "\n";
  }
  cli::replace_file(directory.get_path() / "addresses", address_lines);
  if (options.is_local_site(0)) {
    join_address_ = addresses_.at(0);
  }
  if (options.is_local_site(0) && !options.is_resumed) {
    run_neap({"init", "--data-dir", directory.get_data_path() / "site-0", "--key-file", directory.get_key_file()});
  }
  if (!options.key_file.empty()) {
    load_key_file(options.key_file);  // Refuses a malformed key.
    cli::replace_file(directory.get_key_file(), cli::read_file(options.key_file));
  }
}

std::filesystem::path SiteLauncher::get_counter_file(uint32_t site, size_t process_index) const {
  return directory_.get_path() / fmt::format("site-{}.{}.csv", site, process_index);
}

std::filesystem::path SiteLauncher::get_log_file(uint32_t site) const {
  return directory_.get_path() / fmt::format("site-{}.log", site);
}

std::filesystem::path SiteLauncher::get_leave_time_file(uint32_t site) const {
  return directory_.get_data_path() / fmt::format("site-{}.leave-time", site);
}

void SiteLauncher::announce_leave(uint32_t site, double delay_s) const {
  cli::replace_file(get_leave_time_file(site), std::to_string(std::time(nullptr) + static_cast<int64_t>(delay_s)));
}

std::vector<std::pair<uint32_t, std::string>> SiteLauncher::read_log_tails(size_t max_byte_count) const {
  std::vector<std::pair<uint32_t, std::string>> tails;
  for (const auto& [site, address] : addresses_) {
    if (std::ifstream file(get_log_file(site), std::ios::ate); file) {
      const std::streamoff byte_count = std::min<std::streamoff>(file.tellg(), static_cast<int64_t>(max_byte_count));
      std::string& tail = tails.emplace_back(site, std::string(byte_count, 0)).second;
      file.seekg(-byte_count, std::ios::cur).read(tail.data(), byte_count);
    }
  }
  return tails;
}

std::unique_ptr<ChildProcess> SiteLauncher::start_site(uint32_t site, size_t process_index) const {
  const std::string name = fmt::format("site-{}", site);
  std::vector<std::string> arguments = {options_.installation / "bin/neap",
                                        "site",
                                        "--data-dir=" + (directory_.get_data_path() / name).string(),
                                        "--listen=" + addresses_.at(site),
                                        "--key-file=" + directory_.get_key_file().string(),
                                        "--join=" + join_address_,
                                        "--counter-file=" + get_counter_file(site, process_index).string(),
                                        fmt::format("--counter-interval-ms={}", *options_.sample_ms),
                                        fmt::format("--workers={}", options_.worker_count),
                                        fmt::format("--link-mbit={}", options_.link_mbit),
                                        fmt::format("--link-rtt-ms={}", options_.link_rtt_ms)};
  if (!options_.memory_cap.empty()) {
    arguments.push_back("--memory=" + options_.memory_cap);
  }
  if (site < options_.server_count) {
    arguments.emplace_back("--always-on");
  } else if (options_.announces_leaves) {
    arguments.push_back("--leave-time-file=" + get_leave_time_file(site).string());
  }
  arguments.insert(arguments.end(), options_.site_arguments.begin(), options_.site_arguments.end());
  const std::filesystem::path log_path = get_log_file(site);
  // The site inherits the mask, so a SIGTERM that arrives while its program is being loaded is a leave too.
  mask_stop_signals(SIG_BLOCK);
  const absl::Cleanup unblock_signals = [] { mask_stop_signals(SIG_UNBLOCK); };
  return std::make_unique<ChildProcess>(std::move(arguments), log_path, log_path, get_site_cores(options_, site));
}

ClusterStatus SiteLauncher::read_status(const ConnectOptions& connection) const {
  const cli::Json report =
      cli::Json::parse(run_neap({"status", "--json", fmt::format("--connect={}", fmt::join(connection.addresses, ",")),
                                 "--key-file", connection.key_file, fmt::format("--timeout={}", kStatusTimeoutS)}));
  ClusterStatus status;
  status.has_quorum = report.at("has_quorum");
  status.unavailable_shard_count = report.at("unavailable_shard_count");
  status.under_replicated_shard_count = report.at("under_replicated_shard_count");
  for (const cli::Json& site : report.at("sites")) {
    SiteStatus& entry = status.sites.emplace_back();
    site.at("address").get_to(entry.address);
    site.at("is_voter").get_to(entry.is_voter);
    site.at("counters").get_to(entry.counters);
    entry.state = site.at("state") == "active" ? SiteStatus::State::kActive : SiteStatus::State::kOffline;
  }
  return status;
}

std::string SiteLauncher::run_neap(std::vector<std::string> arguments) const {
  const std::string command_name = arguments.at(0);
  const std::filesystem::path output_path = directory_.get_data_path() / "command-output";
  std::filesystem::remove(output_path);
  arguments.insert(arguments.begin(), options_.installation / "bin/neap");
  ChildProcess process(std::move(arguments), output_path, directory_.get_data_path() / "command-errors");
  if (!process.wait_for_exit(get_time_s() + options_.timeout_s)) {
    throw std::runtime_error(fmt::format("neap {} timed out", command_name));
  }
  if (process.poll_exit()->wait_status != 0) {
    throw std::runtime_error(fmt::format("neap {} ended with {}", command_name, process.describe_exit()));
  }
  return cli::read_file(output_path, std::filesystem::file_size(output_path));
}

}  // namespace neap::bench
