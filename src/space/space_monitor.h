// Measures the disk space of a data directory, and maintains its reserve.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "space/reserve_file_system.h"
#include "space/space_status.h"

namespace nyala::space {

// It measures once per second, after the server has written a part of what remains, and as soon as
// a write finds the disk full. Used on the loop only.
class SpaceMonitor final : private WriteObserver {
 public:
  SpaceMonitor(const Runtime& runtime, std::string data_directory, SpaceOptions options);

  // A runtime whose file system may use the reserve. It works before Start().
  Runtime GetRuntime(WriteClass write_class) const;

  // Blocks for the first measurement. `on_measured` runs after each one.
  void Start(absl::AnyInvocable<SpaceUsage()> get_usage, Task on_measured);

  const SpaceStatus& status() const { return status_; }
  bool is_full() const { return status_.level == SpaceLevel::kFull; }

  // The free space, and the part of the reserve that `write_class` may use.
  uint64_t GetWritableBytes(WriteClass write_class) const {
    return status_.free_bytes + reserve_.GetUsableBytes(write_class);
  }

  // False if commands of this size would take the part of the reserve that elections need.
  bool CanLogCommands(uint64_t byte_count) const;

 private:
  void OnBytesWritten(uint64_t byte_count) override;
  void OnDiskFull() override;
  void RequestMeasurement();
  void StartMeasurement();
  absl::StatusOr<DiskSpace> MeasureDisk(uint64_t reserve_bytes);
  void FinishMeasurement(const SpaceUsage& usage, const absl::StatusOr<DiskSpace>& disk);
  void UpdateStatus(const SpaceUsage& usage, uint64_t free_bytes);

  const Runtime runtime_;
  const std::string data_directory_;
  const SpaceOptions options_;
  DiskReserve reserve_;
  const std::unique_ptr<FileSystem> log_file_system_;
  const std::unique_ptr<FileSystem> data_file_system_;
  absl::AnyInvocable<SpaceUsage()> get_usage_;
  Task on_measured_;
  SpaceStatus status_;
  Timer timer_;
  std::atomic<bool> is_measuring_ = true;  // Also before Start().
  std::atomic<int64_t> bytes_until_measurement_ = 0;
};

}  // namespace nyala::space
