// Snapshot scans.
#include <set>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;

class ScanTest : public SimulatedClusterFixture {
 protected:
  static constexpr int64_t kRowCount = 20'000;

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    TableDefinition definition = DefineRangeTable();
    definition.range_bounds = {};
    definition.range_splits = {{kRowCount / 2}};
    CreateTable(definition, MakePairs(0, kRowCount, 1));
    reader_ = &OpenOtherClient({.scan_page_bytes = 4 * kKiB, .scan_buffer_bytes = 16 * kKiB});
  }

  // Has small pages.
  TestClient& reader() { return *reader_; }

 private:
  TestClient* reader_ = nullptr;
};

TEST_F(ScanTest, CoversEarlierWritesOfOtherClientsAndRepeats) {
  const auto scan = reader().OpenScan().value();
  ASSERT_THAT(client().Write(Operation::kIncrement, MakePairs(0, kRowCount, 1)), IsOk());
  EXPECT_THAT(reader().ReadPairs(*scan).value(), testing::Each(testing::Field(&Pair::second, 1)));
  EXPECT_EQ(reader().ScanSorted({.timestamp = scan->GetTimestamp()}).value(),
            MakePairs(0, kRowCount, 1));
  EXPECT_EQ(reader().ScanSorted().value(), MakePairs(0, kRowCount, 2));
}

TEST_F(ScanTest, WindowSmallerThanTheTableGivesTheSameRows) {
  TestClient& narrow =
      OpenOtherClient({.scan_page_bytes = 4 * kKiB, .scan_window_tablet_count = 2});
  const Pairs expected = MakePairs(0, kRowCount, 1);
  EXPECT_EQ(narrow.ScanSorted().value(), expected);
  EXPECT_EQ(narrow.ScanSorted({.replicas = ScanReplicas::kFollower}).value(), expected);
  EXPECT_EQ(narrow.ReadPairs(*narrow.OpenScan({.is_ordered = true}).value()).value(), expected);

  GetNode(client().ListTablets()[0].leader_address).Crash(simulation::CrashKind::kPowerLoss);
  EXPECT_EQ(narrow.ScanSorted().value(), expected);
}

TEST_F(ScanTest, StopsFetchingWhileNothingIsRead) {
  const auto scan = reader().OpenScan().value();
  world().RunFor(5s);
  EXPECT_LT(reader().GetCounter("tserver_requests_total"), 20);
  EXPECT_EQ(reader().ReadPairs(*scan).value().size(), kRowCount);
}

TEST_F(ScanTest, ResumesOnAnotherReplicaAfterASlowConsumer) {
  const auto scan = reader().OpenScan({.is_ordered = true}).value();
  Pairs pairs;
  AppendPairs(*reader().ReadBatch(*scan).value(), pairs);
  GetNode(LocateId(kRowCount - 1).leader_address).Crash(simulation::CrashKind::kPowerLoss);
  ASSERT_THAT(client().Write(Operation::kDelete, MakePairs(0, kRowCount)), IsOk());
  world().RunFor(3min);
  std::ranges::copy(reader().ReadPairs(*scan).value(), std::back_inserter(pairs));
  EXPECT_EQ(pairs, MakePairs(0, kRowCount, 1));
}

TEST_F(ScanTest, ManySmallTabletsShareRequests) {
  TableDefinition definition = DefineHashTable(600);
  definition.name = "wide";
  TestClient& analyst = AddClient({.scan_buffer_bytes = 256 * kKiB});
  ASSERT_THAT(analyst.CreateTable(definition), IsOk());
  ASSERT_THAT(analyst.Write(Operation::kInsert, MakePairs(0, 1200)), IsOk());
  const int64_t request_count = analyst.GetCounter("tserver_requests_total");
  EXPECT_EQ(analyst.ScanSorted().value(), MakePairs(0, 1200));
  // One GetTimestamp and one Scan per server.
  EXPECT_EQ(analyst.GetCounter("tserver_requests_total") - request_count, 10);
}

