#include "runtime/posix/thread_usage.h"

#include <sys/resource.h>

#include <chrono>

#include "absl/strings/str_format.h"

namespace nyala::posix {
namespace {

Duration ConvertToDuration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

ThreadUsage ThreadUsage::MeasureCurrentThread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {.user_time = ConvertToDuration(usage.ru_utime),
          .system_time = ConvertToDuration(usage.ru_stime),
          .major_fault_count = usage.ru_majflt,
          .blocking_count = usage.ru_nvcsw,
          .preemption_count = usage.ru_nivcsw};
}

std::string ThreadUsage::DescribeIncrease(const ThreadUsage& earlier) const {
  return absl::StrFormat(
      "%d ms of user time, %d ms of system time, %d major faults, %d waits, %d preemptions",
      (user_time - earlier.user_time) / 1ms, (system_time - earlier.system_time) / 1ms,
      major_fault_count - earlier.major_fault_count, blocking_count - earlier.blocking_count,
      preemption_count - earlier.preemption_count);
}

}  // namespace nyala::posix
