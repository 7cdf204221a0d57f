// The state that the masters replicate: tables, tablets, servers and DDL operations.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/functional/any_invocable.h"
#include "absl/status/status.h"
#include "base/release.h"
#include "base/units.h"
#include "master/catalog/child_tablets.h"
#include "master/catalog/configuration.h"
#include "master/catalog/dropped_name_list.h"
#include "master/catalog/replica_load.h"
#include "master/catalog/tablet_layout.h"
#include "master/catalog/tablet_map.h"
#include "proto/catalog.pb.h"
#include "rpc/access_policy.h"

namespace nyala::master {

inline constexpr uint32_t kCatalogFormatVersion = 1;

// The number of finished DDL requests whose outcome is kept. All masters must agree on it.
inline constexpr size_t kMaxRequestRecordCount = 10'000;
// Of the schemas of dropped tables in those records. The oldest are cleared first.
inline constexpr size_t kMaxDroppedSchemaBytes = 16 * kMiB;

struct Tablet {
  TableId table_id;
  Configuration configuration;  // Committed in the tablet's log, and possibly outdated.
};

struct SplitRecord {
  TableId table_id;
  proto::TabletSplit split;
};

using SplitRecords = absl::btree_map<TabletId, SplitRecord>;  // By parent.

inline std::array<TabletId, 2> GetChildIds(const proto::TabletSplit& split) {
  return {TabletId(split.left_tablet_id()), TabletId(split.right_tablet_id())};
}

// The first configuration of both children.
Configuration MakeChildConfiguration(const proto::TabletSplit& split);

// For the lists of a CatalogSnapshot.
void AppendSplit(TabletId parent_id, const SplitRecord& record,
                 google::protobuf::RepeatedPtrField<proto::TableSplits>& groups);

// Gives CatalogSnapshot.tablets.
std::string EncodeTablets(TabletMap<Tablet>::Snapshot tablets);

struct Table {
  bool IsVisible() const;
  uint32_t GetReplicationFactor() const;
  // The drops after a provisional one are provisional too, which keeps their timestamps in order.
  bool HasProvisionalDrop() const;
  uint64_t GetStandbyCounter(uint64_t standby_id) const;  // 0 for an unknown standby.
  const proto::TableInfo& GetLatestInfo() const { return operation ? operation->target() : info; }
  // Requires `operation`.
  const proto::TableOperation& GetOldestOperation() const {
    return suspended_operation ? *suspended_operation : *operation;
  }

  // Whether an addition of ranges may suspend `operation`, which then must have no unpublished
  // tablets in CREATING.
  bool IsOperationSuspendable() const;

  // Whether CreateReplicas may still be sent for the tablet. Until then it is never repaired.
  bool IsCreatingTablet(TabletId tablet_id) const;

  std::span<const TabletId> GetRangeRoots(int range_index) const;

  // The tablets that `operation` drops, and those that it keeps.
  std::vector<TabletId> ListDroppedTablets() const;
  std::vector<TabletId> ListKeptTablets() const;

  proto::TableInfo info;              // Empty until the table's creation has finished.
  uint32_t initial_bucket_count = 1;  // For the ranges in the commands of earlier releases.
  TabletLayout layout;                // Of `info`.
  std::vector<TabletId> root_ids;     // By slot. A root that has split names only its partition.
  ChildTablets children;
  std::vector<TabletId> tablet_ids;  // The current tablets, ordered by slot and then by key.
  std::optional<proto::TableOperation> operation;
  // Continues when `operation`, which then only adds ranges, has ended.
  std::optional<proto::TableOperation> suspended_operation;
  TabletId last_dropped_tablet_id;  // See DropRecorder.
  int64_t expiry_time = 0;          // The last stored reading of its ExpiryClock, or 0.
  std::vector<proto::StandbyCounter> standby_counters;  // The least recently advanced is first.
};

// Called while a command is applied or a snapshot is restored.
class CatalogObserver {
 public:
  virtual ~CatalogObserver() = default;

  // `new_configuration` is null if the tablet is removed.
  virtual void OnTabletChanged(TabletId tablet_id, const Configuration& old_configuration,
                               const Configuration* new_configuration) = 0;
  virtual void OnServerRecordChanged(ServerId server_id) = 0;
  // From this command on, Table::IsCreatingTablet() is false for some tablets from `first_id` on.
  virtual void OnTabletsCreated(TabletId first_id) = 0;
  // From this command on, Catalog::IsTabletDropped() is true for some split tablets.
  virtual void OnSplitsForgotten() {}
  virtual void OnCatalogRestored() = 0;
};

// Deterministic and without I/O. The leader validates a command against the applied state before it
// proposes it; a command whose precondition no longer holds has no effect.
class Catalog {
 public:
  void SetObserver(CatalogObserver& observer) { observer_ = &observer; }

