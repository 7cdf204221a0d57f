// Units of size and time.
#pragma once

#include <chrono>
#include <cstdint>

namespace nyala {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

}  // namespace nyala
