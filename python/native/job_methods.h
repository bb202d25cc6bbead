// The methods behind the Python executor, which runs its calls as a job of commands.
#pragma once

#include "methods.h"

namespace neap::python {

/// Returns the encoded Command, then the digest and the bytes of each part. submit_job() takes them back.
Results pack_command(Client& client, ArgumentReader& arguments);
/// Each run has the same arguments, and one file of its own. Returns the program's id.
Results submit_job(Client& client, ArgumentReader& arguments);
/// Waits until further runs of a program have ended, or returns nothing once the program has. Returns the run's index,
/// the path and the bytes of each part of a file. A run ends with is_verified, and exit_code or missing_reason.
Results read_job_runs(Client& client, ArgumentReader& arguments);
/// Forgets what read_job_runs() has returned of a program.
Results close_job(Client& client, ArgumentReader& arguments);

}  // namespace neap::python