  // Fails only if the command is malformed or has an unknown format version.
  absl::Status ApplyCommand(const proto::CatalogCommand& command, Timestamp timestamp);
  absl::Status ApplyEncodedCommand(std::string_view bytes, Timestamp timestamp);

  // Captures the state without a copy of each tablet. The result may run on another thread while
  // commands are applied, and is destroyed on this one.
  absl::AnyInvocable<std::string()> CreateSnapshotEncoder() const;
  std::string EncodeSnapshot() const { return CreateSnapshotEncoder()(); }
  // Replaces the whole state, or nothing on failure.
  absl::Status RestoreSnapshot(std::string_view bytes);

  const std::map<TableId, Table>& tables() const { return tables_; }
  const TabletMap<Tablet>& tablets() const { return tablets_; }
  const std::map<ServerId, proto::ServerRecord>& servers() const { return servers_; }
  const ReplicaLoad& load() const { return load_; }
  const absl::btree_set<TableId>& changing_table_ids() const { return changing_table_ids_; }
  // tablets() has the parent of a reserved split, and the children of a published one.
  const SplitRecords& reserved_splits() const { return reserved_splits_; }
  const SplitRecords& published_splits() const { return published_splits_; }
  const absl::btree_set<ServerId>& lost_server_ids() const { return lost_server_ids_; }
  bool WasDeclaredLostByOperator(ServerId server_id) const {
    return lost_server_ids_.contains(server_id) && !replaced_server_ids_.contains(server_id);
  }
  // Of the lost servers whose last replica was replaced, and whose record is gone.
  const absl::btree_set<std::string>& removed_addresses() const { return removed_addresses_; }
  const std::vector<uint64_t>& retired_master_ids() const { return retired_master_ids_; }
  const std::map<ServerId, ServerIds>& witness_lists() const { return witness_lists_; }
  // See CatalogSnapshot for these five.
  FeatureLevel feature_level() const { return feature_level_; }
  const std::vector<uint64_t>& unknown_tablet_id_bounds() const {
    return unknown_tablet_id_bounds_;
  }
  const std::vector<uint64_t>& skipped_tablet_id_bounds() const {
    return skipped_tablet_id_bounds_;
  }
  Timestamp recovery_timestamp() const { return recovery_timestamp_; }
  uint32_t GetFirstUnusedSchemaNumber() const { return first_unused_schema_number_; }
  const DroppedNameList& dropped_names() const { return dropped_names_; }
  const rpc::AccessPolicy& access_policy() const { return access_policy_; }
  TableId next_table_id() const { return TableId(next_table_id_); }
  TabletId next_tablet_id() const { return TabletId(next_tablet_id_); }

  const Table& GetTable(TableId table_id) const { return tables_.at(table_id); }
  uint64_t ComputeNextVersion(const Table& table) const;  // It may still rise.
  const Table* FindVisibleTable(TableId table_id) const;
  const Table* FindVisibleTable(std::string_view name) const;
  const Table* FindUnfinishedTable(std::string_view name) const;  // One that is being created.

  // Whether an unfinished operation creates, changes or renames to a table called `name`.
  bool IsNameLocked(std::string_view name) const;

  // Includes the tablets that unfinished operations have yet to place, and that reserved splits
  // add.
  uint64_t CountPlannedTablets() const;

  // Whether the tablet is in tablets(), is the child of a reserved split, or is the parent of a
  // published one.
  bool IsTabletKnown(TabletId tablet_id) const;
  // A tablet leaves the catalog only after it was sealed or split, or without ever having been
  // visible, so this is proof that its replicas may be deleted. An ID that was never assigned, or
  // only by a lost catalog, proves nothing.
  bool IsTabletDropped(TabletId tablet_id) const;
  // Only a history that a rollback has lost can have assigned such an ID.
  bool IsTabletIdSkipped(TabletId tablet_id) const;
  // Whether the tablet was dropped, or its children have replaced it.
  bool IsTabletRetired(TabletId tablet_id) const {
    return published_splits_.contains(tablet_id) || IsTabletDropped(tablet_id);
  }

  // The replica from which the tablet is being recovered, or zero.
  ServerId FindSurvivor(TabletId tablet_id) const;
  // Of the last forced recovery of each tablet, which may be unfinished.
  const std::map<TabletId, proto::RecoveryRecord>& recovery_records() const {
    return recovery_records_;
  }
  // Whether that recovery, of the tablet or of an ancestor, took the replica on `server_id`.
  bool WasRebuiltFrom(TabletId tablet_id, ServerId server_id) const {
    const auto record = recovery_records_.find(tablet_id);
    return record != recovery_records_.end() &&
           ServerId(record->second.survivor().server_id()) == server_id;
  }
  size_t CountLostMembers(const Configuration& configuration) const;

