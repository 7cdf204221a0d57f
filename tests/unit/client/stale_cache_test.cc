// Clients whose cached schema and ranges predate another client's DDL.
#include "gtest/gtest-spi.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;

// The parameter is the time for which a test waits after DDL. After 10 s, dropped tablets are no
// longer sealed but deleted.
class StaleCacheTest : public SimulatedClusterFixture,
                       public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineRangeTable(), {{1, 1}, {101, 1}});
    stale_ = &OpenOtherClient();
    snapshot_ = stale_->Write(Operation::kUpsert, {{2, 1}}).timestamp;
  }

  void Alter(const TableAlteration& alteration) {
    ASSERT_THAT(client().AlterTable(alteration), IsOk());
    world().RunFor(GetParam());
  }

  TestClient& stale() { return *stale_; }
  Timestamp snapshot() const { return snapshot_; }

 private:
  TestClient* stale_ = nullptr;
  Timestamp snapshot_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Delays, StaleCacheTest, testing::Values(0s, 10s),
                         [](const auto& info) { return info.param == 0s ? "AtOnce" : "Later"; });

TEST_P(StaleCacheTest, WritesAColumnThatWasAdded) {
  Alter({.columns = {.add_columns = {MakeColumn("extra")}}});
  const auto first = stale().StartWrite(Operation::kUpsert, MakeRows({{5, 7}}, "extra"));
  const auto second = stale().StartWrite(Operation::kUpdate, MakeRows({{5, 8}}));
  EXPECT_THAT(first.Await(world()), IsOk());
  EXPECT_THAT(second.Await(world()), IsOk());
  EXPECT_EQ(stale().GetRows({5}).value().rows[0], (Row{int64_t{5}, int64_t{8}, int64_t{7}}));
}

TEST_P(StaleCacheTest, EncodesRowsAgain) {
  Alter({.columns = {.add_columns = {MakeColumn("extra", TypeKind::kString)}}});
  EXPECT_THAT(stale().Write(Operation::kIncrement, {{1, 1}, {101, 1}}), IsOk());
  EXPECT_GT(stale().GetCounter("batches_encoded_again_total"), 0);
  EXPECT_EQ(client().ScanSorted().value(), (Pairs{{1, 2}, {2, 1}, {101, 2}}));
}

TEST_P(StaleCacheTest, SplitsABatchThatANewEncodingHasEnlarged) {
  TestClient& writer = OpenOtherClient({.max_batch_bytes = 4 * kKiB});
  TableAlteration alteration;
  for (int index = 0; index < 60; ++index) {
    alteration.columns.add_columns.push_back(MakeColumn("extra" + std::to_string(index)));
  }
  Alter(alteration);
  const auto count_applied_batches = [&] {
    world().RunFor(1s);
    int64_t count = 0;
    for (const auto& node : world().nodes()) {
      count += node->metrics().GetMetric("tablet_writes_applied_total").value();
    }
    return count / 3;
  };
  const int64_t old_batch_count = count_applied_batches();
  EXPECT_THAT(writer.Write(Operation::kInsert, MakePairs(10, 100, 5)), IsOk());
  EXPECT_GE(count_applied_batches() - old_batch_count, 90 * 60 * 8 / (4 * kKiB));
  const Filter written{"amount", PredicateKind::kEqual, {int64_t{5}}};
  EXPECT_EQ(client().ScanSorted({.filters = {written}}).value(), MakePairs(10, 100, 5));
}

TEST_P(StaleCacheTest, RefusesAColumnThatWasRenamed) {
  Alter({.columns = {.rename_columns = {{"amount", "total"}}}});
  const WriteResult result = stale().Write(Operation::kUpsert, {{1, 9}, {101, 9}});
  EXPECT_EQ(result.outcome, WriteOutcome::kNotApplied);
  EXPECT_THAT(result, HasError(StatusCode::kInvalidArgument, "no column 'amount'"));
}

TEST_P(StaleCacheTest, WritesAColumnThatNowHasAnotherType) {
  Alter({.columns = {.drop_columns = {"amount"},
                     .add_columns = {MakeColumn("amount", TypeKind::kString)}}});
  RowBatchBuilder rows({"id", "amount"});
  rows.AddRow({int64_t{1}, std::string("text")}).AddRow({int64_t{2}, Value{}});
  EXPECT_THAT(stale().StartWrite(Operation::kUpsert, rows.Finish()).Await(world()), IsOk());
}

