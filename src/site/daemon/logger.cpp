#include "daemon/logger.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <nlohmann/json.hpp>

namespace neap {
namespace {

class JsonMessageFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/, spdlog::memory_buf_t& output) override {
    const nlohmann::json text = std::string(message.payload.begin(), message.payload.end());
    output.append(text.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<JsonMessageFormatter>(); }
};

}  // namespace

spdlog::logger create_logger(const std::string& level_name, const std::string& format_name) {
  const spdlog::level::level_enum level = spdlog::level::from_str(level_name);
  if (level == spdlog::level::off && level_name != "off") {
    throw std::runtime_error(
        fmt::format("unknown log level '{}': expected trace, debug, info, warn, error or off", level_name));
  }
  spdlog::logger logger("site", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  if (format_name == "json") {
    auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
    formatter->add_flag<JsonMessageFormatter>('*').set_pattern(
        R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","message":%*})");
    logger.set_formatter(std::move(formatter));
  } else {
    logger.set_pattern("%Y-%m-%dT%H:%M:%S.%e %l %v");
  }
  logger.set_level(level);
  return logger;
}

}  // namespace neap
