#include <absl/strings/str_split.h>
#include <neap/client.h>

#include <random>

#include "client/data_set_operations.h"
#include "client/history_operations.h"
#include "client/item_operations.h"
#include "client/library/item_streams.h"
#include "client/library/local_site.h"
#include "client/library/recovery_files.h"
#include "client/library/session_thread.h"
#include "client/program_operations.h"
#include "client/recovery_operations.h"
#include "platform/real/tcp_socket.h"
#include "platform/real/tls_network.h"
#include "site/daemon/core_count.h"

namespace neap {
namespace {

using Code = ClientError::Code;

/// Longer timeouts are shortened to this one, so that they fit a Duration.
constexpr std::chrono::milliseconds kMaxTimeout = std::chrono::years(100);

Uid generate_uid() {
  std::random_device source;
  std::uniform_int_distribution<uint64_t> distribution;
  return {distribution(source), distribution(source)};
}

ProgramUid parse_program_id(std::string_view program_id) {
  const std::optional<Uid> program = parse_uid(program_id);
  if (!program) {
    throw ClientError(Code::kInvalid, fmt::format("program id '{}' is not 32 hexadecimal digits", program_id));
  }
  return *program;
}

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::vector<Address> get_seed_addresses(const ConnectOptions& options) {
  const std::string list = options.addresses.empty() ? get_environment_variable("NEAP_CONNECT")
                                                     : fmt::to_string(fmt::join(options.addresses, ","));
  std::vector<Address> addresses = absl::StrSplit(list, absl::ByAnyChar(", \n"), absl::SkipEmpty());
  if (addresses.empty()) {
    throw std::runtime_error("no site address: pass --connect or set NEAP_CONNECT");
  }
  for (const Address& address : addresses) {
    parse_address(address);  // Throws if it is malformed.
  }
  return addresses;
}

ClusterKey load_cluster_key(const ConnectOptions& options) {
  const std::string path =
      options.key_file.empty() ? get_environment_variable("NEAP_KEY_FILE") : options.key_file.string();
  if (path.empty()) {
    throw std::runtime_error("no cluster key: pass --key-file or set NEAP_KEY_FILE");
  }
  return load_key_file(path);
}

}  // namespace

inline namespace client_v1 {

std::string_view get_state_name(ProgramInfo::State state) {
  constexpr std::array kNames{"uploading", "running", "succeeded", "failed", "cancelled"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view get_state_name(SiteStatus::State state) {
  constexpr std::array kNames{"active", "joining", "leaving", "suspect", "offline"};
  return kNames.at(static_cast<size_t>(state));
}

class Client::Implementation {
 public:
  Implementation(SessionThread::NetworkFactory network_factory, const std::vector<Address>& seeds, Duration timeout)
      : create_network(std::move(network_factory)),
        is_local(seeds.front() == kLocalSiteAddress),
        channel(create_network,
                {.seed_addresses = seeds, .is_discovery_enabled = !is_local, .recovery_memory = open_recovery_files()},
                timeout) {}

  SessionThread::NetworkFactory create_network;
  bool is_local;
  SessionThread channel;
};

Client Client::connect(const ConnectOptions& options) try {
  if (options.timeout <= std::chrono::milliseconds::zero()) {
    throw std::runtime_error(fmt::format("timeout is {} ms, expected a positive value", options.timeout.count()));
  }
  const std::vector<Address> seeds = get_seed_addresses(options);
  const auto create_network = [key = load_cluster_key(options)](RealEventLoop& loop, spdlog::logger& logger) {
    return create_tls_network(loop, logger, {.key = key});
  };
  return Client(std::make_unique<Implementation>(create_network, seeds, std::min(options.timeout, kMaxTimeout)));
} catch (const std::runtime_error& error) {
  throw ClientError(Code::kInvalid, error.what());
}

Client Client::start_local(const LocalOptions& options) try {
  LocalOptions site_options = options;
  site_options.worker_count = options.worker_count == 0 ? count_available_cores() : options.worker_count;
  const auto create_network = [site_options](RealEventLoop& loop, spdlog::logger& logger) {
    return start_local_site(loop, logger, site_options);
  };
  return Client(std::make_unique<Implementation>(create_network, std::vector<Address>{kLocalSiteAddress}, kMaxTimeout));
} catch (const std::runtime_error& error) {
  throw ClientError(Code::kUnavailable, error.what());
}

Client::Client(std::unique_ptr<Implementation> implementation) : implementation_(std::move(implementation)) {}
Client::Client(Client&& other) noexcept = default;
Client& Client::operator=(Client&& other) noexcept = default;
Client::~Client() = default;

void Client::put_item(std::string_view name, std::string_view value) {
  neap::put_item(implementation_->channel, name, value, generate_uid());
}

void Client::put_item(std::string_view name, std::istream& input) {
  put_item_from_stream(implementation_->channel, name, input, generate_uid());
}

std::string Client::get_item(std::string_view name) { return neap::get_item(implementation_->channel, name); }

void Client::get_item(std::string_view name, std::ostream& output) {
  get_item_into_stream(implementation_->channel, name, output);
}

std::optional<NamedItemInfo> Client::find_item(std::string_view name) {
  return neap::find_item(implementation_->channel, name);
}

bool Client::delete_item(std::string_view name) { return neap::delete_item(implementation_->channel, name); }

std::vector<NamedItemInfo> Client::list_items() { return neap::list_items(implementation_->channel); }

void Client::put_data_set(std::string_view name, const std::filesystem::path& directory) {
  neap::put_data_set(implementation_->channel, name, directory, generate_uid());
}

void Client::get_data_set(std::string_view name, const std::filesystem::path& output_directory) {
  neap::get_data_set(implementation_->channel, name, output_directory);
}

std::vector<DataFileInfo> Client::list_data_set(std::string_view name) {
  return neap::list_data_set(implementation_->channel, name);
}

std::string Client::submit_program(const Submission& submission) { return submit_program(submission, {}); }

std::string Client::submit_program(const Submission& submission, const std::function<WorkDeclaration()>& declare_work) {
  if (submission.is_verified && implementation_->is_local) {
    throw ClientError(Code::kInvalid, "a verified program needs two sites, and the local runtime is one");
  }
  const ProgramUid program = generate_uid();
  neap::submit_program(implementation_->channel, program, read_module_file(submission.module_path), submission,
                       declare_work);
  return format_uid(program);
}

ProgramInfo Client::get_program(std::string_view program_id) {
  return neap::get_program(implementation_->channel, parse_program_id(program_id));
}

ProgramInfo Client::wait_for_program(std::string_view program_id, const ProgressHandler& on_progress,
                                     std::optional<std::chrono::milliseconds> timeout) {
  return neap::wait_for_program(implementation_->channel, parse_program_id(program_id), on_progress,
                                timeout > kMaxTimeout ? kMaxTimeout : timeout);
}

void Client::read_output(std::string_view program_id, const OutputHandler& on_output) {
  neap::read_output(implementation_->channel, parse_program_id(program_id), on_output);
}

void Client::read_early_output(std::string_view program_id, std::string& cursor, const OutputHandler& on_output,
                               const std::function<void()>& on_restart) {
  neap::read_early_output(implementation_->channel, parse_program_id(program_id), cursor, on_output, on_restart);
}

std::vector<ProgramOutput> Client::get_output(std::string_view program_id) {
  return neap::get_output(implementation_->channel, parse_program_id(program_id));
}

ProgramInfo Client::cancel_program(std::string_view program_id) {
  return neap::cancel_program(implementation_->channel, parse_program_id(program_id));
}

void Client::remove_program(std::string_view program_id) {
  neap::remove_program(implementation_->channel, parse_program_id(program_id));
}

std::vector<ProgramInfo> Client::list_programs() { return neap::list_programs(implementation_->channel); }

std::vector<std::string> Client::explain_program(std::string_view program_id) {
  return neap::explain_program(implementation_->channel, parse_program_id(program_id));
}

ClusterHistory Client::get_history(std::chrono::system_clock::time_point since) {
  const auto get_unix_ms = [](std::chrono::system_clock::time_point time) {
    return time.time_since_epoch() / std::chrono::milliseconds(1);
  };
  return neap::get_history(implementation_->channel, get_unix_ms(since),
                           [&] { return get_unix_ms(std::chrono::system_clock::now()); });
}

void Client::report_failure(std::string_view name, std::string_view error) {
  neap::report_failure(implementation_->channel, generate_uid(), name, error);
}

ClusterStatus Client::get_status() { return implementation_->channel.get_status(); }

RecoveryPlan Client::plan_recovery() { return neap::plan_recovery(implementation_->channel); }

void Client::recover_cluster(const RecoveryPlan& confirmed_plan, bool accepts_stale_data) {
  if (confirmed_plan.unverified_shard_count > 0 && !accepts_stale_data) {
    throw ClientError(ClientError::Code::kInvalid,
                      fmt::format("{} durable shards may be stale, so nothing was changed: start an excluded site, or "
                                  "accept that with --accept-stale-data (accepts_stale_data in the library)",
                                  confirmed_plan.unverified_shard_count));
  }
  neap::recover_cluster(implementation_->channel, confirmed_plan);
}

void Client::readmit_site(std::string_view address) {
  await_success(implementation_->channel.start_request(client_protocol::ReadmitSite{Address(address)}));
}

void Client::request_leave(std::string_view address) {
  if (implementation_->is_local) {
    throw ClientError(Code::kInvalid, "the local runtime has no site that can leave");
  }
  const ClusterStatus status = get_status();
  const std::vector<SiteStatus>& sites = status.sites;
  const auto site = std::ranges::find(sites, address, &SiteStatus::address);
  if (site == sites.end()) {
    throw ClientError(Code::kNotFound, fmt::format("no site advertises the address {}", address));
  }
  if (site->state == SiteStatus::State::kLeaving || site->state == SiteStatus::State::kOffline) {
    return;
  }
  SessionThread direct_channel(implementation_->create_network,
                               {.seed_addresses = {site->address},
                                .is_discovery_enabled = false,
                                .cluster_id = status.view_number > 0 ? parse_uid(status.cluster_id) : std::nullopt},
                               implementation_->channel.get_default_timeout());
  await_success(direct_channel.start_request(client_protocol::LeaveCluster{site->address}));
}

}  // namespace client_v1
}  // namespace neap
