#include "client/library/local_site.h"

#include <dlfcn.h>

#include "base/assert.h"
#include "client/library/determinism_checking_executor.h"
#include "client/library/threaded_executor.h"
#include "client/library/tracing_executor.h"
#include "execution/checking/race_checking_executor.h"
#include "membership/local_membership.h"
#include "replication/local_shard_host.h"
#include "site/client_service.h"
#include "worker/pool/worker_pool.h"

namespace neap {
namespace {

std::filesystem::path locate_worker_executable() {
  Dl_info library{};
  const int status = ::dladdr(reinterpret_cast<void*>(&locate_worker_executable), &library);
  NEAP_ASSERT(status != 0);
  return std::filesystem::canonical(library.dli_fname).parent_path().parent_path() / "bin" / "neap-worker";
}

std::unique_ptr<Executor> create_local_executor(RealEventLoop& loop, const LocalOptions& options) {
  std::unique_ptr<Executor> executor;
  if (options.is_in_process) {
    executor = create_threaded_executor(loop);
  } else {
    const WorkerPoolOptions pool_options{.worker_count = options.worker_count,
                                         .worker_executable = locate_worker_executable(),
                                         .shows_module_output = true};
    executor = create_worker_pool(loop, pool_options);
    if (options.checks_races) {
      executor = create_determinism_checking_executor(
          std::move(executor), create_worker_pool(loop, {pool_options.worker_count, pool_options.worker_executable}));
    }
  }
  if (!options.trace_file.empty()) {
    executor = create_tracing_executor(std::move(executor), options.trace_file);
  }
  return options.checks_races ? create_race_checking_executor(std::move(executor)) : std::move(executor);
}

/// One end of a link that carries Port::kClient and never breaks.
class LoopbackNetwork : public Network {
 public:
  LoopbackNetwork(RealEventLoop& loop, LoopbackNetwork* peer) : loop_(loop), peer_(peer) {}

  const Address& get_local_address() const override { return address_; }
  bool is_overloaded() const override { return false; }
  bool is_connected(const Address& /*peer*/) const override { return true; }
  void send_message(const Address& /*receiver*/, Port /*port*/, Priority /*priority*/, Message message) override {
    loop_.post_callback(
        [this, message = std::move(message)]() mutable { peer_->handler_(address_, std::move(message)); });
  }
  void set_message_handler(Port /*port*/, MessageHandler handler) override { handler_ = std::move(handler); }
  void add_disconnect_handler(DisconnectHandler /*handler*/) override {}

 protected:
  void set_peer(LoopbackNetwork& peer) { peer_ = &peer; }

 private:
  RealEventLoop& loop_;
  LoopbackNetwork* peer_;
  Address address_ = kLocalSiteAddress;
  MessageHandler handler_;
};

/// Only membership and replication use the disk, and their local versions do not.
class AbsentStorage final : public Storage {
 public:
  void scan_prefix(std::string_view /*prefix*/, const Visitor& /*visitor*/) override {}
  void write_batch(std::vector<Mutation> /*mutations*/, Callback /*on_synced*/) override {
    fail_assertion("the local runtime writes nothing to disk", __FILE__, __LINE__);
  }
  void read_record(std::string /*key*/, ReadHandler /*on_read*/) override {
    fail_assertion("the local runtime repairs nothing from disk", __FILE__, __LINE__);
  }
  FileStore& get_file_store() override { fail_assertion("the local runtime has no files", __FILE__, __LINE__); }
};

class LocalSite final : public LoopbackNetwork, private SiteLifeCycle {
 public:
  LocalSite(RealEventLoop& loop, spdlog::logger& logger, const LocalOptions& options)
      : LoopbackNetwork(loop, nullptr),
        site_network_(loop, this),
        platform_{loop, site_network_, storage_, logger},
        membership_(loop, options.worker_count),
        messenger_(loop),
        executor_(create_local_executor(loop, options)),
        engine_(create_engine(platform_, membership_, messenger_, *executor_)),
        shard_host_(loop, membership_.get_view(), *engine_),
        status_service_(loop, membership_, membership_.get_view(), messenger_, kLocalSiteAddress,
                        [this] {
                          return SiteReport{LocalMembership::kProcess, engine_->get_counters()};
                        }),
        client_service_(platform_, *engine_, status_service_, *this) {
    set_peer(site_network_);
  }

 private:
  bool is_member() const override { return true; }
  bool is_leaving() const override { return false; }
  std::string describe_wait() const override { return {}; }
  void begin_leave() override { fail_assertion("the local runtime is never asked to leave", __FILE__, __LINE__); }

  LoopbackNetwork site_network_;
  AbsentStorage storage_;
  Platform platform_;
  LocalMembership membership_;
  LocalMessenger messenger_;
  std::unique_ptr<Executor> executor_;
  std::unique_ptr<Engine> engine_;
  LocalShardHost shard_host_;
  StatusService status_service_;
  ClientService client_service_;
};

}  // namespace

std::unique_ptr<Network> start_local_site(RealEventLoop& loop, spdlog::logger& logger, const LocalOptions& options) {
  return std::make_unique<LocalSite>(loop, logger, options);
}

}  // namespace neap
