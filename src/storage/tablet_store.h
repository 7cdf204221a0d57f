// The multi-version rows of one tablet replica.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/units.h"
#include "schema/schema.h"
#include "storage/extent_store.h"
#include "storage/tablet_view.h"

namespace nyala::storage {

// Called on the loop, never inside a call to the engine or to a store, and never after the store
// has been destroyed.
class TabletStoreListener {
 public:
  virtual ~TabletStoreListener() = default;

  // The store needs a CreateSnapshot() call, to free memory or to release compacted extents.
  virtual void RequestCheckpoint() = 0;

  // A read or a compaction found a damaged segment. Called at most once.
  virtual void ReportCorruption(const absl::Status& cause) = 0;
};

// The owner stores these; they are not part of a snapshot.
struct TabletStoreOptions {
  TableId table_id;  // A scan pins the history of all tablets with its table ID.
  Duration history_retention = 24h;
  // The retention is known only as of the last write, and of ConfirmHistoryRetention().
  bool may_lag = false;
};

// `state` refers to `extents` by index. It holds no schema: the owner stores the one that was
// current when it called CreateSnapshot().
struct StoreSnapshot {
  std::string state;
  std::vector<ExtentRef> extents;
};

// What a purge removes: the versions that ended at or before `timestamp`, the columns that were
// dropped by then, and the tombstones up to then. A table with a version column loses only its
// tombstones up to `tombstone_timestamp`.
struct PurgeBounds {
  bool Covers(const PurgeBounds& other) const {
    return timestamp >= other.timestamp && tombstone_timestamp >= other.tombstone_timestamp;
  }

  Timestamp timestamp = 0;
  Timestamp tombstone_timestamp = 0;  // At most `timestamp`.
};

enum class RowPresence : uint8_t {
  kPresent,
  kAbsent,
  kUnknown,  // Not in a memtable, and a segment may hold it.
};

struct TabletStoreStatistics {
  uint64_t memtable_bytes = 0;
  uint64_t stored_bytes = 0;  // Without the estimated bytes outside of the segments' clips.
  uint64_t segment_count = 0;
  bool has_excess_clipped_bytes = false;  // A copy would be far larger, until a merge has run.
};

// Used on the loop only. No method blocks. It may be destroyed at any time; its running flush or
// compaction is then abandoned, and a pending snapshot callback is destroyed without a call.
class TabletStore {
 public:
  using SnapshotCallback = absl::AnyInvocable<void(StoreSnapshot)>;
  using ReconstructionTask = absl::AnyInvocable<absl::StatusOr<StoreSnapshot>()>;

  virtual ~TabletStore() = default;

  // For a leader, before it logs a write of `byte_count` bytes. Returns zero if the write may
  // start, and otherwise the time after which to ask again, because compactions have fallen behind.
  virtual Duration AdmitWrite(uint64_t byte_count) = 0;

  // Copies its arguments. `key` is a valid encoded key, and `value` a valid row value in
  // GetSchema(), or nullopt for a delete. Timestamps never decrease, and among a key's versions
  // with one timestamp the last wins. All versions of one timestamp are applied together: in one
  // task of the loop, with no scan view or snapshot between them. StageRow() has no effects outside
  // this store, so it may be called in Executor::RunInParallel(). No other method is called before
  // AccountStagedRows().
  void StageRow(Timestamp timestamp, std::string_view key, std::optional<std::string_view> value) {
    StageVersion(timestamp, key, value && value->empty() ? "" : value.value_or(std::string_view()));
  }
  virtual void AccountStagedRows() = 0;

  // `schema` is a later version. Existing rows are read through it by column ID.
  virtual void SetSchema(schema::SchemaRef schema) = 0;
  virtual const schema::SchemaRef& GetSchema() const = 0;
  // A longer retention does not bring back versions that were already discarded.
  virtual void SetHistoryRetention(Duration retention) = 0;

