// The client's and the executor's side of the module modelled_flood.
#pragma once

#include <neap/client.h>

#include "driver/night_scenarios.h"
#include "model/tiling.h"
#include "simulation_support/modelled_executor.h"

namespace neap {

struct ForecastModel {
  int tile_size = 0;  ///< 0 selects the tiles of neap-flood.
  /// Each simulated round stands for this many, with their task time and their halo bytes. A value of 4 makes a
  /// simulation about 2.5 times as fast, but the runtime then sees longer tasks than a real night has, so confirm
  /// results with 1 (journal/night-simulation.md).
  int round_stride = 1;
  double halo_size_factor = 1;  ///< Multiplies the sizes that the module gives.
  bool is_verified = false;     ///< See Submission.
};

/// Returns the submission of `scenario`, whose inputs have their real sizes. `scenario` and `model` set the task
/// time and the tile size in `tiling_options`.
Submission make_modelled_submission(const bench::ForecastScenario& scenario, const ForecastModel& model,
                                    flood::TilingOptions tiling_options);

/// Returns the sequential CPU seconds that one output of a modelled forecast accounts for.
double get_useful_work_s(const ForecastModel& model, std::string_view key, std::string_view value);

/// Expands the placeholders of module/tile_model.h.
class PlaceholderExecutor final : public ModelledExecutor {
 public:
  PlaceholderExecutor(Executor& executor, EventLoop& loop, const WorkerModel& model, ModelledBodies& bodies,
                      const ForecastModel& forecast_model)
      : ModelledExecutor(executor, loop, model), bodies_(bodies), model_(forecast_model) {}

 private:
  void shrink_inputs(Task& task) override;
  Duration expand_result(TaskResult& result) override;
  /// Gives `body` `size_factor` times its modelled size, and returns the duration that it stands for.
  Duration expand_body(Buffer& body, uint64_t seed, double size_factor = 1);

  ModelledBodies& bodies_;
  ForecastModel model_;
};

}  // namespace neap
