// Requests that a stock client never sends.
#include "proto/tserver_read.pb.h"
#include "proto/tserver_scan.pb.h"
#include "rpc/request_limits.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

class ReaderLimitsTest : public TserverFixture {
 protected:
  CallRef<proto::GetTimestampResponse> StartGetTimestamp(size_t tablet_count,
                                                         Timestamp observed_timestamp = 0) {
    proto::GetTimestampRequest request;
    request.mutable_header()->set_observed_timestamp(observed_timestamp);
    request.mutable_tablet_ids()->Resize(static_cast<int>(tablet_count), kTabletId.value());
    return StartCall<proto::GetTimestampResponse>(WaitForLeader(), proto::METHOD_GET_TIMESTAMP,
                                                  request);
  }

  // Each of the reads names row 1 `key_count` times.
  PendingCall<proto::GetResponse> GetRepeatedly(size_t read_count, size_t key_count) {
    proto::GetRequest request;
    request.set_accepts_partial_results(true);
    proto::GetRequest::TabletRead read;
    read.set_tablet_id(kTabletId.value());
    read.set_schema_version(schema_->version());
    const std::string key = *schema::EncodeKey(*schema_, {{schema::Value(int64_t{1})}});
    for (size_t index = 0; index < key_count; ++index) read.add_encoded_keys(key);
    for (size_t index = 0; index < read_count; ++index) *request.add_reads() = read;
    return WaitForCall(StartCall<proto::GetResponse>(WaitForLeader(), proto::METHOD_GET, request));
  }
};

TEST_F(ReaderLimitsTest, SeriesOfRequestsCannotMoveTheClock) {
  StartCluster();
  const replication::HybridClock& clock = GetHost(WaitForLeader()).GetHybridClock();
  for (const Duration step : {Duration(9s), Duration(500us)}) {
    for (int count = 0; count < 1000; ++count) {
      WaitForCall(StartGetTimestamp(0, clock.GetLatestTimestamp() + step.count()));
    }
    EXPECT_LT(clock.GetLatestTimestamp(),
              nodes_[0]->clock().GetWallTimeNanos() + Duration(10s + 10ms).count());
  }
}

TEST_F(ReaderLimitsTest, RequestWithTooManyTabletsOrKeysIsRefused) {
  StartCluster();
  constexpr size_t kLimit = rpc::kMaxRequestTabletCount;
  EXPECT_EQ(WaitForCall(StartGetTimestamp(kLimit)).response.results_size(), kLimit);
  EXPECT_TRUE(absl::IsInvalidArgument(WaitForCall(StartGetTimestamp(kLimit + 1)).status));
  EXPECT_TRUE(absl::IsInvalidArgument(GetRepeatedly(kLimit + 1, 1).status));
  EXPECT_TRUE(absl::IsInvalidArgument(GetRepeatedly(1, rpc::kMaxRequestKeyCount + 1).status));
  proto::ScanRequest scan;
  for (size_t index = 0; index <= kLimit; ++index) scan.add_scans();
  EXPECT_TRUE(absl::IsInvalidArgument(
      WaitForCall(StartCall<proto::ScanResponse>(0, proto::METHOD_SCAN, scan)).status));
}

TEST_F(ReaderLimitsTest, ConcurrentRequestsShareABudget) {
  StartCluster();
  const auto first = StartGetTimestamp(rpc::kMaxRequestTabletCount);
  const auto second = StartGetTimestamp(rpc::kMaxRequestTabletCount);
  EXPECT_EQ(WaitForCall(first).status, absl::OkStatus());
  EXPECT_TRUE(absl::IsResourceExhausted(WaitForCall(second).status));
  EXPECT_EQ(WaitForCall(StartGetTimestamp(rpc::kMaxRequestTabletCount)).status, absl::OkStatus());
}

TEST_F(ReaderLimitsTest, ManyReadsOfOneLargeRowStayWithinTheMemoryLimit) {
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 1, 1, std::string(100 * kKiB, 'x')));
  for (const bool is_in_segment : {false, true}) {
    if (is_in_segment) CheckpointAllReplicas();
    const PendingCall<proto::GetResponse> call = GetRepeatedly(250, 1);
    EXPECT_EQ(call.response.results_size(), 250) << call.status;
    EXPECT_GT(call.attachment.size(), 100 * kKiB);
    EXPECT_LT(call.attachment.size(), options_.memory_limit_bytes / 2);
  }
}

// Each would hold its row until the leader's confirmation round ends.
TEST_F(ReaderLimitsTest, UnconfirmedGetsReadFewLargeRows) {
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 1, 1, std::string(100 * kKiB, 'x')));
  const int leader = WaitForLeader();
  IsolateServer(leader);
  for (int count = 0; count < 100; ++count) StartGet(leader, 1);
  world_.RunFor(5ms);
  EXPECT_GT(GetMetric(leader, "early_reads_skipped_total"), 90);
}

TEST_F(ReaderLimitsTest, CachedSpecificationIsNotSharedBetweenCallers) {
  StartCluster();
  proto::ScanRequest request;
  request.set_timestamp(WriteRows(EncodeRow(Operation::kInsert, 1, 1)).timestamp());
  request.set_schema_version(schema_->version());
  request.set_max_bytes(kMiB);
  request.add_scans()->set_tablet_id(kTabletId.value());
  request.set_spec_id(7);
  request.set_scan_spec("malformed");
  const int leader = WaitForLeader();
  simulation::SimulatedNode& other = world_.AddNode("other");
  bool has_failed = false;
  other.Own(rpc::RpcClient::Create(other.runtime()))
      .Call<proto::ScanResponse>(
          {.address = absl::StrCat("ts", leader, ":1")}, proto::METHOD_SCAN, request, {},
          [&](const auto& reply) { has_failed = reply->message.results(0).has_error(); });
  ASSERT_TRUE(world_.RunUntil([&] { return has_failed; }));

  request.set_scan_spec(schema::ScanSpec{{schema_->column(0).id}}.Encode());
  EXPECT_FALSE(WaitForResult(StartCall<proto::ScanResponse>(leader, proto::METHOD_SCAN, request))
                   .has_error());
}

TEST_F(ReaderLimitsTest, KeysOfATimedOutGetAreNotLookedUp) {
  constexpr int64_t kKeyCount = 1000;
  options_.host.disk_stall_timeout = 1h;
  StartCluster();
  std::string rows;
  proto::GetRequest request;
  auto& read = *request.add_reads();
  read.set_tablet_id(kTabletId.value());
  read.set_schema_version(schema_->version());
  for (int64_t id = 0; id < kKeyCount; ++id) {
    rows += EncodeRow(Operation::kUpsert, id, id, "note");
    read.add_encoded_keys(*schema::EncodeKey(*schema_, {{schema::Value(id)}}));
  }
  ASSERT_FALSE(WriteRows(rows).has_error());
  CheckpointAllReplicas();
  const int leader = WaitForLeader();
  const auto call = StartCall<proto::GetResponse>(leader, proto::METHOD_GET, request);
  ASSERT_TRUE(world_.RunUntil([&] { return GetMetric(leader, "segment_lookup_keys_total") > 0; }));
  nodes_[leader]->SetDiskHanging(true);
  world_.RunFor(1min);
  ASSERT_TRUE(absl::IsDeadlineExceeded(call->status)) << call->status;
  nodes_[leader]->SetDiskHanging(false);
  world_.RunFor(5s);
  EXPECT_LT(GetMetric(leader, "segment_lookup_keys_total"), kKeyCount / 2);
}

}  // namespace
}  // namespace nyala::tserver
