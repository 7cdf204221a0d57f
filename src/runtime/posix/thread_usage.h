// What the kernel has accounted to the calling thread.
#pragma once

#include <cstdint>
#include <string>

#include "base/units.h"

namespace nyala::posix {

struct ThreadUsage {
  static ThreadUsage MeasureCurrentThread();

  // Describes the increase since `earlier`, for a log line.
  std::string DescribeIncrease(const ThreadUsage& earlier) const;

  Duration user_time{};
  Duration system_time{};
  int64_t major_fault_count = 0;
  int64_t blocking_count = 0;
  int64_t preemption_count = 0;
};

}  // namespace nyala::posix
