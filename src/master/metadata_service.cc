#include "master/metadata_service.h"

#include <algorithm>

#include "master/ddl_validation.h"
#include "master/locations.h"

namespace nyala::master {

MetadataService::MetadataService(MasterContext& context, rpc::RpcServer& rpc_server)
    : context_(context) {
  rpc_server.RegisterMethod<proto::ListTablesRequest>(
      proto::METHOD_LIST_TABLES, [this](const proto::ListTablesRequest&, rpc::ServerCallPtr call) {
        HandleListTables(std::move(call));
      });
  rpc_server.RegisterMethod<proto::GetTableRequest>(
      proto::METHOD_GET_TABLE, [this](proto::GetTableRequest request, rpc::ServerCallPtr call) {
        HandleGetTable(std::move(request), std::move(call));
      });
  rpc_server.RegisterMethod<proto::GetLocationsRequest>(
      proto::METHOD_GET_LOCATIONS,
      [this](proto::GetLocationsRequest request, rpc::ServerCallPtr call) {
        HandleGetLocations(std::move(request), std::move(call));
      });
}

template <typename Response, typename ReadCatalog>
void MetadataService::AnswerAsLeader(Timestamp fence_timestamp, rpc::ServerCallPtr call,
                                     ReadCatalog read_catalog) {
  replication::Replica* replica = context_.FindCatalogReplica();
  if (replica == nullptr || !replica->IsReadyLeader()) {
    context_.RedirectCall<Response>(*call);
    return;
  }
  if (const absl::Status status =
          context_.host.GetHybridClock().ObserveClientTimestamp(fence_timestamp);
      !status.ok()) {
    call->RespondWithError(status);
    return;
  }
  auto on_confirmed = [this, call = std::move(call),
                       read_catalog = std::move(read_catalog)](absl::StatusOr<LogIndex> index) {
    if (!index.ok()) {
      context_.RedirectCall<Response>(*call);
    } else if (const absl::StatusOr<Response> response = read_catalog(); response.ok()) {
      call->Respond(*response);
    } else {
      call->RespondWithError(response.status());
    }
  };
  if (fence_timestamp == 0) {
    replica->ConfirmRead(std::move(on_confirmed));
  } else {
    replica->FenceTimestamp(fence_timestamp, std::move(on_confirmed));
  }
}

void MetadataService::HandleListTables(rpc::ServerCallPtr call) {
  AnswerAsLeader<proto::ListTablesResponse>(0, std::move(call), [this] {
    proto::ListTablesResponse response;
    for (const auto& [table_id, table] : context_.catalog.tables()) {
      if (table.IsVisible()) *response.add_tables() = table.info;
    }
    return response;
  });
}

void MetadataService::HandleGetTable(proto::GetTableRequest request, rpc::ServerCallPtr call) {
  const Timestamp fence_timestamp = request.fence_timestamp();
  AnswerAsLeader<proto::GetTableResponse>(
      fence_timestamp, std::move(call),
      [this, request = std::move(request)]() -> absl::StatusOr<proto::GetTableResponse> {
        const TableId table_id(request.table_id());
        const Table* table = table_id ? context_.catalog.FindVisibleTable(table_id)
                                      : context_.catalog.FindVisibleTable(request.name());
        if (table == nullptr) {
          return table_id ? MakeTableNotFoundError(table_id)
                          : MakeTableNotFoundError(request.name());
        }
        proto::GetTableResponse response;
        *response.mutable_table() = table->info;
        return response;
      });
}

void MetadataService::HandleGetLocations(proto::GetLocationsRequest request,
                                         rpc::ServerCallPtr call) {
  context_.runtime.metrics.CountEvent("master_location_requests_total");
  const TableId table_id(request.table_id());
  const uint32_t batch_count = context_.options.batch_tablet_count;
  const size_t limit = request.max_tablet_count() == 0
                           ? batch_count
                           : std::min(request.max_tablet_count(), batch_count);
  if (request.allow_stale() && context_.host.IsActive()) {
    if (const Table* table = context_.catalog.FindVisibleTable(table_id)) {
      call->Respond(ListLocations(context_.catalog, context_.view, *table, request, limit));
      return;
    }
  }
  const Timestamp fence_timestamp = request.fence_timestamp();
  AnswerAsLeader<proto::GetLocationsResponse>(
      fence_timestamp, std::move(call),
      [this, table_id, limit,
       request = std::move(request)]() -> absl::StatusOr<proto::GetLocationsResponse> {
        const Table* table = context_.catalog.FindVisibleTable(table_id);
        if (table == nullptr) return MakeTableNotFoundError(table_id);
        proto::GetLocationsResponse response =
            ListLocations(context_.catalog, context_.view, *table, request, limit);
        response.set_is_confirmed(true);
        return response;
      });
}

}  // namespace nyala::master
