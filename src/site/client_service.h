// The site's end of client/client_protocol.h.
#pragma once

#include "client/client_protocol.h"
#include "scheduler/engine.h"
#include "site/readmission_service.h"
#include "site/recovery_service.h"
#include "site/status_service.h"

namespace neap {

/// What the client service needs of the site's life cycle.
class SiteLifeCycle {
 public:
  virtual ~SiteLifeCycle() = default;

  virtual bool is_member() const = 0;
  virtual bool is_leaving() const = 0;
  /// Returns what the join or the leave waits for, or an empty string.
  virtual std::string describe_wait() const = 0;
  /// Starts a graceful leave, unless one has begun.
  virtual void begin_leave() = 0;
  /// Both return null if the site belongs to no cluster.
  virtual ReadmissionService* get_readmission_service() { return nullptr; }
  virtual RecoveryService* get_recovery_service() { return nullptr; }
};

class ClientService {
 public:
  /// Takes over Port::kClient. All arguments must outlive the service, and call no handler once it is destroyed.
  ClientService(Platform& platform, Engine& engine, StatusService& status_service, SiteLifeCycle& life_cycle);

  /// Counts the calls of all clients.
  size_t get_open_call_count() const;
  /// Sends each client a pong with current members, since those that an idle client knows may be leaving too.
  void announce_leave();

 private:
  using CallId = client_protocol::CallId;

  struct OpenCall {
    uint64_t serial_number = 0;  ///< A client may reuse the id of a call that it has released.
    std::optional<Engine::RequestId> engine_request;
    std::optional<StatusService::RequestId> status_request;
    bool is_recovery = false;
    ShardId routed_shard = kNoShard;
    size_t unreleased_bytes = 0;
  };

  struct Connection {
    std::map<CallId, OpenCall> calls;
    std::map<CallId, Message> unsent_answers;  ///< Large answers to open calls.
    size_t unreleased_bytes = 0;
  };

  void handle_message(const Address& client, const Message& message);
  void handle_ping(const Address& client, const client_protocol::Ping& ping);
  void handle_call(const Address& client, client_protocol::Call call);
  void handle_release(const Address& client, CallId id);
  void handle_disconnect(const Address& client);

  std::string describe_join() const;
  client_protocol::Reply leave_cluster(const client_protocol::LeaveCluster& request);
  OpenCall* find_call(const Address& client, CallId id);
  void cancel_work(const OpenCall& call);
  /// Returns an empty route if `shard` is unknown or its primary is this site.
  client_protocol::Route find_route(ShardId shard) const;
  void answer_call(const Address& client, CallId id, client_protocol::Reply reply);
  void send_large_answers(const Address& client, Connection& connection);
  void send_to_client(const Address& client, const client_protocol::SiteMessage& message);

  Platform& platform_;
  Engine& engine_;
  StatusService& status_service_;
  SiteLifeCycle& life_cycle_;
  std::map<Address, Connection> connections_;
  uint64_t last_serial_number_ = 0;
};

}  // namespace neap
