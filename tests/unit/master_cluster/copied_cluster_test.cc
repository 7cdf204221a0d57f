// A cold copy of all data directories that starts beside its original, at other addresses.
#include <gtest/gtest.h>

#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;

class CopiedClusterTest : public ::testing::Test {
 protected:
  CopiedClusterTest() {
    cluster_.InitializeCluster();
    EXPECT_TRUE(cluster_.CreateTable(MakeCreateRequest("a", 4)).ok());
    cluster_.world.RunFor(5s);
    cluster_.tservers[0].RestartWithEmptyDisk();  // The repair logs the addresses of learners.
    cluster_.world.RunFor(20s);
    for (auto* servers : {&cluster_.masters, &cluster_.tservers}) {
      for (TestServer& server : *servers) {
        original_ids_.push_back(server.GetHost().GetServerId());
        server.node.Crash(CrashKind::kKill);
        AddCopy(server, /*is_master=*/servers == &cluster_.masters);
      }
    }
  }

  void AddCopy(const TestServer& original, bool is_master) {
    TestServer& copy =
        copies_.emplace_back(TestServer{cluster_.world.AddNode("copy-" + original.node.name())});
    copy.node.Crash(CrashKind::kKill);
    copy.node.disk().RestoreImage(original.node.disk().SaveImage());
    copy.node.SetProgram([&copy, is_master] {
      const auto configure = [&](auto options) {
        options.host.data_directory = "/data";
        options.listen_address = copy.GetAddress();
        options.master_addresses = {"copy-master0:1", "copy-master1:1", "copy-master2:1"};
        return options;
      };
      const Runtime& runtime = copy.node.runtime();
      if (is_master) {
        copy.master = &copy.node.Own(Master::Start(runtime, configure(MasterOptions())).value());
      } else {
        copy.tserver = &copy.node.Own(
            tserver::TabletServer::Start(runtime, configure(tserver::TabletServerOptions()))
                .value());
      }
    });
  }

  void StartServers(std::deque<TestServer>& servers) {
    for (TestServer& server : servers) server.node.Start();
    cluster_.world.RunFor(10s);
  }

  void ExpectIntactOriginal() {
    std::vector<ServerId> server_ids;
    for (const auto* servers : {&cluster_.masters, &cluster_.tservers}) {
      for (const TestServer& server : *servers)
        server_ids.push_back(server.GetHost().GetServerId());
    }
    EXPECT_EQ(server_ids, original_ids_);
    EXPECT_TRUE(cluster_.GetTable("a").ok());
    EXPECT_TRUE(cluster_.HasHealthyTablets(4));
  }

  // Returns the number of the copy's masters that have acknowledged the drop.
  size_t DropTableOfCopy() {
    proto::DropTableRequest request;
    request.set_request_id(1);
    request.set_name("a");
    return std::ranges::count_if(copies_, [&](const TestServer& server) {
      const auto response =
          cluster_.CallServer<proto::DropTableResponse>(server, proto::METHOD_DROP_TABLE, request);
      return response.ok() && !response->has_error();
    });
  }

  TestCluster cluster_{4};
  std::deque<TestServer> copies_;
  std::vector<ServerId> original_ids_;
};

TEST_F(CopiedClusterTest, CopyThatStartsBeforeTheOriginalTabletServersStaysSeparate) {
  StartServers(cluster_.masters);
  StartServers(copies_);
  StartServers(cluster_.tservers);
  EXPECT_EQ(DropTableOfCopy(), 1);
  cluster_.world.RunFor(10s);
  ExpectIntactOriginal();
}

TEST_F(CopiedClusterTest, RestartedCopySendsNoCommandToTheOriginalOfAMissingServer) {
  StartServers(cluster_.masters);
  StartServers(cluster_.tservers);
  copies_.pop_back();
  StartServers(copies_);
  for (TestServer& server : copies_) server.node.Crash(CrashKind::kKill);
  StartServers(copies_);
  EXPECT_EQ(DropTableOfCopy(), 1);
  cluster_.world.RunFor(10s);
  ExpectIntactOriginal();
}

}  // namespace
}  // namespace nyala::master
