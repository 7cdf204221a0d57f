// Detects that the files of a log were copied or overwritten by another program.
#pragma once

#include <cstdint>
#include <string>

#include "absl/status/statusor.h"
#include "runtime/file_system.h"

namespace nyala::wal {

// Returns a value that stays the same, across crashes too, while only the log changes the files in
// `directory`. A copy or a restore of those files gives a new value, and so does a change of their
// owner or mode. The restore of a block device or file system snapshot does not.
// Must precede WriteAheadLog::Open(). Blocks.
absl::StatusOr<uint64_t> RecoverDirectoryStamp(FileSystem& file_system,
                                               const std::string& directory);

}  // namespace nyala::wal
