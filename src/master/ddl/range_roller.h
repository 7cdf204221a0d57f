// Finds the alterations that are due for tables with rolling ranges.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "master/ddl/ddl_validation.h"
#include "master/ddl/expiry_clock.h"
#include "runtime/runtime.h"

namespace nyala::master {

class RangeRoller {
 public:
  explicit RangeRoller(const Runtime& runtime) : runtime_(runtime) {}

  // The caller proposes the result, and calls again only once it is applied.
  std::optional<proto::CatalogCommand> PlanNextCommand(const DdlEnvironment& environment);

  // Why a table's next ranges cannot be added.
  const std::map<TableId, std::string>& problems() const { return problems_; }

  // Describes the tables that have kept an expired range because their expiry clock lags for good.
  const std::map<TableId, std::string>& delayed_expiries() const { return delayed_expiries_; }

 private:
  struct TableClock {
    ExpiryClock clock;
    int64_t stored_time = 0;  // Table::expiry_time, as last seen or proposed.
  };

  // Returns whether the catalog's copy of a clock is due for an update.
  bool AdvanceClocks(const Catalog& catalog, ClusterTime time);
  proto::CatalogCommand PlanClockUpdate();
  std::optional<proto::KeyRange> FindExpiredRanges(const RollingRanges& policy,
                                                   const proto::TableInfo& info, ClusterTime time);
  std::optional<proto::CatalogCommand::BeginOperation> PlanTable(const DdlEnvironment& environment,
                                                                 const Table& table,
                                                                 ClusterTime time);
  void RecordProblem(const proto::TableInfo& info, const absl::Status& status);

  const Runtime& runtime_;
  Duration next_check_time_{};
  // Their ranges were due during an operation. The next check precedes their next one.
  std::set<TableId> busy_table_ids_;
  std::map<TableId, std::string> problems_;
  std::map<TableId, TableClock> clocks_;  // Of the tables with a retention.
  std::map<TableId, std::string> delayed_expiries_;
};

}  // namespace nyala::master
