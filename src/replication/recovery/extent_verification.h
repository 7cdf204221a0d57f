#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "base/checksum.h"
#include "storage/extent_store.h"

namespace nyala::replication {

// Reads an extent from the device, in one or several steps.
class ExtentVerifier {
 public:
  // `extent` must outlive the verifier.
  explicit ExtentVerifier(const storage::Extent& extent) : extent_(extent) {}

  // Reads the next `max_bytes`, and appends them to `copy_writer`, unless that is null. The step
  // that reaches the end gives DataLoss unless the extent matches its checksum. Blocks.
  absl::Status ReadNextBytes(uint64_t max_bytes, storage::ExtentFileWriter* copy_writer = nullptr);

  // Whether a failure came from the device, and not from a checksum.
  bool has_read_error() const { return has_read_error_; }

  uint64_t GetRemainingBytes() const { return extent_.location().size - offset_; }

 private:
  const storage::Extent& extent_;
  uint64_t offset_ = 0;
  bool has_read_error_ = false;
  ChecksumBuilder checksum_;
};

inline absl::Status VerifyExtent(const storage::Extent& extent,
                                 storage::ExtentFileWriter* copy_writer = nullptr) {
  return ExtentVerifier(extent).ReadNextBytes(UINT64_MAX, copy_writer);
}

}  // namespace nyala::replication
