#include "unit/tserver/tserver_fixture.h"

#include "absl/strings/str_cat.h"
#include "schema/column_batch.h"
#include "schema/row.h"
#include "unit/schema/row_builder.h"

namespace nyala::tserver {

using schema::TypeKind;
using schema::Value;

TserverFixture::TserverFixture()
    : schema_(*schema::Schema::Create({{"id", {TypeKind::kInt64}},
                                       {"count", {TypeKind::kInt32}, false},
                                       {"note", {TypeKind::kString}, true, "none"}},
                                      {"id"})),
      partition_schema_(*schema::PartitionSchema::Create(*schema_, {}, 0, {"id"})) {
  options_.host.data_directory = "/data";
  options_.master_addresses = {"master:1"};
  options_.memory_limit_bytes = 8 * kMiB;
  heartbeat_response_.set_cluster_id(kClusterId);
  heartbeat_response_.add_masters()->set_address("master:1");

  master_node_ = &world_.AddNode("master");
  master_node_->Own(*rpc::RpcServer::Listen(master_node_->runtime(), "master:1"))
      .RegisterMethod<proto::HeartbeatRequest>(
          proto::METHOD_HEARTBEAT,
          [this](const proto::HeartbeatRequest& request, const rpc::ServerCallPtr& call) {
            heartbeats_[request.server().address()].push_back(request);
            call->Respond(heartbeat_response_);
          });
  simulation::SimulatedNode& client = world_.AddNode("client");
  rpc_client_ = &client.Own(rpc::RpcClient::Create(client.runtime()));
}

std::string TserverFixture::GetAddress(int server) { return absl::StrCat("ts", server, ":1"); }

void TserverFixture::StartServers() {
  for (int server = 0; server < kServerCount; ++server) {
    nodes_[server] = &world_.AddNode(absl::StrCat("ts", server));
    const auto program = [this, server] {
      TabletServerOptions options = options_;
      options.listen_address = GetAddress(server);
      auto started = TabletServer::Start(nodes_[server]->runtime(), options);
      NYALA_CHECK(started.ok(), started.status().ToString());
      servers_[server] = &nodes_[server]->Own(*std::move(started));
    };
    nodes_[server]->SetProgram(program);
    program();
  }
}

void TserverFixture::StartCluster() {
  StartServers();
  for (int server = 0; server < kServerCount; ++server) {
    ASSERT_TRUE(world_.RunUntil([&] { return GetHost(server).IsActive(); }));
  }
  for (int server = 0; server < kServerCount; ++server) {
    const auto call = StartCall<proto::CreateReplicasResponse>(
        server, proto::METHOD_CREATE_REPLICAS, MakeCreateRequest(server, kTabletId));
    ASSERT_EQ(WaitForCall(call).status, absl::OkStatus());
  }
  WaitForLeader();
  world_.RunFor(1s);
}

proto::CreateReplicasRequest TserverFixture::MakeCreateRequest(int server, TabletId tablet_id) {
  proto::CreateReplicasRequest request;
  request.set_boot_id(GetHost(server).GetBootId().value());
  request.set_table_id(1);
  request.set_schema(schema_->encoded());
  request.set_partition_schema(partition_schema_.Encode());
  request.set_history_retention_ms(history_retention_ms_);
  auto& group = *request.add_groups();
  group.set_range_start(*partition_schema_.EncodeRangeBound(*schema_, {{Value(int64_t{0})}}));
  group.set_bucket_count(1);
  AppendVarint(*group.mutable_tablets(), tablet_id.value(), 0, kServerCount);
  for (int member = 0; member < kServerCount; ++member) {
    const uint64_t server_id = GetHost(member).GetServerId().value();
    AppendVarint(*group.mutable_tablets(), member);
    proto::ServerAddress& address = *request.add_servers();
    address.set_server_id(server_id);
    address.set_address(GetAddress(member));
  }
  return request;
}

int64_t TserverFixture::GetMetric(int server, std::string_view name) {
  return nodes_[server]->metrics().GetMetric(name).value();
}

int TserverFixture::WaitForLeader(int excluded_server) {
  int leader = 0;
  NYALA_CHECK(world_.RunUntil([&] {
    for (leader = 0; leader < kServerCount; ++leader) {
      if (leader == excluded_server || !nodes_[leader]->is_running()) continue;
      const replication::Replica* replica = GetHost(leader).FindReplica(tablet_id_);
      if (replica != nullptr && replica->IsReadyLeader()) return true;
    }
    return false;
  }));
  return leader;
}

void TserverFixture::RestartAllServers() {
  for (simulation::SimulatedNode* node : nodes_) node->Crash(simulation::CrashKind::kPowerLoss);
  for (simulation::SimulatedNode* node : nodes_) node->Start();
  world_.network().ResetConnections("client");
  WaitForLeader();
  world_.RunFor(1s);
}

void TserverFixture::CheckpointAllReplicas() {
  world_.RunFor(1s);
  for (int server = 0; server < kServerCount; ++server) {
    GetHost(server).FindReplica(tablet_id_)->RequestCheckpoint();
  }
  world_.RunFor(2s);
}

void TserverFixture::IsolateServer(int server) {
  for (const simulation::SimulatedNode* other : nodes_) {
    if (other == nodes_[server]) continue;
    world_.network().SetLinkBlocked(nodes_[server]->name(), other->name(), true);
    world_.network().SetLinkBlocked(other->name(), nodes_[server]->name(), true);
  }
}

std::string TserverFixture::EncodeRow(Operation operation, int64_t id, std::optional<int64_t> count,
                                      std::optional<std::string> note) const {
  schema::RowBuilder row(*schema_);
  NYALA_CHECK(row.SetValue(0, id).ok());
  NYALA_CHECK(!count || row.SetValue(1, *count).ok());
  NYALA_CHECK(!note || row.SetValue(2, *note).ok());
  std::string batch;
  NYALA_CHECK(schema::AppendWriteRow(*schema_, operation, row.cells(), batch).ok());
  return batch;
}

TserverFixture::WriteMessage TserverFixture::MakeWrite(std::string rows, uint64_t writer_id) {
  proto::WriteRequest request;
  request.set_writer_id(writer_id);
  request.set_watermark(++sequence_number_);
  auto& write = *request.add_writes();
  write.set_tablet_id(tablet_id_.value());
  write.set_sequence_number(sequence_number_);
  write.set_issue_timestamp(GetHost(WaitForLeader()).GetHybridClock().GetTimestamp());
  write.set_schema_version(schema_->version());
  write.set_rows_size(static_cast<uint32_t>(rows.size()));
  return {request, std::move(rows)};
}

CallRef<proto::WriteResponse> TserverFixture::StartWrite(int server, const WriteMessage& write) {
  return StartCall<proto::WriteResponse>(server, proto::METHOD_WRITE, write.request, write.rows);
}

WriteResult TserverFixture::SendWrite(const WriteMessage& write) {
  return WaitForResult(StartWrite(WaitForLeader(), write));
}

CallRef<proto::GetResponse> TserverFixture::StartGet(int server, int64_t id) {
  proto::GetRequest request;
  auto& read = *request.add_reads();
  read.set_tablet_id(tablet_id_.value());
  read.set_schema_version(schema_->version());
  read.add_encoded_keys(*schema::EncodeKey(*schema_, {{Value(id)}}));
  return StartCall<proto::GetResponse>(server, proto::METHOD_GET, request);
}

std::string TserverFixture::GetRow(int64_t id) {
  const auto call = StartGet(WaitForLeader(), id);
  const auto result = WaitForResult(call);
  if (result.has_error()) return TabletError::Code_Name(result.error().code());
  if (result.row_sizes(0) < 0) return "absent";
  const std::vector<Value> row =
      *schema::DecodeRow(*schema_, *schema::EncodeKey(*schema_, {{Value(id)}}), call->attachment);
  return absl::StrCat(std::get<int64_t>(row[1]), ",", std::get<std::string>(row[2]));
}

Timestamp TserverFixture::GetTimestamp(int server) {
  proto::GetTimestampRequest request;
  request.add_tablet_ids(tablet_id_.value());
  const auto call =
      StartCall<proto::GetTimestampResponse>(server, proto::METHOD_GET_TIMESTAMP, request);
  EXPECT_FALSE(WaitForResult(call).has_error());
  return call->response.server_timestamp();
}

CallRef<proto::ScanResponse> TserverFixture::StartScan(int server, Timestamp timestamp,
                                                       const std::string& start_key,
                                                       uint64_t max_bytes) {
  proto::ScanRequest request;
  request.set_timestamp(timestamp);
  request.set_schema_version(schema_->version());
  request.set_scan_spec(schema::ScanSpec{{schema_->column(0).id, schema_->column(1).id}}.Encode());
  request.set_max_bytes(max_bytes);
  auto& scan = *request.add_scans();
  scan.set_tablet_id(tablet_id_.value());
  scan.set_start_key(start_key);
  return StartCall<proto::ScanResponse>(server, proto::METHOD_SCAN, request);
}

std::optional<std::string> TserverFixture::ReadScanPage(Timestamp timestamp,
                                                        const std::string& start_key,
                                                        uint64_t max_bytes, ScanResult& scan) {
  const auto call = StartScan(WaitForLeader(), timestamp, start_key, max_bytes);
  const auto result = WaitForResult(call);
  scan.error = result.error().code();
  ++scan.page_count;
  if (result.batch_size() != 0) {
    const schema::ColumnBatch batch = *schema::ColumnBatch::Decode(
        SharedBuffer(call->attachment), {{TypeKind::kInt64, TypeKind::kInt32}});
    for (size_t index = 0; index < batch.row_count(); ++index) {
      const auto id = LoadFixed<int64_t>(batch.columns()[0].GetCell(index).bytes.data());
      const auto count = LoadFixed<int32_t>(batch.columns()[1].GetCell(index).bytes.data());
      EXPECT_TRUE(scan.counts.emplace(id, count).second) << "row " << id << " is repeated";
    }
  }
  return result.has_more() ? std::optional(result.resume_key()) : std::nullopt;
}

ScanResult TserverFixture::ScanRows(Timestamp timestamp) {
  ScanResult scan;
  for (std::optional<std::string> key = ""; key;) key = ReadScanPage(timestamp, *key, kMiB, scan);
  return scan;
}

CallRef<proto::AlterTabletsResponse> TserverFixture::StartAlteration(
    const schema::SchemaRef& new_schema) {
  proto::AlterTabletsRequest request;
  request.add_tablet_ids(tablet_id_.value());
  new_schema ? request.set_schema(new_schema->encoded()) : request.set_seal(true);
  request.set_history_retention_ms(history_retention_ms_);
  return StartCall<proto::AlterTabletsResponse>(WaitForLeader(), proto::METHOD_ALTER_TABLETS,
                                                request);
}

void TserverFixture::ExpectEqualChecksums(uint64_t expected_row_count) {
  const int leader = WaitForLeader();
  proto::ChecksumReplicasRequest request;
  request.set_timestamp(GetTimestamp(leader));
  auto& replica = *request.add_replicas();
  replica.set_tablet_id(tablet_id_.value());
  const auto get_checksum = [&](int server) {
    return WaitForResult(StartCall<proto::ChecksumReplicasResponse>(
        server, proto::METHOD_CHECKSUM_REPLICAS, request));
  };
  const auto expected = get_checksum(leader);
  EXPECT_EQ(expected.row_count(), expected_row_count);
  replica.set_fence_index(expected.fence_index());
  replica.set_schema(expected.schema());
  for (int server = 0; server < kServerCount; ++server) {
    const auto actual = get_checksum(server);
    EXPECT_EQ(actual.error().message(), "");
    EXPECT_EQ(actual.checksum(), expected.checksum()) << "server " << server;
  }
}

}  // namespace nyala::tserver
