// One session of a replicator on one table: the rest of the first copy, and then the changes.
#pragma once

#include <optional>
#include <string>

#include "runtime/executor.h"
#include "standby/change_applier.h"
#include "standby/first_copy.h"

namespace nyala::standby {

// Any failure ends it. The next session continues from the progress in the catalog, as after a
// crash.
class TableReplication {
 public:
  // With `has_other_replicator`, it takes the table only if it reaches the source.
  TableReplication(const Runtime& runtime, const StandbyOptions& options,
                   const proto::StandbyStatus& table, const proto::StandbySession& identity,
                   bool has_other_replicator);

  bool has_session() const { return session_.has_begun(); }
  bool has_ended() const { return runtime_.clock.GetMonotonicTime() >= end_time_; }

 private:
  void BeginSession(const proto::StandbyStatus& table, const proto::StandbySession& identity);
  void ReportPeriodically();
  void ScheduleSourceCheck();
  void StartCopy();
  void HandleFailure(const absl::Status& status);

  const Runtime& runtime_;
  const StandbyOptions& options_;
  const std::string table_name_;
  proto::StandbyProgress progress_;
  FailureHandler failures_;
  TableSession session_;
  TableClient source_;
  FirstCopy copy_;
  ChangeApplier applier_;
  Timer report_timer_;
  Timer source_check_timer_{runtime_.executor};
  MonotonicTime end_time_ = MonotonicTime::max();
};

}  // namespace nyala::standby
