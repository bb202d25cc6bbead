#include <utility>

#include "tool/backend.h"
#include "tool/forecast_program.h"

namespace flood {
namespace {

class RuntimeBackend : public Backend {
 public:
  RuntimeBackend(neap::Client client, std::filesystem::path module_path)
      : client_(std::move(client)), module_path_(std::move(module_path)) {}

  ForecastRun run_forecast(const Scenario& scenario, const std::function<void()>& on_submitted,
                           const ProgressCallback& on_progress) override {
    const std::string program_id = client_.submit_program(make_submission(module_path_, scenario.name, scenario));
    on_submitted();
    try {
      ForecastRun run;
      const neap::ProgramInfo program = wait_for_success(client_, program_id, on_progress);
      run.finish_time = Deadline::clock::now();
      run.result = read_result(
          client_, program_id, [&](std::string_view) -> const Scenario& { return scenario; },
          [this, program_id] { discard_program(client_, program_id); });
      run.cpu_s = static_cast<double>(program.run_time_ns) / 1e9;
      run.task_count = program.task_count;
      return run;
    } catch (...) {
      discard_program(client_, program_id);
      throw;
    }
  }

 private:
  neap::Client client_;
  std::filesystem::path module_path_;
};

}  // namespace

std::unique_ptr<Backend> make_runtime_backend(neap::Client client, std::filesystem::path module_path) {
  return std::make_unique<RuntimeBackend>(std::move(client), std::move(module_path));
}

}  // namespace flood
