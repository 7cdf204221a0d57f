// Full reports that take several heartbeats.
#include <gtest/gtest.h>

#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

TEST(ReportTest, RestartedMasterReadsOneFullReportPerServerAndLosesNoLiveServer) {
  constexpr int64_t kServerCount = 8;
  TestCluster cluster(kServerCount, 1, {.max_peer_count = 4, .batch_tablet_count = 64},
                      {.report_count_without_credit = 16});
  cluster.InitializeCluster();
  ASSERT_TRUE(cluster.CreateTable(MakeCreateRequest("events", 30 * kServerCount)).ok());

  simulation::SimulatedNode& node = cluster.masters[0].node;
  node.Crash(simulation::CrashKind::kKill);
  node.Start();
  const auto get_metric = [&](const char* name) { return node.metrics().GetMetric(name).value(); };
  const int64_t initial_report_count = get_metric("master_full_reports_total");
  int64_t live_count = 0;
  for (Duration elapsed{}; elapsed < 3s; elapsed += 50ms) {
    cluster.world.RunFor(50ms);
    EXPECT_GE(get_metric("master_live_tservers"), live_count);
    live_count = get_metric("master_live_tservers");
  }
  EXPECT_EQ(live_count, kServerCount);
  EXPECT_EQ(get_metric("master_full_reports_total") - initial_report_count, kServerCount);
}

TEST(ReportTest, LostServersAreListedOnlyUntilTheSenderKnowsThem) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  cluster.world.RunFor(2s);
  cluster.tservers[0].RestartWithEmptyDisk();
  cluster.world.RunFor(5s);
  proto::HeartbeatRequest request;
  *request.mutable_info() = cluster.tservers[1].GetHost().GetServerInfo();
  request.mutable_server()->set_server_id(1);
  request.mutable_server()->set_address("other:7050");
  request.mutable_boot_history()->add_positions()->set_boot_id(1);
  for (const int expected_count : {1, 0}) {
    const auto response = cluster.CallServer<proto::HeartbeatResponse>(
        cluster.masters[0], proto::METHOD_HEARTBEAT, request);
    EXPECT_EQ(response.value().lost_server_ids_size(), expected_count);
    *request.mutable_directory_version() = response->directory_version();
  }
}

}  // namespace
}  // namespace nyala::master
