// The ways to compute a forecast. All give the same result.
#pragma once

#include <neap/client.h>

#include <cstdint>
#include <filesystem>
#include <memory>

#include "tool/scenario.h"
#include "tool/sequential.h"

namespace flood {

struct ForecastRun {
  ForecastResult result;
  double cpu_s = 0;                     ///< Of the sequential driver, or of the program's tasks. It excludes file I/O.
  uint64_t task_count = 0;              ///< 0 for the sequential driver.
  UpdateCounts update_counts;           ///< Counted by the sequential driver only.
  double useful_cpu_s = 0;              ///< Likewise. See MemberRun.
  std::optional<Deadline> finish_time;  ///< When the command learned that its program had ended.
  std::string program_id;               ///< Empty for the sequential driver.
  bool is_verified = false;             ///< See neap::ProgramInfo.
  bool is_verification_requested = false;
};

struct SubmissionHandlers {
  std::function<void()> on_uploaded = [] {};   ///< The cluster has saved the inputs, if the backend has one.
  std::function<void()> on_submitted = [] {};  ///< The forecast has been accepted.
};

class Backend {
 public:
  virtual ~Backend() = default;

  /// Blocks until the forecast ends. Several threads may call it at once. `on_progress` must be thread-safe; if it
  /// throws, the forecast is cancelled and the exception propagates. The backend must outlive the result.
  virtual ForecastRun run_forecast(const Scenario& scenario, const SubmissionHandlers& handlers,
                                   const ProgressCallback& on_progress) = 0;
  /// Calls `write_files`, and only if that succeeds, deletes the backend's copy of the result.
  virtual void save_result(const ForecastRun& /*run*/, const std::function<void()>& write_files) { write_files(); }
  /// Returns the sites that may compute forecasts.
  virtual std::vector<neap::SiteStatus> list_sites() { return {}; }
  /// Makes a failure outside run_forecast known to the cluster's operators.
  virtual void report_failure(const std::string& /*name*/, const std::string& /*error*/) {}
};

/// Runs each member with the sequential driver, `job_count` members at a time.
std::unique_ptr<Backend> make_sequential_backend(const RowKernels& kernels, int job_count);

/// Submits each forecast as a program. `is_persistent` says whether programs outlive `client`.
std::unique_ptr<Backend> make_runtime_backend(neap::Client client, std::filesystem::path module_path,
                                              bool is_persistent);

}  // namespace flood
