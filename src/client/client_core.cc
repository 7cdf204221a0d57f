#include "client/client_core.h"

#include <map>

#include "client/admin/access_client.h"
#include "client/admin/catalog_client.h"
#include "client/admin/cluster_activity.h"
#include "client/admin/cluster_checker.h"
#include "client/admin/cluster_initializer.h"
#include "client/admin/master_recovery.h"
#include "client/changes/table_changes.h"
#include "client/read/merged_scan.h"
#include "client/read/row_reader.h"
#include "client/read/scan_planner.h"
#include "client/write/attempt_recorder.h"
#include "client/write/table_writer.h"

namespace nyala::client {
namespace {

absl::Status MakeForeignTableError() {
  return absl::InvalidArgumentError("the table or the write belongs to another client");
}

ScanTokens MakeScanTokens(ClusterId cluster_id, const ScanOptions& options, ScanPlan plan) {
  ScanToken token{.cluster_id = cluster_id,
                  .table_id = plan.table->id,
                  .timestamp = plan.timestamp,
                  .schema_version = plan.table->schema->version(),
                  .spec = std::move(plan.spec),
                  .encoded_query = std::move(plan.encoded_query),
                  .limit = options.limit,
                  .is_ordered = options.IsOrderedWithinTablets(),
                  .replicas = options.replicas,
                  .ignores_column_names = options.ignores_column_names};
  ScanTokens result{.timestamp = plan.timestamp, .columns = std::move(plan.columns)};
  for (size_t index = 0; index < plan.tablets.size(); ++index) {
    token.bounds = plan.tablets.GetBounds(index);
    result.tokens.push_back(token.Encode());
    result.tablet_ids.push_back(plan.tablets.GetTabletId(index).value());
  }
  return result;
}

}  // namespace

// No destructor of a component, or of anything that a pending task holds, uses another component.
struct ClientCore::Components {
  Components(const Runtime& runtime, CoreOptions options) : context(runtime, std::move(options)) {}

  MonotonicTime ComputeDeadline(Duration timeout) {
    return context.scheduler().ComputeDeadline(timeout);
  }

  // Makes `callback` run in a task of its own, so that no component is entered again by it.
  template <typename Result>
  absl::AnyInvocable<void(Result)> Defer(absl::AnyInvocable<void(Result)> callback) {
    return [this, callback = std::move(callback)](Result result) mutable {
      context.scheduler().Post(
          [callback = std::move(callback), result = std::move(result)]() mutable {
            callback(std::move(result));
          });
    };
  }

  CachedTable& GetTable(const TableHandle& handle) const { return *catalog.FindTable(handle.id()); }

