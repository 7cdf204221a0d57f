// The state machine of one tablet replica.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "absl/status/statusor.h"
#include "replication/replica.h"
#include "replication/state_machine.h"
#include "storage/tablet_store.h"
#include "tserver/activity/tablet_load.h"
#include "tserver/table_metadata.h"
#include "tserver/tablet_state.h"
#include "tserver/write/attempt_records.h"
#include "tserver/write/retry_records.h"
#include "tserver/write/write_pipeline.h"

namespace nyala::tserver {

struct ServerContext;

// The leader has already evaluated each write, so applying one reads nothing and decides nothing.
class Tablet final : public replication::StateMachine, private storage::TabletStoreListener {
 public:
  static absl::StatusOr<std::unique_ptr<Tablet>> Restore(ServerContext& context,
                                                         replication::Replica& replica,
                                                         replication::Snapshot snapshot);

  Tablet(const Tablet&) = delete;
  Tablet& operator=(const Tablet&) = delete;
  ~Tablet() override;

  bool IsKnownCommand(std::string_view payload) const override {
    return TabletCommand::IsKnown(payload);
  }
  void Apply(const replication::CommittedCommand& command) override;
  void PrefetchForApply(int depth, std::string_view payload) const override;
  Task StageCommand(const replication::CommittedCommand& command) override;
  void OnLeadershipChanged() override;
  void CreateSnapshot(SnapshotCallback on_done) override;
  ReconstructionTask PrepareReconstruction(
      const std::vector<replication::Snapshot>& snapshots) override;
  void OnCorruptionCleared() override { store_->ClearCorruption(); }
  uint64_t GetDataBytes() const override { return data_bytes_; }
  Timestamp GetCreationTimestamp() const override { return origin_ ? origin_->timestamp : 0; }
  bool IsRetired() const override { return is_split(); }
  // Each voter that the split names needs its replica until it has created the children.
  bool AllowsMembershipChanges() const override {
    return !is_split() && !pipeline_.HasProposedSplit();
  }

  uint64_t MeasureDataBytes() const;
  // Returns whether GetDataBytes() has changed, which it does only in steps that are worth a
  // report.
  bool UpdateDataBytes();

  // Returns the error for a read or a new write in `schema_version`, if it cannot be served.
  // `bounds_checksum` is that of the request; see tserver.proto.
  std::optional<proto::TabletError> CheckAccess(schema::SchemaVersion schema_version,
                                                uint64_t bounds_checksum = 0) const;
  // Requires is_split().
  proto::TabletError MakeSplitError() const;

  absl::Status ValidateKey(std::string_view key) { return ValidateKey(key, loop_key_scratch()); }
  absl::Status ValidateKey(std::string_view key, TableMetadata::KeyScratch& scratch) const {
    if (origin_ && !origin_->keys.Contains(key)) {
      return absl::InvalidArgumentError("the primary key is outside of the tablet's bounds");
    }
    return table_->ValidateKey(key, partition_, scratch);
  }
  TableMetadata::KeyScratch& loop_key_scratch() { return table_->loop_key_scratch(); }

  // On a ready leader, at least the timestamp of every write, alteration and scan that was
  // answered. The entry that began its term is later than what earlier leaders answered.
  Timestamp GetMinSnapshotTimestamp() const {
    return std::max(replica_.GetAppliedTimestamp(), max_scan_timestamp_);
  }
  void RecordScan(Timestamp timestamp) {
    max_scan_timestamp_ = std::max(max_scan_timestamp_, timestamp);
  }

  // Requires that no descendant needs the rows. Has no effect before the split was applied.
  void ReleaseRows();

  // Whether the last snapshot has nothing within `bounds`.
  bool IsPurged(const storage::PurgeBounds& bounds) const {
    return has_discarded_rows_ || store_->GetPurgedBounds().Covers(bounds);
  }
  // A released parent gets no alterations, so its snapshots would keep the default of a column that
  // was dropped after its split. Has no effect on other tablets, or if `table_schema` is not later.
  void UpdateReleasedSchema(const schema::Schema& table_schema);
  // A leader brings its replicas to `timestamp`, and a sealed tablet discards its rows.
  void PrepareForPurge(Timestamp timestamp);

