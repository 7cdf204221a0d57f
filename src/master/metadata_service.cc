#include "master/metadata_service.h"

#include <algorithm>

#include "base/check.h"
#include "master/access/access_service.h"
#include "master/access/catalog_authorizer.h"
#include "master/ddl/ddl_validation.h"
#include "master/locations.h"
#include "runtime/scheduler.h"

namespace nyala::master {

MetadataService::MetadataService(MasterContext& context, rpc::RpcServer& rpc_server)
    : context_(context) {
  rpc_server.RegisterMethod<proto::ListTablesRequest>(
      proto::METHOD_LIST_TABLES,
      [this](const proto::ListTablesRequest& request, rpc::ServerCallPtr call) {
        HandleListTables(request, std::move(call));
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
  rpc_server.RegisterMethod<proto::GetAccessPolicyRequest>(
      proto::METHOD_GET_ACCESS_POLICY,
      [this](const proto::GetAccessPolicyRequest& request, rpc::ServerCallPtr call) {
        HandleGetAccessPolicy(request, std::move(call));
      });
}

template <typename Response>
bool MetadataService::ShedCall(rpc::ServerCall& call) {
  if (context_.runtime.scheduler.GetQueueLength(SchedulingGroup::kLookup) <
      context_.options.max_waiting_request_count)
    return false;
  context_.runtime.metrics.CountEvent("master_shed_reads_total");
  Response response;
  *response.mutable_error() = context_.MakeOverloadedError();
  call.Respond(response);
  return true;
}

template <typename Response, typename ReadCatalog>
void MetadataService::AnswerAsLeader(Fence fence, rpc::ServerCallPtr call,
                                     ReadCatalog read_catalog) {
  replication::Replica* replica = context_.FindCatalogReplica();
  if (replica == nullptr || !replica->IsReadyLeader()) {
    context_.RedirectCall<Response>(*call);
    return;
  }
  if (const absl::Status status = context_.host.GetHybridClock().ObserveClientTimestamp(
          fence.timestamp, fence.is_from_user);
      !status.ok()) {
    call->RespondWithError(status);
    return;
  }
  if (ShedCall<Response>(*call)) return;
  auto on_confirmed = [this, call = std::move(call), read_catalog = std::move(read_catalog)](
                          const absl::StatusOr<LogIndex>& index) mutable {
    if (!index.ok()) return context_.RedirectCall<Response>(*call);
    context_.runtime.scheduler.Post(
        SchedulingGroup::kLookup,
        [this, call = std::move(call), read_catalog = std::move(read_catalog)] {
          if (context_.runtime.clock.GetMonotonicTime() >= call->deadline()) return;
          if (const auto response = read_catalog(*call); response.ok()) {
            call->Respond(*response);
          } else {
            call->RespondWithError(response.status());
          }
        });
  };
  if (fence.timestamp == 0) {
    replica->ConfirmRead(std::move(on_confirmed));
  } else {
    replica->FenceTimestamp(fence.timestamp, std::move(on_confirmed));
  }
}

const Table* MetadataService::FindReadableTable(const rpc::ServerCall& call,
                                                TableId table_id) const {
  const Table* table = context_.catalog.FindVisibleTable(table_id);
  return table != nullptr && CheckReadAccess(context_.catalog, call, *table).ok() ? table : nullptr;
}

void MetadataService::HandleGetAccessPolicy(const proto::GetAccessPolicyRequest& request,
                                            rpc::ServerCallPtr call) {
  using Response = proto::GetAccessPolicyResponse;
  AnswerAsLeader<Response>(
      Fence(), std::move(call),
      [this, request](const rpc::ServerCall& caller) -> absl::StatusOr<Response> {
        return DescribeAccessPolicy(context_.catalog, request, caller.user_name());
      });
}

void MetadataService::HandleListTables(const proto::ListTablesRequest& request,
                                       rpc::ServerCallPtr call) {
  AnswerAsLeader<proto::ListTablesResponse>(
      Fence(), std::move(call),
      [this, request](const rpc::ServerCall& caller) -> absl::StatusOr<proto::ListTablesResponse> {
        proto::ListTablesResponse response;
        uint64_t byte_count = 0;
        for (const auto& [table_id, table] : context_.catalog.tables()) {
          if (table_id.value() < request.first_table_id() || !table.IsVisible() ||
              !CheckReadAccess(context_.catalog, caller, table).ok()) {
            continue;
          }
          if (request.page_bytes() != 0 && byte_count >= request.page_bytes()) {
            response.set_next_table_id(table_id.value());
            break;
          }
          proto::TableInfo& info = *response.add_tables();
          if (request.needs_only_names()) {
            info.set_name(table.info.name());
          } else {
            info = table.info;
          }
          byte_count += info.ByteSizeLong();
        }
        return response;
      });
}

void MetadataService::HandleGetTable(proto::GetTableRequest request, rpc::ServerCallPtr call) {
  if (const Table* table = FindReadableTable(*call, TableId(request.table_id()));
      request.allow_stale() && context_.host.IsActive() && table != nullptr) {
    proto::GetTableResponse response;
    *response.mutable_table() = table->info;
    response.set_feature_level(context_.catalog.feature_level());
    response.set_child_tablet_count(table->children.lineages().size());
    return call->Respond(response);
  }
  const Fence fence{request.fence_timestamp(), request.is_timestamp_from_user()};
  AnswerAsLeader<proto::GetTableResponse>(
      fence, std::move(call),
      [this, request = std::move(request)](
          const rpc::ServerCall& caller) -> absl::StatusOr<proto::GetTableResponse> {
        const TableId table_id(request.table_id());
        if (!table_id)
          NYALA_RETURN_IF_ERROR(CheckReadAccess(context_.catalog, caller, request.name()));
        const Table* table = table_id ? context_.catalog.FindVisibleTable(table_id)
                                      : context_.catalog.FindVisibleTable(request.name());
        if (table == nullptr) {
          return table_id ? MakeTableNotFoundError(table_id)
                          : MakeTableNotFoundError(request.name());
        }
        NYALA_RETURN_IF_ERROR(CheckReadAccess(context_.catalog, caller, *table));
        proto::GetTableResponse response;
        *response.mutable_table() = table->info;
        response.set_feature_level(context_.catalog.feature_level());
        response.set_child_tablet_count(table->children.lineages().size());
        return response;
      });
}

void MetadataService::HandleGetLocations(proto::GetLocationsRequest request,
                                         rpc::ServerCallPtr call) {
  context_.runtime.metrics.CountEvent("master_location_requests_total");
  const TableId table_id(request.table_id());
  const size_t limit =
      std::min(request.max_tablet_count() == 0 ? context_.options.batch_tablet_count
                                               : request.max_tablet_count(),
               context_.options.max_location_page_size);
  if (request.allow_stale() && context_.host.IsActive() &&
      FindReadableTable(*call, table_id) != nullptr) {
    if (ShedCall<proto::GetLocationsResponse>(*call)) return;
    context_.runtime.scheduler.Post(
        SchedulingGroup::kLookup,
        [this, table_id, limit, request = std::move(request), call = std::move(call)] {
          if (const Table* table = context_.catalog.FindVisibleTable(table_id)) {
            const absl::Status status = CheckSplitSupport(*table, request);
            if (!status.ok()) return call->RespondWithError(status);
            call->Respond(ListLocations(context_.catalog, context_.view, *table, request, limit,
                                        /*is_confirmed=*/false));
          } else {
            context_.RedirectCall<proto::GetLocationsResponse>(*call);
          }
        });
    return;
  }
  const Fence fence{request.fence_timestamp()};
  AnswerAsLeader<proto::GetLocationsResponse>(
      fence, std::move(call),
      [this, table_id, limit, request = std::move(request)](
          const rpc::ServerCall& caller) -> absl::StatusOr<proto::GetLocationsResponse> {
        const Table* table = context_.catalog.FindVisibleTable(table_id);
        if (table == nullptr) return MakeTableNotFoundError(table_id);
        NYALA_RETURN_IF_ERROR(CheckReadAccess(context_.catalog, caller, *table));
        NYALA_RETURN_IF_ERROR(CheckSplitSupport(*table, request));
        return ListLocations(context_.catalog, context_.view, *table, request, limit,
                             /*is_confirmed=*/true);
      });
}

}  // namespace nyala::master
