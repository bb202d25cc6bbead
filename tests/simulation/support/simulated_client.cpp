#include "simulation_support/simulated_client.h"

#include "base/assert.h"

namespace neap {

SimulatedClient::SimulatedClient(Simulator& simulator, SimulatedHost& host, const SessionOptions& options,
                                 Duration default_timeout)
    : simulator_(simulator), host_(host), default_timeout_(default_timeout) {
  Platform& platform = host.start_process();
  session_ = &host.emplace_object<ClientSession>(platform.loop, platform.network, options);
}

ReplyFuture SimulatedClient::start_timed_request(client_protocol::Request request, Duration timeout) {
  if (auto* start = std::get_if<catalog::StartProgram>(std::get_if<catalog::Request>(&request));
      start != nullptr && !awaits_third_copy_) {
    start->max_wait_ms = 0;
  }
  auto result = std::make_shared<std::optional<client_protocol::Reply>>();
  session_->send_request(std::move(request), timeout,
                         [result](client_protocol::Reply reply) { *result = std::move(reply); });
  return [this, result, timeout] {
    const bool has_ended = simulator_.run_until([&] { return result->has_value(); }, timeout + std::chrono::minutes(1));
    NEAP_ASSERT(has_ended);
    return std::move(**result);
  };
}

void SimulatedClient::put_item(std::string_view name, std::string_view value) {
  neap::put_item(*this, name, value, generate_uid());
}

ProgramUid SimulatedClient::submit_program(const Submission& submission) {
  return submit_program(read_module_file(submission.module_path), submission);
}

ProgramUid SimulatedClient::submit_program(const Buffer& module_code, const Submission& submission) {
  const ProgramUid program = generate_uid();
  neap::submit_program(*this, program, module_code, submission);
  return program;
}

ProgramInfo SimulatedClient::wait_for_program(const ProgramUid& program, Duration timeout) {
  return neap::wait_for_program(*this, program, {}, timeout);
}

}  // namespace neap
