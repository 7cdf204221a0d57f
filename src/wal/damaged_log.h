// Repairs a damaged log where that loses nothing, and otherwise reads what is left of it.
#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "runtime/runtime.h"
#include "wal/write_ahead_log.h"

namespace nyala::wal {

// Restores damaged file headers, spare files, one block in each file and single flipped bits,
// durably. It removes nothing, so WriteAheadLog::Open() still gives DataLoss for any other damage.
// Blocks.
absl::Status RepairLog(const Runtime& runtime, const std::string& directory_path);

// Visits every record that passes its checksum, in append order, and changes no log file. Blocks.
absl::Status SalvageLog(FileSystem& file_system, const std::string& directory_path,
                        WriteAheadLog::RecordVisitor visit_record);

}  // namespace nyala::wal
