// Reads that the client confirms with the followers.
#include <functional>
#include <vector>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

class PointReadTest : public SimulatedClusterFixture {
 protected:
  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(40), MakePairs(0, 500));
    world().RunFor(5s);
  }

  // Between the leader and its followers.
  void BlockLinks(const TabletLocation& location) {
    const std::string& leader = GetNode(location.leader_address).name();
    for (const std::string& address : location.voter_addresses) {
      if (address == location.leader_address) continue;
      world().network().SetLinkBlocked(leader, GetNode(address).name(), true);
      world().network().SetLinkBlocked(GetNode(address).name(), leader, true);
    }
  }
};

TEST_F(PointReadTest, NeedsNoMessageBetweenServers) {
  BlockLinks(LocateId(0));
  const Duration start = world().now();
  EXPECT_EQ(client().GetAmount(0), 0);
  EXPECT_LT(world().now() - start, 5ms);  // No follower suspects its leader this early.
}

TEST_F(PointReadTest, MovedFollowersCostNoSecondRequest) {
  const auto count_requests = [&] {
    Metric& counter = GetNode(client().name()).metrics().GetMetric("tserver_requests_total");
    const int64_t initial_count = counter.value();
    for (int64_t id = 0; id < 200; ++id) EXPECT_EQ(client().GetAmount(id), 0);
    return counter.value() - initial_count;
  };
  EXPECT_EQ(count_requests(), 200);
  TestClient& admin = AddClient();
  for (const ServerMode mode : {ServerMode::kDraining, ServerMode::kNormal}) {
    admin.core().SetServerMode("tserver0:7051", mode, 20s,
                               [](const auto& status) { EXPECT_THAT(status, IsOk()); });
    for (int round = 0; round < 12; ++round) {
      world().RunFor(10s);
      count_requests();
    }
  }
  EXPECT_EQ(count_requests(), 200);
}

TEST_F(PointReadTest, ReplacedLeaderGivesNoOldValue) {
  const TabletLocation location = LocateId(0);
  TestClient& reader = OpenOtherClient();
  for (int64_t id = 0; id < 100; ++id) ASSERT_EQ(reader.GetAmount(id), 0);
  BlockLinks(location);
  GetNode(location.leader_address).Pause();
  ASSERT_THAT(client().Write(Operation::kIncrement, MakePairs(0, 1, 1)), IsOk());
  GetNode(location.leader_address).Resume();
  EXPECT_EQ(reader.GetAmount(0), 1);
}

TEST_F(PointReadTest, LeaderConfirmsIfTheClientReachesNoFollower) {
  const TabletLocation location = LocateId(0);
  for (const std::string& address : location.voter_addresses) {
    world().network().SetLinkBlocked(client().name(), GetNode(address).name(),
                                     address != location.leader_address);
  }
  const Duration start = world().now();
  EXPECT_EQ(client().GetAmount(0), 0);
  EXPECT_LT(world().now() - start, 150ms);
}

TEST_F(PointReadTest, BusyLeaderConfirmsTheGetsOfManyClients) {
  const TabletLocation location = LocateId(0);
  std::vector<TestClient*> readers;
  for (int index = 0; index < 64; ++index) {
    readers.push_back(&OpenOtherClient());
    for (int64_t id = 0; id < 30; ++id) ASSERT_EQ(readers.back()->GetAmount(id), 0);
  }
  const auto count_requests = [&] {
    int64_t request_count = 0;
    for (const std::string& address : location.voter_addresses) {
      request_count += GetNode(address).metrics().GetMetric("get_requests_total").value();
    }
    return request_count;
  };
  GetNode(location.leader_address).SetCapacity({.socket_call = {.per_operation = 30us}});
  GetNode(location.leader_address).executor().SetBusyPercent(100);
  int64_t get_count = 0;
  size_t active_count = readers.size();
  std::function<void(size_t)> start_get = [&](size_t index) {
    if (index >= active_count) return;
    readers[index]->core().GetRows(readers[index]->table(), {{int64_t{0}}}, 60s,
                                   [&, index](const absl::StatusOr<GetResult>& result) {
                                     EXPECT_THAT(result, IsOk());
                                     ++get_count;
                                     start_get(index);
                                   });
  };
  const auto measure_requests_per_get = [&] {
    world().RunFor(500ms);
    get_count = 0;
    const int64_t earlier_count = count_requests();
    world().RunFor(200ms);
    return static_cast<double>(count_requests() - earlier_count) / static_cast<double>(get_count);
  };
  for (size_t index = 0; index < readers.size(); ++index) start_get(index);
  EXPECT_NEAR(measure_requests_per_get(), 1, 0.1);
  active_count = 2;
  EXPECT_NEAR(measure_requests_per_get(), 3, 0.1);
  active_count = 0;
  world().RunFor(1s);
}

}  // namespace
}  // namespace nyala::client
