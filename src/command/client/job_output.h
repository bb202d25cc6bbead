// Reads the output of a job's program, also while it runs.
#pragma once

#include <neap/client.h>

#include <set>

#include "base/temporary_file.h"
#include "command/protocol.h"

namespace neap::command {

class JobOutputHandler {
 public:
  virtual ~JobOutputHandler() = default;

  /// Comes first.
  virtual void handle_fingerprint(std::string_view fingerprint) = 0;
  /// Once for each run, in any order: the encoded parts of its files, then its end.
  virtual void handle_part(uint64_t index, std::string_view part) = 0;
  virtual void handle_end(uint64_t index, const RunEnd& end, bool is_verified) = 0;
};

class JobReader {
 public:
  explicit JobReader(std::string program_id) : program_id_(std::move(program_id)) {}

  /// Passes the runs that have got their outcome since the last call to `handler`. If `program` has succeeded, these
  /// are all that remain, and otherwise an outage only defers them. Throws ClientError, also if it is not a job.
  void read_runs(Client& client, const ProgramInfo& program, JobOutputHandler& handler);
  /// Returns the number of the job's runs, which includes those that the program omits.
  uint64_t get_run_count() const { return run_count_; }

 private:
  struct Part {
    std::string digest;
    std::string bytes;
    size_t byte_count = 0;
    std::optional<uint64_t> file_offset;  ///< Replaces `bytes`.
  };

  /// The values of a run arrive in any order.
  struct PendingRun {
    std::map<uint64_t, std::map<uint64_t, Part>> parts;  ///< By execution, and then by index.
    std::optional<RunOutcome> outcome;
  };

  void add_value(std::string_view key, std::string_view value, const ProgramInfo& program, JobOutputHandler& handler);
  void pass_run(uint64_t index, JobOutputHandler& handler);
  [[noreturn]] void reject_program() const;

  std::string program_id_;
  std::string cursor_;
  bool has_fingerprint_ = false;
  bool is_reading_in_order_ = false;
  bool needs_key_order_ = false;  ///< The values of disk format 8 do not name their order.
  uint64_t run_count_ = 0;
  std::map<uint64_t, PendingRun> pending_runs_;
  std::set<uint64_t> passed_indexes_;
  uint64_t memory_bytes_ = 0;
  TemporaryFile file_;
};

}  // namespace neap::command
