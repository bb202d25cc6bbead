// Reads the output of a job's program.
#pragma once

#include <neap/client.h>

#include "command/protocol.h"

namespace neap::command {

class JobOutputHandler {
 public:
  virtual ~JobOutputHandler() = default;

  /// Comes first.
  virtual void handle_fingerprint(std::string_view fingerprint) = 0;
  /// For each run in index order: the encoded parts of its files, then its end.
  virtual void handle_part(uint64_t index, std::string_view part) = 0;
  virtual void handle_end(uint64_t index, const RunEnd& end) = 0;
};

/// Throws ClientError, also if the program is not a job.
void read_job_output(Client& client, std::string_view program_id, JobOutputHandler& handler);

}  // namespace neap::command