TEST_P(StaleCacheTest, UnknownColumnHoldsUpNoOtherWriteWhileTheMastersAreDown) {
  CrashMasters();
  world().RunFor(GetParam());
  const auto unknown = stale().StartWrite(Operation::kUpsert, MakeRows({{5, 7}}, "extra"));
  world().RunFor(5s);
  EXPECT_FALSE(unknown.is_ready());
  RowBatchBuilder rows({"id", "amount"});
  rows.AddRow({int64_t{1}, std::string("text")}).AddRow({int64_t{2}, int64_t{3}});
  EXPECT_EQ(stale().StartWrite(Operation::kUpsert, rows.Finish(), 3s).Await(world()).outcome,
            WriteOutcome::kRowErrors);
  EXPECT_THAT(unknown.Await(world()), HasError(StatusCode::kUnavailable, "no column 'extra'"));
}

TEST_P(StaleCacheTest, InvalidRowLeavesTimeForTheOthersWhileTheMastersAreDown) {
  CrashMasters();
  world().RunFor(GetParam());
  RowBatchBuilder rows({"id", "amount"});
  rows.AddRow({int64_t{1}, std::string("text")}).AddRow({int64_t{2}, int64_t{3}});
  EXPECT_EQ(stale().StartWrite(Operation::kUpsert, rows.Finish(), 500ms).Await(world()).outcome,
            WriteOutcome::kRowErrors);
}

TEST_P(StaleCacheTest, GetAndScanSeeTheNewColumns) {
  TestClient& second_stale = OpenOtherClient();
  Alter({.columns = {.add_columns = {MakeColumn("extra")}}});
  EXPECT_EQ(stale().GetRows({1}).value().rows[0]->size(), 3);
  const Filter covered{"id", PredicateKind::kEqual, {int64_t{1}}};
  EXPECT_EQ(second_stale.OpenScan({.filters = {covered}}).value()->GetColumns().size(), 3);
}

TEST_P(StaleCacheTest, NeverCachesTheAbsenceOfARange) {
  TestClient& scanner = OpenOtherClient();
  EXPECT_EQ(stale().GetAmount(250), std::nullopt);
  EXPECT_EQ(stale().Write(Operation::kUpsert, {{250, 1}}).outcome, WriteOutcome::kRowErrors);
  Alter({.add_ranges = {MakeRange(200, 300)}});
  EXPECT_THAT(stale().Write(Operation::kUpsert, {{250, 1}}), IsOk());
  EXPECT_EQ(scanner.ScanSorted().value(), (Pairs{{1, 1}, {2, 1}, {101, 1}, {250, 1}}));
}

TEST_P(StaleCacheTest, AbsenceNeedsTheLeaderMaster) {
  GetNode(master_addresses()[0]).Crash(simulation::CrashKind::kKill);
  GetNode(master_addresses()[1]).Crash(simulation::CrashKind::kKill);
  world().RunFor(GetParam());
  EXPECT_THAT(stale().GetRows({250}, 3s), HasError(StatusCode::kUnavailable, "master"));
  EXPECT_EQ(stale().Write(Operation::kUpsert, {{250, 1}}, 3s).outcome, WriteOutcome::kNotApplied);
  EXPECT_THAT(stale().ScanSorted({.timeout = 3s}), HasError(StatusCode::kUnavailable, "master"));
  const Filter covered{"id", PredicateKind::kIn, {int64_t{1}, int64_t{101}}};
  EXPECT_EQ(stale().ScanSorted({.filters = {covered}}).value(), (Pairs{{1, 1}, {101, 1}}));
}

TEST_P(StaleCacheTest, RoutesWritesToAReplacedRangeInOrder) {
  Alter({.drop_ranges = {MakeRange(0, 100)}, .add_ranges = {MakeRange(-50, 50)}});
  const auto first = stale().StartWrite(Operation::kInsert, MakeRows({{1, 10}, {60, 10}}));
  // Its lookup caches the new range while the old tablets still hold the first write.
  const auto second = stale().StartWrite(Operation::kInsert, MakeRows({{-1, 10}}));
  std::vector<Pending<WriteResult>> increments;
  for (int round = 0; round < 20; ++round) {
    world().RunFor(300us);
    increments.push_back(stale().StartWrite(Operation::kIncrement, MakeRows({{1, 1}})));
  }
  EXPECT_THAT(first.Await(world()).row_errors,
              testing::ElementsAre(testing::Field(&RowError::code, RowError::Code::kNoRange)));
  EXPECT_THAT(second.Await(world()), IsOk());
  for (const auto& increment : increments) EXPECT_THAT(increment.Await(world()), IsOk());
  EXPECT_EQ(client().ScanSorted().value(), (Pairs{{-1, 10}, {1, 30}, {101, 1}}));
}

TEST_P(StaleCacheTest, WritesToAReplacedRangeWhileAFormerLeaderIsSilent) {
  const std::string former_leader = LocateId(1).leader_address;
  Alter({.drop_ranges = {MakeRange(0, 100)}, .add_ranges = {MakeRange(0, 100)}});
  world().RunFor(3s);
  ASSERT_THAT(stale().Write(Operation::kUpsert, {{101, 1}}), IsOk());
  GetNode(former_leader).Pause();
  EXPECT_THAT(stale().Write(Operation::kInsert, MakePairs(0, 100, 1)), IsOk());
  EXPECT_EQ(client().ScanSorted().value().size(), 101);
}

