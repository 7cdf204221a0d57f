// Reads a log at start-up, and tells a torn tail from damage.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "wal/log_directory.h"
#include "wal/log_format.h"
#include "wal/write_ahead_log.h"

namespace nyala::wal {

struct ReplayedLog {
  std::vector<LogFile> used_files;
  // The files after them, which hold no valid batch. The first may hold the remains of a torn one.
  std::vector<LogFile> spare_files;
  LogOffset end_offset = kFirstLogOffset;
  bool has_torn_tail = false;  // A torn batch whose header was lost goes unnoticed.
};

// Visits the records of all valid batches, and makes them durable. See WriteAheadLog::Open().
absl::StatusOr<ReplayedLog> ReplayLog(const LogDirectory& directory,
                                      WriteAheadLog::RecordVisitor visit_record);

}  // namespace nyala::wal
