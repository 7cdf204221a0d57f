// Counts a tablet server's requests by table, by tablet and by client.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/histogram.h"
#include "proto/activity.pb.h"
#include "rpc/rpc_server.h"
#include "tserver/activity/activity_service.h"

namespace nyala::tserver {

struct RequestTotals {
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  Duration busy_time{};
};

using TotalsByKind = std::array<RequestTotals, kRequestKindCount>;

struct TableTotals {
  TotalsByKind requests;
  uint64_t written_row_count = 0;
};

// Used on the loop only. Rates cover the current window and the one before it.
class TrafficMeter {
 public:
  explicit TrafficMeter(const Clock& clock);

  void RecordRequest(RequestKind kind, TableId table_id, const rpc::CallOutcome& outcome);
  void RecordPart(RequestKind kind, TabletId tablet_id);
  void RecordWrittenRows(TableId table_id, TabletId tablet_id, uint64_t row_count);

  bool IsWindowComplete() const;
  void StartNextWindow();

  // Sets `written_rows_per_second`, `traffic`, `tablet_traffic` and `clients`.
  void ReportRates(const proto::GetActivityRequest& request,
                   proto::GetActivityResponse& response) const;

  // Since the server's start.
  TableTotals GetTableTotals(TableId table_id) const;
  void RemoveTableTotals(absl::FunctionRef<bool(TableId)> is_obsolete);

 private:
  struct TableTraffic {
    TableTotals totals;
    std::array<std::optional<Histogram>, kRequestKindCount> latencies;
  };
  struct TabletTraffic {
    std::array<uint32_t, kRequestKindCount> request_counts{};
    uint64_t written_row_count = 0;
  };
  struct ClientTraffic {
    std::string caller;
    TotalsByKind requests;
  };
  struct Window {
    MonotonicTime start_time;
    absl::flat_hash_map<TableId, TableTraffic> tables;
    absl::flat_hash_map<TabletId, TabletTraffic> tablets;
    absl::flat_hash_map<uint32_t, ClientTraffic> clients;
  };

  void ReportClients(double seconds, proto::GetActivityResponse& response) const;

  const Clock& clock_;
  Window previous_;
  Window current_;
  absl::flat_hash_map<TableId, TableTotals> totals_;
};

}  // namespace nyala::tserver
