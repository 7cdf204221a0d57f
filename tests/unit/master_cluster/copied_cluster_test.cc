// A cold copy of all data directories that starts beside its original, at other addresses.
#include <gmock/gmock.h>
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

  // Returns the response of the copy's leader, if it has one.
  template <typename Response>
  std::optional<Response> CallCopy(proto::Method method,
                                   const google::protobuf::MessageLite& request) {
    for (const TestServer& server : copies_) {
      if (server.master == nullptr) continue;
      const auto response = cluster_.CallServer<Response>(server, method, request);
      if (response.ok() && !response->has_error()) return *response;
    }
    return std::nullopt;
  }

  proto::GetClusterStatusResponse GetStatusOfCopy() {
    return CallCopy<proto::GetClusterStatusResponse>(proto::METHOD_GET_CLUSTER_STATUS,
                                                     proto::GetClusterStatusRequest())
        .value();
  }

  // Starts the original, and twice all servers of the copy but one. Returns the copy's status.
  proto::GetClusterStatusResponse RestartCopyWithout(size_t missing_index) {
    StartServers(cluster_.masters);
    StartServers(cluster_.tservers);
    for (int start_count = 0; start_count < 2; ++start_count) {
      for (size_t index = 0; index < copies_.size(); ++index) {
        if (copies_[index].node.is_running()) copies_[index].node.Crash(CrashKind::kKill);
        if (index != missing_index) copies_[index].node.Start();
      }
      cluster_.world.RunFor(20s);
    }
    proto::GetClusterStatusResponse status = GetStatusOfCopy();
    EXPECT_THAT(status.unroutable_server_ids(),
                testing::ElementsAre(original_ids_[missing_index].value()));
    return status;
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

TEST_F(CopiedClusterTest, MissingTabletServerIsNamedByItsFormerAddress) {
  const proto::GetClusterStatusResponse status = RestartCopyWithout(copies_.size() - 1);
  std::vector<std::string> addresses;
  for (const auto& tserver : status.tservers()) addresses.push_back(tserver.server().address());
  EXPECT_THAT(addresses, testing::Contains(cluster_.tservers.back().GetAddress()));
}

TEST_F(CopiedClusterTest, MissingMasterIsRemovedByItsFormerAddress) {
  const proto::GetClusterStatusResponse status = RestartCopyWithout(0);
  EXPECT_THAT(status.masters(),
              testing::Contains(testing::Property(&proto::ServerAddress::address, "master0:1")));
  EXPECT_THAT(status.master_group_problem(), testing::StartsWith("master0:1 does not answer"));

  proto::ChangeMastersRequest request;
  request.set_remove_address("master0:1");
  EXPECT_TRUE(cluster_.PollUntil([&] {
    CallCopy<proto::ChangeMastersResponse>(proto::METHOD_CHANGE_MASTERS, request);
    return GetStatusOfCopy().masters_size() == 2;
  }));
  ExpectIntactOriginal();
}

TEST_F(CopiedClusterTest, RelocationEndsOnEveryServer) {
  StartServers(copies_);
  cluster_.world.RunFor(10s);
  for (const TestServer& server : copies_) {
    EXPECT_FALSE(server.GetHost().IsRelocated()) << server.node.name();
  }
}

}  // namespace
}  // namespace nyala::master
