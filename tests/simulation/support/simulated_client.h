#pragma once

#include "client/client_session.h"
#include "client/item_operations.h"
#include "client/program_operations.h"
#include "platform/simulation/simulator.h"

namespace neap {

/// The real client on a simulated host.
///
/// Pass it to the functions of client/item_operations.h and client/program_operations.h: they run the simulator until
/// they end, and throw ClientError. They must not be called from a simulator callback; for concurrent requests, use
/// start_request() or get_session().send_request().
class SimulatedClient final : public RequestChannel {
 public:
  SimulatedClient(Simulator& simulator, SimulatedHost& host, const SessionOptions& options, Duration default_timeout);

  ReplyFuture start_timed_request(client_protocol::Request request, Duration timeout) override;
  Duration get_default_timeout() const override { return default_timeout_; }
  TimePoint get_time() const override { return simulator_.get_time(); }
  bool has_reached_site() const override { return session_->get_selector().has_reached_site(); }

  void put_item(std::string_view name, std::string_view value);
  /// Reads the module from `submission.module_path`.
  ProgramUid submit_program(const Submission& submission);
  /// `module_code` may be a result of SimulatedCluster::register_module().
  ProgramUid submit_program(const Buffer& module_code, const Submission& submission = {});
  /// Throws kUnavailable if the program has not ended after `timeout` of simulated time.
  ProgramInfo wait_for_program(const ProgramUid& program, Duration timeout = std::chrono::minutes(10));

  SimulatedHost& get_host() { return host_; }
  /// Valid while the host's process runs.
  ClientSession& get_session() { return *session_; }
  /// Makes submit_program() return when the program starts, for a workload that is timed from then.
  void skip_third_copy_wait() { awaits_third_copy_ = false; }

 private:
  bool awaits_third_copy_ = true;
  Uid generate_uid() { return {simulator_.generate_random(), simulator_.generate_random()}; }

  Simulator& simulator_;
  SimulatedHost& host_;
  ClientSession* session_;
  Duration default_timeout_;
};

}  // namespace neap
