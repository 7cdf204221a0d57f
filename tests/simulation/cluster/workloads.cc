#include "simulation/cluster/workloads.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "simulation/cluster/name_reuse_workload.h"
#include "simulation/cluster/row_workload.h"
#include "simulation/cluster/split_workload.h"

namespace nyala::simulation {
namespace {

constexpr int kFinalRepeatedScanCount = 2;

absl::Status AddContext(const std::string& context, const absl::Status& status) {
  return status.ok() ? status : absl::InternalError(absl::StrCat(context, ": ", status.message()));
}

}  // namespace

Workloads::Workloads(SimulationContext& context, const SimulatedCluster& cluster)
    : context_(context),
      cluster_(cluster),
      catalog_(cluster.scenario().replication_factor),
      has_catalog_workload_(context.random().GenerateBool(40)),
      has_name_reuse_workload_(context.random().GenerateBool(15)),
      max_operation_delay_(cluster.scenario().fault_phase_duration /
                           context.random().GenerateLogUniform(8, 64)) {
  const Scenario& scenario = cluster.scenario();
  for (size_t index = 0; index < scenario.table_count; ++index) {
    tables_.emplace_back(absl::StrCat("rows", index), scenario.replication_factor,
                         context.random());
  }
  if (context.random().GenerateBool(30))
    groups_.emplace(scenario.replication_factor, context.random());
  if (scenario.has_purges) purges_.emplace(context, cluster);
  for (size_t index = 0; index < scenario.client_count; ++index) {
    SimulatedNode& node = context.world().AddNode(absl::StrCat("client", index));
    SimulatedClient& client = clients_.emplace_back(SimulatedClient{node});
    node.SetProgram([this, &client] { StartSession(client); });
    StartSession(client);
  }
}

Workloads::~Workloads() {
  for (SimulatedClient& client : clients_) client.node.Crash(CrashKind::kKill);
}

absl::Status Workloads::InitializeCluster() {
  const auto cluster_id = context_.WaitForResult<absl::StatusOr<uint64_t>>(
      "InitializeCluster",
      [this](auto on_done) { GetFirstCore().InitializeCluster(kDefaultTimeout, on_done); });
  NYALA_RETURN_IF_ERROR(cluster_id.status());
  return context_.PollUntilOk([this] { return CheckAllServersLive(); }, 100ms, 1min);
}

absl::Status Workloads::CheckAllServersLive() {
  NYALA_RETURN_IF_ERROR(cluster_.CheckFullyReplicated());
  NYALA_ASSIGN_OR_RETURN(const ClusterStatus status,
                         context_.WaitForResult<absl::StatusOr<ClusterStatus>>(
                             "GetClusterStatus", [this](auto on_done) {
                               GetFirstCore().GetClusterStatus(10s, on_done);
                             }));
  const size_t live_count = std::ranges::count(status.tservers, true, &TabletServerStatus::is_live);
  if (live_count == cluster_.scenario().tserver_count) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat(live_count, " tablet servers are live"));
}

absl::Status Workloads::CreateTables() {
  std::vector<TableDefinition> definitions;
  if (has_name_reuse_workload_) {
    definitions = DefineNameReuseTables(cluster_.scenario().replication_factor);
  }
  for (const Table& entry : tables_) definitions.push_back(entry.table.definition());
  if (groups_) definitions.push_back(groups_->definition());
  if (purges_) definitions.push_back(purges_->definition());
  for (const TableDefinition& definition : definitions) {
    const auto table = context_.WaitForResult<absl::StatusOr<client::TableHandleRef>>(
        "CreateTable",
        [&](auto on_done) { GetFirstCore().CreateTable(definition, kDefaultTimeout, on_done); });
    NYALA_RETURN_IF_ERROR(AddContext("CreateTable", table.status()));
    if (purges_ && definition.name == purges_->definition().name) purges_->SetTable(*table);
    for (Table& entry : tables_) {
      if (entry.table.name() != definition.name) continue;
      entry.streams.SetStartTimestamp((*table)->GetDescription()->min_scan_timestamp);
    }
  }
  return absl::OkStatus();
}

void Workloads::Start() {
  are_running_ = true;
  for (SimulatedClient& client : clients_) StartLoops(client);
}

