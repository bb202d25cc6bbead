#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <asio/use_future.hpp>

#include <atomic>
#include <future>

#include "tool/backend.h"

namespace flood {
namespace {

class SequentialBackend : public Backend {
 public:
  SequentialBackend(const RowKernels& kernels, int job_count) : kernels_(kernels), pool_(job_count) {}

  ForecastRun run_forecast(const Scenario& scenario, const SubmissionHandlers& handlers,
                           const ProgressCallback& on_progress) override {
    std::atomic<double> cpu_s = 0;
    const auto post_job = [&](auto job) {
      return asio::post(pool_, asio::use_future([&cpu_s, job] {
                          const double start_s = get_thread_cpu_s();
                          auto result = job();
                          cpu_s += get_thread_cpu_s() - start_s;
                          return result;
                        }));
    };
    std::vector<std::future<MemberRun>> futures(scenario.forecast.member_count);
    for (int index = 0; index < scenario.forecast.member_count; ++index) {
      futures[index] = post_job([&, index] { return run_member(scenario, index, kernels_, on_progress); });
    }
    handlers.on_submitted();
    // The jobs refer to this call's variables, so all must end before the failure of one propagates.
    for (const std::future<MemberRun>& future : futures) {
      future.wait();
    }
    ForecastRun run;
    std::vector<MemberRun> members;
    for (std::future<MemberRun>& future : futures) {
      run.update_counts.add_counts(members.emplace_back(future.get()).update_counts);
      run.useful_cpu_s += members.back().useful_cpu_s;
    }
    run.result = post_job([&] { return combine_members(scenario.forecast, members); }).get();
    run.cpu_s = cpu_s;
    return run;
  }

 private:
  const RowKernels& kernels_;
  asio::thread_pool pool_;
};

}  // namespace

std::unique_ptr<Backend> make_sequential_backend(const RowKernels& kernels, int job_count) {
  return std::make_unique<SequentialBackend>(kernels, job_count);
}

}  // namespace flood
