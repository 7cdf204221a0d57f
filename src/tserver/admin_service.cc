#include "tserver/admin_service.h"

#include <memory>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/coding.h"
#include "proto/tserver_admin.pb.h"
#include "replication/log/data_directory.h"
#include "tserver/table_info_cache.h"
#include "tserver/tablet.h"
#include "tserver/tablet_call.h"
#include "tserver/tablet_state.h"

namespace nyala::tserver {
namespace {

// Until its creation has finished, a tablet gets neither rows nor alterations.
absl::Status CheckRepeatedCreation(const Tablet& existing, const TableMetadata& table,
                                   const schema::KeyRange& partition) {
  if (existing.table().table_id() == table.table_id() && existing.partition() == partition &&
      existing.schema().encoded() == table.schema()->encoded() && !existing.HasRows()) {
    return absl::OkStatus();
  }
  return absl::AlreadyExistsError(
      absl::StrCat("tablet ", existing.id().value(), " already exists in table ",
                   existing.table().table_id().value(), ", with rows or with another definition"));
}

absl::Status CreateTabletGroup(ServerContext& context, const proto::CreateReplicasRequest& request,
                               const proto::CreateReplicasRequest::TabletGroup& group,
                               const TableMetadata& table) {
  const schema::KeyRange range{group.range_start(), group.range_end()};
  std::shared_ptr<const TabletOrigin> origin;
  if (const proto::TabletLineage& lineage = group.lineage(); group.has_lineage()) {
    // No parent can create this tablet, so its tombstones need only the lowest timestamp.
    origin = std::make_shared<TabletOrigin>(TabletOrigin{TabletId(lineage.root_tablet_id()),
                                                         {lineage.key_start(), lineage.key_end()},
                                                         /*timestamp=*/1});
  }
  proto::Configuration configuration;
  uint64_t tablet_id = 0;
  uint64_t bucket = 0;
  for (ByteReader reader(group.tablets()); !reader.empty();) {
    tablet_id += reader.ReadVarint();
    bucket += reader.ReadVarint();
    configuration.clear_members();
    for (size_t count = reader.ReadCount(); count > 0 && reader.ok(); --count) {
      const uint64_t index = reader.ReadVarint();
      if (std::cmp_less(index, request.servers_size())) {
        configuration.add_members()->set_server_id(
            request.servers(static_cast<int>(index)).server_id());
      } else {
        reader.MarkFailed();
      }
    }
    if (!reader.ok() || TabletId(tablet_id) <= kCatalogTabletId || bucket >= group.bucket_count()) {
      return absl::InvalidArgumentError(
          absl::StrCat("tablet ", tablet_id, " has a reserved ID, or an invalid bucket or member"));
    }
    const schema::KeyRange partition = schema::MakePartition(static_cast<uint32_t>(bucket), range);
    if (const Tablet* existing = context.tablets.FindTablet(TabletId(tablet_id))) {
      NYALA_RETURN_IF_ERROR(CheckRepeatedCreation(*existing, table, partition));
    }
    NYALA_RETURN_IF_ERROR(context.host->CreateReplica(
        TabletId(tablet_id), configuration,
        {.state = EncodeInitialTabletState(partition, origin), .common_state = table.encoded()}));
    context.runtime.executor.ReportProgress();
  }
  return absl::OkStatus();
}

absl::Status CreateReplicas(ServerContext& context, const proto::CreateReplicasRequest& request) {
  replication::Host& host = *context.host;
  if (BootId(request.boot_id()) != host.GetBootId()) {
    context.runtime.metrics.CountEvent("creations_for_another_boot_total");
    return absl::UnavailableError(absl::StrCat("the request is for boot ", request.boot_id(),
                                               ", but this is boot ", host.GetBootId().value()));
  }
  if (!host.GetClusterId()) return absl::UnavailableError("the server has not joined a cluster");
  host.RaiseFeatureLevel(request.feature_level());
  const TableId table_id(request.table_id());
  if (!request.groups().empty()) {
    const auto table = std::make_shared<const replication::CommonState>(TableMetadata::Encode(
        table_id, request.schema(), request.partition_schema(), request.history_retention_ms()));
    // Validates the table, and keeps it decoded while its tablets are restored.
    NYALA_ASSIGN_OR_RETURN(auto metadata, context.tables.InternTable(table));
    for (const proto::ServerAddress& server : request.servers()) {
      host.SetServerAddress(ServerId(server.server_id()), server.address());
    }
    for (const auto& group : request.groups()) {
      if (group.bucket_count() != metadata->partition_schema().bucket_count()) {
        NYALA_ASSIGN_OR_RETURN(metadata,
                               context.tables.ApplyBucketCount(*metadata, group.bucket_count()));
      }
      NYALA_RETURN_IF_ERROR(CreateTabletGroup(context, request, group, *metadata));
    }
  }
  context.tablets.VisitTablets([&](Tablet& tablet) {
    if (tablet.table().table_id() != table_id || tablet.replica().GetTerm() ||
        tablet.origin() != nullptr) {
      return;
    }
    tablet.replica().ScheduleFirstElection(std::chrono::milliseconds(request.election_delay_ms()));
  });
  return absl::OkStatus();
}

void DeleteReplicas(replication::Host& host, const proto::DeleteReplicasRequest& request) {
  for (const auto& deletion : request.deletions()) {
    const TabletId tablet_id(deletion.tablet_id());
    if (deletion.has_excluding_configuration()) {
      host.DeleteExcludedReplica(tablet_id, deletion.excluding_configuration());
    } else {
      host.DeleteDroppedReplica(tablet_id);
    }
  }
}

absl::StatusOr<TabletChange> DecodeChange(const proto::AlterTabletsRequest& request) {
  if (request.dropped_tablet_id() != 0) return DropRecord{TabletId(request.dropped_tablet_id())};
  if (request.extended_version() != 0) return AdditionRecord{request.extended_version()};
  if (request.seal()) return Seal{};
  if (request.release_rows()) return RowRelease{};
  NYALA_ASSIGN_OR_RETURN(schema::SchemaRef schema, schema::Schema::Decode(request.schema()));
  return SchemaChange{std::move(schema), request.history_retention_ms()};
}

void HandleAlterTablets(ServerContext& context, const proto::AlterTabletsRequest& request,
                        rpc::ServerCallPtr rpc_call) {
  const absl::StatusOr<TabletChange> change = DecodeChange(request);
  if (!change.ok()) return rpc_call->RespondWithError(change.status());
  const auto* schema_change = std::get_if<SchemaChange>(&*change);
  const schema::SchemaRef schema = schema_change != nullptr ? schema_change->schema : nullptr;
  context.GetHybridClock().ObserveTimestamp(request.timestamp());
  const auto call = std::make_shared<TabletCall<proto::AlterTabletsResponse>>(
      context, std::move(rpc_call), request.tablet_ids_size());
  for (const uint64_t id : request.tablet_ids()) {
    // A split parent is not repaired, and may have lost its majority. The log entry is for the
    // replicas that miss this request.
    if (Tablet* parent = context.tablets.FindTablet(TabletId(id));
        parent != nullptr && request.release_rows()) {
      parent->ReleaseRows();
    }
    auto add_result = [&context, call, id, schema](std::optional<proto::TabletError> error) {
      auto& result = call->StartResult();
      result.set_tablet_id(id);
      if (error) {
        *result.mutable_error() = *std::move(error);
      } else if (const Tablet* tablet = context.tablets.FindTablet(TabletId(id));
                 schema && tablet != nullptr && tablet->schema().version() > schema->version()) {
        proto::NewerSchema& newer = *result.mutable_newer_schema();
        newer.set_version(tablet->schema().version());
        newer.set_schema(tablet->schema().encoded());
        newer.set_history_retention_ms(tablet->table().GetHistoryRetention() / 1ms);
      }
      call->FinishResult();
    };
    context.tablets.WaitForLeader(TabletId(id), {},
                                  [&context, id, change = *change, add_result](Tablet* tablet) {
                                    if (tablet != nullptr) {
                                      tablet->pipeline().SubmitAlteration(change, add_result);
                                    } else {
                                      add_result(context.tablets.MakeRoutingError(TabletId(id)));
                                    }
                                  });
  }
}

void HandleGetTable(const TableInfoCache& tables, const proto::GetTableRequest& request,
                    rpc::ServerCall& call) {
  if (!request.allow_stale()) {
    return call.RespondWithError(
        absl::UnimplementedError("a tablet server serves GetTable only with allow_stale"));
  }
  std::optional<proto::TableInfo> table = tables.FindTable(request.table_id());
  if (!table) {
    return call.RespondWithError(absl::NotFoundError(
        absl::StrCat("this server has no description of table ", request.table_id())));
  }
  proto::GetTableResponse response;
  *response.mutable_table() = *std::move(table);
  call.Respond(response);
}

}  // namespace

void RegisterAdminService(ServerContext& context, rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<proto::CreateReplicasRequest>(
      proto::METHOD_CREATE_REPLICAS,
      [&context](const proto::CreateReplicasRequest& request, rpc::ServerCallPtr call) {
        if (const absl::Status status = CreateReplicas(context, request); !status.ok()) {
          return call->RespondWithError(status);
        }
        context.host->RunAfterSync(
            [call = std::move(call)] { call->Respond(proto::CreateReplicasResponse()); });
      });
  rpc_server.RegisterMethod<proto::DeleteReplicasRequest>(
      proto::METHOD_DELETE_REPLICAS,
      [&context](const proto::DeleteReplicasRequest& request, rpc::ServerCallPtr call) {
        DeleteReplicas(*context.host, request);
        context.host->RunAfterSync(
            [call = std::move(call)] { call->Respond(proto::DeleteReplicasResponse()); });
      });
  const auto tables = std::make_shared<TableInfoCache>(
      context.runtime, replication::GetStateDirectory(context.options.host), context.tablets);
  rpc_server.RegisterMethod<proto::GetTableRequest>(
      proto::METHOD_GET_TABLE,
      [tables](const proto::GetTableRequest& request, const rpc::ServerCallPtr& call) {
        HandleGetTable(*tables, request, *call);
      });
  rpc_server.RegisterMethod<proto::AlterTabletsRequest>(
      proto::METHOD_ALTER_TABLETS,
      [&context, tables](const proto::AlterTabletsRequest& request, rpc::ServerCallPtr call) {
        tables->AddTable(request.table_info());
        HandleAlterTablets(context, request, std::move(call));
      });
}

}  // namespace nyala::tserver
