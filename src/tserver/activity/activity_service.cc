#include "tserver/activity/activity_service.h"

#include <map>
#include <utility>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_cat.h"
#include "base/callback_guard.h"
#include "diagnosis/activity.h"
#include "tserver/activity/replica_totals.h"
#include "tserver/activity/scan_registry.h"
#include "tserver/activity/traffic_meter.h"
#include "tserver/server_context.h"
#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

constexpr std::array<const char*, kRequestKindCount> kRequestKindNames = {"write", "get", "scan"};
constexpr Duration kNameLookupTimeout = 500ms;

class TabletServerActivity final : public ActivityService {
 public:
  TabletServerActivity(ServerContext& context, rpc::RpcServer& rpc_server,
                       rpc::RpcClient& rpc_client)
      : context_(context),
        rpc_client_(rpc_client),
        traffic_(context.runtime.clock),
        scans_(context.runtime.clock) {
    rpc_server.RegisterMethod<proto::GetActivityRequest>(
        proto::METHOD_GET_ACTIVITY, [this](const auto& request, rpc::ServerCallPtr call) {
          call->Respond(DescribeActivity(request));
        });
    rpc_server.RegisterMethod<proto::CancelScanRequest>(
        proto::METHOD_CANCEL_SCAN, [this](const auto& request, rpc::ServerCallPtr call) {
          proto::CancelScanResponse response;
          response.set_is_known(scans_.CancelScan(request.scan_id()));
          call->Respond(response);
        });
  }

  void PerformMaintenance() override {
    scans_.RemoveIdleScans();
    if (!traffic_.IsWindowComplete()) return;
    if (std::exchange(has_traffic_, false)) {
      CollectWrittenRows();
      const absl::btree_set<TableId> table_ids = ListTables();
      traffic_.RemoveTableTotals([&](TableId table_id) { return !table_ids.contains(table_id); });
    }
    traffic_.StartNextWindow();
  }

  void CollectTableMetrics(const std::string& master_address,
                           absl::AnyInvocable<void(MetricValues)> on_done) override {
    proto::GetTableNamesRequest request;
    for (const TableId table_id : ListTables()) request.add_table_ids(table_id.value());
    if (request.table_ids().empty() || master_address.empty()) return on_done(GetTableMetrics());
    rpc_client_.Call<proto::GetTableNamesResponse>(
        {.address = master_address,
         .cluster_id = context_.host->GetClusterId(),
         .timeout = kNameLookupTimeout},
        proto::METHOD_GET_TABLE_NAMES, request, {},
        [this, request, on_done = std::move(on_done)](const auto& reply) mutable {
          if (reply.ok()) UpdateTableNames(request, reply->message);
          on_done(GetTableMetrics());
        });
  }

 private:
  void CountPart(RequestKind kind, TabletId tablet_id) override {
    Tablet* tablet = context_.tablets.FindTablet(tablet_id);
    if (tablet == nullptr) return;
    traffic_.RecordPart(kind, tablet_id);
    if (kind == RequestKind::kScan) context_.load_meter.RecordScanPage(*tablet);
  }

  void CountGet(TabletId tablet_id,
                const google::protobuf::RepeatedPtrField<std::string>& keys) override {
    Tablet* tablet = context_.tablets.FindTablet(tablet_id);
    if (tablet == nullptr) return;
    traffic_.RecordPart(RequestKind::kGet, tablet_id);
    context_.load_meter.RecordGet(*tablet, keys.size());
    for (const std::string& key : keys) tablet->load().SampleKey(key);
  }

  void TrackTabletRequest(RequestKind kind, rpc::ServerCall& call, TabletId tablet_id) override {
    call.AddCompletionCallback(
        guard_.Wrap([this, kind, table_id = FindTable(tablet_id)](const rpc::CallOutcome& outcome) {
          has_traffic_ = true;
          traffic_.RecordRequest(kind, table_id, outcome);
        }));
  }

  ScanRegistry::CancellationFlag TrackTabletScan(rpc::ServerCall& call, uint32_t scan_number,
                                                 TabletId tablet_id) override {
    TrackTabletRequest(RequestKind::kScan, call, tablet_id);
    return scans_.TrackRequest(call, scan_number, FindTable(tablet_id));
  }

  // Zero without a replica of the tablet.
  TableId FindTable(TabletId tablet_id) const {
    const Tablet* tablet = context_.tablets.FindTablet(tablet_id);
    return tablet != nullptr ? tablet->table().table_id() : TableId();
  }

  absl::btree_set<TableId> ListTables() const {
    absl::btree_set<TableId> table_ids;
    context_.tablets.VisitTablets(
        [&](Tablet& tablet) { table_ids.insert(tablet.table().table_id()); });
    return table_ids;
  }

  // Each tablet counts its own rows, which saves the write path a lookup for each log entry.
  void CollectWrittenRows() {
    context_.tablets.VisitTablets([&](Tablet& tablet) {
      if (const uint64_t row_count = tablet.TakeWrittenRowCount(); row_count != 0) {
        traffic_.RecordWrittenRows(tablet.table().table_id(), tablet.id(), row_count);
      }
    });
  }

