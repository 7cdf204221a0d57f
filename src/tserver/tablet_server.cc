#include "tserver/tablet_server.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/check.h"
#include "replication/scaled_timeouts.h"
#include "tserver/activity/replica_totals.h"
#include "tserver/admin_service.h"
#include "tserver/changes/change_service.h"
#include "tserver/checksum_service.h"
#include "tserver/description_service.h"
#include "tserver/memory_budget.h"
#include "tserver/purge_service.h"
#include "tserver/read_service.h"
#include "tserver/report/master_reporter.h"
#include "tserver/retention_checker.h"
#include "tserver/scan/scan_service.h"
#include "tserver/server_context.h"
#include "tserver/split/split_service.h"
#include "tserver/tablet.h"
#include "tserver/write/write_service.h"

namespace nyala::tserver {
namespace {

// Empty if `later` has all columns of `earlier`.
std::string JoinDroppedNames(const schema::Schema& earlier, const schema::Schema& later) {
  std::vector<std::string> names;
  for (const schema::Column& column : earlier.columns()) {
    if (!later.FindColumnById(column.id)) names.push_back(column.name);
  }
  return absl::StrJoin(names, "', '");
}

// For a `recovered` schema that may have an alteration which the catalog has lost. The higher of
// the two versions takes effect.
absl::Status CheckKeepsColumns(const schema::Schema& current, const schema::Schema& recovered) {
  if (current.version() > recovered.version()) {
    const std::string names = JoinDroppedNames(recovered, current);
    if (names.empty()) return absl::OkStatus();
    return absl::FailedPreconditionError(absl::StrCat(
        "its replica has column '", names,
        "', which was either dropped, or added without `nyala master recover` seeing it. Its "
        "rebuild would discard those values; export any that you need, and pass --accept-loss"));
  }
  const std::string names = JoinDroppedNames(current, recovered);
  if (names.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "its replica has an unfinished drop of column '", names,
      "' that `nyala master recover` did not see. Its rebuild would complete that drop in all "
      "tablets; save the values that you need from the others, and pass --accept-loss"));
}

constexpr uint64_t kMinMemoryLimitBytes = 64 * kKiB;
constexpr Duration kMaxMaintenanceInterval = 2s;
// Each maintenance compacts the packed retry records of one in this many tablets.
constexpr uint64_t kPackedCompactionPeriod = 17;
// While even packed retry records exceed their budget, the lifetime of the largest is divided by
// this.
constexpr int kLifetimeDivisorOverBudget = 20;

class TabletServerImpl final : public TabletServer, private replication::HostDelegate {
 public:
  TabletServerImpl(const Runtime& runtime, TabletServerOptions options,
                   std::unique_ptr<rpc::RpcServer> rpc_server)
      : rpc_server_(std::move(rpc_server)),
        rpc_client_(
            rpc::RpcClient::Create(runtime, replication::MakeRpcClientOptions(options.host))),
        context_(runtime, std::move(options)),
        write_service_(context_, *rpc_server_),
        purge_service_(context_, *rpc_server_),
        retention_checker_(context_, *rpc_client_),
        maintenance_timer_(runtime.executor) {}

  TabletServerImpl(const TabletServerImpl&) = delete;
  TabletServerImpl& operator=(const TabletServerImpl&) = delete;
  ~TabletServerImpl() override { context_.is_stopping = true; }

  absl::Status Open() {
    const Runtime& runtime = context_.runtime;
    NYALA_ASSIGN_OR_RETURN(
        host_, replication::Host::Open(runtime, context_.options.host, *rpc_server_, *rpc_client_));
    context_.host = host_.get();
    context_.writers.SetBudgetBytes(GetRetryRecordBudgetBytes(context_.options));
    context_.tablets.SetServerId(host_->GetServerId());
    storage::StorageOptions storage_options = context_.options.storage;
    storage_options.get_feature_level = [this] { return host_->GetFeatureLevel(); };
    storage_options.subtract_clock_gaps = [this](Timestamp time, Duration retention) {
      return host_->SubtractClockGaps(time, retention);
    };
    context_.storage = storage::StorageEngine::Create(
        runtime, storage_options, host_->GetExtentStore(),
        [this] { return host_->GetHybridClock().GetPhysicalTime(); });
    context_.activity = ActivityService::Create(context_, *rpc_server_, *rpc_client_);
    write_service_.Start();
    reporter_ =
        std::make_unique<MasterReporter>(runtime, context_.options, *host_, context_.suspects,
                                         context_.tablets, context_.load_meter);
    NYALA_RETURN_IF_ERROR(reporter_->RestoreOmittedTablets());
    reporter_->authorizer().AttachToServer(*rpc_server_);
    RegisterReadService(context_, *rpc_server_);
    RegisterScanService(context_, *rpc_server_);
    RegisterChangeService(context_, *rpc_server_);
    RegisterDescriptionService(context_, *reporter_, *rpc_server_);
    RegisterChecksumService(context_, *rpc_server_);
    RegisterAdminService(context_, *rpc_server_);
    RegisterSplitService(context_, *rpc_server_);
    NYALA_RETURN_IF_ERROR(host_->Start(*this));
    reporter_->Start();
    RunMaintenance();
    return absl::OkStatus();
  }

