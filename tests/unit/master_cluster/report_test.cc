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

}  // namespace
}  // namespace nyala::master
