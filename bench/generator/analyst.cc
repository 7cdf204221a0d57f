#include "generator/analyst.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "generator/checks.h"

namespace nyala::bench {

Analyst::Analyst(RunContext& context, uint32_t analyst_index, std::unique_ptr<TableClient> client)
    : context_(context),
      table_(context.GetTable(context.workload.analysts.table)),
      analyst_index_(analyst_index),
      client_(std::move(client)) {}

void Analyst::Run() {
  const AnalystSpec& spec = context_.workload.analysts;
  const double offset = static_cast<double>(analyst_index_) / spec.count;
  for (uint64_t scan_index = 0;; ++scan_index) {
    const double start_time = spec.interval > 0
                                  ? context_.clock.first_request_time() +
                                        (static_cast<double>(scan_index) + offset) * spec.interval
                                  : std::max(context_.clock.GetTime(), 0.0);
    if (!context_.clock.WaitUntil(start_time)) return;
    if (!context_.DropIfExpired(RequestKind::kScan, start_time)) RunScan(scan_index, start_time);
  }
}

void Analyst::RunScan(uint64_t scan_index, double start_time) {
  const AnalystSpec& spec = context_.workload.analysts;
  const TableModel& model = table_.model;
  std::optional<Snapshot> repeated;
  if (scan_index % 3 == 2) repeated = std::exchange(last_snapshot_, std::nullopt);
  const uint32_t first_range =
      repeated ? repeated->first_range : model.GetFirstScannedRange(start_time);
  RecentScanCheck check(table_, first_range, context_.violations);
  ScanRequest request{
      .column_count = spec.all_columns ? model.columns().size() : model.scan_column_count(),
      .min_event_time = check.min_event_time(),
      .replicas = spec.replicas};
  if (spec.selectivity < 1) request.max_value = model.GetScanValueLimit();
  if (scan_index % 3 == 1 && check.max_write_timestamp() > 0) {
    request.timestamp = check.max_write_timestamp();
  } else if (repeated) {
    request.timestamp = repeated->timestamp;
  }

  const absl::StatusOr<uint64_t> timestamp =
      client_->Scan(request, [&](const BatchView& batch) { check.CheckBatch(batch); });
  context_.latencies.RecordRequest(RequestKind::kScan, start_time, context_.clock.GetTime(),
                                   check.digest().row_count, timestamp.status());
  if (!timestamp.ok()) return;
  if (!repeated) {
    check.Finish();
    if (!request.timestamp) last_snapshot_ = Snapshot{*timestamp, first_range, check.digest()};
  } else if (check.digest() != repeated->digest) {
    context_.violations.AddViolation(
        "unrepeatable_scan",
        absl::StrCat(model.spec().name, ": two scans at timestamp ", repeated->timestamp,
                     " returned different sets, of ", repeated->digest.row_count, " and ",
                     check.digest().row_count, " rows"));
  }
}

}  // namespace nyala::bench
