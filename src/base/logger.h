// The logging interface. Each server and client has its own instance.
#pragma once

#include <string_view>

#include "absl/strings/str_format.h"

namespace nyala {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// Thread-safe. Formats are those of absl::StrFormat.
class Logger {
 public:
  explicit Logger(LogLevel minimum_level) : minimum_level_(minimum_level) {}
  virtual ~Logger() = default;

  template <typename... Arguments>
  void LogDebug(const absl::FormatSpec<Arguments...>& format, const Arguments&... arguments) {
    Log(LogLevel::kDebug, format, arguments...);
  }
  template <typename... Arguments>
  void LogInfo(const absl::FormatSpec<Arguments...>& format, const Arguments&... arguments) {
    Log(LogLevel::kInfo, format, arguments...);
  }
  template <typename... Arguments>
  void LogWarning(const absl::FormatSpec<Arguments...>& format, const Arguments&... arguments) {
    Log(LogLevel::kWarning, format, arguments...);
  }
  template <typename... Arguments>
  void LogError(const absl::FormatSpec<Arguments...>& format, const Arguments&... arguments) {
    Log(LogLevel::kError, format, arguments...);
  }

 private:
  template <typename... Arguments>
  void Log(LogLevel level, const absl::FormatSpec<Arguments...>& format,
           const Arguments&... arguments) {
    if (level >= minimum_level_) WriteLine(level, absl::StrFormat(format, arguments...));
  }

  virtual void WriteLine(LogLevel level, std::string_view line) = 0;

  LogLevel minimum_level_;
};

}  // namespace nyala
