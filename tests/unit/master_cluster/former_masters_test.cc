// Masters that `nyala master recover` has given up while they were paused or cut off.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "proto/quarantine.pb.h"
#include "proto/tserver_admin.pb.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using Request = proto::RecoverCatalogRequest;

class FormerMastersTest : public ::testing::Test {
 protected:
  FormerMastersTest() {
    cluster_.InitializeCluster();
    table_ = cluster_.CreateTable(MakeCreateRequest("a", 1)).value();
    cluster_.world.RunFor(5s);
  }

  void RecoverFirstMaster() {
    for (const Request::Step step : {Request::QUARANTINE, Request::FOUND}) {
      cluster_.world.RunFor(6s);
      Request request;
      request.set_step(step);
      const auto response = cluster_.CallServer<proto::RecoverCatalogResponse>(
          cluster_.masters[0], proto::METHOD_RECOVER_CATALOG, request, 1min);
      ASSERT_TRUE(response.ok() || step == Request::QUARANTINE) << response.status();
    }
  }

  void IsolateFormerMasters() {
    for (const char* master : {"master1", "master2"}) {
      for (const char* other : {"master0", "tserver0", "tserver1", "tserver2"}) {
        cluster_.world.network().SetLinkBlocked(master, other, true);
        cluster_.world.network().SetLinkBlocked(other, master, true);
      }
    }
  }

  void ExpectNoAcknowledgedRename() {
    proto::AlterTableRequest request;
    request.set_request_id(1);
    request.set_table_id(table_.table_id());
    request.set_new_name("b");
    for (const int index : {1, 2}) {
      const auto response = cluster_.CallServer<proto::AlterTableResponse>(
          cluster_.masters[index], proto::METHOD_ALTER_TABLE, request);
      EXPECT_TRUE(!response.ok() || response->has_error());
    }
  }

  void ExpectQuarantinedCatalogs() {
    cluster_.world.RunFor(5s);
    for (const int index : {1, 2}) {
      EXPECT_EQ(cluster_.masters[index].GetHost().FindReplica(kCatalogTabletId), nullptr);
    }
    EXPECT_TRUE(cluster_.GetTable("a").ok());
    EXPECT_TRUE(cluster_.HasHealthyTablets(1));
  }

  TestCluster cluster_{3};
  proto::TableInfo table_;
};

TEST_F(FormerMastersTest, ResumedMastersQuarantineTheirCatalog) {
  for (const int index : {1, 2}) cluster_.masters[index].node.Pause();
  RecoverFirstMaster();
  for (const int index : {1, 2}) cluster_.masters[index].node.Resume();
  ExpectQuarantinedCatalogs();
}

TEST_F(FormerMastersTest, IsolatedMastersAcknowledgeNoRenameAndQuarantineTheirCatalogLater) {
  IsolateFormerMasters();
  RecoverFirstMaster();
  ExpectNoAcknowledgedRename();
  cluster_.world.network().Heal();
  ExpectQuarantinedCatalogs();
}

TEST_F(FormerMastersTest, ResumedMastersBehindAPartitionAcknowledgeNoRename) {
  for (const int index : {1, 2}) cluster_.masters[index].node.Pause();
  IsolateFormerMasters();
  RecoverFirstMaster();
  for (const int index : {1, 2}) cluster_.masters[index].node.Resume();
  // Their view, which does not count the pause, still has live tablet servers.
  cluster_.WaitUntil([&] {
    return std::ranges::any_of(std::array{1, 2}, [&](int index) {
      return cluster_.masters[index].GetHost().FindReplica(kCatalogTabletId)->IsReadyLeader() &&
             cluster_.masters[index].GetHost().IsActive();
    });
  });
  ExpectNoAcknowledgedRename();
}

TEST_F(FormerMastersTest, RestartedTabletServerRefusesACommandOfTheFormerEpoch) {
  for (const int index : {1, 2}) cluster_.masters[index].node.Pause();
  RecoverFirstMaster();
  cluster_.masters[0].node.Crash(simulation::CrashKind::kKill);
  TestServer& server = cluster_.tservers[0];
  server.node.Crash(simulation::CrashKind::kPowerLoss);
  server.node.Start();
  const TabletId tablet_id = server.GetHost().ListTablets().at(0);
  proto::DeleteReplicasRequest request;
  request.add_deletions()->set_tablet_id(tablet_id.value());
  const auto response = cluster_.CallServer<proto::DeleteReplicasResponse>(
      server, proto::METHOD_DELETE_REPLICAS, request);
  EXPECT_THAT(response.status().ToString(), ::testing::HasSubstr("has master epoch 0"));
  EXPECT_NE(server.GetHost().FindReplica(tablet_id), nullptr);
}

}  // namespace
}  // namespace nyala::master
