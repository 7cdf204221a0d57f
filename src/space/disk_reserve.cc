#include "space/disk_reserve.h"

#include <algorithm>

#include "base/check.h"

namespace nyala::space {

uint64_t DiskReserve::GetUsableBytes(WriteClass write_class) const {
  const uint64_t size_bytes = size_bytes_;
  const uint64_t kept_bytes = write_class == WriteClass::kLog ? 0 : target_bytes_ / 2;
  return size_bytes - std::min(size_bytes, kept_bytes);
}

absl::Status DiskReserve::Refill(uint64_t target_bytes) {
  const std::lock_guard lock(mutex_);
  target_bytes_ = target_bytes;
  if (size_bytes_ == target_bytes) return absl::OkStatus();
  NYALA_RETURN_IF_ERROR(ResizeFile(0));
  return ResizeFile(static_cast<int64_t>(target_bytes - size_bytes_));
}

bool DiskReserve::Release(WriteClass write_class, uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  // After a start, the size is unknown.
  if (!ResizeFile(0).ok()) return false;
  byte_count = std::min(byte_count, GetUsableBytes(write_class));
  return byte_count > 0 && ResizeFile(-static_cast<int64_t>(byte_count)).ok();
}

absl::Status DiskReserve::ResizeFile(int64_t delta_bytes) {
  NYALA_ASSIGN_OR_RETURN(size_bytes_, file_system_.ResizeReserveFile(path_, delta_bytes));
  return absl::OkStatus();
}

}  // namespace nyala::space