  // The rows that this replica has applied as the leader since the last call.
  uint64_t TakeWrittenRowCount() { return std::exchange(written_row_count_, 0); }

  TabletId id() const { return id_; }
  ServerContext& context() const { return context_; }
  replication::Replica& replica() const { return replica_; }
  TableMetadata& table() const { return *table_; }
  const schema::Schema& schema() const { return *table_->schema(); }
  const schema::KeyRange& partition() const { return partition_; }
  const schema::KeyRange& GetKeyRange() const;  // Of its primary keys.
  TabletLifecycle lifecycle() const { return lifecycle_; }
  bool is_sealed() const { return lifecycle_ == TabletLifecycle::kSealed; }
  bool is_split() const { return lifecycle_ >= TabletLifecycle::kSplit; }
  const TabletOrigin* origin() const { return origin_.get(); }  // Null for a root.
  const std::shared_ptr<const AppliedSplit>& split() const { return split_; }
  uint64_t extended_version() const { return extended_version_; }
  TabletId max_dropped_tablet_id() const { return max_dropped_tablet_id_; }
  Timestamp recovery_timestamp() const { return recovery_timestamp_; }  // See TabletState.
  // Including deleted ones that the history still has.
  bool HasRows() const { return MeasureDataBytes() > 0; }
  storage::TabletStore& store() { return *store_; }
  RetryRecords& retry_records() { return retry_records_; }
  const AttemptRecords& attempt_records() const { return attempt_records_; }
  TabletLoad& load() { return load_; }
  WritePipeline& pipeline() { return pipeline_; }

 private:
  Tablet(ServerContext& context, replication::Replica& replica);

  absl::Status OpenStore(storage::StoreSnapshot snapshot);
  void MeasureInheritedSegments();
  void ScheduleChildCreation();
  absl::Status ApplyAlteration(const TabletCommand& command, Timestamp timestamp);
  absl::Status ApplySchemaChange(const TabletCommand& command);
  // Returns the number of rows.
  absl::StatusOr<int64_t> StageRows(const TabletCommand& command, Timestamp timestamp);
  void FinishWrite(LogIndex index, Timestamp timestamp, const WriteIdentity& identity,
                   std::string_view row_errors, const absl::StatusOr<int64_t>& row_count,
                   size_t byte_count);
  void NotifyChangeStreams();
  void FailEntry(LogIndex index, const absl::Status& cause);

  void RequestCheckpoint() override { replica_.RequestCheckpoint(); }
  void ReportCorruption(const absl::Status& cause) override { replica_.ReportCorruption(cause); }

  ServerContext& context_;
  replication::Replica& replica_;
  TabletId id_;
  std::shared_ptr<TableMetadata> table_;
  std::unique_ptr<storage::TabletStore> store_;
  TabletLifecycle lifecycle_ = TabletLifecycle::kServing;
  bool should_discard_rows_ = false;  // At the next snapshot of this sealed tablet.
  bool has_discarded_rows_ = false;
  uint64_t bounds_checksum_ = 0;
  Timestamp max_scan_timestamp_ = 0;
  uint64_t written_row_count_ = 0;
  TabletLoad load_;
  RetryRecords retry_records_;
  AttemptRecords attempt_records_;
  WritePipeline pipeline_;
  schema::KeyRange partition_;
  TabletId max_dropped_tablet_id_;  // See AlterTabletsRequest.
  uint64_t extended_version_ = 0;   // Likewise.
  uint64_t data_bytes_ = 0;
  Timestamp recovery_timestamp_ = 0;
  std::shared_ptr<const TabletOrigin> origin_;
  std::shared_ptr<const AppliedSplit> split_;
};

}  // namespace nyala::tserver