absl::Status Workloads::Stop() {
  are_running_ = false;
  for (const SimulatedClient& client : clients_) client.session->StopLoops();
  for (const SimulatedClient& client : clients_) {
    NYALA_RETURN_IF_ERROR(
        context_.PollUntilOk([&] { return client.session->CheckLoopsEnded(); }, 100ms, 5min));
  }
  return absl::OkStatus();
}

absl::Status Workloads::ReadEverything(ClientSession& session) {
  for (Table& entry : tables_) {
    NYALA_RETURN_IF_ERROR(RunRequiredStep("the final get", [&](auto on_done) {
      GetAllKeys(session, entry.table, std::move(on_done));
    }));
    NYALA_RETURN_IF_ERROR(RunRequiredStep("the final scan", [&](auto on_done) {
      entry.scans.ScanAllRows(session, std::move(on_done));
    }));
    for (size_t index = 0; index < entry.streams.consumer_count(); ++index) {
      NYALA_RETURN_IF_ERROR(RunRequiredStep("a final change stream", [&](auto on_done) {
        entry.streams.DrainConsumer(session, index, std::move(on_done));
      }));
    }
    for (int count = 0; count < kFinalRepeatedScanCount; ++count) {
      NYALA_RETURN_IF_ERROR(RunRequiredStep("a final repeated scan", [&](auto on_done) {
        entry.scans.RepeatRandomScan(session, std::move(on_done));
      }));
    }
  }
  if (groups_) {
    NYALA_RETURN_IF_ERROR(RunRequiredStep("the final scan of the groups", [&](auto on_done) {
      groups_->RunScan(session, /*may_be_historical=*/false, std::move(on_done));
    }));
  }
  if (purges_) {
    NYALA_RETURN_IF_ERROR(RunRequiredStep("the final get of the markers", [&](auto on_done) {
      purges_->CheckRows(*clients_.front().session, std::move(on_done));
    }));
  }
  return RunRequiredStep("the final table list",
                         [&](auto on_done) { catalog_.ListTables(session, std::move(on_done)); });
}

absl::Status Workloads::WriteEverything(ClientSession& session) {
  for (Table& entry : tables_) {
    NYALA_RETURN_IF_ERROR(RunRequiredStep("the final write", [&](auto on_done) {
      WriteAllKeys(session, entry.table, std::move(on_done));
    }));
  }
  return absl::OkStatus();
}

absl::Status Workloads::RunFinalPurge() {
  if (!purges_) return absl::OkStatus();
  return RunRequiredStep("the final purge", [&](auto on_done) {
    purges_->RunPurge(*clients_.front().session, /*is_final=*/true, std::move(on_done));
  });
}

void Workloads::ExpectRecovery() {
  for (Table& entry : tables_) entry.streams.ExpectRecovery();
}

absl::Status Workloads::CheckHistories() {
  for (Table& entry : tables_) {
    if (entry.streams.consumer_count() != 0) entry.streams.AddSnapshotReads();
    NYALA_RETURN_IF_ERROR(AddContext("table " + entry.table.name(), entry.table.history().Check()));
  }
  if (groups_) NYALA_RETURN_IF_ERROR(AddContext("table groups", groups_->Check()));
  return AddContext("catalog", catalog_.Check());
}

absl::Status Workloads::DropAllTables() {
  const auto tables = context_.WaitForResult<absl::StatusOr<std::vector<TableDescriptionRef>>>(
      "ListTables", [&](auto on_done) { GetFirstCore().ListTables(kDefaultTimeout, on_done); });
  NYALA_RETURN_IF_ERROR(AddContext("ListTables", tables.status()));
  for (const TableDescriptionRef& table : *tables) {
    NYALA_RETURN_IF_ERROR(RunRequiredStep("the final drop", [&](auto on_done) {
      if (!CatalogWorkload::OwnsTable(table->name)) {
        return GetFirstCore().DropTable(table->name, kDefaultTimeout, std::move(on_done));
      }
      // A drop or rename that timed out may take effect first. The history must then explain it.
      catalog_.DropTable(*clients_.front().session, table->name,
                         [on_done = std::move(on_done)](const absl::Status& status) mutable {
                           on_done(absl::IsNotFound(status) ? absl::OkStatus() : status);
                         });
    }));
  }
  return tables->empty() ? absl::OkStatus() : AddContext("catalog", catalog_.Check());
}

ClientSession& Workloads::CreateSession(SimulatedClient& client) {
  client::CoreOptions options = cluster_.scenario().client;
  options.master_addresses = cluster_.GetMasterAddresses();
  return client.node.Own(std::make_unique<ClientSession>(context_, client, std::move(options)));
}