TEST_F(ScanTest, ManySmallTabletsShareBatches) {
  TableDefinition definition = DefineHashTable(600);
  definition.name = "wide";
  ASSERT_THAT(client().CreateTable(definition), IsOk());
  ASSERT_THAT(client().Write(Operation::kInsert, MakePairs(0, 6000)), IsOk());
  const auto scan = client().OpenScan().value();
  Pairs pairs;
  int batch_count = 0;
  for (; const auto batch = client().ReadBatch(*scan).value(); ++batch_count) {
    AppendPairs(*batch, pairs);
  }
  std::ranges::sort(pairs);
  EXPECT_EQ(pairs, MakePairs(0, 6000));
  EXPECT_LE(batch_count, 20);
}

TEST_F(ScanTest, PrunesPartitions) {
  const Filter filter{"id", PredicateKind::kEqual, {int64_t{7}}};
  EXPECT_EQ(reader().ScanSorted({.filters = {filter}}).value(), (Pairs{{7, 1}}));
  EXPECT_EQ(reader().GetCounter("tserver_requests_total"), 2);
}

TEST_F(ScanTest, OrdersWithoutTheKeyInTheProjection) {
  Pairs pairs;
  for (int64_t id = 0; id < 1000; ++id) pairs.emplace_back(id, -2 - id);
  ASSERT_THAT(client().Write(Operation::kUpsert, pairs), IsOk());
  const auto scan =
      reader().OpenScan({.columns = {{"amount", "amount"}}, .limit = 1000, .is_ordered = true});
  for (Pair& pair : pairs) pair.first = pair.second;
  EXPECT_EQ(reader().ReadPairs(*scan.value()).value(), pairs);
}

TEST_F(ScanTest, RepeatableOrderDependsOnNeitherPagesNorStorageNorFailures) {
  const Pairs expected_pairs =
      client().ReadPairs(*client().OpenScan({.has_repeatable_order = true}).value()).value();
  EXPECT_THAT(expected_pairs, testing::SizeIs(kRowCount));
  for (int64_t id = kRowCount - 1; id >= 0; id -= 997) {
    ASSERT_THAT(client().Write(Operation::kUpsert, {{id, 1}}), IsOk());
  }
  const auto scan = reader().OpenScan({.has_repeatable_order = true}).value();
  world().RunFor(5s);
  EXPECT_LT(reader().GetCounter("tserver_requests_total"), 20);
  GetNode(LocateId(0).leader_address).Crash(simulation::CrashKind::kPowerLoss);
  Pairs pairs = reader().ReadPairs(*scan).value();
  EXPECT_EQ(pairs, expected_pairs);
  std::ranges::sort(pairs);
  EXPECT_EQ(pairs, MakePairs(0, kRowCount, 1));
}

