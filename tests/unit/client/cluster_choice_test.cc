// Clients and servers whose list of masters is partly foreign or outdated.
#include "master/master.h"
#include "tserver/tablet_server.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;
using simulation::CrashKind;
using simulation::SimulatedNode;

class ClusterChoiceTest : public SimulatedClusterFixture {
 protected:
  using Addresses = std::vector<std::string>;

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(), {{1, 1}});
    foreign_host_ = &StartMaster("foreign", {"foreign:7051"});
    TestClient& foreign_client = AddClient({.master_addresses = {"foreign:7051"}});
    ASSERT_THAT(foreign_client.Run<absl::StatusOr<uint64_t>>(
                    [&](auto on_done) { foreign_client.core().InitializeCluster(60s, on_done); }),
                IsOk());
  }

  replication::Host& StartMaster(const std::string& name, const Addresses& masters) {
    SimulatedNode& node = world().AddNode(name);
    const master::MasterOptions options{.host = {.data_directory = "/data"},
                                        .listen_address = name + ":7051",
                                        .master_addresses = masters};
    return node.Own(master::Master::Start(node.runtime(), options).value()).GetHost();
  }

  static replication::Host& StartTabletServer(SimulatedNode& node, const Addresses& masters) {
    const tserver::TabletServerOptions options{.host = {.data_directory = "/data"},
                                               .listen_address = node.name() + ":7051",
                                               .master_addresses = masters};
    return node.Own(tserver::TabletServer::Start(node.runtime(), options).value()).GetHost();
  }

  // Makes the foreign master answer first.
  void DelayOwnMasters(const std::string& node_name) {
    for (const char* name : {"master0", "master1", "master2"}) {
      world().network().SetLinkBlocked(name, node_name, true);
    }
    world().RunFor(300ms);
    world().network().Heal();
    world().RunFor(5s);
  }

  void ChangeMasters(MasterChange change, const std::string& address) {
    const auto send_request = [&](auto on_done) {
      client().core().ChangeMasters(change, address, 60s, on_done);
    };
    while (!client().Run<absl::StatusOr<bool>>(send_request).value()) world().RunFor(100ms);
  }

  void ReplaceAllMasters() {
    for (int index = 0; index < 3; ++index) {
      StartMaster(absl::StrCat("new", index), master_addresses());
      ChangeMasters(MasterChange::kAdd, absl::StrCat("new", index, ":7051"));
    }
    for (const std::string& address : master_addresses()) {
      ChangeMasters(MasterChange::kRemove, address);
    }
    CrashMasters();
  }

  const Addresses mixed_addresses_ = {"foreign:7051", "master1:7051", "master2:7051"};
  replication::Host* foreign_host_ = nullptr;
};

TEST_F(ClusterChoiceTest, ClientIgnoresAForeignMasterThatAnswersFirst) {
  TestClient& other = AddClient({.master_addresses = mixed_addresses_});
  const Pending<absl::StatusOr<TableHandleRef>> table;
  other.core().OpenTable("events", 60s, table.MakeCallback());
  DelayOwnMasters(other.name());
  EXPECT_THAT(table.Await(world()), IsOk());
}

TEST_F(ClusterChoiceTest, ClientRefusesAForeignMasterWhileTheOthersAreDown) {
  CrashMasters();
  EXPECT_THAT(AddClient({.master_addresses = mixed_addresses_}).DropTable(),
              HasError(StatusCode::kUnavailable, "no cluster has a majority"));
}

TEST_F(ClusterChoiceTest, ClientWithAKnownClusterIdNeedsNoMajority) {
  const ClusterId cluster_id(client().CheckCluster().status.cluster_id);
  CoreOptions options{.master_addresses = {"removed1:7051", "removed2:7051", "master1:7051"}};
  EXPECT_THAT(AddClient(options).OpenTable(), HasError(StatusCode::kUnavailable, "majority"));
  options.known_cluster_id = cluster_id;
  EXPECT_THAT(AddClient(options).OpenTable(), IsOk());
}

TEST_F(ClusterChoiceTest, ClientRefusesATie) {
  EXPECT_THAT(AddClient({.master_addresses = {"foreign:7051", "master1:7051"}}).OpenTable(),
              HasError(StatusCode::kFailedPrecondition, "foreign:7051 belongs to cluster"));
}

TEST_F(ClusterChoiceTest, ClientAcceptsOneOwnMasterBesideAForeignAndADeadOne) {
  GetNode("master2").Crash(CrashKind::kKill);
  EXPECT_THAT(AddClient({.master_addresses = mixed_addresses_}).OpenTable(), IsOk());
}

TEST_F(ClusterChoiceTest, EmptyTabletServerJoinsTheMajority) {
  const replication::Host& host = StartTabletServer(world().AddNode("added"), mixed_addresses_);
  DelayOwnMasters("added");
  EXPECT_TRUE(host.GetClusterId());
  EXPECT_NE(host.GetClusterId(), foreign_host_->GetClusterId());
  EXPECT_EQ(foreign_host_->GetServerAddress(host.GetServerId()), "");
}

TEST_F(ClusterChoiceTest, EmptyMasterJoinsTheMajority) {
  const replication::Host& host = StartMaster("added", mixed_addresses_);
  DelayOwnMasters("added");
  EXPECT_TRUE(host.GetClusterId());
  EXPECT_NE(host.GetClusterId(), foreign_host_->GetClusterId());
}

TEST_F(ClusterChoiceTest, TabletServerOfTheMinorityExits) {
  SimulatedNode& node = world().AddNode("added");
  StartTabletServer(node, {"foreign:7051"});
  world().RunFor(5s);
  node.Crash(CrashKind::kKill);
  node.SetProgram([&] { StartTabletServer(node, mixed_addresses_); });
  node.Start();
  DelayOwnMasters("added");
  EXPECT_THAT(node.termination_reason(),
              HasError(StatusCode::kFailedPrecondition, "belong to another cluster"));
}

TEST_F(ClusterChoiceTest, IdleClientFollowsReplacedMasters) {
  TestClient& idle = AddClient();
  ASSERT_THAT(idle.OpenTable("missing"), HasError(StatusCode::kNotFound, ""));
  ReplaceAllMasters();
  EXPECT_THAT(idle.OpenTable(), IsOk());
}

TEST_F(ClusterChoiceTest, PausedClientLearnsReplacedMastersFromTabletServers) {
  TestClient& paused = OpenOtherClient();
  GetNode(paused.name()).Pause();
  ReplaceAllMasters();
  GetNode(paused.name()).Resume();
  EXPECT_THAT(paused.OpenTable(), IsOk());
}

}  // namespace
}  // namespace nyala::client