void Workloads::StartSession(SimulatedClient& client) {
  client.session = &CreateSession(client);
  if (are_running_) StartLoops(client);
}

void Workloads::StartLoops(SimulatedClient& client) {
  ClientSession& session = *client.session;
  SeededRandom& random = context_.random();
  for (uint64_t count = random.GenerateInRange(1, 4); count > 0; --count) {
    session.StartLoop("write", max_operation_delay_, [this, &session, &random](auto on_done) {
      RunRandomWrite(session, random.ChooseElement(tables_).table, std::move(on_done));
    });
  }
  for (uint64_t count = random.GenerateInRange(1, 2); count > 0; --count) {
    session.StartLoop("get", max_operation_delay_, [this, &session, &random](auto on_done) {
      RunRandomGet(session, random.ChooseElement(tables_).table, std::move(on_done));
    });
  }
  session.StartLoop("scan", 3 * max_operation_delay_, [this, &session, &random](auto on_done) {
    random.ChooseElement(tables_).scans.RunRandomScan(session, std::move(on_done));
  });
  if (const std::optional<Duration> interval = cluster_.scenario().max_split_interval) {
    session.StartLoop("split", *interval, [this, &session, &random](auto on_done) {
      RunRandomSplit(session, random.ChooseElement(tables_).table, std::move(on_done));
    });
  }
  if (groups_) StartGroupLoops(session, *groups_);
  if (purges_ && &client == &clients_.front()) StartPurgeLoops(session, *purges_);
  for (Table& entry : tables_) {
    if (entry.streams.consumer_count() == 0) continue;
    session.StartLoop("change stream", 3s, [&entry, &session](auto on_done) {
      entry.streams.RunRandomConsumer(session, std::move(on_done));
    });
  }
  if (has_catalog_workload_) {
    auto handles = std::make_shared<CatalogWorkload::HandleList>();
    session.StartLoop("DDL call", 4s, [this, &session, handles](auto on_done) {
      catalog_.RunRandomOperation(session, *handles, std::move(on_done));
    });
  }
  if (has_name_reuse_workload_ && &client == &clients_.front()) {
    session.StartLoop("name reuse", 4s, [&session, &other = CreateSession(client)](auto on_done) {
      RunNameReuseRound(session, other, std::move(on_done));
    });
  }
  for (Table& entry : tables_) {
    if (&client != &clients_.front() || !entry.table.has_alterations()) continue;
    session.StartLoop("alteration", 10s, [&entry, &session](auto on_done) {
      entry.alterations.RunRandomAlteration(session, std::move(on_done));
    });
  }
}

void Workloads::StartGroupLoops(ClientSession& session, GroupWorkload& groups) {
  for (int count = 0; count < 2; ++count) {
    session.StartLoop("group write", max_operation_delay_, [&groups, &session](auto on_done) {
      groups.RunRandomWrite(session, std::move(on_done));
    });
  }
  session.StartLoop("group read", max_operation_delay_, [&groups, &session](auto on_done) {
    session.context().random().GenerateBool()
        ? groups.RunRandomGet(session, std::move(on_done))
        : groups.RunScan(session, /*may_be_historical=*/true, std::move(on_done));
  });
  if (const std::optional<Duration> interval = cluster_.scenario().max_split_interval) {
    session.StartLoop("group split", 2 * *interval, [&groups, &session](auto on_done) {
      groups.RunRandomSplit(session, std::move(on_done));
    });
  }
}

void Workloads::StartPurgeLoops(ClientSession& session, PurgeWorkload& purges) {
  session.StartLoop("marker write", max_operation_delay_, [&purges, &session](auto on_done) {
    purges.RunRandomWrite(session, std::move(on_done));
  });
  session.StartLoop("purge", 5s, [&purges, &session](auto on_done) {
    purges.RunPurge(session, /*is_final=*/false, std::move(on_done));
  });
  if (const std::optional<Duration> interval = cluster_.scenario().max_split_interval) {
    session.StartLoop("marker split", *interval, [&purges, &session](auto on_done) {
      purges.RunRandomSplit(session, std::move(on_done));
    });
  }
}

absl::Status Workloads::RunRequiredStep(const std::string& description,
                                        const ClientSession::Step& step) {
  return AddContext(description, context_.WaitForResult<absl::Status>(description, step));
}

}  // namespace nyala::simulation
