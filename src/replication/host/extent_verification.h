#pragma once

#include "absl/status/status.h"
#include "storage/extent_store.h"

namespace nyala::replication {

// Reads all of `extent`, and gives DataLoss unless it matches its checksum. Appends the bytes to
// `copy_writer`, unless that is null. Blocks.
absl::Status VerifyExtent(const storage::Extent& extent,
                          storage::ExtentFileWriter* copy_writer = nullptr);

}  // namespace nyala::replication
