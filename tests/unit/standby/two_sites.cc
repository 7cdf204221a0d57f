#include "unit/standby/two_sites.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "absl/strings/str_cat.h"
#include "master/master.h"
#include "standby/replicator.h"
#include "tserver/tablet_server.h"

namespace nyala::standby {
namespace {

constexpr int kMasterCount = 3;
constexpr int kTabletServerCount = 4;

std::optional<LogLevel> GetLogLevel() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  return std::getenv("NYALA_TEST_LOG") != nullptr ? std::optional(LogLevel::kInfo) : std::nullopt;
}

template <typename Program>
void StartProgram(SimulatedNode& node, Program program) {
  node.SetProgram(program);
  program();
}

}  // namespace

TwoSites::TwoSites(uint64_t seed, StandbyOptions options, bool varies_memory)
    : options_(std::move(options)), world_(seed, GetLogLevel()) {
  StartSite("a", source_, varies_memory);
  StartSite("b", standby_, varies_memory);
  options_.client.master_addresses = standby_.master_addresses;
  operator_node_ = &AddStandbySiteNode("operator");
  world_.RunFor(3s);
}

void TwoSites::StartSite(const std::string& prefix, Site& site, bool varies_memory) {
  for (int index = 0; index < kMasterCount; ++index) {
    site.master_addresses.push_back(absl::StrCat(prefix, "-master", index, ":7051"));
  }
  for (int index = 0; index < kMasterCount + kTabletServerCount; ++index) {
    const bool is_master = index < kMasterCount;
    SimulatedNode& node =
        world_.AddNode(absl::StrCat(prefix, is_master ? "-master" : "-tserver", index));
    site.servers.push_back(&node);
    const uint64_t memory_limit_bytes =
        varies_memory && world_.random().GenerateBool() ? 256 * kKiB : 64 * kMiB;
    StartProgram(node, [&node, is_master, memory_limit_bytes, masters = site.master_addresses] {
      const replication::HostOptions host{.data_directory = "/data",
                                          .advertised_address = node.name() + ":7051",
                                          .log_file_bytes = 64 * kKiB};
      if (is_master) {
        node.Own(master::Master::Start(node.runtime(), {.host = host,
                                                        .listen_address = host.advertised_address,
                                                        .master_addresses = masters})
                     .value());
        return;
      }
      node.Own(
          tserver::TabletServer::Start(node.runtime(), {.host = host,
                                                        .listen_address = host.advertised_address,
                                                        .master_addresses = masters,
                                                        .memory_limit_bytes = memory_limit_bytes})
              .value());
    });
  }
  site.client_node = &world_.AddNode(prefix + "-client");
  site.core = &site.client_node->Own(std::make_unique<ClientCore>(
      site.client_node->runtime(), client::CoreOptions{.master_addresses = site.master_addresses}));
  const auto cluster_id = Run<absl::StatusOr<uint64_t>>(
      [&](auto on_done) { site.core->InitializeCluster(60s, on_done); });
  NYALA_CHECK(cluster_id.ok(), cluster_id.status().message());
}

SimulatedNode& TwoSites::AddStandbySiteNode(const std::string& name) {
  SimulatedNode& node = world_.AddNode(name);
  for (const SimulatedNode* server : source_.servers) {
    world_.network().SetLinkImpairment(name, server->name(), {.delay = kLinkDelay});
    world_.network().SetLinkImpairment(server->name(), name, {.delay = kLinkDelay});
  }
  standby_site_nodes_.push_back(&node);
  return node;
}

SimulatedNode& TwoSites::AddReplicator() {
  SimulatedNode& node = AddStandbySiteNode(absl::StrCat("replicator", replicators_.size()));
  StartProgram(node, [this, &node] {
    node.Own(std::make_unique<Replicator>(node.runtime(), options_, node.name()));
  });
  replicators_.push_back(&node);
  return node;
}

void TwoSites::SetLinkBlocked(bool is_blocked) {
  for (const SimulatedNode* node : standby_site_nodes_) {
    for (const SimulatedNode* server : source_.servers) {
      world_.network().SetLinkBlocked(node->name(), server->name(), is_blocked);
      world_.network().SetLinkBlocked(server->name(), node->name(), is_blocked);
    }
  }
}

TableHandleRef TwoSites::CreateTable(const TableDefinition& definition) {
  return Run<absl::StatusOr<TableHandleRef>>(
             [&](auto on_done) { source_.core->CreateTable(definition, 60s, on_done); })
      .value();
}

TableHandleRef TwoSites::OpenTable(const Site& site, const std::string& name) {
  return Run<absl::StatusOr<TableHandleRef>>(
             [&](auto on_done) { site.core->OpenTable(name, 60s, on_done); })
      .value();
}