TEST_F(ScanTest, AppliesTheLimit) {
  for (const uint64_t limit : {0, 1, 777, 30'000}) {
    EXPECT_EQ(reader().ScanSorted({.limit = limit}).value().size(),
              std::min<uint64_t>(limit, kRowCount));
  }
}

TEST_F(ScanTest, CountsRowsWithoutColumns) {
  const auto scan = reader().OpenScan({.columns = std::vector<std::string>()}).value();
  size_t row_count = 0;
  while (const auto batch = reader().ReadBatch(*scan).value()) row_count += batch->row_count();
  EXPECT_EQ(row_count, kRowCount);
}

TEST_F(ScanTest, RefusesBadArguments) {
  EXPECT_THAT(
      reader().OpenScan({.columns = {{"missing"}}}),
      HasError(StatusCode::kInvalidArgument, "table 'events': there is no column 'missing'"));
  EXPECT_THAT(reader().OpenScan({.filters = {{"id", PredicateKind::kLess, {std::string("a")}}}}),
              HasError(StatusCode::kInvalidArgument, "'id'"));
  EXPECT_THAT(reader().OpenScan({.timestamp = uint64_t{1} << 63}),
              HasError(StatusCode::kInvalidArgument, "table 'events'"));
  EXPECT_THAT(reader().Write(Operation::kUpsert, {{1, 1}}), IsOk());
}

TEST_F(ScanTest, NearFutureTimestampIsAwaitedUntilTheTimeout) {
  const Timestamp timestamp =
      reader().Write(Operation::kUpsert, {{1, 1}}).timestamp + Duration(40s).count();
  EXPECT_THAT(reader().OpenScan({.timestamp = timestamp, .timeout = 2s}),
              HasError(StatusCode::kUnavailable, "ahead of the server's clock"));
  EXPECT_EQ(reader().ScanSorted({.timestamp = timestamp}).value().size(), kRowCount);
}

TEST_F(ScanTest, MastersWithSlowClocksDelayNoScan) {
  for (const std::string& address : master_addresses()) GetNode(address).clock().SetWallSkew(-1min);
  world().RunFor(2s);
  // A scan without a tablet is fenced by the masters alone.
  const ScanOptions options{.filters = {{"id", PredicateKind::kLess, {int64_t{0}}},
                                        {"id", PredicateKind::kGreater, {kRowCount}}},
                            .timeout = 50ms};
  for (int scan_count = 0; scan_count < 5; ++scan_count) {
    ASSERT_THAT(reader().Write(Operation::kUpsert, {{1, 1}}), IsOk());
    EXPECT_THAT(reader().OpenScan(options), IsOk());
  }
}

TEST_F(ScanTest, FutureTimestampsCannotMoveTheClocksFurtherAndFurther) {
  const Timestamp start_timestamp = reader().Write(Operation::kUpsert, {{1, 1}}).timestamp;
  const Duration start_time = world().now();
  Timestamp timestamp = start_timestamp;
  for (int scan_count = 0; scan_count < 10; ++scan_count) {
    ASSERT_THAT(reader().ScanSorted({.timestamp = timestamp + Duration(9s).count()}), IsOk());
    timestamp = reader().Write(Operation::kUpsert, {{1, 1}}).timestamp;
  }
  EXPECT_LT(Duration(timestamp - start_timestamp), world().now() - start_time + 11s);
}

TEST_F(ScanTest, OpenScanKeepsItsColumnsThroughAnAlteration) {
  const auto kept = reader().OpenScan().value();
  const auto broken = reader().OpenScan().value();
  ASSERT_THAT(client().AlterTable({.columns = {.rename_columns = {{"amount", "total"}},
                                               .add_columns = {MakeColumn("extra")}}}),
              IsOk());
  EXPECT_EQ(reader().ReadPairs(*kept).value().size(), kRowCount);
  ASSERT_THAT(client().AlterTable({.columns = {.drop_columns = {"total"}}}), IsOk());
  EXPECT_THAT(reader().ReadPairs(*broken), HasError(StatusCode::kFailedPrecondition, "column"));
}

TEST_F(ScanTest, OpenScanFailsWhenItsRangeIsDropped) {
  const auto scan = reader().OpenScan().value();
  ASSERT_THAT(client().AlterTable({.drop_ranges = {{.lower = {kRowCount / 2}}}}), IsOk());
  EXPECT_THAT(reader().ReadPairs(*scan), HasError(StatusCode::kFailedPrecondition, "dropped"));
  EXPECT_THAT(reader().ReadBatch(*scan), HasError(StatusCode::kFailedPrecondition, "dropped"));
}

class FollowerScanTest : public ScanTest {
 protected:
  int64_t SumServerCounter(std::string_view name) {
    std::set<std::string> addresses;
    for (const TabletLocation& tablet : client().ListTablets()) {
      addresses.insert(tablet.voter_addresses.begin(), tablet.voter_addresses.end());
    }
    int64_t sum = 0;
    for (const std::string& address : addresses) {
      sum += GetNode(address).metrics().GetMetric(name).value();
    }
    return sum;
  }
};

TEST_F(FollowerScanTest, FollowersServeTheLastWriteOfAnIdleTablet) {
  for (int64_t amount = 2; amount < 6; ++amount) {
    ASSERT_THAT(client().Write(Operation::kUpsert, MakePairs(0, kRowCount, amount)), IsOk());
    EXPECT_EQ(client().ScanSorted({.replicas = ScanReplicas::kFollower}).value(),
              MakePairs(0, kRowCount, amount));
  }
  // Without the broadcast of the commit index, no follower would have applied those writes.
  EXPECT_GE(SumServerCounter("scan_follower_pages_total"), 12);
}

TEST_F(FollowerScanTest, LeaderServesWhenTheFollowerLags) {
  const TabletLocation tablet = LocateId(7);
  const ScanOptions options{.filters = {{"id", PredicateKind::kEqual, {int64_t{7}}}},
                            .replicas = ScanReplicas::kFollower};
  const std::string& lagging_address =
      tablet.voter_addresses[tablet.voter_addresses[0] == tablet.leader_address ? 1 : 0];
  world().network().SetLinkBlocked(GetNode(tablet.leader_address).name(),
                                   GetNode(lagging_address).name(), true);
  for (int64_t amount = 2; amount < 12; ++amount) {
    ASSERT_THAT(client().Write(Operation::kUpsert, {{7, amount}}), IsOk());
    EXPECT_EQ(reader().ScanSorted(options).value(), (Pairs{{7, amount}}));
  }
  EXPECT_GT(SumServerCounter("scan_follower_refusals_total"), 0);
  EXPECT_GT(SumServerCounter("scan_follower_pages_total"), 0);
}

TEST_F(FollowerScanTest, ResumesAfterTheLossOfAnyServer) {
  for (const std::string& address : LocateId(kRowCount - 1).voter_addresses) {
    const auto scan =
        reader().OpenScan({.is_ordered = true, .replicas = ScanReplicas::kFollower}).value();
    GetNode(address).Crash(simulation::CrashKind::kPowerLoss);
    EXPECT_EQ(reader().ReadPairs(*scan).value(), MakePairs(0, kRowCount, 1));
    GetNode(address).Start();
    world().RunFor(5s);
  }
}

TEST_F(ScanTest, TokensShareOneSnapshot) {
  const ScanTokens tokens = client()
                                .Run<absl::StatusOr<ScanTokens>>([&](auto on_done) {
                                  client().core().CreateScanTokens(client().table(), {}, on_done);
                                })
                                .value();
  ASSERT_EQ(tokens.tokens.size(), 4);
  ASSERT_THAT(client().Write(Operation::kDelete, MakePairs(0, 100)), IsOk());
  TestClient& worker = AddClient();
  const auto read_token = [&](const std::string& token) -> absl::StatusOr<Pairs> {
    NYALA_ASSIGN_OR_RETURN(
        const auto scan, worker.Run<absl::StatusOr<std::shared_ptr<ScanStream>>>([&](auto on_done) {
          worker.core().OpenScanToken(token, 60s, on_done);
        }));
    return worker.ReadPairs(*scan);
  };
  Pairs pairs;
  for (const std::string& token : tokens.tokens) {
    std::ranges::copy(read_token(token).value(), std::back_inserter(pairs));
  }
  std::ranges::sort(pairs);
  EXPECT_EQ(pairs, MakePairs(0, kRowCount, 1));

  EXPECT_THAT(read_token(tokens.tokens[0].substr(1)),
              HasError(StatusCode::kInvalidArgument, "damaged"));
  ASSERT_THAT(client().AlterTable({.drop_ranges = {{.upper = {kRowCount / 2}}}}), IsOk());
  EXPECT_THAT(read_token(tokens.tokens.front()),
              HasError(StatusCode::kFailedPrecondition, "dropped"));
  EXPECT_THAT(read_token(tokens.tokens.back()), IsOk());
}

}  // namespace
}  // namespace nyala::client