  // Whether space may wait for a call of ConfirmHistoryRetention().
  virtual bool NeedsRetentionCheck() const = 0;
  // The table had `retention` at a moment after the server timestamp `time`.
  virtual void ConfirmHistoryRetention(Duration retention, Timestamp time) = 0;

  // Resumes compactions, and reports the next corruption again.
  virtual void ClearCorruption() = 0;

  // Looks for the latest version of `key` in memory. For kPresent, replaces `*value` (unless it is
  // null) with the row value in GetSchema(). For kUnknown, the answer at this moment is that of a
  // lookup view which is created before the next write.
  virtual RowPresence LookUpInMemory(std::string_view key, std::string* value) = 0;

  // LookUpInMemory() first indexes these versions, in a time that is proportional to their count.
  virtual uint64_t CountUnindexedVersions() const = 0;
  // Indexes at most `max_count` of them.
  virtual void IndexVersions(uint64_t max_count) = 0;

  // For TabletView::LookUpRows() of keys for which LookUpInMemory() gives kUnknown.
  virtual TabletView CreateLookupView() = 0;

  // For scans and checksums. It holds the versions that were applied so far with a timestamp of at
  // most `timestamp`, and pins that history for a while. Gives OutOfRange below the history floor.
  virtual absl::StatusOr<TabletView> CreateScanView(Timestamp timestamp) = 0;

  // For ReadVersionPage() after `timestamp`, which is at least the history floor. It pins no
  // history, and no memtable that is flushed while the read waits.
  virtual std::shared_ptr<ReplaceableContents> CaptureVersions(Timestamp timestamp) = 0;

  // For the functions of store_split.h.
  virtual std::shared_ptr<TabletContents> CaptureContents() = 0;

  // The children of a split share the segments, so a compaction would only take more space.
  virtual void StopCompactions() = 0;

  // Whether new rows are prepared for scans in the background. It is true at first, and
  // CreateScanView() sets it.
  virtual void SetScansExpected(bool are_scans_expected) = 0;

  // Versions that were superseded at or before this timestamp may have been discarded.
  virtual Timestamp GetHistoryFloor() const = 0;

  // Raises the history floor, whatever the retention and the pins, and rewrites all segments in the
  // background. Requires that all versions up to `bounds.timestamp` were applied, and
  // kRelease06FeatureLevel. Has no effect while IsPurging().
  virtual void StartPurge(PurgeBounds bounds) = 0;
  // From StartPurge() until a snapshot has the result.
  virtual bool IsPurging() const = 0;
  // What the extents of the last snapshot are known to lack. Copies and children inherit it.
  virtual PurgeBounds GetPurgedBounds() const = 0;

  // Captures exactly what has been applied, and calls `on_done` once it is durable: inside this
  // call if the memtables are empty. A failed flush is retried. At most one runs at a time.
  virtual void CreateSnapshot(SnapshotCallback on_done) = 0;

  // `snapshots` are the last one of this store, and then those of other replicas with a prefix of
  // its writes. The task blocks. It rewrites the first with the others' rows in place of its
  // damaged ones, or gives DataLoss if they lack some.
  virtual ReconstructionTask PrepareReconstruction(std::vector<StoreSnapshot> snapshots) = 0;

  // Starts to load what CreateScanView() reads into the processor's cache.
  virtual void PrefetchState() const = 0;

  // The same for StageRow(), with `depth` 0 and then 1. Each call dereferences only what the
  // previous one loaded; before the first, that is kPrefetchedBytes of this object.
  static constexpr size_t kPrefetchedBytes = 320;
  virtual void PrefetchForStaging(int depth) const = 0;

  virtual TabletStoreStatistics GetStatistics() const = 0;

  // Reads no data. Exact if no row was overwritten or deleted, and after a full compaction.
  virtual uint64_t EstimateRowCount() const = 0;

 private:
  // The data() of `value` is null for a delete. These arguments fit in registers. One that is
  // copied on the stack would wait until the previous row has been stored.
  virtual void StageVersion(Timestamp timestamp, std::string_view key, std::string_view value) = 0;
};

}  // namespace nyala::storage