absl::Status TwoSites::AlterTable(const Site& site, const TableHandle& table,
                                  TableAlteration alteration) {
  return Run<absl::Status>(
      [&](auto on_done) { site.core->AlterTable(table, alteration, 60s, on_done); });
}

WriteResult TwoSites::Write(const Site& site, const TableHandle& table, Operation operation,
                            RowBatch rows) {
  return Run<WriteResult>([&](auto on_done) {
    site.core->Write(client::PrepareWrite(table, operation, std::move(rows)), 60s, on_done);
  });
}

absl::StatusOr<TableRows> TwoSites::Scan(const Site& site, const TableHandle& table,
                                         ScanOptions options) {
  NYALA_ASSIGN_OR_RETURN(const auto scan,
                         Run<absl::StatusOr<std::shared_ptr<client::ScanStream>>>(
                             [&](auto on_done) { site.core->OpenScan(table, options, on_done); }));
  TableRows rows;
  while (true) {
    NYALA_ASSIGN_OR_RETURN(const auto batch, Run<absl::StatusOr<std::optional<ColumnBatch>>>(
                                                 [&](auto on_done) { scan->ReadBatch(on_done); }));
    if (!batch) return rows;
    for (size_t row_index = 0; row_index < batch->row_count(); ++row_index) {
      auto& row = rows[LoadFixed<int64_t>(batch->columns()[0].GetCell(row_index).bytes.data())];
      NYALA_CHECK(row.empty(), "a scan has two rows with one id");
      for (size_t index = 0; index < batch->columns().size(); ++index) {
        const Column& column = scan->GetColumns()[index];
        row[column.name] =
            schema::DecodeCell(column.type.kind, batch->columns()[index].GetCell(row_index));
      }
    }
  }
}

absl::Status TwoSites::CreateReplication(const std::string& table_name) {
  StandbyAdmin admin(operator_node_->runtime(), options_);
  return Run<absl::Status>([&](auto on_done) {
    admin.CreateReplication({source_.master_addresses, table_name}, on_done);
  });
}

absl::Status TwoSites::DropReplication(const std::string& table_name) {
  StandbyAdmin admin(operator_node_->runtime(), options_);
  return Run<absl::Status>([&](auto on_done) { admin.DropReplication(table_name, on_done); });
}

absl::Status TwoSites::SetReadOnly(const Site& site, const std::string& table_name,
                                   bool is_read_only) {
  StandbyAdmin admin(operator_node_->runtime(),
                     {.client = {.master_addresses = site.master_addresses}});
  return Run<absl::Status>(
      [&](auto on_done) { admin.SetReadOnly(table_name, is_read_only, on_done); });
}

std::vector<proto::StandbyStatus> TwoSites::ListStandbyTables() {
  StandbyAdmin admin(operator_node_->runtime(), options_);
  return Run<absl::StatusOr<std::vector<proto::StandbyStatus>>>(
             [&](auto on_done) { admin.ListStandbyTables(on_done); })
      .value_or(std::vector<proto::StandbyStatus>());
}

bool TwoSites::WaitForCheckpoints(Duration timeout) {
  const Timestamp timestamp = source_.client_node->clock().GetWallTimeNanos();
  for (const Duration deadline = world_.now() + timeout; world_.now() < deadline;
       world_.RunFor(50ms)) {
    const std::vector<proto::StandbyStatus> tables = ListStandbyTables();
    if (!tables.empty() && std::ranges::all_of(tables, [&](const proto::StandbyStatus& table) {
          const proto::StandbyProgress& progress = table.state().progress();
          return progress.standby_timestamp() != 0 && progress.source_timestamp() > timestamp;
        })) {
      return true;
    }
  }
  for (const proto::StandbyStatus& table : ListStandbyTables()) {
    GTEST_LOG_(INFO) << table.table_name() << ": " << table.state().progress().error();
  }
  return false;
}

std::unique_ptr<Promotion> TwoSites::StartPromotion(PromotionOptions options,
                                                    ResultCallback<PromotionResult> on_done) {
  return std::make_unique<Promotion>(operator_node_->runtime(), options_, std::move(options),
                                     std::move(on_done));
}

absl::StatusOr<PromotionResult> TwoSites::Promote(PromotionOptions options) {
  return RunPromotionFor(std::move(options), 1h).value();
}

std::optional<absl::StatusOr<PromotionResult>> TwoSites::RunPromotionFor(PromotionOptions options,
                                                                         Duration duration) {
  std::optional<absl::StatusOr<PromotionResult>> result;
  const std::unique_ptr<Promotion> promotion = StartPromotion(
      std::move(options), [&](absl::StatusOr<PromotionResult> value) { result = value; });
  (void)world_.RunUntil([&] { return result.has_value(); }, duration);
  return result;
}

}  // namespace nyala::standby
