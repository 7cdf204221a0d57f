// What the kernel reports about this process.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace nyala::daemon {

struct CpuUsage {
  Duration cpu_time{};  // User and system time of all threads.
  int64_t page_fault_count = 0;
};

CpuUsage GetCpuUsage();

// These read /proc, and return 0 without it.
int64_t GetResidentBytes();
int64_t GetThreadCount();
int64_t GetOpenDescriptorCount();

}  // namespace nyala::daemon
