// The log that all replicas of a server share. It stores opaque records with group commit.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/shared_buffer.h"
#include "runtime/runtime.h"

namespace nyala::wal {

// A position in the log. Offsets rise in append order, across files and restarts, and are never
// zero. The offsets of records that a crash lost may be used again.
using LogOffset = uint64_t;

struct RecordLocation {
  LogOffset offset = 0;
  uint32_t size = 0;  // Of the record's contents.
};

struct LogOptions {
  std::string directory;
  // The size at which the log continues in the next file. A record may be larger than a file.
  uint64_t file_bytes = 16 * kMiB;
  // Released files are kept for reuse up to this count, and removed beyond it.
  size_t max_spare_file_count = 16;
  // Small batches extend a new file with up to this many zeros, so that most syncs write no file
  // system metadata. See journal/decisions/wal-design.md.
  uint64_t max_prewrite_bytes = 256 * kKiB;
  // Lets RepairLog() restore any 4 KiB of each file. A small file gets at most an eighth of its
  // size. See journal/decisions/log-repair.md.
  uint64_t parity_bytes = 4608;
  // Each batch is padded to a multiple of this size, since a power loss can destroy a whole sector
  // that is being written. A file below 64 KiB uses at most a sixteenth of its size.
  uint64_t sector_bytes = kDeviceBlockBytes;
};

// Describes a batch and earlier ones to SalvageLog(). It is written after the sync, and not synced.
struct Annotation {
  std::string contents;  // May be empty.
  // An archived one has any size, and outlasts later batches. Any other follows the sync marker,
  // where it has a size limit, and where the next batch overwrites it.
  bool is_archived = false;
};

// Used on the loop only. A failed write or sync calls Process::Terminate(), and nothing is reported
// as synced afterwards. Only a write that finds the disk full is repeated until it succeeds.
class WriteAheadLog {
 public:
  using RecordVisitor = absl::FunctionRef<absl::Status(RecordLocation, std::string_view record)>;
  using ReadCallback = absl::AnyInvocable<void(absl::StatusOr<std::vector<SharedBuffer>>)>;
  using AnnotationEncoder = absl::AnyInvocable<Annotation(size_t max_bytes)>;

  // Creates or replays the log, blocking. `visit_record` gets a gap-free sequence of records in
  // append order: it includes every record that was synced and not released, and it may start with
  // released records and end with unsynced ones. All of them are durable when Open() returns.
  // Gives DataLoss if a record that is known to have been synced is damaged or missing, and
  // FailedPrecondition for an unknown format version. `on_synced` runs whenever GetSyncedOffset()
  // has risen. When Open() returns, GetSyncedOffset() is the end of what has survived.
  static absl::StatusOr<std::unique_ptr<WriteAheadLog>> Open(const Runtime& runtime,
                                                             LogOptions options,
                                                             RecordVisitor visit_record,
                                                             Task on_synced);

  virtual ~WriteAheadLog() = default;

  // Buffers one record, the concatenation of `pieces`, which must not be empty.
  virtual RecordLocation Append(std::initializer_list<std::string_view> pieces) = 0;

  // Makes everything appended so far durable. If a sync is running, the next one starts as soon as
  // it ends and includes the records appended in the meantime.
  virtual void RequestSync() = 0;

  // `encoder` runs as each sync starts, after its last record.
  virtual void SetAnnotationEncoder(AnnotationEncoder encoder) = 0;

  // Greater than the offset of every appended record, and at most that of the next one. The records
  // appended so far are durable once GetSyncedOffset() reaches this value.
  virtual LogOffset GetAppendedOffset() const = 0;
  virtual LogOffset GetSyncedOffset() const = 0;

  // The offset at which the oldest retained file starts.
  virtual LogOffset GetStartOffset() const = 0;

  // The number of retained files. Each Open() starts a new one, however little the last one holds.
  virtual size_t GetFileCount() const = 0;

  // Replaces these two options.
  virtual void SetFileLimits(uint64_t file_bytes, size_t max_spare_file_count) = 0;

  // How long the running sync has taken so far, or zero. Detects a hung disk.
  virtual Duration GetSyncDuration() const = 0;

  // Reads records on a worker thread, and verifies their checksums. Syncs records that are not
  // yet synced. A later ReleaseBefore() does not affect the read.
  virtual void ReadRecords(std::vector<RecordLocation> locations, ReadCallback on_done) = 0;

  // Continues in the next file as soon as possible, so that the current one can be released.
  virtual void EndFile() = 0;

  // Allows the files that hold only records before `offset` to be recycled or removed. That
  // happens after a sync, which this call requests, and which advances the offsets.
  virtual void ReleaseBefore(LogOffset offset) = 0;

  // A recycled file keeps the records of its earlier uses. From this call on, no file that exists
  // now is recycled: the spare ones are removed at once, and the others after their release.
  virtual void StartErasure() = 0;
  // Whether one of those files still exists.
  virtual bool IsErasing() const = 0;
  // The offset at which those files end. Nullopt until an append has continued in a new file.
  virtual std::optional<LogOffset> FindErasureEndOffset() const = 0;
};

}  // namespace nyala::wal
