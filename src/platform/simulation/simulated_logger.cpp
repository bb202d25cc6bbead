#include "platform/simulation/simulated_logger.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <cstdlib>

namespace neap {
namespace {

class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedTimeSink(const EventLoop& clock) : clock_(clock) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::chrono::duration<double> time = clock_.get_time().time_since_epoch();
    fmt::print(stderr, "{:11.6f} {} {}: {}\n", time.count(), message.logger_name,
               spdlog::level::to_string_view(message.level), message.payload);
  }
  void flush_() override {}

  const EventLoop& clock_;
};

}  // namespace

spdlog::logger create_simulated_logger(const EventLoop& clock, const std::string& name) {
  spdlog::logger logger(name, std::make_shared<SimulatedTimeSink>(clock));
  const char* level = ::secure_getenv("NEAP_SIMULATION_LOG");
  logger.set_level(level == nullptr ? spdlog::level::off : spdlog::level::from_str(level));
  return logger;
}

}  // namespace neap
