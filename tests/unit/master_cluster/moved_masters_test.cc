// Masters that restart with their own disks at other addresses.
#include <gtest/gtest.h>

#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

class MovedMastersTest : public ::testing::Test {
 protected:
  MovedMastersTest() {
    cluster_.InitializeCluster();
    EXPECT_TRUE(cluster_.CreateTable(MakeCreateRequest("a", 1)).ok());
    cluster_.world.RunFor(5s);
    for (TestServer* server : ListServers()) server->node.Crash(simulation::CrashKind::kKill);
  }

  std::vector<TestServer*> ListServers() {
    std::vector<TestServer*> servers;
    servers.reserve(cluster_.masters.size());
    for (TestServer& server : cluster_.masters) servers.push_back(&server);
    for (TestServer& server : cluster_.tservers) servers.push_back(&server);
    return servers;
  }

  // Each master gets the disk of the previous one.
  void RotateDisks() {
    simulation::DiskImage previous = cluster_.masters.back().node.disk().SaveImage();
    for (TestServer& master : cluster_.masters) {
      master.node.disk().RestoreImage(std::exchange(previous, master.node.disk().SaveImage()));
    }
  }

  void StartServers() {
    cluster_.master_addresses.clear();
    for (const TestServer& master : cluster_.masters) {
      cluster_.master_addresses.push_back(master.GetAddress());
    }
    for (TestServer* server : ListServers()) server->node.Start();
  }

  void ExpectGroupAtCurrentAddresses() {
    cluster_.world.RunFor(15s);
    ASSERT_TRUE(cluster_.GetTable("a").ok());
    for (const TestServer& master : cluster_.masters) {
      for (const TestServer& other : cluster_.masters) {
        if (&other == &master) continue;
        EXPECT_EQ(master.GetHost().GetServerAddress(other.GetHost().GetServerId()),
                  other.GetAddress());
      }
    }
  }

  TestCluster cluster_{3};
};

TEST_F(MovedMastersTest, MastersAtEachOthersAddressesFormTheGroup) {
  RotateDisks();
  StartServers();
  ExpectGroupAtCurrentAddresses();
}

TEST_F(MovedMastersTest, MastersAtPartlyReusedAddressesFormTheGroup) {
  RotateDisks();
  cluster_.masters[0].port = 2;
  StartServers();
  ExpectGroupAtCurrentAddresses();
}

TEST_F(MovedMastersTest, MastersThatMovedDuringANetworkFailureFormTheGroup) {
  for (TestServer& master : cluster_.masters) {
    master.port = 2;
    cluster_.world.network().Partition({master.node.name()});
  }
  StartServers();
  cluster_.world.RunFor(20s);
  cluster_.world.network().Heal();
  ExpectGroupAtCurrentAddresses();
}

}  // namespace
}  // namespace nyala::master
