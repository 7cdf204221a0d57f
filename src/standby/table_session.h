// One process's exclusive access to a standby table. See journal/decisions/standby-cluster.md.
#pragma once

#include <cstdint>
#include <vector>

#include "standby/cluster_calls.h"
#include "standby/row_slices.h"

namespace nyala::standby {

// It has a core of its own, so its destruction ends every call. The next session's schema version
// fences the writes that are still in transit.
class TableSession {
 public:
  // `failures` gets the failure of every operation without a status callback.
  TableSession(const Runtime& runtime, const StandbyOptions& options, FailureHandler& failures)
      : options_(options), failures_(failures), client_(runtime, options.client) {}

  // Replaces the session in `status`, and fails with Aborted if that is no longer the table's.
  // Afterwards no earlier session can write.
  void Begin(const proto::StandbyStatus& status, proto::StandbySession session, bool is_promoting,
             Task on_done);

  // The following methods require that Begin() has succeeded.
  bool has_begun() const { return description_ != nullptr; }
  TableClient& client() { return client_; }
  const TableDescription& description() const { return *description_; }
  const proto::StandbyState& state() const { return state_; }

  // Requires that no write is in progress. Sets the expected session of `request`.
  void Alter(proto::AlterTableRequest request, StatusCallback on_done);

  // Sends `progress` unless it is sending an earlier one, or an alteration has an unknown outcome.
  void ReportProgress(proto::StandbyProgress progress);

  // Reports the stored progress again. A refusal is ignored, since the session may have ended.
  void RenewLease();

  // The rows of one key are applied in the order of the calls. `column_ids` is as in
  // MakeReplicatedRows(). With `skips_missing_ranges`, a row outside the table's ranges is dropped.
  void WriteRows(std::vector<RowSlice> slices, std::vector<schema::ColumnId> column_ids,
                 bool skips_missing_ranges, Task on_done);
  bool HasWrites() const { return write_bytes_ != 0; }
  bool IsWriteWindowFull() const { return write_bytes_ >= options_.max_write_bytes; }

  std::vector<schema::ColumnId> GetSourceColumnIds() const {
    return {state_.source_column_ids().begin(), state_.source_column_ids().end()};
  }

 private:
  void SendReport(proto::StandbyProgress progress, bool ignores_refusal);
  void AdoptTable(const proto::TableInfo& info, StatusCallback on_done);

  const StandbyOptions& options_;
  FailureHandler& failures_;
  TableClient client_;
  TableId table_id_;
  uint64_t session_id_ = 0;
  TableDescriptionRef description_;
  proto::StandbyState state_;
  uint64_t sequence_number_ = 0;
  uint64_t write_bytes_ = 0;
  bool is_reporting_ = false;
  // A report could then separate a checkpoint from the drops of ranges that belong to it.
  bool has_unresolved_alteration_ = false;
};

}  // namespace nyala::standby
