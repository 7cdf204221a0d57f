#include "runtime/posix/stderr_logger.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>

namespace nyala::posix {
namespace {

class StderrLogger final : public Logger {
 public:
  explicit StderrLogger(LogLevel minimum_level)
      : Logger(minimum_level), logger_("nyala", std::make_shared<spdlog::sinks::stderr_sink_mt>()) {
    logger_.set_level(spdlog::level::debug);
    logger_.set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  }

 private:
  void WriteLine(LogLevel level, std::string_view line) override {
    constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                    spdlog::level::err};
    logger_.log(kLevels.at(static_cast<size_t>(level)), spdlog::string_view_t(line));
  }

  spdlog::logger logger_;
};

}  // namespace

std::unique_ptr<Logger> CreateStderrLogger(LogLevel minimum_level) {
  return std::make_unique<StderrLogger>(minimum_level);
}

}  // namespace nyala::posix