// Without a wait after the drop, an expected failure for one of the known issues.
TEST_P(StaleCacheTest, WritesToAReplacedRangeWhoseLeaderFallsSilentRightAfterTheDrop) {
  const std::string former_leader = LocateId(1).leader_address;
  ASSERT_THAT(stale().Write(Operation::kUpsert, {{1, 1}}), IsOk());
  Alter({.drop_ranges = {MakeRange(0, 100)}, .add_ranges = {MakeRange(0, 100)}});
  world().RunFor(1s);
  GetNode(former_leader).Pause();
  const WriteResult result = stale().Write(Operation::kInsert, MakePairs(0, 100, 1));
  if (GetParam() >= 10s) {
    EXPECT_THAT(result, IsOk());
    return;
  }
  const bool is_outcome_unknown = result.outcome == WriteOutcome::kUnknown;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_outcome_unknown), "is_outcome_unknown");
}

TEST_P(StaleCacheTest, FindsAReplacedRangeOnEveryPageOfLocationsAtOnce) {
  TableDefinition definition = DefineRangeTable();
  definition.name = "wide";
  definition.hash_bucket_count = 30;
  ASSERT_THAT(client().CreateTable(definition), IsOk());
  TestClient& writer = AddClient({.lookup_tablet_count = 2});
  ASSERT_THAT(writer.OpenTable("wide"), IsOk());
  ASSERT_THAT(writer.Write(Operation::kInsert, MakePairs(0, 100)), IsOk());
  Alter({.drop_ranges = {MakeRange(0, 100)}, .add_ranges = {MakeRange(0, 100)}});
  EXPECT_THAT(writer.Write(Operation::kInsert, MakePairs(0, 100), 1s), IsOk());
}

TEST_P(StaleCacheTest, RepeatedScanOfADroppedRangeFails) {
  Alter({.drop_ranges = {MakeRange(0, 100)}});
  Alter({.add_ranges = {MakeRange(0, 100)}});
  const Filter low{"id", PredicateKind::kEqual, {int64_t{1}}};
  const Filter high{"id", PredicateKind::kEqual, {int64_t{101}}};
  for (TestClient* reader : {&stale(), &client(), &OpenOtherClient()}) {
    EXPECT_THAT(reader->ScanSorted({.filters = {low}, .timestamp = snapshot()}),
                HasError(StatusCode::kFailedPrecondition, "was dropped"));
    EXPECT_EQ(reader->ScanSorted({.filters = {high}, .timestamp = snapshot()}).value(),
              (Pairs{{101, 1}}));
    EXPECT_EQ(reader->ScanSorted().value(), (Pairs{{101, 1}}));
  }
}

TEST_P(StaleCacheTest, ScansAReplacedRangeAtALaterTimestamp) {
  Alter({.drop_ranges = {MakeRange(0, 100)}, .add_ranges = {MakeRange(0, 100)}});
  const Timestamp timestamp = client().Write(Operation::kInsert, {{1, 5}}).timestamp;
  const Filter low{"id", PredicateKind::kEqual, {int64_t{1}}};
  EXPECT_EQ(stale().ScanSorted({.filters = {low}, .timestamp = timestamp}).value(),
            (Pairs{{1, 5}}));
}

TEST_P(StaleCacheTest, GetOutsideAllRangesHasTheCurrentColumns) {
  Alter({.columns = {.add_columns = {MakeColumn("extra")}}});
  const absl::StatusOr<GetResult> result = stale().GetRows({999});
  ASSERT_THAT(result, IsOk());
  EXPECT_EQ(result->rows.at(0), std::nullopt);
  EXPECT_EQ(result->table->schema->version(), client().table().GetDescription()->schema->version());
}

TEST_P(StaleCacheTest, DroppedTableIsNotFoundEvenIfItsNameIsReused) {
  ASSERT_THAT(client().DropTable(), IsOk());
  ASSERT_THAT(client().CreateTable(DefineRangeTable()), IsOk());
  world().RunFor(GetParam());
  const auto is_dropped = HasError(StatusCode::kNotFound, "'events' was dropped");
  const WriteResult result = stale().Write(Operation::kUpsert, {{1, 1}, {101, 1}});
  EXPECT_EQ(result.outcome, WriteOutcome::kNotApplied);
  EXPECT_THAT(result, is_dropped);
  EXPECT_THAT(stale().GetRows({1}), is_dropped);
  EXPECT_THAT(stale().OpenScan(), is_dropped);
}

}  // namespace
}  // namespace nyala::client
