#include "unit/client/simulated_cluster_fixture.h"

#include <algorithm>

#include "master/master.h"
#include "tserver/tablet_server.h"

namespace nyala::client {

using simulation::SimulatedNode;

absl::Status TestClient::KeepTable(const absl::StatusOr<TableHandleRef>& table) {
  if (table.ok()) table_ = *table;
  return table.status();
}

absl::Status TestClient::CreateTable(const TableDefinition& definition) {
  return KeepTable(Run<absl::StatusOr<TableHandleRef>>(
      [&](auto on_done) { core_.CreateTable(definition, 60s, on_done); }));
}

absl::Status TestClient::OpenTable(const std::string& name) {
  return KeepTable(Run<absl::StatusOr<TableHandleRef>>(
      [&](auto on_done) { core_.OpenTable(name, 10s, on_done); }));
}

absl::Status TestClient::AlterTable(const TableAlteration& alteration) {
  return Run<absl::Status>(
      [&](auto on_done) { core_.AlterTable(*table_, alteration, 60s, on_done); });
}

absl::Status TestClient::DropTable(const std::string& name) {
  return Run<absl::Status>([&](auto on_done) { core_.DropTable(name, 60s, on_done); });
}

absl::Status TestClient::SplitTablets(const std::vector<int64_t>& ids) {
  std::vector<PrimaryKey> keys(ids.size());
  std::ranges::transform(ids, keys.begin(), [](int64_t id) { return PrimaryKey{id}; });
  return Run<absl::Status>([&](auto on_done) { core_.SplitTablets(*table_, keys, 60s, on_done); });
}

std::vector<TabletLocation> TestClient::ListTablets() {
  return Run<absl::StatusOr<std::vector<TabletLocation>>>(
             [&](auto on_done) { core_.ListTablets(*table_, 60s, on_done); })
      .value();
}

ClusterHealth TestClient::CheckCluster() {
  return Run<ClusterHealth>(
      [&](auto on_done) { core_.CheckCluster({.verify_checksums = true}, on_done); });
}

Pending<WriteResult> TestClient::StartWrite(Operation operation, RowBatch rows, Duration timeout) {
  Pending<WriteResult> pending;
  core_.Write(PrepareWrite(*table_, operation, std::move(rows)), timeout, pending.MakeCallback());
  return pending;
}

WriteResult TestClient::Write(Operation operation, const Pairs& pairs, Duration timeout) {
  return StartWrite(operation, MakeRows(pairs), timeout).Await(world_);
}

WriteResult TestClient::RetryWrite(const WriteResult& unknown, Duration timeout) {
  return Run<WriteResult>([&](auto on_done) { core_.Write(unknown.operation, timeout, on_done); });
}

absl::StatusOr<GetResult> TestClient::GetRows(const std::vector<int64_t>& ids, Duration timeout) {
  std::vector<PrimaryKey> keys;
  keys.reserve(ids.size());
  for (const int64_t id : ids) keys.push_back({id});
  return Run<absl::StatusOr<GetResult>>(
      [&](auto on_done) { core_.GetRows(*table_, keys, timeout, on_done); });
}

std::optional<int64_t> TestClient::GetAmount(int64_t id) {
  const std::optional<Row> row = GetRows({id}).value().rows.at(0);
  return row ? std::optional(std::get<int64_t>(row->at(1))) : std::nullopt;
}

absl::StatusOr<std::shared_ptr<ScanStream>> TestClient::OpenScan(ScanOptions options) {
  return Run<absl::StatusOr<std::shared_ptr<ScanStream>>>(
      [&](auto on_done) { core_.OpenScan(*table_, options, on_done); });
}

absl::StatusOr<std::optional<ColumnBatch>> TestClient::ReadBatch(ScanStream& scan) {
  return Run<absl::StatusOr<std::optional<ColumnBatch>>>(
      [&](auto on_done) { scan.ReadBatch(on_done); });
}

absl::StatusOr<Pairs> TestClient::ReadPairs(ScanStream& scan) {
  Pairs pairs;
  while (true) {
    NYALA_ASSIGN_OR_RETURN(const std::optional<ColumnBatch> batch, ReadBatch(scan));
    if (!batch) return pairs;
    AppendPairs(*batch, pairs);
  }
}

absl::StatusOr<Pairs> TestClient::ScanSorted(ScanOptions options) {
  NYALA_ASSIGN_OR_RETURN(const std::shared_ptr<ScanStream> scan, OpenScan(std::move(options)));
  NYALA_ASSIGN_OR_RETURN(Pairs pairs, ReadPairs(*scan));
  std::ranges::sort(pairs);
  return pairs;
}

void SimulatedClusterFixture::StartServers() {
  const auto add_node = [this](const std::string& name, auto start) {
    SimulatedNode& node = world_.AddNode(name);
    const replication::HostOptions host{.data_directory = "/data",
                                        .advertised_address = name + ":7051",
                                        .machine_id = GetMachineId(name),
                                        .log_file_bytes = 256 * kKiB};
    const auto program = [&node, host, start] { node.Own(start(node.runtime(), host).value()); };
    node.SetProgram(program);
    program();
  };
  for (int index = 0; index < 3; ++index) {
    add_node(absl::StrCat("master", index), [this](const Runtime& runtime, const auto& host) {
      master::MasterOptions options{.host = host,
                                    .listen_address = host.advertised_address,
                                    .master_addresses = master_addresses_,
                                    .repair_delay = GetRepairDelay(),
                                    .degraded_drain_delay = kDrainDelay,
                                    .batch_tablet_count = 50,
                                    .max_location_page_size = 50};
      ConfigureMaster(options);
      return master::Master::Start(runtime, options);
    });
  }
  for (int index = 0; index < tserver_count_; ++index) {
    add_node(absl::StrCat("tserver", index), [this](const Runtime& runtime, const auto& host) {
      tserver::TabletServerOptions options{.host = host,
                                           .listen_address = host.advertised_address,
                                           .master_addresses = master_addresses_,
                                           .relays_heartbeats = ShouldRelayHeartbeats(),
                                           .retry_record_lifetime = kRetryRecordLifetime};
      ConfigureTabletServer(options);
      return tserver::TabletServer::Start(runtime, options);
    });
  }
}

void SimulatedClusterFixture::SetUp() {
  StartServers();
  TestClient& first = AddClient();
  ASSERT_THAT(first.Run<absl::StatusOr<uint64_t>>(
                  [&](auto on_done) { first.core().InitializeCluster(60s, on_done); }),
              IsOk());
  world_.RunFor(3s);
}

TestClient& SimulatedClusterFixture::AddClient(CoreOptions options) {
  if (options.master_addresses.empty()) options.master_addresses = master_addresses_;
  SimulatedNode& node = world_.AddNode(absl::StrCat("client", clients_.size()));
  return *clients_.emplace_back(std::make_unique<TestClient>(world_, node, std::move(options)));
}

void SimulatedClusterFixture::CreateTable(const TableDefinition& definition, const Pairs& pairs) {
  ASSERT_THAT(client().CreateTable(definition), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, pairs), IsOk());
}

