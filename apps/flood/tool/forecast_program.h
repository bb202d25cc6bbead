// A forecast as a program on a cluster: its submission and its output.
#pragma once

#include <neap/client.h>

#include "tool/scenario.h"
#include "tool/sequential.h"

namespace flood {

struct ForecastSubmission : neap::Submission {
  std::function<neap::WorkDeclaration()> declare_work;

  /// Returns the program's id. It calls `on_uploaded` before it starts the program.
  std::string submit_program(neap::Client& client, const std::function<void()>& on_uploaded) const {
    return client.submit_program(*this, [&] {
      on_uploaded();
      return declare_work();
    });
  }
};

/// `scenario` must outlive the result.
ForecastSubmission make_submission(const std::filesystem::path& module_path, const std::string& program_name,
                                   const Scenario& scenario);

/// Throws if the program fails or is cancelled.
neap::ProgramInfo wait_for_success(neap::Client& client, const std::string& program_id,
                                   const ProgressCallback& on_progress);

/// Receives the program's encoded description (description.h).
using ScenarioProvider = std::function<const Scenario&(std::string_view description)>;

/// Returns once the members' totals have arrived, and downloads the layers in the background, so that their files can
/// be written meanwhile. `client` must outlive the result.
ForecastResult read_result(neap::Client& client, const std::string& program_id, const ScenarioProvider& get_scenario);

/// Removes a program that has ended. A failure only prints a warning: it must not discard a result, or hide an earlier
/// error.
void discard_program(neap::Client& client, const std::string& program_id);

/// Cancels the program, and discards it unless it has succeeded or the cluster does not answer. Returns whether it is
/// gone.
bool discard_unless_succeeded(neap::Client& client, const std::string& program_id);

}  // namespace flood
