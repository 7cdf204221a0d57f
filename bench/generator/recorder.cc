#include "generator/recorder.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include <nlohmann/json.hpp>

namespace nyala::bench {
namespace {

constexpr std::array kOperationNames = {"write",      "small_write",      "point_read",
                                        "scan",       "probe_write",      "unaffected_write",
                                        "drop_range", "idle_client_read", "new_client_read"};
constexpr int kSignificantBits = 7;
constexpr size_t kMaxExampleCount = 5;

uint64_t RoundLatency(double seconds) {
  const auto microseconds = static_cast<uint64_t>(std::ceil(std::max(seconds, 0.0) * 1e6));
  const int shift = std::max(static_cast<int>(std::bit_width(microseconds)) - kSignificantBits, 0);
  return (microseconds + (uint64_t{1} << shift) - 1) >> shift << shift;
}

}  // namespace

void LatencyRecorder::RecordRequest(RequestKind operation, double start_time, double end_time,
                                    uint64_t row_count, const absl::Status& status) {
  const std::scoped_lock lock(mutex_);
  Series& series = series_[static_cast<size_t>(operation)];
  const auto get_interval = [&](double time) -> Interval& {
    return series.intervals[static_cast<uint32_t>(std::max(time, 0.0) / interval_)];
  };
  ++series.request_count;
  if (!status.ok()) {
    ++series.failure_count;
    ++get_interval(start_time).failure_count;
    if (series.first_errors.size() < kMaxExampleCount) {
      series.first_errors.push_back(status.ToString());
    }
    return;
  }
  series.row_count += row_count;
  ++get_interval(start_time).histogram[RoundLatency(end_time - start_time)];
  get_interval(end_time).completed_row_count += row_count;
}

nlohmann::json LatencyRecorder::GetTotals() const {
  const std::scoped_lock lock(mutex_);
  nlohmann::json totals;
  for (size_t index = 0; index < kOperationCount; ++index) {
    const Series& series = series_[index];
    totals[kOperationNames[index]] = {{"request_count", series.request_count},
                                      {"failure_count", series.failure_count},
                                      {"row_count", series.row_count},
                                      {"first_errors", series.first_errors}};
  }
  return totals;
}

nlohmann::json LatencyRecorder::GetTimeline() const {
  const std::scoped_lock lock(mutex_);
  nlohmann::json timeline = nlohmann::json::array();
  for (size_t index = 0; index < kOperationCount; ++index) {
    for (const auto& [interval_index, interval] : series_[index].intervals) {
      timeline.push_back({{"operation", kOperationNames[index]},
                          {"interval_index", interval_index},
                          {"histogram", interval.histogram},
                          {"failure_count", interval.failure_count},
                          {"completed_row_count", interval.completed_row_count}});
    }
  }
  return timeline;
}

void ViolationLog::AddViolation(std::string_view kind, std::string description) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[std::string(kind)];
  if (++entry.count <= kMaxExampleCount) entry.examples.push_back(std::move(description));
}

nlohmann::json ViolationLog::GetViolations() const {
  const std::scoped_lock lock(mutex_);
  nlohmann::json violations = nlohmann::json::object();
  for (const auto& [kind, entry] : entries_) {
    violations[kind] = {{"count", entry.count}, {"examples", entry.examples}};
  }
  return violations;
}

}  // namespace nyala::bench
