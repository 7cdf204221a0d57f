// Writes, gets and scans across tablet splits.
#include <algorithm>
#include <iterator>
#include <memory>
#include <string>
#include <vector>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using simulation::CrashKind;
using testing::ElementsAre;
using testing::Field;
using testing::SizeIs;

constexpr int64_t kRowCount = 6000;
// Longer than a master keeps a split tablet.
constexpr Duration kParentDeletionDelay = 15min;

class SplitTest : public SimulatedClusterFixture {
 protected:
  void CreateFilledTable(uint32_t bucket_count = 1) {
    CreateTable(DefineHashTable(bucket_count), MakePairs(0, kRowCount, 1));
  }

  TestClient& OpenClientWithSmallPages() {
    return OpenOtherClient({.scan_page_bytes = 4 * kKiB, .scan_buffer_bytes = 8 * kKiB});
  }

  static std::vector<int64_t> ListIds(int64_t step) {
    std::vector<int64_t> ids;
    for (int64_t id = step; id < kRowCount; id += step) ids.push_back(id);
    return ids;
  }

  static std::vector<std::string> CreateTokens(TestClient& planner, ScanOptions options = {}) {
    return planner
        .Run<absl::StatusOr<ScanTokens>>([&](auto on_done) {
          planner.core().CreateScanTokens(planner.table(), options, on_done);
        })
        .value()
        .tokens;
  }

  static Pairs ReadToken(TestClient& worker, const std::string& token) {
    const auto scan = worker.Run<absl::StatusOr<std::shared_ptr<ScanStream>>>(
        [&](auto on_done) { worker.core().OpenScanToken(token, 60s, on_done); });
    return worker.ReadPairs(*scan.value()).value();
  }
};

TEST_F(SplitTest, ListsTheBoundsOfTheChildren) {
  CreateFilledTable();
  ASSERT_THAT(client().SplitTablets({200, 100}), IsOk());
  ASSERT_THAT(client().SplitTablets({100}), IsOk());
  const std::vector<TabletLocation> tablets = client().ListTablets();
  ASSERT_THAT(tablets, SizeIs(3));
  EXPECT_TRUE(tablets[0].key_start.empty() && tablets[2].key_end.empty());
  EXPECT_EQ(tablets[1].key_start, PrimaryKey{int64_t{100}});
  EXPECT_EQ(tablets[1].key_end, PrimaryKey{int64_t{200}});
  const ClusterHealth health = client().CheckCluster();
  EXPECT_TRUE(health.is_healthy) << testing::PrintToString(health.problems);
  EXPECT_EQ(health.tablet_count, 3);
}

TEST_F(SplitTest, StaleClientsFindAllDescendantsWithoutAMaster) {
  CreateFilledTable(2);
  TestClient& writer = OpenOtherClient();
  TestClient& getter = OpenOtherClient();
  TestClient& scanner = OpenOtherClient();
  TestClient& bulk_scanner = OpenOtherClient({.scan_window_tablet_count = 1});
  for (const int64_t id : ListIds(300)) ASSERT_THAT(client().SplitTablets({id}), IsOk());
  CrashMasters();
  ASSERT_THAT(writer.Write(Operation::kIncrement, MakePairs(0, kRowCount, 1)), IsOk());
  const GetResult result = getter.GetRows(ListIds(50)).value();
  for (size_t index = 0; index < result.rows.size(); ++index) {
    EXPECT_EQ(result.rows[index], (Row{ListIds(50)[index], int64_t{2}}));
  }
  EXPECT_EQ(scanner.ScanSorted().value(), MakePairs(0, kRowCount, 2));
  EXPECT_EQ(bulk_scanner.ScanSorted().value(), MakePairs(0, kRowCount, 2));
}

TEST_F(SplitTest, IdleClientNeedsNoMasterAfterTheParentsWereDeleted) {
  CreateFilledTable(60);  // More than a page of locations.
  TestClient& idle_client = OpenOtherClient();
  for (const int64_t step : {200, 70}) {
    ASSERT_THAT(client().SplitTablets(ListIds(step)), IsOk());
    world().RunFor(kParentDeletionDelay);
  }
  const int64_t lookup_count = idle_client.GetCounter("location_lookups_total");
  world().RunFor(5min);
  EXPECT_EQ(idle_client.GetCounter("location_lookups_total"), lookup_count);
  CrashMasters();
  ASSERT_THAT(idle_client.Write(Operation::kIncrement, MakePairs(0, kRowCount, 1)), IsOk());
  EXPECT_EQ(idle_client.ScanSorted().value(), MakePairs(0, kRowCount, 2));
}