  proto::GetActivityResponse DescribeActivity(const proto::GetActivityRequest& request) {
    CollectWrittenRows();
    proto::GetActivityResponse response;
    response.set_counted_tablet_count(0);
    const auto add_tablet = [&](Tablet& tablet) {
      if (request.table_id() != 0 && request.table_id() != tablet.table().table_id().value()) {
        return;
      }
      const storage::TabletStoreStatistics statistics = tablet.store().GetStatistics();
      response.set_stored_bytes(response.stored_bytes() + statistics.stored_bytes);
      response.set_memtable_bytes(response.memtable_bytes() + statistics.memtable_bytes);
      if (request.tablet_id() != 0 || tablet.replica().IsReadyLeader()) {
        response.set_row_count(response.row_count() + tablet.store().EstimateRowCount());
        response.set_counted_tablet_count(response.counted_tablet_count() + 1);
      }
    };
    if (request.tablet_id() == 0) {
      context_.tablets.VisitTablets(add_tablet);
      ListUsages(request.table_id(), response);
    } else if (Tablet* tablet = context_.tablets.FindTablet(TabletId(request.tablet_id()))) {
      add_tablet(*tablet);
      response.set_applied_index(tablet->replica().GetAppliedEntry().index);
    }
    traffic_.ReportRates(request, response);
    scans_.ListScans(TableId(request.table_id()), response);
    diagnosis::KeepHeaviestEntries(response, request.max_entry_count());
    return response;
  }

  void ListUsages(uint64_t only_table_id, proto::GetActivityResponse& response) const {
    proto::Usage& server = *response.add_servers();
    server.set_id(context_.host->GetServerId().value());
    absl::flat_hash_map<uint64_t, proto::Usage*> tables;
    context_.tablets.VisitTablets([&](Tablet& tablet) {
      const uint64_t table_id = tablet.table().table_id().value();
      if (tablet.is_split() || (only_table_id != 0 && only_table_id != table_id)) return;
      const bool is_leader = tablet.replica().IsReadyLeader();
      const auto add_replica = [&](proto::Usage& usage) -> proto::Usage& {
        usage.set_load(usage.load() + tablet.load().GetTotalLoad(is_leader));
        usage.set_data_bytes(usage.data_bytes() + tablet.MeasureDataBytes());
        return usage;
      };
      add_replica(server);
      proto::Usage*& table = tables[table_id];
      if (table == nullptr) table = response.add_tables();
      add_replica(*table).set_id(table_id);
      table->set_table_id(table_id);
      if (!is_leader) return;
      proto::Usage& usage = add_replica(*response.add_tablets());
      usage.set_id(tablet.id().value());
      usage.set_table_id(table_id);
    });
  }

  // A master whose catalog lags may not know a table.
  void UpdateTableNames(const proto::GetTableNamesRequest& request,
                        const proto::GetTableNamesResponse& response) {
    if (response.names_size() != request.table_ids_size()) return;
    std::map<TableId, std::string> names;
    for (int index = 0; index < response.names_size(); ++index) {
      const TableId table_id(request.table_ids(index));
      const std::string& name = response.names(index);
      names[table_id] = name.empty() ? table_names_[table_id] : name;
    }
    table_names_ = std::move(names);
  }

  MetricValues GetTableMetrics() {
    CollectWrittenRows();
    std::map<TableId, ReplicaTotals> replicas_by_table;
    context_.tablets.VisitTablets(
        [&](Tablet& tablet) { replicas_by_table[tablet.table().table_id()].AddTablet(tablet); });
    MetricValues values;
    for (const auto& [table_id, replicas] : replicas_by_table) {
      MetricLabels labels = {{"table_id", absl::StrCat(table_id.value())},
                             {"table", table_names_[table_id]}};
      const auto set_value = [&](const char* name, auto value) {
        values[name + FormatLabels(labels)] = static_cast<int64_t>(value);
      };
      const TableTotals totals = traffic_.GetTableTotals(table_id);
      set_value("table_replicas", replicas.replica_count);
      set_value("table_leaders", replicas.leader_count);
      set_value("table_stored_bytes", replicas.stored_bytes);
      set_value("table_segments", replicas.segment_count);
      set_value("table_written_rows_total", totals.written_row_count);
      labels.emplace_back("method", "");
      for (size_t index = 0; index < kRequestKindCount; ++index) {
        labels.back().second = kRequestKindNames[index];
        set_value("table_requests_total", totals.requests[index].request_count);
        set_value("table_transferred_bytes_total", totals.requests[index].byte_count);
      }
    }
    return values;
  }

  ServerContext& context_;
  rpc::RpcClient& rpc_client_;
  TrafficMeter traffic_;
  ScanRegistry scans_;
  std::map<TableId, std::string> table_names_;
  bool has_traffic_ = false;  // In the current window.
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<ActivityService> ActivityService::Create(ServerContext& context,
                                                         rpc::RpcServer& rpc_server,
                                                         rpc::RpcClient& rpc_client) {
  return std::make_unique<TabletServerActivity>(context, rpc_server, rpc_client);
}

}  // namespace nyala::tserver
