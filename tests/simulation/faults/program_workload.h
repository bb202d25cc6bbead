#pragma once

#include <deque>

#include "faults/invariant_monitor.h"
#include "faults/program_case.h"

namespace neap::faults {

/// Submits programs in the background, repeats each request until it is answered, and checks the results.
class ProgramWorkload {
 public:
  using RefusalPredicate = std::function<bool(const ProgramUid& program, std::string_view reason)>;

  /// Adds the outcomes of the programs to `counters`. An output may be refused only if it is not verified and
  /// `may_refuse_output` is true of its program and of the reason in the error message.
  ProgramWorkload(SimulatedCluster& cluster, Counters& counters, RefusalPredicate may_refuse_output)
      : simulator_(cluster.get_simulator()),
        client_(cluster.add_client()),
        counters_(counters),
        may_refuse_output_(std::move(may_refuse_output)) {}

  void start_program(ProgramCase program);
  bool is_idle() const { return open_count_ == 0; }

  // These two run the simulator.
  /// Returns the unfinished programs, and what the cluster says that they wait for.
  std::string explain_unfinished_programs();
  /// Checks that each program still has the result that was first reported, and removes it and the item it awaited.
  void verify_and_remove_programs();

 private:
  struct Run {
    ProgramCase program;
    std::optional<ProgramResult> result;
    bool has_unverified_output = false;
  };

  using ReplyHandler = std::function<void(const catalog::Reply& reply)>;

  void send_request(const Run& run, const catalog::Request& request, const ReplyHandler& on_reply);
  void continue_submission(Run& run, size_t step);
  void poll_status(Run& run);
  /// Completes the entries of `page` from its blocks, and then calls finish_run().
  void fetch_blocks(Run& run, const catalog::ProgramStatus& status, const catalog::OutputPage& page);
  void finish_run(Run& run, ProgramResult result);
  /// Returns whether a read of the output of `run` may fail with `code` and `message`, and counts it if so.
  bool accept_refusal(const Run& run, ClientError::Code code, std::string_view message);
  void check_stable_result(const Run& run);

  Simulator& simulator_;
  SimulatedClient& client_;
  Counters& counters_;
  RefusalPredicate may_refuse_output_;
  std::deque<Run> runs_;
  size_t open_count_ = 0;
};

}  // namespace neap::faults