TestClient& SimulatedClusterFixture::OpenOtherClient(CoreOptions options) {
  TestClient& other = AddClient(std::move(options));
  EXPECT_THAT(other.OpenTable(), IsOk());
  return other;
}

TabletLocation SimulatedClusterFixture::LocateId(int64_t id) {
  const TableDescriptionRef table = client().table().GetDescription();
  const PrimaryKey key = {id};
  std::string partition_key;
  table->partition_schema.ComputePartitionKey(
      *table->schema, schema::EncodeKey(*table->schema, key).value(), partition_key);
  const std::vector<TabletLocation> tablets = client().ListTablets();
  return *std::ranges::find_if(tablets, [&](const auto& tablet) {
    return tablet.partition.Contains(partition_key) &&
           (tablet.key_end.empty() || id < std::get<int64_t>(tablet.key_end[0]));
  });
}

SimulatedNode& SimulatedClusterFixture::GetNode(const std::string& address) {
  return **std::ranges::find(world_.nodes(), address.substr(0, address.find(':')),
                             &SimulatedNode::name);
}

void SimulatedClusterFixture::SetRepliesBlocked(const TestClient& receiver, bool is_blocked) {
  for (int index = 0; index < tserver_count_; ++index) {
    world_.network().SetLinkBlocked(absl::StrCat("tserver", index), receiver.name(), is_blocked);
  }
}

void SimulatedClusterFixture::CrashMasters() {
  for (const std::string& address : master_addresses_) {
    GetNode(address).Crash(simulation::CrashKind::kKill);
  }
}

}  // namespace nyala::client