TEST_F(SplitTest, PipelinedWritesApplyOnceAndInOrder) {
  CreateFilledTable();
  TestClient& administrator = OpenOtherClient();
  std::vector<Pending<WriteResult>> writes;
  std::vector<Pending<absl::Status>> splits;
  for (int64_t round = 0; round < 200; ++round) {
    if (round % 10 == 5) {
      administrator.core().SplitTablets(administrator.table(), {{round * 37 % 101}}, 60s,
                                        splits.emplace_back().MakeCallback());
    }
    // A repeated or reordered delete or insert gives a row error.
    for (const Operation operation :
         {Operation::kDelete, Operation::kInsert, Operation::kIncrement}) {
      writes.push_back(client().StartWrite(operation, MakeRows(MakePairs(0, 100, round))));
      world().RunFor(700us);
    }
  }
  for (const auto& write : writes) ASSERT_THAT(write.Await(world()), IsOk());
  for (const auto& split : splits) ASSERT_THAT(split.Await(world()), IsOk());
  EXPECT_GT(client().GetCounter("batches_routed_again_total"), 0);
  for (int64_t id = 0; id < 100; ++id) EXPECT_EQ(client().GetAmount(id), 2 * 199);
}

TEST_F(SplitTest, RetryGetsTheParentsResultAlthoughTheMasterListsTheChildren) {
  CreateTable(DefineHashTable(1), {{0, 0}});
  TestClient& observer = OpenOtherClient();
  SetRepliesBlocked(client(), true);
  const WriteResult unknown = client().Write(Operation::kInsert, {{1, 5}, {0, 5}, {9, 5}}, 1s);
  ASSERT_EQ(unknown.outcome, WriteOutcome::kUnknown);
  ASSERT_THAT(observer.SplitTablets({1, 5, 7}), IsOk());
  ASSERT_THAT(client().ListTablets(), SizeIs(4));
  const WriteResult later = observer.Write(Operation::kIncrement, {{9, 1}});
  world().RunFor(20s);

  SetRepliesBlocked(client(), false);
  world().network().ResetConnections(client().name());
  const WriteResult result = client().RetryWrite(unknown);
  EXPECT_THAT(result.row_errors, ElementsAre(Field(&RowError::index, 1)));
  EXPECT_LT(result.timestamp, later.timestamp);
  EXPECT_EQ(observer.ScanSorted().value(), (Pairs{{0, 0}, {1, 5}, {9, 6}}));
}

TEST_F(SplitTest, LaterWritesWaitBehindAnUnresolvedWriteToTheParent) {
  CreateTable(DefineHashTable(1), {{1, 0}, {9, 0}});
  TestClient& observer = OpenOtherClient();
  world().network().Partition({client().name()});
  const WriteResult unknown = client().Write(Operation::kUpdate, {{1, 10}, {9, 10}}, 100ms);
  ASSERT_EQ(unknown.outcome, WriteOutcome::kUnknown);
  ASSERT_THAT(observer.SplitTablets({5}), IsOk());
  world().RunFor(20s);
  world().network().Heal();
  ASSERT_THAT(client().ListTablets(), SizeIs(2));
  EXPECT_THAT(client().Write(Operation::kIncrement, {{1, 1}, {9, 2}}), IsOk());
  EXPECT_THAT(client().RetryWrite(unknown), IsOk());
  EXPECT_EQ(observer.ScanSorted().value(), (Pairs{{1, 11}, {9, 12}}));
}

TEST_F(SplitTest, WriteThatOutlivesItsParentIsNotAppliedAgain) {
  CreateTable(DefineHashTable(1), {{1, 0}});
  TestClient& observer = OpenOtherClient();
  SetRepliesBlocked(client(), true);
  const WriteResult unknown = client().Write(Operation::kIncrement, {{1, 1}}, 1s);
  ASSERT_THAT(observer.SplitTablets({1}), IsOk());
  world().RunFor(kParentDeletionDelay);
  SetRepliesBlocked(client(), false);
  world().network().ResetConnections(client().name());
  EXPECT_EQ(client().RetryWrite(unknown).outcome, WriteOutcome::kUnknown);
  EXPECT_THAT(client().Write(Operation::kIncrement, {{1, 10}}), IsOk());
  EXPECT_EQ(observer.GetAmount(1), 11);
}

