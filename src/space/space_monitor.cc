#include "space/space_monitor.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace nyala::space {
namespace {

constexpr Duration kMeasurementInterval = 1s;
// Writes wait for the end of a full disk, and another program may take the space that is freed.
constexpr Duration kMeasurementIntervalWhileFull = 100ms;
// Some file systems report no size.
constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 50;

}  // namespace

SpaceMonitor::SpaceMonitor(const Runtime& runtime, std::string data_directory, SpaceOptions options)
    : runtime_(runtime),
      data_directory_(std::move(data_directory)),
      options_(options),
      reserve_(runtime.file_system, data_directory_ + "/reserve"),
      log_file_system_(
          CreateReserveFileSystem(runtime.file_system, reserve_, WriteClass::kLog, *this)),
      data_file_system_(
          CreateReserveFileSystem(runtime.file_system, reserve_, WriteClass::kData, *this)),
      timer_(runtime.executor) {}

Runtime SpaceMonitor::GetRuntime(WriteClass write_class) const {
  FileSystem& file_system =
      write_class == WriteClass::kLog ? *log_file_system_ : *data_file_system_;
  return {runtime_.clock,   runtime_.executor, runtime_.network, file_system,       runtime_.random,
          runtime_.process, runtime_.logger,   runtime_.metrics, runtime_.scheduler};
}

// Small commands, such as the seal of a dropped tablet, are accepted the longest.
bool SpaceMonitor::CanLogCommands(uint64_t byte_count) const {
  const uint64_t kept_bytes = reserve_.target_bytes() / (byte_count <= kDeviceBlockBytes ? 8 : 4);
  return !is_full() || byte_count + kept_bytes <= GetWritableBytes(WriteClass::kLog);
}

void SpaceMonitor::Start(absl::AnyInvocable<SpaceUsage()> get_usage, Task on_measured) {
  get_usage_ = std::move(get_usage);
  on_measured_ = std::move(on_measured);
  const SpaceUsage usage = get_usage_();
  FinishMeasurement(usage, MeasureDisk(ComputeReserveBytes(options_, usage, 0)));
}

void SpaceMonitor::OnBytesWritten(uint64_t byte_count) {
  if ((bytes_until_measurement_ -= static_cast<int64_t>(byte_count)) < 0) RequestMeasurement();
}

// While the disk is known to be full, a refill would only take back what the writer has released.
void SpaceMonitor::OnDiskFull() {
  runtime_.metrics.CountEvent("disk_full_errors_total");
  if (reserve_.size_bytes() == reserve_.target_bytes()) RequestMeasurement();
}

void SpaceMonitor::RequestMeasurement() {
  if (!is_measuring_.exchange(true)) runtime_.executor.Post([this] { StartMeasurement(); });
}

void SpaceMonitor::StartMeasurement() {
  const SpaceUsage usage = get_usage_();
  uint64_t reserve_bytes = ComputeReserveBytes(options_, usage, reserve_.target_bytes());
  // A server that gives its replicas away would otherwise lose the reserve to the other program.
  if (is_full() && status_.free_bytes == 0) {
    reserve_bytes = std::max(reserve_bytes, reserve_.target_bytes());
  }
  ComputeOnWorker(
      runtime_.executor, WorkQueue::kRead,
      [this, reserve_bytes] { return MeasureDisk(reserve_bytes); },
      [this, usage](const absl::StatusOr<DiskSpace>& disk) { FinishMeasurement(usage, disk); });
}

absl::StatusOr<DiskSpace> SpaceMonitor::MeasureDisk(uint64_t reserve_bytes) {
  const absl::Status status = reserve_.Refill(reserve_bytes);
  if (!absl::IsResourceExhausted(status)) NYALA_RETURN_IF_ERROR(status);
  NYALA_ASSIGN_OR_RETURN(DiskSpace disk, runtime_.file_system.GetDiskSpace(data_directory_));
  if (disk.capacity_bytes == 0) disk.free_bytes = kUnlimitedBytes;
  // An exceeded quota shows only in this way.
  if (reserve_.size_bytes() < reserve_bytes) disk.free_bytes = 0;
  return disk;
}

void SpaceMonitor::FinishMeasurement(const SpaceUsage& usage,
                                     const absl::StatusOr<DiskSpace>& disk) {
  if (disk.ok()) {
    UpdateStatus(usage, disk->free_bytes);
  } else {
    runtime_.logger.LogWarning("Cannot measure the disk space: %s", disk.status().message());
  }
  bytes_until_measurement_ =
      static_cast<int64_t>(std::max(status_.available_bytes, options_.min_available_bytes) / 16);
  is_measuring_ = false;
  timer_.Start(runtime_.clock.GetMonotonicTime() +
                   (is_full() ? kMeasurementIntervalWhileFull : kMeasurementInterval),
               [this] { RequestMeasurement(); });
}

void SpaceMonitor::UpdateStatus(const SpaceUsage& usage, uint64_t free_bytes) {
  const SpaceLevel previous_level = status_.level;
  status_ = ComputeSpaceStatus(options_, usage, free_bytes, previous_level);
  const auto set_gauge = [this](std::string_view name, uint64_t value) {
    runtime_.metrics.GetMetric(name).Set(static_cast<int64_t>(value));
  };
  set_gauge("disk_stored_bytes", status_.stored_bytes);
  set_gauge("disk_free_bytes", status_.free_bytes);
  set_gauge("disk_reserve_bytes", reserve_.size_bytes());
  set_gauge("disk_is_low", status_.level != SpaceLevel::kNormal ? 1 : 0);
  set_gauge("disk_is_full", is_full() ? 1 : 0);
  if (status_.level > previous_level) {
    runtime_.metrics.CountEvent(is_full() ? "disk_full_periods_total" : "disk_low_periods_total");
    runtime_.logger.LogWarning(
        "The disk of %s is %s: %d MiB are free, and flushes and merges need %d MiB%s",
        data_directory_, is_full() ? "full" : "low on space", free_bytes / kMiB,
        (usage.unflushed_bytes + usage.merge_bytes) / kMiB,
        usage.is_flush_stalled ? "; it counts as full until its flushes succeed" : "");
  } else if (status_.level < previous_level) {
    runtime_.logger.LogInfo("The disk of %s is no longer %s: %d MiB are free", data_directory_,
                            status_.level == SpaceLevel::kLow ? "full" : "low on space",
                            free_bytes / kMiB);
  }
  on_measured_();
}

}  // namespace nyala::space
