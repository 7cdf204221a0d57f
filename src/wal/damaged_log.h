// Repairs a damaged log where that loses nothing, and otherwise reads what is left of it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/runtime.h"
#include "wal/write_ahead_log.h"

namespace nyala::wal {

// Restores damaged file headers, spare files, one block in each file and single flipped bits,
// durably. It removes nothing, so WriteAheadLog::Open() still gives DataLoss for any other damage.
// If a restored spare may have been the last used file, it marks the log's end as unconfirmed.
// Blocks.
absl::Status RepairLog(const Runtime& runtime, const std::string& directory_path);

// The mark stays until other servers have confirmed that the log has lost no batch. Both block.
bool HasUnconfirmedEnd(FileSystem& file_system, const std::string& directory_path);
absl::Status ConfirmLogEnd(FileSystem& file_system, const std::string& directory_path);

struct SalvageOptions {
  // Also visits the intact records of a last batch that may never have been synced.
  bool includes_torn_batch = true;
  // Called at each point of the sequence of records where synced ones are missing, with the offset
  // from which they are.
  std::function<void(LogOffset)> on_gap = [](LogOffset /*offset*/) {};
  // Called for the archived annotations of a file's batches, in order, before that file's records.
  std::function<void(LogOffset end_offset, std::string_view contents)> on_archived_annotation =
      [](LogOffset /*end_offset*/, std::string_view /*contents*/) {};
};

struct SalvageResult {
  LogOffset end_offset = 0;  // Of the last batch that is valid, or known to have been synced.
  bool lacks_oldest_file = false;
  size_t unreadable_block_count = 0;
  bool is_end_unreadable = false;  // An unreadable block may hold batches after `end_offset`.
  // The files show damage after `end_offset`, which may have destroyed batches without a trace.
  bool is_end_unconfirmed = false;
  // The end offsets of the files whose last batch may have had a successor, since no marker
  // follows.
  std::vector<LogOffset> unmarked_end_offsets;
  std::string annotation;  // Of the batch that ends at `end_offset`, or empty.
};

// Visits every record that passes its checksum or can be corrected, in append order, and
// changes nothing on disk. Blocks.
absl::StatusOr<SalvageResult> SalvageLog(FileSystem& file_system, const std::string& directory_path,
                                         WriteAheadLog::RecordVisitor visit_record,
                                         const SalvageOptions& options = {});

}  // namespace nyala::wal
