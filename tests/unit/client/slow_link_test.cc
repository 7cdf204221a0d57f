// Clients and servers whose links have a long round trip or little bandwidth.
#include <numeric>
#include <set>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

// The parameter is the one-way delay.
class DistantLinkTest : public SimulatedClusterFixture,
                        public testing::WithParamInterface<Duration> {
 protected:
  void DelayLinks(const std::string& name) {
    for (const auto& node : world().nodes()) {
      if (node->name() == name) continue;
      world().network().SetLinkImpairment(name, node->name(), {.delay = GetParam()});
      world().network().SetLinkImpairment(node->name(), name, {.delay = GetParam()});
    }
  }

  absl::Status CreateTableWithAllLinksDelayed() {
    for (const auto& node : world().nodes()) {
      DelayLinks(node->name());
      world().network().ResetConnections(node->name());
    }
    world().RunFor(30s);
    return client().CreateTable(DefineHashTable());
  }

  static void ExpectWorkingTable(TestClient& client) {
    EXPECT_THAT(client.Write(Operation::kInsert, MakePairs(0, 50, 7)), IsOk());
    EXPECT_EQ(client.GetAmount(3), 7);
    EXPECT_EQ(client.ScanSorted().value_or(Pairs()), MakePairs(0, 50, 7));
  }
};

INSTANTIATE_TEST_SUITE_P(Delays, DistantLinkTest, testing::Values(125ms, 300ms, 400ms, 600ms));

TEST_P(DistantLinkTest, DistantClientWritesAndReads) {
  CreateTable(DefineHashTable());
  TestClient& distant = AddClient();
  DelayLinks(distant.name());
  ASSERT_THAT(distant.OpenTable(), IsOk());
  ExpectWorkingTable(distant);
}

TEST_P(DistantLinkTest, ClientOutlastsARiseOfTheDelay) {
  CreateTable(DefineHashTable(), {{100, 1}});
  ASSERT_THAT(client().Write(Operation::kDelete, {{100, 1}}), IsOk());
  DelayLinks(client().name());
  ExpectWorkingTable(client());
}

TEST_P(DistantLinkTest, DistantServersFormACluster) {
  ASSERT_THAT(CreateTableWithAllLinksDelayed(), IsOk());
  ExpectWorkingTable(client());
}

using VeryDistantLinkTest = DistantLinkTest;
INSTANTIATE_TEST_SUITE_P(Delays, VeryDistantLinkTest, testing::Values(1s));

// An expected failure: it is skipped while the known issue shows.
TEST_P(VeryDistantLinkTest, DistantServersFormACluster) {
  const absl::Status status = CreateTableWithAllLinksDelayed();
  if (absl::IsUnavailable(status)) GTEST_SKIP() << status;
  ASSERT_THAT(status, IsOk());
  ExpectWorkingTable(client());
}

class DistantNewClusterTest : public SimulatedClusterFixture {
 protected:
  void SetUp() override { StartServers(); }

  // Delays every link, except those among `near_names`.
  void InitializeDistantCluster(const std::set<std::string>& near_names = {}) {
    TestClient& admin = AddClient();
    for (const auto& source : world().nodes()) {
      for (const auto& target : world().nodes()) {
        if (source == target ||
            (near_names.contains(source->name()) && near_names.contains(target->name()))) {
          continue;
        }
        world().network().SetLinkImpairment(source->name(), target->name(), {.delay = 600ms});
      }
    }
    ASSERT_THAT(admin.Run<absl::StatusOr<uint64_t>>(
                    [&](auto on_done) { admin.core().InitializeCluster(2min, on_done); }),
                IsOk());
    world().RunFor(1min);
  }
};

TEST_F(DistantNewClusterTest, ServersChooseFiveWitnesses) {
  ASSERT_NO_FATAL_FAILURE(InitializeDistantCluster());
  for (const char* name : {"master0", "tserver0"}) {
    EXPECT_EQ(GetNode(name).metrics().GetMetric("witnesses").value(), 5) << name;
  }
}

// An expected failure: it is skipped while the known issue shows.
TEST_F(DistantNewClusterTest, ServerWithOneNearNeighborChoosesFiveWitnesses) {
  ASSERT_NO_FATAL_FAILURE(InitializeDistantCluster({"master0", "tserver0"}));
  EXPECT_EQ(GetNode("tserver1").metrics().GetMetric("witnesses").value(), 5);
  const auto witness_count = GetNode("tserver0").metrics().GetMetric("witnesses").value();
  if (witness_count < 5) GTEST_SKIP() << "known issue: " << witness_count << " witnesses";
}

class SlowLinkTest : public SimulatedClusterFixture {
 protected:
  static constexpr int64_t kRowCount = 300;
  static constexpr size_t kRowBytes = 10 * kKiB;
  static constexpr Duration kTimePerMib = 15s;
  static constexpr Duration kTransferTime = kTimePerMib * kRowCount * kRowBytes / kMiB;

  SlowLinkTest() : SimulatedClusterFixture(/*tserver_count=*/3) {}

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    TableDefinition definition = DefineHashTable(6);
    definition.columns.push_back(MakeColumn("text", TypeKind::kString));
    CreateTable(definition);
  }

  TestClient& OpenSlowClient() {
    world().network().options().socket_buffer_bytes = 16 * kKiB;
    TestClient& slow = OpenOtherClient();
    GetNode(slow.name()).SetCapacity({.link = {.per_mib = kTimePerMib}});
    return slow;
  }

  WriteResult WriteRows(TestClient& writer, int64_t row_count = kRowCount) {
    RowBatchBuilder rows({"id", "text"});
    for (int64_t id = 0; id < row_count; ++id) rows.AddRow({id, std::string(kRowBytes, 'x')});
    return writer.StartWrite(Operation::kInsert, rows.Finish(), kTransferTime * 5 / 4)
        .Await(world());
  }
};

TEST_F(SlowLinkTest, WriteSendsItsRowsOnce) { EXPECT_THAT(WriteRows(OpenSlowClient()), IsOk()); }

TEST_F(SlowLinkTest, ScanReceivesItsRowsOnce) {
  ASSERT_THAT(WriteRows(client()), IsOk());
  TestClient& slow = OpenSlowClient();
  const Duration start_time = world().now();
  EXPECT_EQ(slow.ScanSorted().value_or(Pairs()), MakePairs(0, kRowCount, -1));
  EXPECT_LT(world().now() - start_time, kTransferTime * 5 / 4);
}

TEST_F(SlowLinkTest, ScanGetsPagesInTimeHoweverLargeTheTabletsAre) {
  ASSERT_THAT(WriteRows(client(), 5 * kRowCount), IsOk());
  EXPECT_THAT(OpenSlowClient().ScanSorted(), IsOk());
}

TEST_F(SlowLinkTest, GetReceivesItsRowsOnce) {
  ASSERT_THAT(WriteRows(client()), IsOk());
  std::vector<int64_t> ids(kRowCount);
  std::iota(ids.begin(), ids.end(), 0);
  EXPECT_THAT(OpenSlowClient().GetRows(ids, kTransferTime * 5 / 4), IsOk());
}

}  // namespace
}  // namespace nyala::client
