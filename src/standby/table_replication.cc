#include "standby/table_replication.h"

#include <utility>

namespace nyala::standby {

TableReplication::TableReplication(const Runtime& runtime, const StandbyOptions& options,
                                   const proto::StandbyStatus& table,
                                   const proto::StandbySession& identity, bool has_other_replicator)
    : runtime_(runtime),
      options_(options),
      table_name_(table.table_name()),
      failures_([this](const absl::Status& status) { HandleFailure(status); }),
      session_(runtime, options, failures_),
      source_(runtime, options.MakeSourceOptions(ListSourceMasters(table.state()),
                                                 ClusterId(table.state().source_cluster_id()))),
      copy_(options, failures_, source_, session_, progress_),
      applier_(options, failures_, source_, session_, progress_),
      report_timer_(runtime.executor) {
  if (!has_other_replicator) {
    BeginSession(table, identity);
    return;
  }
  OpenSourceTable(source_, table.state(), options_.call_timeout,
                  failures_.Then([this, table, identity] { BeginSession(table, identity); }));
}

// The source's description is read afterwards, so it is not older than any that the standby has.
void TableReplication::BeginSession(const proto::StandbyStatus& table,
                                    const proto::StandbySession& identity) {
  session_.Begin(table, identity, /*is_promoting=*/false, [this] {
    runtime_.logger.LogInfo("replicating table '%s'", table_name_);
    progress_ = session_.state().progress();
    ReportPeriodically();
    OpenSourceTable(source_, session_.state(), options_.call_timeout, failures_.Then([this] {
      AdvanceSourceCounter(source_, session_.state(), progress_, options_.call_timeout,
                           failures_.Then([this] {
                             ScheduleSourceCheck();
                             progress_.has_copy() ? StartCopy() : applier_.Start();
                           }));
    }));
  });
}

// The first copy and a catch-up write rows for a long time without a checkpoint.
void TableReplication::ScheduleSourceCheck() {
  source_check_timer_.Start(
      runtime_.clock.GetMonotonicTime() + options_.report_interval,
      [this, previous_counter = progress_.source_counter()] {
        if (failures_.has_failed()) return;
        if (progress_.source_counter() != previous_counter) return ScheduleSourceCheck();
        AdvanceSourceCounter(source_, session_.state(), progress_, options_.call_timeout,
                             [this](const absl::Status& status) {
                               status.ok() || client::IsTransient(status) ? ScheduleSourceCheck()
                                                                          : failures_.Fail(status);
                             });
      });
}

void TableReplication::ReportPeriodically() {
  session_.ReportProgress(progress_);
  report_timer_.Start(runtime_.clock.GetMonotonicTime() + options_.report_interval,
                      [this] { ReportPeriodically(); });
}

// The scans read the source's current columns. The ranges change with the stream.
void TableReplication::StartCopy() {
  auto start_copy = [this] {
    copy_.Start([this] {
      progress_.clear_copy();
      applier_.Start();
    });
  };
  const TableDescriptionRef source = source_.table->GetDescription();
  std::optional<proto::AlterTableRequest> request =
      PlanAlteration({.source = *source,
                      .standby = session_.description(),
                      .state = session_.state(),
                      .changes_only_columns = true});
  request ? session_.Alter(*std::move(request), failures_.Then(start_copy)) : start_copy();
}

void TableReplication::HandleFailure(const absl::Status& status) {
  runtime_.logger.LogWarning("the session of table '%s' ends: %s", table_name_, status.message());
  runtime_.metrics.CountEvent("replicator_ended_sessions_total");
  end_time_ = runtime_.clock.GetMonotonicTime();
  if (absl::IsAborted(status)) return report_timer_.Cancel();
  end_time_ +=
      client::IsTransient(status) ? options_.transient_retry_delay : options_.error_retry_delay;
  progress_.set_error(std::string(status.message()));
  if (session_.has_begun()) session_.ReportProgress(progress_);
}

}  // namespace nyala::standby