  bool IsRequestRunning(uint64_t request_id) const;
  const proto::RequestRecord* FindFinishedRequest(uint64_t request_id) const;
  const std::deque<uint64_t>& finished_request_ids() const { return finished_request_ids_; }
  // Positive, and below the timestamp of every later outcome. See proto::CreateTableRequest.
  Timestamp GetIssueTimestamp() const;
  // Whether the request is unknown, but an eviction or a recovery may have removed its outcome.
  bool MayHaveLostOutcome(uint64_t request_id, Timestamp issue_timestamp) const;
  // The table's current description, or its last one while the record of its drop is kept. That
  // may lack the schema.
  const proto::TableInfo* FindLastTableInfo(TableId table_id) const;

 private:
  void BeginOperation(const proto::CatalogCommand::BeginOperation& command);
  void PlaceTablets(const proto::CatalogCommand::PlaceTablets& command);
  void AdvanceOperation(const proto::CatalogCommand::AdvanceOperation& command,
                        Timestamp timestamp);
  void ConfirmDrops(const proto::CatalogCommand::ConfirmDrops& command, Timestamp timestamp);
  void ReportStandbyProgress(const proto::ReportStandbyProgressRequest& report);
  void AdvanceStandbyCounter(const proto::AdvanceStandbyCounterRequest& request);
  void SkipIds(const proto::CatalogCommand::SkipIds& command);
  void PublishTarget(Table& table, Timestamp timestamp, bool is_drop_provisional);
  void DropUnfinishedTable(Table& table, uint64_t request_id);
  void FinishOperation(TableId table_id);
  void AbortAlteration(Table& table, const proto::RequestRecord& refusal);
  void RepeatTabletChanges(Table& table);
  void ReserveSplits(const proto::TableSplits& command);
  void AddReservation(TabletId parent_id, SplitRecord record);
  void RemoveReservation(TabletId parent_id);
  void PublishSplits(const proto::TableSplits& command);
  void ReplaceParent(TabletId parent_id, SplitRecord record);
  void ForgetSplits(const proto::TableSplits& command);
  void EncodeSplits(proto::CatalogSnapshot& snapshot) const;
  // Returns false if a split lacks its table or its parent.
  bool RestoreSplits(const proto::CatalogSnapshot& snapshot);
  absl::Status UpdateConfigurations(std::string_view bytes);
  void DeclareLosses(const proto::Losses& losses);
  void RepeatTabletChanges(const proto::Losses& losses);
  void UpdateWitnessLists(const proto::WitnessLists& changes);
  void AddTablet(TabletId tablet_id, Tablet tablet);
  void RemoveTablet(TabletId tablet_id);
  void ChangeAccess(const proto::ChangeAccessRequest& request, Timestamp timestamp);
  void RecordRequest(proto::RequestRecord record);
  Table* FindTableInStage(uint64_t table_id, proto::TableOperation::Stage stage);

  CatalogObserver* observer_ = nullptr;
  FeatureLevel feature_level_ = 0;
  uint64_t next_table_id_ = 1;
  uint64_t next_tablet_id_ = kCatalogTabletId.value() + 1;
  std::map<TableId, Table> tables_;
  TabletMap<Tablet> tablets_;
  SplitRecords reserved_splits_;
  SplitRecords published_splits_;
  std::map<ServerId, proto::ServerRecord> servers_;
  absl::btree_set<ServerId> lost_server_ids_;
  absl::btree_set<ServerId> replaced_server_ids_;  // See CatalogSnapshot.
  absl::btree_set<std::string> removed_addresses_;
  std::map<TabletId, ServerId> survivor_ids_;
  std::map<TabletId, proto::RecoveryRecord> recovery_records_;
  std::vector<uint64_t> unknown_tablet_id_bounds_;
  std::vector<uint64_t> skipped_tablet_id_bounds_;
  std::vector<uint64_t> retired_master_ids_;
  std::map<ServerId, ServerIds> witness_lists_;
  Timestamp recovery_timestamp_ = 0;
  uint32_t first_unused_schema_number_ = 0;
  std::deque<uint64_t> finished_request_ids_;  // Oldest first.
  absl::flat_hash_map<uint64_t, proto::RequestRecord> finished_requests_;
  DroppedNameList dropped_names_;
  rpc::AccessPolicy access_policy_;

  // Derived from the members above.
  absl::flat_hash_map<std::string, TableId> table_ids_by_name_;  // Visible tables only.
  absl::btree_set<TableId> changing_table_ids_;                  // Those with an operation.
  ReplicaLoad load_;
  absl::flat_hash_set<TabletId> reserved_tablet_ids_;  // The children of `reserved_splits_`.
  std::deque<uint64_t> dropped_schema_request_ids_;    // The records with a schema, oldest first.
  size_t dropped_schema_bytes_ = 0;
  Timestamp command_timestamp_ = 0;  // Of the command that is being applied.
};

}  // namespace nyala::master