  std::string GetAddress() const override { return rpc_server_->GetAddress(); }
  replication::Host& GetHost() override { return *host_; }
  const rpc::Authorizer& GetAuthorizer() const override { return reporter_->authorizer(); }
  void SetMemoryBudgetPercent(uint32_t percent) override {
    context_.storage->SetBudgetPercent(percent);
  }

  void CollectTableMetrics(absl::AnyInvocable<void(MetricValues)> on_done) override {
    context_.activity->CollectTableMetrics(reporter_->FindReachableMaster(), std::move(on_done));
  }

 private:
  absl::StatusOr<std::unique_ptr<replication::StateMachine>> CreateStateMachine(
      replication::Replica& replica, replication::Snapshot snapshot) override {
    return Tablet::Restore(context_, replica, std::move(snapshot));
  }

  void OnReplicaChanged(TabletId tablet_id) override {
    reporter_->OnReplicaChanged(tablet_id);
    purge_service_.OnReplicaChanged(tablet_id);
  }

  proto::MasterList GetMasterList() const override { return reporter_->GetMasterList(); }

  absl::StatusOr<replication::CommonStateRef> UpdateRecoveredState(
      replication::CommonStateRef state, const proto::RecoverReplicasRequest& request) override {
    NYALA_ASSIGN_OR_RETURN(const auto table, context_.tables.InternTable(state));
    for (const proto::RecoverReplicasRequest::Table& current : request.tables()) {
      if (TableId(current.table_id()) != table->table_id()) continue;
      NYALA_ASSIGN_OR_RETURN(const auto schema, schema::Schema::Decode(current.schema()));
      if (request.refuses_loss() &&
          (schema->version() < table->schema()->version() || request.has_recovered_catalog())) {
        NYALA_RETURN_IF_ERROR(CheckKeepsColumns(*schema, *table->schema()));
      }
      if (schema->version() <= table->schema()->version()) break;
      NYALA_ASSIGN_OR_RETURN(
          const auto successor,
          context_.tables.ApplySchema(*table, current.schema(), current.history_retention_ms()));
      return successor->encoded();
    }
    return state;
  }

  void MarkSnapshotRecovered(replication::Snapshot& snapshot) override {
    if (host_->GetFeatureLevel() < kRelease06FeatureLevel) return;
    SetRecoveryTimestamp(context_.GetHybridClock().IssueTimestamp(), snapshot.state);
  }

  std::string EncodeSharedState() override { return context_.writers.Encode(); }

  absl::Status MergeSharedState(std::string_view state) override {
    NYALA_RETURN_IF_ERROR(context_.writers.Merge(state));
    ObserveRetryFloor();
    return absl::OkStatus();
  }

  void OnSharedStateLost(Timestamp timestamp) override {
    context_.writers.RaiseRetryFloor(timestamp + 1);
    ObserveRetryFloor();
  }

  bool IsOverMemoryLimit() const override {
    return context_.storage->IsOverMemoryReserve() || context_.storage->IsOverSegmentLimit();
  }
  bool IsOverHardMemoryLimit() const override {
    return context_.storage->IsOverTwiceMemoryBudget();
  }
  uint64_t GetUnflushedBytes() const override { return context_.storage->GetMemtableBytes(); }
  bool IsFlushHung() const override { return context_.storage->IsFlushHung(); }

  // A write with a timestamp that this server issues from now on is above its floor.
  void ObserveRetryFloor() {
    host_->GetHybridClock().ObserveTimestamp(context_.writers.retry_floor());
  }

  void CompactRetryRecords() {
    const uint64_t change_count = context_.writers.change_count();
    if (std::exchange(compacted_change_count_, change_count) == change_count) return;
    context_.tablets.VisitTablets([](Tablet& tablet) { tablet.retry_records().Compact(); });
  }

  void PackRetryRecords() {
    const bool should_pack =
        context_.writers.GetExcessBytes() > 0 || context_.options.always_packs_retry_records;
    ++maintenance_count_;
    std::vector<Tablet*> tablets;
    context_.tablets.VisitTablets([&](Tablet& tablet) {
      if ((tablet.id().value() + maintenance_count_) % kPackedCompactionPeriod == 0) {
        tablet.retry_records().CompactPackedRecords();
      }
      if (should_pack) tablets.push_back(&tablet);
    });
    std::ranges::sort(tablets, {}, &Tablet::id);  // The simulator needs a deterministic order.
    for (Tablet* tablet : tablets) tablet->retry_records().PackRecords();
  }

