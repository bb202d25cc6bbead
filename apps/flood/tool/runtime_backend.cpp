#include <utility>

#include "tool/backend.h"
#include "tool/error.h"
#include "tool/forecast_program.h"

namespace flood {
namespace {

class RuntimeBackend : public Backend {
 public:
  RuntimeBackend(neap::Client client, std::filesystem::path module_path, bool is_persistent)
      : client_(std::move(client)), module_path_(std::move(module_path)), is_persistent_(is_persistent) {}

  ForecastRun run_forecast(const Scenario& scenario, const SubmissionHandlers& handlers,
                           const ProgressCallback& on_progress) override {
    const std::string program_id =
        make_submission(module_path_, scenario.name, scenario).submit_program(client_, handlers.on_uploaded);
    handlers.on_submitted();
    try {
      const neap::ProgramInfo program = wait_for_success(client_, program_id, on_progress);
      const Deadline finish_time = Deadline::clock::now();
      return {.result = read_result(client_, program_id, [&](std::string_view) -> const Scenario& { return scenario; }),
              .cpu_s = static_cast<double>(program.run_time_ns) / 1e9,
              .task_count = program.task_count,
              .finish_time = finish_time,
              .program_id = program_id,
              .is_verified = program.is_verified,
              .is_verification_requested = program.verification_run_count > 0};
    } catch (const std::exception& error) {
      if (discard_unless_succeeded(client_, program_id)) {
        throw;
      }
      report_lost_result(scenario.name, error);
      throw_with_program_id(error, program_id);
    }
  }

  void save_result(const ForecastRun& run, const std::function<void()>& write_files) override {
    try {
      write_files();
    } catch (const std::exception& error) {
      throw_with_program_id(error, run.program_id);
    }
    discard_program(client_, run.program_id);
  }

  std::vector<neap::SiteStatus> list_sites() override { return client_.get_status().sites; }

  void report_failure(const std::string& name, const std::string& error) override {
    client_.report_failure(name, error);
  }

 private:
  /// The program has succeeded, or the cluster does not answer.
  void report_lost_result(const std::string& name, const std::exception& error) try {
    client_.report_failure(name, error.what());
  } catch (const neap::ClientError&) {
    return;  // The caller's error must reach the user, because it has the program id.
  }

  [[noreturn]] void throw_with_program_id(const std::exception& error, const std::string& program_id) const {
    throw_error("{}{}", error.what(),
                is_persistent_
                    ? fmt::format("; the forecast remains on the cluster for `neap-flood collect {}`", program_id)
                    : "");
  }

  neap::Client client_;
  std::filesystem::path module_path_;
  bool is_persistent_;
};

}  // namespace

std::unique_ptr<Backend> make_runtime_backend(neap::Client client, std::filesystem::path module_path,
                                              bool is_persistent) {
  return std::make_unique<RuntimeBackend>(std::move(client), std::move(module_path), is_persistent);
}

}  // namespace flood