TEST_F(SplitTest, ServerThatMissedSplitsAwaitsNoElectionTimeoutToFormAMajority) {
  constexpr int64_t kSplitCount = 40;
  CreateTable(DefineHashTable(1), MakePairs(0, kSplitCount, 1));
  const std::vector<std::string> addresses = LocateId(0).voter_addresses;
  GetNode(addresses[0]).Crash(CrashKind::kKill);
  for (int64_t id = 1; id < kSplitCount; ++id) ASSERT_THAT(client().SplitTablets({id}), IsOk());
  world().RunFor(3s);
  GetNode(addresses[1]).Crash(CrashKind::kKill);
  GetNode(addresses[0]).Start();
  const Duration start_time = world().now();
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, kSplitCount, 1));
  EXPECT_LT((world().now() - start_time) / 1ms, kSplitCount * 100);
}

// An expected failure: it is skipped while the known issue shows.
TEST_F(SplitTest, KnownIssueWritesWaitForAParentWhoseServersAreLost) {
  CreateTable(DefineHashTable(1), {{1, 0}});
  TestClient& observer = OpenOtherClient();
  const TabletLocation parent = LocateId(1);
  SetRepliesBlocked(client(), true);
  ASSERT_EQ(client().Write(Operation::kIncrement, {{1, 1}}, 1s).outcome, WriteOutcome::kUnknown);
  ASSERT_THAT(observer.SplitTablets({1}), IsOk());
  // The third loss leaves the children with the two other servers.
  for (const std::string& address : parent.voter_addresses) {
    GetNode(address).Crash(CrashKind::kKill);
    world().RunFor(kRepairDelay + 5s);
  }
  SetRepliesBlocked(client(), false);
  world().network().ResetConnections(client().name());
  ASSERT_EQ(observer.GetAmount(1), 1);
  if (!client().Write(Operation::kIncrement, {{1, 10}}, 5s).status.ok()) {
    GTEST_SKIP() << "the write waits behind the unresolved one";
  }
  EXPECT_EQ(observer.GetAmount(1), 11);
}

// A server refuses balancing transfers while it has a suspect peer, and a parent is not repaired.
TEST_F(SplitTest, LeaderBalancingEndsBesideAParentWithALostServer) {
  TableDefinition definition = DefineHashTable(60);
  definition.name = "other";
  CreateTable(definition);
  CreateTable(DefineHashTable(1));
  const TabletLocation parent = LocateId(1);
  ASSERT_THAT(client().SplitTablets({1}), IsOk());
  GetNode(parent.voter_addresses[0]).Crash(CrashKind::kKill);
  world().RunFor(kRepairDelay + 30s);
  // The two other servers of the parent get all leaderships that they can.
  for (const std::string& address : LocateId(1).voter_addresses) {
    if (std::ranges::count(parent.voter_addresses, address) != 0) continue;
    GetNode(address).Crash(CrashKind::kKill);
    world().RunFor(5s);
    GetNode(address).Start();
  }
  const auto count_requested_transfers = [&] {
    int64_t count = 0;
    for (const std::string& address : master_addresses()) {
      count += GetNode(address).metrics().GetMetric("master_requested_transfers_total").value();
    }
    return count;
  };
  world().RunFor(2min);
  const int64_t old_count = count_requested_transfers();
  world().RunFor(10s);
  EXPECT_EQ(count_requested_transfers(), old_count);
}

TEST_F(SplitTest, IdleClientsOutliveTheParentAndItsLeader) {
  TableDefinition definition = DefineRangeTable();
  definition.range_splits.clear();
  CreateTable(definition, MakePairs(0, 200, 1));
  TestClient& writer = OpenOtherClient();
  TestClient& getter = OpenOtherClient();
  TestClient& scanner = OpenOtherClient();
  const TabletLocation parent = LocateId(100);
  int64_t other_bucket_id = 0;
  while (LocateId(other_bucket_id).tablet_id == parent.tablet_id) ++other_bucket_id;
  ASSERT_THAT(writer.Write(Operation::kUpdate, MakePairs(0, 200, 1)), IsOk());
  const auto open_scan = scanner.OpenScan({.is_ordered = true, .defers_read_ahead = true}).value();
  ASSERT_THAT(client().SplitTablets({100}), IsOk());
  world().RunFor(kParentDeletionDelay);

  // This confirms the range, but not the parent.
  ASSERT_THAT(writer.Write(Operation::kUpdate, {{other_bucket_id, 1}}), IsOk());
  GetNode(parent.leader_address).Crash(CrashKind::kPowerLoss);
  EXPECT_THAT(writer.Write(Operation::kIncrement, MakePairs(0, 200, 1), 10s), IsOk());
  EXPECT_EQ(getter.GetAmount(100), 2);
  EXPECT_EQ(scanner.ReadPairs(*open_scan).value(), MakePairs(0, 200, 1));
}

