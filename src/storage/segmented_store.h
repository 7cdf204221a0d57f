// The TabletStore of memtables and segments, and its interface to the engine's scheduler.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/history_retention.h"
#include "storage/maintenance/compaction_job.h"
#include "storage/maintenance/compaction_state.h"
#include "storage/maintenance/delete_vector_job.h"
#include "storage/maintenance/flush_job.h"
#include "storage/maintenance/purge_progress.h"
#include "storage/maintenance/scan_preparer.h"
#include "storage/maintenance/write_pacer.h"
#include "storage/memtable/memtable.h"
#include "storage/segment/segment.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

class StoreScheduler;

class SegmentedStore final : public TabletStore {
 public:
  SegmentedStore(StoreScheduler& scheduler, schema::SchemaRef schema,
                 const TabletStoreOptions& options, TabletStoreListener& listener,
                 DurableState state);
  ~SegmentedStore() override;

  Duration AdmitWrite(uint64_t byte_count) override;
  void AccountStagedRows() override;
  void SetSchema(schema::SchemaRef schema) override;
  void SetHistoryRetention(Duration retention) override { retention_.SetDuration(retention); }
  bool NeedsRetentionCheck() const override;
  void ConfirmHistoryRetention(Duration retention, Timestamp time) override {
    retention_.ConfirmDuration(retention, time);
  }
  const schema::SchemaRef& GetSchema() const override { return schema_; }
  void ClearCorruption() override { is_corrupt_ = false; }
  RowPresence LookUpInMemory(std::string_view key, std::string* value) override;
  uint64_t CountUnindexedVersions() const override;
  void IndexVersions(uint64_t max_count) override;
  TabletView CreateLookupView() override;
  absl::StatusOr<TabletView> CreateScanView(Timestamp timestamp) override;
  std::shared_ptr<ReplaceableContents> CaptureVersions(Timestamp timestamp) override;
  std::shared_ptr<TabletContents> CaptureContents() override;
  void StopCompactions() override { are_compactions_stopped_ = true; }
  void SetScansExpected(bool are_scans_expected) override;
  Timestamp GetHistoryFloor() const override { return retention_.floor(); }
  void StartPurge(PurgeBounds bounds) override;
  bool IsPurging() const override { return purge_ != nullptr; }
  PurgeBounds GetPurgedBounds() const override { return recorded_segments_->purged_bounds; }
  void CreateSnapshot(SnapshotCallback on_done) override;
  ReconstructionTask PrepareReconstruction(std::vector<StoreSnapshot> snapshots) override;
  void PrefetchState() const override;
  void PrefetchForStaging(int depth) const override;
  TabletStoreStatistics GetStatistics() const override;
  uint64_t EstimateRowCount() const override;

  // The methods below are for the scheduler. Those that call the listener or a snapshot callback do
  // so last, since that may destroy the store.

  uint64_t id() const { return id_; }
  // Of the memtables that no snapshot has captured.
  uint64_t unflushed_bytes() const { return unflushed_bytes_; }
  size_t live_segment_count() const { return segments_->live.size(); }
  bool is_flushing() const { return static_cast<bool>(on_snapshot_); }

  void RequestCheckpoint() { listener_.RequestCheckpoint(); }
  void ReportCorruption(const absl::Status& cause);
  bool is_corrupt() const { return is_corrupt_; }

  // See ViewRefresher::ContentsCapturer.
  std::shared_ptr<const TabletContents> RecaptureContents(const schema::Schema& schema,
                                                          Timestamp timestamp);

  // Installs the segments of the running flush, oldest first, and completes the snapshot.
  void CompleteFlush(std::span<const SegmentRef> outputs);

  // Returns nullopt if there is nothing to compact. Running compactions share no input.
  std::optional<CompactionTask> StartCompaction(const SpaceBudget& budget);
  void AbandonCompaction(const CompactionPlan& plan) { compaction_.EndCompaction(plan); }
  void CompleteCompaction(const CompactionPlan& plan, std::span<const SegmentRef> merge_outputs,
                          std::span<const SegmentRef> copies);

  PreparationTask StartScanPreparation();

  std::optional<DeleteVectorTask> PlanDeleteVectorTask();
  void RecordDeleteVectors();  // After a task has changed them.

  // Drops expired history, and asks for a checkpoint if the last one may hold obsolete data.
  void PerformMaintenance();

 private:
  void StageVersion(Timestamp timestamp, std::string_view key, std::string_view value) override;
  void FreezeMemtable();
  void SetSegments(std::shared_ptr<const SegmentSet> segments);
  void CountScan();
  void CountUnpreparedSegments(std::span<const SegmentRef> segments);
  void UpdatePreparationUrgency();
  bool KeepsHistoryTombstones() const;
  HistoryRetention::Times GetRetentionTimes() const;
  Timestamp GetOldestPin() const;
  void RaiseHistoryFloor() { retention_.RaiseFloor(GetRetentionTimes(), GetOldestPin()); }
  CompactionContext MakeCompactionContext(const SpaceBudget& budget) const;
  bool MayMemtableSupersedeMuch() const;
  void DropExpiredHistory();
  void RecordFinishedPurge();
  void DeliverSnapshot(SnapshotCallback on_done);
  std::shared_ptr<TabletContents> CaptureSegments() const;
  const CancellationFlag& GetCancellationFlag();

  StoreScheduler& scheduler_;
  TabletStoreListener& listener_;
  const uint64_t id_;
  const TableId table_id_;
  schema::SchemaRef schema_;
  // As of the latest CreateSnapshot(). Compactions write in it, so that no snapshot has a segment
  // that lacks a column of the schema that its owner stored with it.
  schema::SchemaRef snapshot_schema_;

  std::shared_ptr<Memtable> memtable_;  // Null until the next write.
  // Oldest first. The running flush writes the first `flushing_count_`.
  std::vector<std::shared_ptr<Memtable>> frozen_memtables_;
  std::shared_ptr<const SegmentSet> segments_;
  // Those of the last snapshot. Only compactions and expiry have changed them since.
  std::shared_ptr<const SegmentSet> recorded_segments_;
  uint64_t stored_bytes_ = 0;  // Of `segments_`.
  SnapshotCallback on_snapshot_;
  CancellationFlag is_cancelled_;

  uint64_t unflushed_bytes_ = 0;
  uint64_t staged_bytes_ = 0;  // Not yet in `unflushed_bytes_`.
  Timestamp last_timestamp_;
  Timestamp min_next_timestamp_;  // Above every timestamp in a view or a snapshot.
  Timestamp snapshot_timestamp_;  // last_timestamp_ at the latest CreateSnapshot().
  HistoryRetention retention_;
  CompactionState compaction_{id_};
  std::unique_ptr<PurgeProgress> purge_;
  WritePacer write_pacer_;
  uint32_t idle_scan_count_ = 0;  // Since the last write.
  uint32_t flushing_count_ = 0;
  uint32_t staged_row_count_ = 0;
  uint32_t unprepared_row_count_ = 0;  // See ScanPreparer.
  uint32_t due_row_count_ = 0;
  PreparationUrgency preparation_urgency_ = PreparationUrgency::kNone;
  uint8_t excess_segment_count_ = 0;  // Live segments above `max_live_segment_count`.
  bool are_scans_expected_ : 1 = true;
  bool is_corrupt_ : 1 = false;
  bool are_compactions_stopped_ : 1 = false;
  bool has_clipped_segments_ : 1 = false;
  bool is_memtable_full_ : 1 = false;
  bool has_unrecorded_changes_ : 1 = false;  // Other than writes, since the latest snapshot.
};

}  // namespace nyala::storage
