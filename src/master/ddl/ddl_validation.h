// Checks a DDL request against the catalog, and turns it into the command that commits it.
#pragma once

#include <string_view>

#include "absl/status/statusor.h"
#include "master/ddl/rolling_ranges.h"
#include "master/view/cluster_view.h"

namespace nyala::master {

struct DdlEnvironment {
  ClusterTime ComputeTime() const { return ComputeClusterTime(catalog, view, wall_time_nanos); }

  const Catalog& catalog;
  const ClusterView& view;
  const MasterOptions& options;
  absl::Status disk_status;  // Replica::CheckDiskSpace() of the catalog.
  uint64_t wall_time_nanos = 0;
};

// Unavailable means that the request cannot be decided yet: another operation holds the table or
// the name, or the master has not heard from all servers. Any other error is a refusal.
using OperationPlan = absl::StatusOr<proto::CatalogCommand::BeginOperation>;

OperationPlan PlanOperation(const DdlEnvironment& environment,
                            const proto::CreateTableRequest& request);
OperationPlan PlanOperation(const DdlEnvironment& environment,
                            const proto::AlterTableRequest& request);
OperationPlan PlanOperation(const DdlEnvironment& environment,
                            const proto::DropTableRequest& request);

// For a table whose operation is in SEALING or ALTERING, and no drop: adds those of `ranges` that
// overlap no range of its target, and suspends the operation meanwhile.
OperationPlan PlanSuspendingAddition(const DdlEnvironment& environment, const Table& table,
                                     const Ranges& ranges);

// Likewise drops those of `ranges`, which the table has, that its operation keeps. Unavailable if
// the operation changes the retention.
OperationPlan PlanSuspendingDrop(const DdlEnvironment& environment, const Table& table,
                                 const Ranges& ranges);

// Whether the limits allow `split_count` more splits of `table`, whose keys take `key_bytes`.
absl::Status CheckSplitCapacity(const DdlEnvironment& environment, const Table& table,
                                uint64_t split_count, uint64_t key_bytes);

// Whether enough servers accept replicas for a new tablet of `target`. Unavailable is as above.
absl::Status CheckServerCount(const ClusterView& view, const MasterOptions& options,
                              const proto::TableInfo& target);

proto::RequestRecord MakeRefusalRecord(uint64_t request_id, const absl::Status& status);
absl::Status MakeTableNotFoundError(std::string_view name);
absl::Status MakeTableNotFoundError(TableId table_id);

}  // namespace nyala::master