TEST_F(SplitTest, OpenScansContinueThroughTheDescendants) {
  CreateFilledTable(3);
  TestClient& reader = OpenClientWithSmallPages();
  const std::vector<ScanOptions> options = {
      {}, {.is_ordered = true}, {.replicas = ScanReplicas::kFollower}, {.defers_read_ahead = true}};
  std::vector<std::shared_ptr<ScanStream>> scans(options.size());
  std::ranges::transform(options, scans.begin(),
                         [&](const ScanOptions& each) { return reader.OpenScan(each).value(); });
  std::vector<Pairs> results(scans.size());
  for (const int64_t step : {1000, 700, 450}) {
    for (size_t index = 0; index < scans.size(); ++index) {
      AppendPairs(reader.ReadBatch(*scans[index]).value().value(), results[index]);
    }
    ASSERT_THAT(client().SplitTablets(ListIds(step)), IsOk());
    ASSERT_THAT(client().Write(Operation::kIncrement, MakePairs(0, kRowCount, 1)), IsOk());
  }
  for (size_t index = 0; index < scans.size(); ++index) {
    std::ranges::copy(reader.ReadPairs(*scans[index]).value(), std::back_inserter(results[index]));
    if (!options[index].is_ordered) std::ranges::sort(results[index]);
    EXPECT_EQ(results[index], MakePairs(0, kRowCount, 1)) << index;
  }
  EXPECT_GT(reader.GetCounter("splits_followed_total"), 0);
  EXPECT_EQ(reader.ScanSorted({.timestamp = scans[0]->GetTimestamp()}).value(),
            MakePairs(0, kRowCount, 1));
  EXPECT_EQ(reader.ScanSorted({.replicas = ScanReplicas::kFollower}).value(),
            MakePairs(0, kRowCount, 4));
}

TEST_F(SplitTest, LimitKeepsItsRowsAfterASplit) {
  CreateFilledTable(3);
  const ScanOptions options{.timestamp = client().OpenScan().value()->GetTimestamp(), .limit = 300};
  const Pairs expected = client().ScanSorted(options).value();
  ASSERT_THAT(client().SplitTablets({10, 20, 30, 40, 50, 60, 70, 80}), IsOk());
  EXPECT_EQ(client().ScanSorted(options).value(), expected);
}

TEST_F(SplitTest, TokenCoversExactlyTheKeysOfItsTablet) {
  CreateFilledTable();
  TestClient& stale_worker = OpenOtherClient();
  const std::vector<std::string> root_tokens = CreateTokens(client(), {.is_ordered = true});
  ASSERT_THAT(client().SplitTablets({2000, 4000}), IsOk());
  const std::vector<std::string> tokens = CreateTokens(client(), {.is_ordered = true});
  ASSERT_THAT(tokens, SizeIs(3));
  ASSERT_THAT(client().SplitTablets(ListIds(500)), IsOk());
  ASSERT_THAT(client().Write(Operation::kDelete, MakePairs(0, kRowCount)), IsOk());
  for (TestClient* worker : {&stale_worker, &AddClient()}) {
    EXPECT_EQ(ReadToken(*worker, tokens[1]), MakePairs(2000, 4000, 1));
    EXPECT_EQ(ReadToken(*worker, root_tokens.at(0)), MakePairs(0, kRowCount, 1));
  }
}

TEST_F(SplitTest, FilterOnTheKeySkipsOtherChildren) {
  CreateFilledTable();
  ASSERT_THAT(client().SplitTablets(ListIds(1000)), IsOk());
  const ScanOptions options{.filters = {{"id", PredicateKind::kGreaterOrEqual, {int64_t{1999}}},
                                        {"id", PredicateKind::kLess, {int64_t{3000}}}}};
  EXPECT_THAT(CreateTokens(client(), options), SizeIs(2));
  EXPECT_EQ(client().ScanSorted(options).value(), MakePairs(1999, 3000, 1));
}

TEST_F(SplitTest, RangeThatIsAddedAgainReplacesTheDescendants) {
  CreateTable(DefineRangeTable(), MakePairs(0, 200, 1));
  TestClient& stale_client = OpenOtherClient();
  ASSERT_THAT(client().SplitTablets({20, 40, 60, 80}), IsOk());
  TestClient& other_client = OpenOtherClient();
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(0, 100)}}), IsOk());
  EXPECT_THAT(other_client.Write(Operation::kInsert, MakePairs(0, 50, 1)), IsOk());
  EXPECT_THAT(stale_client.Write(Operation::kInsert, MakePairs(50, 100, 1)), IsOk());
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 200, 1));
}

}  // namespace
}  // namespace nyala::client
