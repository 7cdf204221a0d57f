#include "daemon/process_usage.h"

#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace nyala::daemon {
namespace {

Duration ToDuration(const timeval& time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

int64_t CountDirectoryEntries(const char* path) {
  int64_t entry_count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    ++entry_count;
  }
  return entry_count;
}

}  // namespace

CpuUsage GetCpuUsage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {ToDuration(usage.ru_utime) + ToDuration(usage.ru_stime), usage.ru_minflt};
}

int64_t GetResidentBytes() {
  int64_t mapped_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

int64_t GetThreadCount() { return CountDirectoryEntries("/proc/self/task"); }

int64_t GetOpenDescriptorCount() { return CountDirectoryEntries("/proc/self/fd"); }

}  // namespace nyala::daemon
