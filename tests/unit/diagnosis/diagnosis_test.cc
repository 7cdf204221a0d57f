#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "diagnosis/activity.h"
#include "diagnosis/health_summary.h"

namespace nyala::diagnosis {
namespace {

using testing::ElementsAre;
using testing::Field;

constexpr int64_t kWallTimeSeconds = 1'800'000'000;
constexpr int64_t kSecondsPerDay = 86'400;

TEST(VerdictTest, KindsAreOrderedBySeverityAndHaveANextStep) {
  HealthState previous_state = HealthState::kUnavailable;
  for (size_t index = 0; index < kFindingKindCount; ++index) {
    HealthSummary summary;
    summary.AddFinding(static_cast<FindingKind>(index), "message");
    EXPECT_LE(summary.GetState(), previous_state);
    EXPECT_GT(summary.GetState(), HealthState::kHealthy);
    EXPECT_THAT(summary.ListFindings().at(0).next_step, testing::EndsWith("."));
    previous_state = summary.GetState();
  }
}

TEST(VerdictTest, CertificateIsAWarningForThirtyDaysAndThenAFailure) {
  proto::GetClusterStatusResponse cluster;
  cluster.set_wall_time_seconds(kWallTimeSeconds);
  proto::ServerInfo& info = *cluster.add_master_statuses()->mutable_info();
  for (const auto& [day_count, expected_state] : {std::pair(31, HealthState::kHealthy),
                                                  {29, HealthState::kWarning},
                                                  {0, HealthState::kDegraded}}) {
    info.set_certificate_expiry_time(kWallTimeSeconds + day_count * kSecondsPerDay);
    EXPECT_EQ(AssessCluster(cluster).GetState(), expected_state) << day_count;
  }
}

TEST(VerdictTest, ThousandsOfUnreachableServersGiveAFewFindings) {
  proto::GetClusterStatusResponse cluster;
  for (int index = 0; index < 3000; ++index) cluster.add_tservers();
  const HealthSummary summary = AssessCluster(cluster);
  EXPECT_EQ(summary.CountFindings(FindingKind::kUnreachableServer), 3000);
  EXPECT_EQ(summary.ListFindings().size(), 6);
  EXPECT_THAT(summary.ListFindings().back().message, testing::HasSubstr("2995 more"));
}

TEST(VerdictTest, OnlyALastingDegradationIsAFinding) {
  proto::GetClusterStatusResponse cluster;
  proto::ServerStatus& server = *cluster.add_tservers();
  server.set_is_live(true);
  server.mutable_degradation()->set_reason(proto::Degradation::SLOW_DISK);
  server.mutable_degradation()->set_duration_ms(9000);
  EXPECT_EQ(AssessCluster(cluster).GetState(), HealthState::kHealthy);
  server.mutable_degradation()->set_duration_ms(11'000);
  server.mutable_disk()->set_level(proto::DiskStatus::LOW);
  EXPECT_THAT(AssessCluster(cluster).ListFindings(),
              ElementsAre(Field(&HealthFinding::kind, "degraded_server"),
                          Field(&HealthFinding::kind, "disk_low")));
}

TEST(VerdictTest, OneSlowServerInTenIsAWarningButAnUnreachableOneIsNot) {
  proto::GetClusterStatusResponse cluster;
  for (int index = 0; index < 30; ++index) cluster.add_tservers()->set_is_live(true);
  const auto degrade_server = [&](int index, proto::Degradation::Reason reason) {
    proto::Degradation& degradation = *cluster.mutable_tservers(index)->mutable_degradation();
    degradation.set_reason(reason);
    degradation.set_duration_ms(11'000);
  };
  degrade_server(0, proto::Degradation::SLOW_DISK);
  degrade_server(1, proto::Degradation::SLOW_RESPONSES);
  degrade_server(2, proto::Degradation::SLOW_RESPONSES);
  EXPECT_EQ(AssessCluster(cluster).GetState(), HealthState::kWarning);
  EXPECT_EQ(AssessCluster(cluster).CountFindings(FindingKind::kSlowServer), 3);

  degrade_server(3, proto::Degradation::SLOW_RESPONSES);
  EXPECT_EQ(AssessCluster(cluster).CountFindings(FindingKind::kDegradedServer), 4);
  for (const auto reason :
       {proto::Degradation::UNREACHABLE_FOR_PEERS, proto::Degradation::ADDRESS_UNREACHABLE,
        proto::Degradation::UNREACHABLE_FOR_CLIENTS}) {
    degrade_server(3, reason);
    EXPECT_EQ(AssessCluster(cluster).CountFindings(FindingKind::kDegradedServer), 1) << reason;
  }
}

TEST(ActivityTest, ScansAreRankedByTheirSumOverAllServers) {
  std::vector<proto::GetActivityResponse> reports(3);
  const auto add_scan = [&](size_t server_index, uint64_t scan_id, double busy_seconds) {
    proto::ScanActivity& scan = *reports[server_index].add_scans();
    scan.set_scan_id(scan_id);
    scan.set_busy_seconds(busy_seconds);
  };
  for (size_t index = 0; index < reports.size(); ++index) add_scan(index, 7, 2);
  add_scan(1, 8, 1);
  add_scan(2, 9, 5);
  const proto::GetActivityResponse total = MergeActivity(reports, 2);
  ASSERT_EQ(total.scans_size(), 2);
  EXPECT_EQ(total.scans(0).scan_id(), 7);
  EXPECT_EQ(total.scans(0).busy_seconds(), 6);
  EXPECT_EQ(total.scans(1).scan_id(), 9);
}

}  // namespace
}  // namespace nyala::diagnosis
