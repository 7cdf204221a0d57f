// Reports the operations that take long enough to stall requests, with their causes.
#pragma once

#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "base/logger.h"
#include "base/metrics.h"
#include "base/units.h"

namespace nyala {

// For one kind of operation, on one thread. Counts every slow operation. In each second it logs the
// first one, and those that take twice as long as the last logged one.
class SlowOperationLog {
 public:
  static constexpr Duration kMinDuration = 100ms;

  // `operation_name` must outlive the log.
  SlowOperationLog(Logger& logger, Metric& counter, std::string_view operation_name)
      : logger_(logger), counter_(counter), operation_name_(operation_name) {}

  // `describe_cause` is called only if a line is logged.
  void RecordOperation(Duration duration, MonotonicTime end_time,
                       absl::FunctionRef<std::string()> describe_cause) {
    if (duration < kMinDuration) return;
    counter_.Add();
    if (end_time < quiet_end_time_ && duration < 2 * logged_duration_) return;
    quiet_end_time_ = end_time + 1s;
    logged_duration_ = duration;
    logger_.LogInfo("Slow %s: %d ms; %s", operation_name_, duration / 1ms, describe_cause());
  }

 private:
  Logger& logger_;
  Metric& counter_;
  const std::string_view operation_name_;
  MonotonicTime quiet_end_time_ = MonotonicTime::min();
  Duration logged_duration_{};
};

}  // namespace nyala