  void ExpireRetryRecords(MonotonicTime now, Duration short_lifetime) {
    WriterRegistry& writers = context_.writers;
    CompactRetryRecords();
    PackRetryRecords();
    const int64_t budget_bytes = GetRetryRecordBudgetBytes(context_.options);
    const int64_t excess_bytes = writers.GetExcessBytes();
    // Only the retry floor, which applies to all writers, frees the writers' own entries.
    const bool has_excess_writers = excess_bytes > 0 && writers.GetWriterBytes() > budget_bytes / 2;
    if (excess_bytes > 0) {
      context_.runtime.metrics.CountEvent("retry_budget_exceeded_total");
      WriterRegistry::RecordTotalsByWriter totals;
      context_.tablets.VisitTablets(
          [&](Tablet& tablet) { tablet.retry_records().AddToTotals(totals); });
      const int64_t expired_bytes = writers.AddPackedTotals(totals);
      writers.ExpireLargestRecords(totals, excess_bytes - expired_bytes, now,
                                   host_->GetHybridClock().GetTimestamp(), short_lifetime);
      CompactRetryRecords();
    }
    writers.ExpireWriters(
        now, has_excess_writers ? short_lifetime : context_.options.retry_record_lifetime);
    ObserveRetryFloor();
  }

  void RunMaintenance() {
    const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
    const Duration short_lifetime =
        context_.options.retry_record_lifetime / kLifetimeDivisorOverBudget;
    ExpireRetryRecords(now, short_lifetime);
    UpdateGauges();
    retention_checker_.CheckRetentions();
    context_.activity->PerformMaintenance();
    maintenance_timer_.Start(now + std::min(kMaxMaintenanceInterval, short_lifetime),
                             [this] { RunMaintenance(); });
  }

  void UpdateGauges() {
    ReplicaTotals total;
    uint64_t record_count = 0;
    uint64_t data_bytes = 0;
    context_.tablets.VisitTablets([&](Tablet& tablet) {
      total.AddTablet(tablet);
      record_count += tablet.retry_records().size();
      if (tablet.UpdateDataBytes() && tablet.replica().IsReadyLeader())
        OnReplicaChanged(tablet.id());
      context_.load_meter.CheckClippedBytes(tablet);
      if (!tablet.is_split()) data_bytes += tablet.GetDataBytes();
    });
    context_.load_meter.SetDataBytes(data_bytes);
    const auto set_gauge = [&](std::string_view name, uint64_t value) {
      context_.runtime.metrics.GetMetric(name).Set(static_cast<int64_t>(value));
    };
    set_gauge("tablet_replicas", total.replica_count);
    set_gauge("tablet_leaders", total.leader_count);
    set_gauge("tablet_stored_bytes", total.stored_bytes);
    set_gauge("tablet_segments", total.segment_count);
    set_gauge("tablet_memtable_bytes", context_.storage->GetMemtableBytes());
    set_gauge("retry_records", record_count);
    set_gauge("retry_writers", context_.writers.GetWriterCount());
    set_gauge("write_bytes_in_flight", write_service_.GetBytesInFlight());
  }

  std::unique_ptr<rpc::RpcServer> rpc_server_;
  std::unique_ptr<rpc::RpcClient> rpc_client_;
  ServerContext context_;
  WriteService write_service_;
  PurgeService purge_service_;
  std::unique_ptr<MasterReporter> reporter_;
  RetentionChecker retention_checker_;
  Timer maintenance_timer_;
  uint64_t compacted_change_count_ = 0;
  uint64_t maintenance_count_ = 0;
  std::unique_ptr<replication::Host> host_;  // Last, because its tablets use the members above.
};

}  // namespace

absl::StatusOr<std::unique_ptr<TabletServer>> TabletServer::Start(const Runtime& runtime,
                                                                  TabletServerOptions options) {
  if (options.master_addresses.empty()) {
    return absl::InvalidArgumentError("a tablet server needs the address of at least one master");
  }
  if (options.memory_limit_bytes < kMinMemoryLimitBytes) {
    return absl::InvalidArgumentError(
        absl::StrCat("the memory limit is ", options.memory_limit_bytes, " bytes; the minimum is ",
                     kMinMemoryLimitBytes));
  }
  FitToMemoryLimit(options);
  NYALA_ASSIGN_OR_RETURN(
      std::unique_ptr<rpc::RpcServer> rpc_server,
      rpc::RpcServer::Listen(runtime, options.listen_address, options.rpc_server));
  options.host.is_master = false;
  options.host.group.is_ready_before_first_commit = true;
  options.host.location = options.location;
  options.host.master_addresses = options.master_addresses;
  if (options.host.advertised_address.empty()) {
    options.host.advertised_address = rpc_server->GetAddress();
  }
  auto server =
      std::make_unique<TabletServerImpl>(runtime, std::move(options), std::move(rpc_server));
  NYALA_RETURN_IF_ERROR(server->Open());
  return server;
}

}  // namespace nyala::tserver
