#include "standby/cluster_calls.h"

#include <algorithm>
#include <string>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "client/routing/master_client.h"

namespace nyala::standby {
namespace {

absl::Status MakeDroppedSourceError() {
  return absl::NotFoundError("the source table was dropped");
}

}  // namespace

void FetchClusterStatus(TableClient& client, Duration timeout,
                        ResultCallback<proto::GetClusterStatusResponse> on_done) {
  client.core.GetMasterClient().Call<proto::GetClusterStatusResponse>(
      proto::METHOD_GET_CLUSTER_STATUS, proto::GetClusterStatusRequest(),
      client.runtime.clock.GetMonotonicTime() + timeout, std::move(on_done));
}

std::vector<std::string> ListSourceMasters(const proto::StandbyState& state) {
  const auto& reported = state.progress().source_masters();
  std::vector<std::string> addresses(reported.begin(), reported.end());
  for (const std::string& address : state.source_masters()) {
    if (std::ranges::find(addresses, address) == addresses.end()) addresses.push_back(address);
  }
  return addresses;
}

void AdvanceSourceCounter(TableClient& source, const proto::StandbyState& state,
                          proto::StandbyProgress& progress, Duration timeout,
                          StatusCallback on_done) {
  proto::AdvanceStandbyCounterRequest request;
  request.set_table_id(state.source_table_id());
  request.set_standby_id(state.start_timestamp());
  request.set_min_value(progress.source_counter());
  source.core.GetMasterClient().Call<proto::AdvanceStandbyCounterResponse>(
      proto::METHOD_ADVANCE_STANDBY_COUNTER, std::move(request),
      source.runtime.clock.GetMonotonicTime() + timeout,
      [&progress, on_done = std::move(on_done)](const auto& response) mutable {
        if (response.ok() && response->value() > progress.source_counter()) {
          progress.set_source_counter(response->value());
          *progress.mutable_source_masters() = response->master_addresses();
        }
        on_done(absl::IsNotFound(response.status()) ? MakeDroppedSourceError() : response.status());
      });
}

void OpenSourceTable(TableClient& source, const proto::StandbyState& state, Duration timeout,
                     StatusCallback on_done) {
  FetchClusterStatus(
      source, timeout,
      [&source, state, timeout, on_done = std::move(on_done)](const auto& cluster) mutable {
        if (!cluster.ok()) {
          return on_done(
              {cluster.status().code(), absl::StrCat("the source: ", cluster.status().message())});
        }
        if (cluster->cluster_id() != state.source_cluster_id()) {
          return on_done(absl::FailedPreconditionError(
              absl::StrCat("the masters at ", absl::StrJoin(ListSourceMasters(state), ","),
                           " no longer belong to the source cluster")));
        }
        source.core.OpenTable(
            TableId(state.source_table_id()), timeout,
            [&source, on_done = std::move(on_done)](const auto& table) mutable {
              if (table.ok()) source.table = *table;
              on_done(absl::IsNotFound(table.status()) ? MakeDroppedSourceError() : table.status());
            });
      });
}

void SendAlteration(TableClient& client, TableId table_id, proto::AlterTableRequest request,
                    Duration timeout, ResultCallback<proto::TableInfo> on_done) {
  request.set_request_id(client.runtime.random.GenerateUint64() | 1);
  request.set_table_id(table_id.value());
  client.core.GetMasterClient().Call<proto::AlterTableResponse>(
      proto::METHOD_ALTER_TABLE, std::move(request),
      client.runtime.clock.GetMonotonicTime() + timeout,
      [on_done = std::move(on_done)](const auto& response) mutable {
        response.ok() ? on_done(response->table()) : on_done(response.status());
      });
}

void FetchSnapshotTimestamp(TableClient& client, Duration timeout,
                            ResultCallback<Timestamp> on_done) {
  client.core.OpenScan(*client.table,
                       {.columns = std::vector<std::string>(), .limit = 0, .timeout = timeout},
                       [on_done = std::move(on_done)](const auto& scan) mutable {
                         scan.ok() ? on_done((*scan)->GetTimestamp()) : on_done(scan.status());
                       });
}

}  // namespace nyala::standby
