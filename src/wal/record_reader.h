// Reads records by location.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/shared_buffer.h"
#include "wal/log_directory.h"
#include "wal/log_format.h"

namespace nyala::wal {

// Returns the contents of the records in the order of `locations`, in one allocation. Records that
// lie close together share a read. `files` are consecutive, and the first starts at or before every
// location. Blocks. Gives DataLoss if a record is damaged or its file is missing.
absl::StatusOr<std::vector<SharedBuffer>> ReadRecordsFromFiles(
    const LogDirectory& directory, const std::vector<LogFile>& files,
    const std::vector<RecordLocation>& locations);

}  // namespace nyala::wal
