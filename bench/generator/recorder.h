// Collects the latencies, failures and wrong answers of one process.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "absl/status/status.h"

namespace nyala::bench {

enum class RequestKind {
  kWrite,
  kSmallWrite,
  kPointRead,
  kScan,
  kProbeWrite,
  kUnaffectedWrite,
  kDropRange,
  kIdleClientRead,
  kNewClientRead
};

// Thread-safe. Times are seconds since the start of the run.
class LatencyRecorder {
 public:
  explicit LatencyRecorder(double interval) : interval_(interval) {}

  // The latency belongs to the interval of `start_time`, and the rows to that of `end_time`.
  void RecordRequest(RequestKind operation, double start_time, double end_time, uint64_t row_count,
                     const absl::Status& status);

  nlohmann::json GetTotals() const;
  nlohmann::json GetTimeline() const;

 private:
  static constexpr size_t kOperationCount = 9;

  struct Interval {
    std::map<uint64_t, uint32_t> histogram;  // Microseconds, rounded up by less than 1/64.
    uint64_t failure_count = 0;
    uint64_t completed_row_count = 0;
  };

  struct Series {
    std::map<uint32_t, Interval> intervals;
    uint64_t request_count = 0;
    uint64_t failure_count = 0;
    uint64_t row_count = 0;
    std::vector<std::string> first_errors;
  };

  double interval_;
  mutable std::mutex mutex_;
  std::array<Series, kOperationCount> series_;
};

// Thread-safe. Counts wrong answers by kind, and describes the first few of each.
class ViolationLog {
 public:
  void AddViolation(std::string_view kind, std::string description);

  // Maps each kind to {"count", "examples"}.
  nlohmann::json GetViolations() const;

 private:
  struct Entry {
    uint64_t count = 0;
    std::vector<std::string> examples;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace nyala::bench
