// Three simulated tablet servers that share one tablet, a mock master, and a client that sends raw
// requests.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "proto/master.pb.h"
#include "proto/tserver_admin.pb.h"
#include "proto/tserver_read.pb.h"
#include "proto/tserver_scan.pb.h"
#include "proto/tserver_write.pb.h"
#include "schema/partition_schema.h"
#include "schema/scan_spec.h"
#include "schema/write_batch.h"
#include "simulation/runtime/simulated_world.h"
#include "tserver/tablet_server.h"

namespace nyala::tserver {

using proto::TabletError;
using schema::Operation;
using WriteResult = proto::WriteResponse::TabletResult;
using CountsById = std::map<int64_t, int64_t>;

// The merged responses of a call.
template <typename Response>
struct PendingCall {
  bool is_done = false;
  absl::Status status;
  Response response;
  std::string attachment;
};
template <typename Response>
using CallRef = std::shared_ptr<PendingCall<Response>>;

struct ScanResult {
  TabletError::Code error = TabletError::UNSPECIFIED;
  CountsById counts;
  int page_count = 0;
};

// The table is (id int64 key, count int32 not null, note string default "none"). The tablet holds
// the IDs from 0 up.
class TserverFixture : public testing::Test {
 protected:
  static constexpr int kServerCount = 3;
  static constexpr TabletId kTabletId{2};
  static constexpr uint64_t kClusterId = 77;

  TserverFixture();

  // Uses `options_`, and returns when the tablet has a leader.
  void StartCluster();
  void StartServers();
  proto::CreateReplicasRequest MakeCreateRequest(int server, TabletId tablet_id);

  replication::Host& GetHost(int server) { return servers_[server]->GetHost(); }
  int64_t GetMetric(int server, std::string_view name);
  int WaitForLeader(int excluded_server = -1);
  void RestartAllServers();
  void CheckpointAllReplicas();
  // Blocks both directions between `server` and the other tablet servers, but not the client.
  void IsolateServer(int server);

  template <typename Response>
  CallRef<Response> StartCall(int server, proto::Method method,
                              const google::protobuf::MessageLite& request,
                              std::string attachment = {}) {
    auto call = std::make_shared<PendingCall<Response>>();
    rpc_client_->Call<Response>({.address = GetAddress(server)}, method, request,
                                {SharedBuffer(std::move(attachment))},
                                [call](const absl::StatusOr<rpc::Reply<Response>>& reply) {
                                  call->status = reply.status();
                                  call->is_done = !reply.ok() || reply->is_last;
                                  if (!reply.ok()) return;
                                  call->response.MergeFrom(reply->message);
                                  call->attachment += reply->attachment.view();
                                });
    return call;
  }

  template <typename Response>
  PendingCall<Response> WaitForCall(const CallRef<Response>& call) {
    EXPECT_TRUE(world_.RunUntil([&] { return call->is_done; }));
    return *call;
  }

  // Waits for a call that names one tablet.
  template <typename Response>
  typename Response::TabletResult WaitForResult(const CallRef<Response>& call) {
    const absl::Status status = WaitForCall(call).status;
    NYALA_CHECK(status.ok() && call->response.results_size() == 1, status.ToString());
    return call->response.results(0);
  }

  std::string EncodeRow(Operation operation, int64_t id, std::optional<int64_t> count = {},
                        std::optional<std::string> note = {}) const;

  struct WriteMessage {
    proto::WriteRequest request;
    std::string rows;
  };
  // Has the next sequence number, and a watermark that covers the writer's earlier writes.
  WriteMessage MakeWrite(std::string rows, uint64_t writer_id = 1);
  CallRef<proto::WriteResponse> StartWrite(int server, const WriteMessage& write);
  WriteResult SendWrite(const WriteMessage& write);  // To the leader.
  WriteResult WriteRows(std::string rows) { return SendWrite(MakeWrite(std::move(rows))); }

  CallRef<proto::GetResponse> StartGet(int server, int64_t id);
  // Returns "count,note", "absent" or the name of the error.
  std::string GetRow(int64_t id);

  Timestamp GetTimestamp(int server);
  CallRef<proto::ScanResponse> StartScan(int server, Timestamp timestamp,
                                         const std::string& start_key, uint64_t max_bytes);
  // Adds the page to `scan`, and returns where the scan continues.
  std::optional<std::string> ReadScanPage(Timestamp timestamp, const std::string& start_key,
                                          uint64_t max_bytes, ScanResult& scan);
  ScanResult ScanRows(Timestamp timestamp);

  // Seals the tablet if `new_schema` is null.
  CallRef<proto::AlterTabletsResponse> StartAlteration(const schema::SchemaRef& new_schema);
  void ExpectEqualChecksums(uint64_t expected_row_count);

  simulation::SimulatedWorld world_{1};
  TabletServerOptions options_;
  TabletId tablet_id_ = kTabletId;  // The one that requests address.
  schema::SchemaRef schema_;
  schema::PartitionSchema partition_schema_;
  uint64_t history_retention_ms_ = 3'600'000;
  std::array<simulation::SimulatedNode*, kServerCount> nodes_{};
  simulation::SimulatedNode* master_node_ = nullptr;
  // Each server's heartbeats, and the mock master's answer to them.
  std::map<std::string, std::vector<proto::HeartbeatRequest>> heartbeats_;
  proto::HeartbeatResponse heartbeat_response_;

 private:
  static std::string GetAddress(int server);

  std::array<TabletServer*, kServerCount> servers_{};
  rpc::RpcClient* rpc_client_ = nullptr;
  uint64_t sequence_number_ = 0;
};

}  // namespace nyala::tserver