  CoreContext context;
  MasterClient masters{context, [this] { return servers.ListAddresses(); }};
  AccessClient access{context, masters};
  ServerDirectory servers{context};
  CatalogClient catalog{context, masters, servers};
  TimestampDispatcher timestamps{context, servers};
  ReadDispatcher reads{context, servers};
  ScanDispatcher pages{context, servers};
  WriteDispatcher batches{context, servers};
  WriteTracker tracker{context};
  BulkSender bulk_sender{context, servers};
  ChangeDispatcher changes{context, servers};
  const ScanServices scan_services{context, timestamps, pages, bulk_sender};
  const ChangeServices change_services{scan_services, servers, changes};
  const WriteServices write_services{context, batches, timestamps, tracker};
  std::map<TableId, TableWriter> writers;
};

std::shared_ptr<WriteOperation> PrepareWrite(const TableHandle& table, Operation operation,
                                             RowBatch rows) {
  return std::make_shared<WriteOperation>(table, operation, std::move(rows));
}

std::shared_ptr<WriteOperation> PrepareWrite(const TableHandle& table, RowOperation operation) {
  return std::make_shared<WriteOperation>(table, std::move(operation));
}

std::shared_ptr<WriteOperation> PrepareAtomicWrite(const TableHandle& table,
                                                   std::vector<RowOperation> operations) {
  return std::make_shared<WriteOperation>(table, std::move(operations));
}

ClientCore::ClientCore(const Runtime& runtime, CoreOptions options)
    : components_(std::make_unique<Components>(runtime, std::move(options))) {}

ClientCore::~ClientCore() = default;

void ClientCore::CreateTable(const TableDefinition& definition, Duration timeout,
                             ResultCallback<TableHandleRef> on_done) {
  Components& core = *components_;
  core.catalog.CreateTable(definition, core.ComputeDeadline(timeout),
                           core.Defer(std::move(on_done)));
}

void ClientCore::OpenTable(const std::string& name, Duration timeout,
                           ResultCallback<TableHandleRef> on_done) {
  Components& core = *components_;
  proto::GetTableRequest request;
  request.set_name(name);
  core.catalog.OpenTable(std::move(request), core.ComputeDeadline(timeout),
                         core.Defer(std::move(on_done)));
}

void ClientCore::OpenTable(TableId table_id, Duration timeout,
                           ResultCallback<TableHandleRef> on_done) {
  Components& core = *components_;
  proto::GetTableRequest request;
  request.set_table_id(table_id.value());
  core.catalog.OpenTable(std::move(request), core.ComputeDeadline(timeout),
                         core.Defer(std::move(on_done)));
}

MasterClient& ClientCore::GetMasterClient() { return components_->masters; }

void ClientCore::AlterTable(const TableHandle& table, const TableAlteration& alteration,
                            Duration timeout, StatusCallback on_done) {
  Components& core = *components_;
  core.catalog.AlterTable(
      core.GetTable(table), alteration, core.ComputeDeadline(timeout),
      [handle = table.shared_from_this(), new_name = alteration.new_name,
       on_done = core.Defer(std::move(on_done))](const absl::Status& status) mutable {
        if (status.ok() && !new_name.empty()) handle->SetName(new_name);
        on_done(status);
      });
}

void ClientCore::SplitTablets(const TableHandle& table, const std::vector<PrimaryKey>& keys,
                              Duration timeout, StatusCallback on_done) {
  Components& core = *components_;
  core.catalog.SplitTablets(core.GetTable(table), keys, core.ComputeDeadline(timeout),
                            core.Defer(std::move(on_done)));
}

void ClientCore::PurgeTable(const TableHandle& table, const PurgeOptions& options,
                            StatusCallback on_done) {
  Components& core = *components_;
  core.catalog.PurgeTable(core.GetTable(table), options, core.ComputeDeadline(options.timeout),
                          core.Defer(std::move(on_done)));
}

void ClientCore::DropTable(const std::string& name, Duration timeout, StatusCallback on_done) {
  Components& core = *components_;
  core.catalog.DropTable(name, core.ComputeDeadline(timeout), core.Defer(std::move(on_done)));
}

void ClientCore::ListTableNames(Duration timeout,
                                ResultCallback<std::vector<std::string>> on_done) {
  Components& core = *components_;
  core.catalog.ListTableNames(core.ComputeDeadline(timeout), core.Defer(std::move(on_done)));
}

void ClientCore::ListTables(Duration timeout,
                            ResultCallback<std::vector<TableDescriptionRef>> on_done) {
  Components& core = *components_;
  core.catalog.ListTables(core.ComputeDeadline(timeout), core.Defer(std::move(on_done)));
}

void ClientCore::RefreshTable(const TableHandle& table, Duration timeout,
                              ResultCallback<TableDescriptionRef> on_done) {
  Components& core = *components_;
  CachedTable& cached = core.GetTable(table);
  cached.FenceDescription(
      0, core.ComputeDeadline(timeout),
      [&cached, on_done = core.Defer(std::move(on_done))](const absl::Status& status) mutable {
        status.ok() ? on_done(cached.description()) : on_done(status);
      });
}

void ClientCore::ListTablets(const TableHandle& table, Duration timeout,
                             ResultCallback<std::vector<TabletLocation>> on_done) {
  Components& core = *components_;
  core.catalog.ListLocations(*table.GetDescription(), core.ComputeDeadline(timeout),
                             core.Defer(std::move(on_done)));
}

void ClientCore::SetTaskAttempt(const TaskAttempt& attempt) {
  components_->batches.SetTaskAttempt(attempt);
}

void ClientCore::RecordTaskAttempt(const TableHandle& table, bool in_all_ranges, Duration timeout,
                                   StatusCallback on_done) {
  Components& core = *components_;
  client::RecordTaskAttempt(core.context, core.batches, core.GetTable(table), in_all_ranges,
                            core.ComputeDeadline(timeout), core.Defer(std::move(on_done)));
}

void ClientCore::Write(std::shared_ptr<WriteOperation> operation, Duration timeout,
                       WriteCallback on_done) {
  Components& core = *components_;
  CachedTable* table = operation ? core.catalog.FindTable(operation->table_id()) : nullptr;
  if (table == nullptr ||
      table->shared_description() != operation->table_handle()->shared_description()) {
    return core.Defer(std::move(on_done))({WriteOutcome::kUnknown, MakeForeignTableError()});
  }
  core.writers.try_emplace(operation->table_id(), core.write_services, *table)
      .first->second.Write(operation, timeout, std::move(on_done));
}

void ClientCore::GetRows(const TableHandle& table, const std::vector<PrimaryKey>& keys,
                         Duration timeout, ResultCallback<GetResult> on_done) {
  Components& core = *components_;
  ReadRows(core.context, core.reads, core.GetTable(table), keys, timeout,
           core.Defer(std::move(on_done)));
}

void ClientCore::OpenScan(const TableHandle& table, ScanOptions options,
                          ResultCallback<std::shared_ptr<ScanStream>> on_done) {
  Components& core = *components_;
  // Without a page, no tablet checks the schema version.
  const bool confirms_schema =
      options.limit == 0U && !(options.columns && options.columns->empty());
  OpenMergedScan(core.scan_services, core.GetTable(table),
                 {.options = std::move(options), .confirms_schema = confirms_schema},
                 core.Defer(std::move(on_done)));
}

void ClientCore::CreateScanTokens(const TableHandle& table, ScanOptions options,
                                  ResultCallback<ScanTokens> on_done) {
  Components& core = *components_;
  if (options.query.IsReduction() && !options.returns_partial_results) {
    return core.Defer(std::move(on_done))(absl::InvalidArgumentError(
        "a scan with groups, aggregates or sort keys cannot be split into tokens"));
  }
  options = MakeLimitRepeatable(std::move(options));
  PlanScan(core.scan_services, core.GetTable(table), {.options = options, .confirms_schema = true},
           core.ComputeDeadline(options.timeout),
           [&core, options, on_done = core.Defer(std::move(on_done))](auto plan) mutable {
             if (!plan.ok()) return on_done(plan.status());
             on_done(MakeScanTokens(core.context.cluster_id(), options, *std::move(plan)));
           });
}

void ClientCore::OpenScanToken(const std::string& token, Duration timeout,
                               ResultCallback<std::shared_ptr<ScanStream>> on_done) {
  Components& core = *components_;
  on_done = core.Defer(std::move(on_done));
  absl::StatusOr<ScanToken> decoded = ScanToken::Decode(token);
  if (!decoded.ok()) return on_done(decoded.status());
  ScanQuery query{.options = {.timestamp = decoded->timestamp,
                              .limit = decoded->limit,
                              .is_ordered = decoded->is_ordered,
                              .timeout = timeout,
                              .replicas = decoded->replicas,
                              .ignores_column_names = decoded->ignores_column_names},
                  .token = *decoded};
  auto open_scan = [&core, query = std::move(query), on_done = std::move(on_done)](
                       const absl::StatusOr<TableHandleRef>& table) mutable {
    if (core.context.cluster_id() && core.context.cluster_id() != query.token->cluster_id) {
      return on_done(absl::InvalidArgumentError("the scan token belongs to another cluster"));
    }
    if (!table.ok()) return on_done(table.status());
    OpenTableScan(core.scan_services, core.GetTable(**table), std::move(query), std::move(on_done));
  };
  if (const CachedTable* table = core.catalog.FindTable(decoded->table_id)) {
    return open_scan(
        std::make_shared<TableHandle>(table->shared_description(), table->description()->name));
  }
  proto::GetTableRequest request;
  request.set_table_id(decoded->table_id.value());
  core.catalog.OpenTable(std::move(request), core.ComputeDeadline(timeout), std::move(open_scan));
}

void ClientCore::OpenChangeStream(const TableHandle& table, ChangeStreamOptions options,
                                  ResultCallback<std::shared_ptr<ChangeSource>> on_done) {
  Components& core = *components_;
  OpenTableChanges(core.change_services, core.GetTable(table), std::move(options),
                   core.Defer(std::move(on_done)));
}

void ClientCore::InitializeCluster(Duration timeout, ResultCallback<uint64_t> on_done) {
  Components& core = *components_;
  client::InitializeCluster(core.context, core.masters, core.ComputeDeadline(timeout),
                            core.Defer(std::move(on_done)));
}

void ClientCore::GetClusterStatus(Duration timeout, ResultCallback<ClusterStatus> on_done) {
  Components& core = *components_;
  core.masters.Call<proto::GetClusterStatusResponse>(
      proto::METHOD_GET_CLUSTER_STATUS, proto::GetClusterStatusRequest(),
      core.ComputeDeadline(timeout),
      [on_done = core.Defer(std::move(on_done))](const auto& response) mutable {
        response.ok() ? on_done(ConvertClusterStatus(*response)) : on_done(response.status());
      });
}

void ClientCore::SetServerMode(const std::string& address, ServerMode mode, Duration timeout,
                               ResultCallback<ServerModeProgress> on_done) {
  static_assert(static_cast<int>(ServerMode::kMaintenance) == proto::SERVER_MODE_MAINTENANCE &&
                static_cast<int>(ServerMode::kDraining) == proto::SERVER_MODE_DRAINING);
  Components& core = *components_;
  proto::SetServerModeRequest request;
  request.set_address(address);
  request.set_mode(static_cast<proto::ServerMode>(mode));
  core.masters.Call<proto::SetServerModeResponse>(
      proto::METHOD_SET_SERVER_MODE, std::move(request), core.ComputeDeadline(timeout),
      [on_done = core.Defer(std::move(on_done))](const auto& response) mutable {
        response.ok()
            ? on_done(ServerModeProgress{response->replica_count(), response->leader_count()})
            : on_done(response.status());
      });
}

void ClientCore::ChangeMasters(MasterChange change, const std::string& address, Duration timeout,
                               ResultCallback<bool> on_done) {
  Components& core = *components_;
  proto::ChangeMastersRequest request;
  change == MasterChange::kAdd ? request.set_add_address(address)
                               : request.set_remove_address(address);
  core.masters.Call<proto::ChangeMastersResponse>(
      proto::METHOD_CHANGE_MASTERS, std::move(request), core.ComputeDeadline(timeout),
      [on_done = core.Defer(std::move(on_done))](const auto& response) mutable {
        response.ok() ? on_done(response->is_complete()) : on_done(response.status());
      });
}

void ClientCore::RecoverMasters(std::vector<std::string> lost_servers, bool is_dry_run,
                                Duration timeout, ResultCallback<MasterRecoveryResult> on_done) {
  Components& core = *components_;
  client::RecoverMasters(core.context, std::move(lost_servers), is_dry_run,
                         core.ComputeDeadline(timeout), core.Defer(std::move(on_done)));
}

void ClientCore::RecoverTablets(const std::vector<std::string>& lost_addresses, bool is_dry_run,
                                Duration timeout,
                                ResultCallback<std::vector<TabletRecoveryResult>> on_done,
                                bool accepts_loss) {
  Components& core = *components_;
  proto::RecoverTabletsRequest request;
  for (const std::string& address : lost_addresses) request.add_lost_addresses(address);
  request.set_is_dry_run(is_dry_run);
  request.set_accepts_loss(accepts_loss);
  core.masters.Call<proto::RecoverTabletsResponse>(
      proto::METHOD_RECOVER_TABLETS, std::move(request), core.ComputeDeadline(timeout),
      [on_done = core.Defer(std::move(on_done))](const auto& response) mutable {
        if (!response.ok()) return on_done(response.status());
        std::vector<TabletRecoveryResult> results;
        for (const auto& tablet : response->tablets()) {
          results.push_back({tablet.tablet_id(), tablet.table_name(), tablet.survivor_address(),
                             tablet.refusal(), tablet.last_timestamp(),
                             tablet.uncommitted_entry_count(), tablet.is_corrupt(),
                             tablet.unreadable_log_address()});
        }
        on_done(std::move(results));
      });
}

void ClientCore::GetActivity(Duration timeout, ResultCallback<ClusterActivity> on_done) {
  Components& core = *components_;
  core.masters.Call<proto::GetActivityResponse>(
      proto::METHOD_GET_ACTIVITY, proto::GetActivityRequest(), core.ComputeDeadline(timeout),
      [on_done = core.Defer(std::move(on_done))](const auto& response) mutable {
        response.ok() ? on_done(ConvertActivity(*response)) : on_done(response.status());
      });
}

void ClientCore::CancelScan(uint64_t scan_id, Duration timeout, StatusCallback on_done) {
  Components& core = *components_;
  proto::CancelScanRequest request;
  request.set_scan_id(scan_id);
  core.masters.Call<proto::CancelScanResponse>(
      proto::METHOD_CANCEL_SCAN, std::move(request), core.ComputeDeadline(timeout),
      [on_done = core.Defer(std::move(on_done))](const auto& response) mutable {
        on_done(response.status());
      });
}

void ClientCore::FinalizeUpgrade(Duration timeout, ResultCallback<uint32_t> on_done) {
  Components& core = *components_;
  core.masters.Call<proto::FinalizeUpgradeResponse>(
      proto::METHOD_FINALIZE_UPGRADE, proto::FinalizeUpgradeRequest(),
      core.ComputeDeadline(timeout),
      [on_done = core.Defer(std::move(on_done))](const auto& response) mutable {
        response.ok() ? on_done(response->feature_level()) : on_done(response.status());
      });
}

void ClientCore::AddGrant(const Grant& grant, Duration timeout, StatusCallback on_done) {
  Components& core = *components_;
  core.access.AddGrant(grant, core.ComputeDeadline(timeout), core.Defer(std::move(on_done)));
}

void ClientCore::RevokeGrants(const Grant& filter, Duration timeout, StatusCallback on_done) {
  Components& core = *components_;
  core.access.RevokeGrants(filter, core.ComputeDeadline(timeout), core.Defer(std::move(on_done)));
}

void ClientCore::RevokeCertificate(const std::string& serial_number, Duration timeout,
                                   StatusCallback on_done) {
  Components& core = *components_;
  core.access.RevokeCertificate(serial_number, core.ComputeDeadline(timeout),
                                core.Defer(std::move(on_done)));
}

void ClientCore::GetAccessPolicy(Duration timeout, ResultCallback<AccessPolicy> on_done) {
  Components& core = *components_;
  core.access.GetAccessPolicy(core.ComputeDeadline(timeout), core.Defer(std::move(on_done)));
}

void ClientCore::CheckCluster(const ClusterCheckOptions& options,
                              absl::AnyInvocable<void(ClusterHealth)> on_done) {
  Components& core = *components_;
  client::CheckCluster(core.context, core.masters, core.catalog, options,
                       core.Defer(std::move(on_done)));
}

}  // namespace nyala::client
