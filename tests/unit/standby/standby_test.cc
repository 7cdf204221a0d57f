#include <algorithm>
#include <iterator>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "gtest/gtest-spi.h"
#include "simulation/cluster/log_damage.h"
#include "unit/standby/two_sites.h"

namespace nyala::standby {
namespace {

using absl::StatusCode;
using client::DefineHashTable;
using client::DefineRangeTable;
using client::HasError;
using client::IsOk;
using client::MakePairs;
using client::MakeRange;
using client::Pairs;
using simulation::CrashKind;
using testing::HasSubstr;

class StandbyTest : public testing::Test {
 protected:
  explicit StandbyTest(client::CoreOptions client = {}, bool varies_memory = true)
      : sites_(1, {.client = std::move(client), .max_write_bytes = 1 * kKiB, .copy_scan_count = 1},
               varies_memory) {}

  void CreateReplication(const TableDefinition& definition, const Pairs& pairs) {
    source_ = sites_.CreateTable(definition);
    WriteSource(pairs);
    ASSERT_THAT(sites_.CreateReplication(definition.name), IsOk());
    standby_ = sites_.OpenTable(sites_.standby(), definition.name);
  }

  void StartReplication(const TableDefinition& definition, const Pairs& pairs) {
    CreateReplication(definition, pairs);
    sites_.AddReplicator();
    ASSERT_TRUE(sites_.WaitForCheckpoints());
  }

  void WriteSource(const Pairs& pairs) {
    ASSERT_THAT(
        sites_.Write(sites_.source(), *source_, Operation::kUpsert, client::MakeRows(pairs)),
        IsOk());
  }

  WriteResult WriteStandby(const Pairs& pairs) {
    return sites_.Write(sites_.standby(), *standby_, Operation::kUpsert, client::MakeRows(pairs));
  }

  Pairs ScanStandby() {
    Pairs pairs;
    for (const TableRows rows = sites_.Scan(sites_.standby(), *standby_).value();
         const auto& [id, row] : rows) {
      pairs.emplace_back(id, std::get<int64_t>(row.at("amount")));
    }
    return pairs;
  }

  // Pauses the first replicator once it has queued more rows, which it has yet to send.
  void PauseReplicatorBeforeItsWrite() {
    const int64_t row_count = CountSentRows();
    ASSERT_TRUE(sites_.world().RunUntil([&] { return CountSentRows() > row_count; }));
    replicator().Pause(/*freeze_clock=*/true);
  }

  std::vector<std::string> ListFindings() {
    std::vector<std::string> findings;
    for (const ClusterHealth health = sites_.Run<ClusterHealth>(
             [&](auto on_done) { sites_.standby().core->CheckCluster({}, on_done); });
         const HealthFinding& finding : health.findings) {
      if (finding.kind.starts_with("standby"))
        findings.push_back(finding.kind + ": " + finding.message);
    }
    return findings;
  }

  SimulatedNode& replicator() { return *sites_.replicators()[0]; }
  int64_t CountSentRows() {
    return replicator().metrics().GetMetric("replicator_rows_sent_total").value();
  }
  proto::StandbyProgress GetProgress() {
    return sites_.ListStandbyTables().at(0).state().progress();
  }

  TwoSites sites_;
  TableHandleRef source_;
  TableHandleRef standby_;
};

TEST_F(StandbyTest, StandbyIsReadOnlyUntilItsPromotionAndTheSourceAfterIt) {
  TableDefinition definition = DefineHashTable();
  definition.history_retention = 10min;
  StartReplication(definition, MakePairs(0, 50, 1));
  const auto is_read_only = HasError(StatusCode::kInvalidArgument, "read-only");
  EXPECT_THAT(WriteStandby({{1, 2}}), is_read_only);
  EXPECT_THAT(sites_.AlterTable(sites_.standby(), *standby_, {.new_name = "other"}),
              HasError(StatusCode::kFailedPrecondition, "standby"));
  EXPECT_THAT(sites_.SetReadOnly(sites_.standby(), "events", false),
              HasError(StatusCode::kFailedPrecondition, "standby"));
  EXPECT_THAT(sites_.Run<absl::Status>(
                  [&](auto on_done) { sites_.standby().core->DropTable("events", 60s, on_done); }),
              HasError(StatusCode::kFailedPrecondition, "standby"));

  WriteSource(MakePairs(50, 60, 1));
  const Duration start_time = sites_.world().now();
  const auto promotion = sites_.Promote({"events"});
  ASSERT_THAT(promotion, IsOk());
  EXPECT_LT(sites_.world().now() - start_time, 5s);
  EXPECT_EQ(ScanStandby(), MakePairs(0, 60, 1));
  EXPECT_THAT(WriteStandby({{1, 2}}), IsOk());
  EXPECT_EQ(standby_->GetDescription()->history_retention, 10min);
  EXPECT_THAT(
      sites_.Write(sites_.source(), *source_, Operation::kUpsert, client::MakeRows({{1, 3}})),
      is_read_only);
  EXPECT_THAT(sites_.AlterTable(sites_.source(), *source_, {.history_retention = 1h}),
              HasError(StatusCode::kFailedPrecondition, "read-only"));
  EXPECT_THAT(sites_.AlterTable(sites_.source(), *source_, {.new_name = "old"}), IsOk());

  const auto repetition = sites_.Promote({"events", /*is_source_lost=*/true});
  ASSERT_THAT(repetition, IsOk());
  EXPECT_TRUE(repetition->was_promoted_before);
  EXPECT_EQ(repetition->source_timestamp, promotion->source_timestamp);
  ASSERT_THAT(sites_.SetReadOnly(sites_.source(), "old", false), IsOk());
  WriteSource({{1, 3}});
}

TEST_F(StandbyTest, PlannedPromotionFailsIfItsSourceIsUnfrozenMeanwhile) {
  StartReplication(DefineHashTable(), MakePairs(0, 50, 1));
  replicator().Pause(/*freeze_clock=*/false);
  std::optional<absl::StatusOr<PromotionResult>> result;
  const std::unique_ptr<Promotion> promotion =
      sites_.StartPromotion({"events"}, [&](auto value) { result = std::move(value); });
  sites_.world().RunFor(2s);
  ASSERT_TRUE(
      sites_.OpenTable(sites_.source(), "events")->GetDescription()->schema->is_read_only());
  ASSERT_THAT(sites_.SetReadOnly(sites_.source(), "events", false), IsOk());
  replicator().Resume();
  ASSERT_TRUE(sites_.world().RunUntil([&] { return result.has_value(); }));
  EXPECT_THAT(*result, HasError(StatusCode::kFailedPrecondition, "unfrozen"));

  WriteSource(MakePairs(50, 60, 1));
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  ASSERT_THAT(sites_.Promote({"events"}), IsOk());
  EXPECT_EQ(ScanStandby(), MakePairs(0, 60, 1));
}

TEST_F(StandbyTest, PausedReplicatorOverwritesNothingNewer) {
  StartReplication(DefineHashTable(), MakePairs(0, 50, 1));
  sites_.AddReplicator();
  WriteSource(MakePairs(0, 50, 2));
  PauseReplicatorBeforeItsWrite();
  WriteSource(MakePairs(0, 50, 3));
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  replicator().Resume();
  sites_.world().RunFor(10s);
  EXPECT_EQ(ScanStandby(), MakePairs(0, 50, 3));
}

TEST_F(StandbyTest, PausedReplicatorOverwritesNothingAfterThePromotion) {
  StartReplication(DefineHashTable(), MakePairs(0, 50, 1));
  WriteSource(MakePairs(0, 50, 2));
  PauseReplicatorBeforeItsWrite();
  ASSERT_THAT(sites_.Promote({"events", /*is_source_lost=*/true}), IsOk());
  ASSERT_THAT(WriteStandby(MakePairs(0, 50, 3)), IsOk());
  replicator().Resume();
  sites_.world().RunFor(10s);
  EXPECT_EQ(ScanStandby(), MakePairs(0, 50, 3));
}

class LaterChangesTest : public StandbyTest, public testing::WithParamInterface<bool> {};

TEST_P(LaterChangesTest, PromotionRollsThemBackUnlessAskedToKeepThem) {
  StartReplication(DefineHashTable(1), MakePairs(0, 50, 1));
  const int64_t row_count = CountSentRows();
  WriteSource(MakePairs(0, 3000, 2));  // The rollback takes several pages.
  // The rows are applied, but no checkpoint has reached the masters.
  ASSERT_TRUE(sites_.world().RunUntil([&] { return CountSentRows() > row_count; }));
  for (const std::string& address : sites_.standby().master_addresses) {
    sites_.world().network().SetLinkBlocked(replicator().name(),
                                            address.substr(0, address.find(':')), true);
  }
  sites_.world().RunFor(1s);
  ASSERT_EQ(ScanStandby(), MakePairs(0, 3000, 2));
  const auto promotion =
      sites_.Promote({"events", /*is_source_lost=*/true, /*keeps_later_changes=*/GetParam()});
  ASSERT_THAT(promotion, IsOk());
  EXPECT_EQ(promotion->has_later_changes, GetParam());
  EXPECT_EQ(ScanStandby(), GetParam() ? MakePairs(0, 3000, 2) : MakePairs(0, 50, 1));
}

INSTANTIATE_TEST_SUITE_P(All, LaterChangesTest, testing::Bool());

TEST_F(StandbyTest, ReplicatorsShareTheTablesAndTakeOverThoseOfALostOne) {
  for (int index = 0; index < 6; ++index) {
    TableDefinition definition = DefineHashTable(2);
    definition.name = absl::StrCat("table", index);
    CreateReplication(definition, {});
  }
  const auto count_tables = [&] {
    sites_.world().RunFor(15s);
    std::map<std::string, int> counts;
    for (const proto::StandbyStatus& table : sites_.ListStandbyTables()) {
      ++counts[table.state().session().replicator_name()];
    }
    return counts;
  };
  using Counts = std::map<std::string, int>;
  sites_.AddReplicator();
  EXPECT_EQ(count_tables(), (Counts{{"replicator0", 6}}));
  sites_.AddReplicator();
  sites_.AddReplicator();
  EXPECT_EQ(count_tables(), (Counts{{"replicator0", 2}, {"replicator1", 2}, {"replicator2", 2}}));
  replicator().Crash(CrashKind::kPowerLoss);
  EXPECT_EQ(count_tables(), (Counts{{"replicator1", 3}, {"replicator2", 3}}));
  EXPECT_TRUE(sites_.WaitForCheckpoints(1s));
}

TEST_F(StandbyTest, ReplicatorThatReachesTheSourceTakesOverFromOneThatDoesNot) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  sites_.AddReplicator();
  for (const SimulatedNode* server : sites_.source().servers) {
    sites_.world().network().SetLinkBlocked(replicator().name(), server->name(), true);
  }
  sites_.world().RunFor(1s);
  EXPECT_TRUE(sites_.WaitForCheckpoints(45s));
}

TEST_F(StandbyTest, FirstCopyContinuesAfterACrashAndASplit) {
  CreateReplication(DefineHashTable(60), MakePairs(0, 3000, 1));
  EXPECT_THAT(ListFindings(), testing::ElementsAre(HasSubstr("standby_copy")));
  sites_.AddReplicator();
  while (GetProgress().copy().copied_tablet_count() < 30) sites_.world().RunFor(10ms);
  replicator().Crash(CrashKind::kKill);
  EXPECT_THAT(sites_.Promote({"events", /*is_source_lost=*/true}),
              HasError(StatusCode::kFailedPrecondition, "no complete copy"));
  std::vector<PrimaryKey> keys;
  for (int64_t id = 1500; id < 1530; ++id) keys.push_back({id});
  ASSERT_THAT(sites_.Run<absl::Status>([&](auto on_done) {
    sites_.source().core->SplitTablets(*source_, keys, 60s, on_done);
  }),
              IsOk());
  const int64_t row_count = CountSentRows();
  replicator().Start();
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  EXPECT_LT(CountSentRows() - row_count, 1800);
  EXPECT_EQ(ScanStandby(), MakePairs(0, 3000, 1));
}

TEST_F(StandbyTest, LagIsBelowASecondAndALongOneIsInTheVerdict) {
  StartReplication(DefineHashTable(), {});
  for (int64_t round = 0; round < 100; ++round) {
    WriteSource(MakePairs(0, 50, round));
    sites_.world().RunFor(37ms);
    EXPECT_LT(sites_.ListStandbyTables().at(0).lag_ms(), 1000U);
  }
  EXPECT_THAT(ListFindings(), testing::IsEmpty());
  sites_.SetLinkBlocked(true);
  sites_.world().RunFor(40s);
  EXPECT_THAT(ListFindings(), testing::ElementsAre(HasSubstr("behind its source: ")));
  EXPECT_THAT(sites_.Promote({"events"}), HasError(StatusCode::kUnavailable, "--source-lost"));
  sites_.SetLinkBlocked(false);
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  EXPECT_THAT(ListFindings(), testing::IsEmpty());
}

TEST_F(StandbyTest, SourceStaysWritableWhileTheStandbyIsBehind) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  replicator().Crash(CrashKind::kKill);
  sites_.world().RunFor(10s);
  EXPECT_THAT(sites_.Promote({.table_name = "events", .timeout = 5s}),
              HasError(StatusCode::kUnavailable, "nyalad replicator"));
  WriteSource({{1, 1}});
}

TEST_F(StandbyTest, DroppedRangeStaysUntilACheckpointFollowsTheDrop) {
  StartReplication(DefineRangeTable(), MakePairs(90, 110, 1));
  replicator().Crash(CrashKind::kKill);
  WriteSource(MakePairs(90, 110, 2));
  ASSERT_THAT(sites_.AlterTable(sites_.source(), *source_, {.drop_ranges = {MakeRange(0, 100)}}),
              IsOk());
  replicator().Start();
  PauseReplicatorBeforeItsWrite();
  const auto promotion = sites_.Promote({"events", /*is_source_lost=*/true});
  ASSERT_THAT(promotion, IsOk());
  EXPECT_FALSE(promotion->lacks_dropped_range);
  EXPECT_EQ(ScanStandby(), MakePairs(90, 110, 1));
}

class ReplacedRangeTest : public StandbyTest, public testing::WithParamInterface<bool> {};

// With a later drop, the source has no snapshot that precedes the new range's rows.
TEST_P(ReplacedRangeTest, CatchUpKeepsItUnlessAnotherDropFollows) {
  const bool has_later_drop = GetParam();
  StartReplication(DefineRangeTable(), MakePairs(90, 110, 1));
  WriteSource(MakePairs(90, 110, 2));
  replicator().Crash(CrashKind::kKill);
  const std::vector<Range> ranges = {MakeRange(100, 200)};
  ASSERT_THAT(
      sites_.AlterTable(sites_.source(), *source_, {.drop_ranges = ranges, .add_ranges = ranges}),
      IsOk());
  WriteSource(MakePairs(150, 160, 3));
  if (has_later_drop) {
    ASSERT_THAT(sites_.AlterTable(sites_.source(), *source_, {.drop_ranges = {MakeRange(0, 100)}}),
                IsOk());
  }
  replicator().Start();
  PauseReplicatorBeforeItsWrite();
  PromotionOptions options{"events", /*is_source_lost=*/true};
  if (has_later_drop) {
    EXPECT_THAT(sites_.Promote(options),
                HasError(StatusCode::kFailedPrecondition, "--allow-missing-range"));
    options.allows_missing_range = true;
  }
  const auto promotion = sites_.Promote(options);
  ASSERT_THAT(promotion, IsOk());
  EXPECT_EQ(promotion->lacks_dropped_range, has_later_drop);
  EXPECT_EQ(ScanStandby(), MakePairs(90, has_later_drop ? 100 : 110, 1));
}

INSTANTIATE_TEST_SUITE_P(All, ReplacedRangeTest, testing::Bool());

TEST_F(StandbyTest, RowsOfANewRangeMayPrecedeTheTimestampOfAProvisionalDrop) {
  TableDefinition definition = DefineRangeTable();
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  definition.replication_factor = 1;
  StartReplication(definition, MakePairs(90, 110, 1));
  const auto tablets = sites_.Run<absl::StatusOr<std::vector<TabletLocation>>>(
      [&](auto on_done) { sites_.source().core->ListTablets(*source_, 60s, on_done); });
  SimulatedNode& server = **std::ranges::find_if(sites_.source().servers, [&](const auto* node) {
    return tablets->at(0).leader_address.starts_with(node->name());
  });
  server.Crash(CrashKind::kKill);
  sites_.world().RunFor(5s);
  const std::vector<Range> ranges = {MakeRange(100, 200)};
  ASSERT_THAT(
      sites_.AlterTable(sites_.source(), *source_, {.drop_ranges = ranges, .add_ranges = ranges}),
      IsOk());
  ASSERT_TRUE(source_->GetDescription()->dropped_ranges.back().is_provisional);
  WriteSource(MakePairs(150, 160, 2));
  sites_.world().RunFor(15s);
  server.Start();
  ASSERT_THAT(sites_.Promote({"events"}), IsOk());
  Pairs expected = MakePairs(90, 100, 1);
  std::ranges::copy(MakePairs(150, 160, 2), std::back_inserter(expected));
  EXPECT_EQ(ScanStandby(), expected);
}

TEST_F(StandbyTest, FirstCopySkipsARangeThatWasReplacedSinceItsSnapshot) {
  CreateReplication(DefineRangeTable(), MakePairs(90, 110, 1));
  const std::vector<Range> ranges = {MakeRange(100, 200)};
  ASSERT_THAT(
      sites_.AlterTable(sites_.source(), *source_, {.drop_ranges = ranges, .add_ranges = ranges}),
      IsOk());
  WriteSource(MakePairs(100, 105, 1));
  sites_.AddReplicator();
  ASSERT_THAT(sites_.Promote({"events"}), IsOk());
  EXPECT_EQ(ScanStandby(), MakePairs(90, 105, 1));
}

TEST_F(StandbyTest, NameAndRollingRangesFollowTheSource) {
  TableDefinition definition{
      .name = "events",
      .columns = {client::MakeColumn("time", TypeKind::kTimestamp), client::MakeColumn("amount")},
      .primary_key = {"time"},
      .range_columns = {"time"},
      .rolling_ranges = RollingRanges{.interval = 2s, .retention = 4s}};
  source_ = sites_.CreateTable(definition);
  ASSERT_THAT(sites_.CreateReplication("events"), IsOk());
  sites_.AddReplicator();
  ASSERT_THAT(sites_.AlterTable(sites_.source(), *source_, {.new_name = "readings"}), IsOk());
  sites_.world().RunFor(20s);
  ASSERT_TRUE(sites_.WaitForCheckpoints(2s));
  const TableDescriptionRef before =
      sites_.OpenTable(sites_.standby(), "readings")->GetDescription();
  EXPECT_FALSE(before->rolling_ranges);
  EXPECT_GT(before->dropped_ranges.size(), 5U);
  ASSERT_THAT(sites_.Promote({"readings"}), IsOk());
  sites_.world().RunFor(20s);
  const TableDescriptionRef after =
      sites_.OpenTable(sites_.standby(), "readings")->GetDescription();
  ASSERT_TRUE(after->rolling_ranges);
  EXPECT_EQ(after->rolling_ranges->retention, 4s);
  EXPECT_GT(after->ranges.front().lower, before->ranges.back().lower);
}

TEST_F(StandbyTest, TableWithRollingRangesIsPromotedWithoutServersForANewRange) {
  sites_.standby().servers.back()->Crash(CrashKind::kKill);
  sites_.world().RunFor(5s);
  source_ = sites_.CreateTable({.name = "events",
                                .columns = {client::MakeColumn("time", TypeKind::kTimestamp)},
                                .primary_key = {"time"},
                                .range_columns = {"time"},
                                .rolling_ranges = RollingRanges{.interval = 2s}});
  ASSERT_THAT(sites_.CreateReplication("events"), IsOk());
  sites_.AddReplicator();
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  sites_.SetLinkBlocked(true);
  sites_.world().RunFor(2s);
  sites_.standby().servers.rbegin()[1]->Crash(CrashKind::kKill);
  sites_.world().RunFor(10s);
  EXPECT_THAT(sites_.Promote({"events", /*is_source_lost=*/true}), IsOk());
}

class NameExchangeTest : public StandbyTest {
 protected:
  // The sources "events" and "staging" have the amounts 1 and 2.
  void SetUp() override {
    TableDefinition definition = DefineHashTable();
    definition.name = "staging";
    CreateReplication(definition, {{1, 2}});
    staging_ = source_;
    StartReplication(DefineHashTable(), {{1, 1}});
    replicator().Crash(CrashKind::kKill);
  }

  void RenameSource(const TableHandle& table, const std::string& name) {
    ASSERT_THAT(sites_.AlterTable(sites_.source(), table, {.new_name = name}), IsOk());
  }

  void ExpectRows(const std::string& name, const Pairs& expected) {
    standby_ = sites_.OpenTable(sites_.standby(), name);
    EXPECT_EQ(ScanStandby(), expected);
  }

  TableHandleRef staging_;
};

TEST_F(NameExchangeTest, StandbysExchangeTheirNamesToo) {
  RenameSource(*source_, "temporary");
  RenameSource(*staging_, "events");
  RenameSource(*source_, "staging");
  replicator().Start();
  sites_.world().RunFor(15s);
  for (const char* name : {"events", "staging"}) ASSERT_THAT(sites_.Promote({name}), IsOk());
  ExpectRows("events", {{1, 2}});
  ExpectRows("staging", {{1, 1}});
}

TEST_F(NameExchangeTest, PlannedPromotionWaitsForTheNameOfADroppedSource) {
  ASSERT_THAT(sites_.Run<absl::Status>(
                  [&](auto on_done) { sites_.source().core->DropTable("events", 60s, on_done); }),
              IsOk());
  RenameSource(*staging_, "events");
  replicator().Start();
  EXPECT_THAT(sites_.Promote({.table_name = "staging", .timeout = 15s}),
              HasError(StatusCode::kFailedPrecondition, "needs the name 'events'"));
  source_ = staging_;
  WriteSource({{1, 3}});
  ASSERT_THAT(sites_.DropReplication("events"), IsOk());
  ASSERT_THAT(sites_.AlterTable(sites_.standby(), *standby_, {.new_name = "former"}), IsOk());
  ASSERT_THAT(sites_.Promote({"renamed_standby_1"}), IsOk());
  ExpectRows("events", {{1, 3}});
}

class CatchUpTest : public StandbyTest, public testing::WithParamInterface<bool> {
 protected:
  // The backlog stays in memtables. A stream resolves a merged segment only as a whole.
  CatchUpTest()
      : StandbyTest({.scan_page_bytes = 4 * kKiB, .scan_buffer_bytes = 4 * kKiB},
                    /*varies_memory=*/false) {}
};

TEST_P(CatchUpTest, ResumesAfterACrashUnlessAPromotionHasBegun) {
  constexpr int64_t kRoundCount = 100;
  constexpr int64_t kRowCount = 200;
  const bool has_promotion = GetParam();
  StartReplication(DefineHashTable(2), {});
  replicator().Crash(CrashKind::kKill);
  Pairs expected;
  for (int64_t round = 0; round < kRoundCount; ++round) {
    const Pairs pairs = MakePairs(round * kRowCount, (round + 1) * kRowCount, 1);
    WriteSource(pairs);
    std::ranges::copy(pairs, std::back_inserter(expected));
  }
  const Timestamp checkpoint = GetProgress().source_timestamp();
  const int64_t half_count = kRoundCount * kRowCount / 2;
  replicator().Start();
  ASSERT_TRUE(sites_.world().RunUntil([&] { return CountSentRows() > half_count * 3 / 2; }, 5min));
  replicator().Crash(CrashKind::kKill);
  ASSERT_EQ(GetProgress().source_timestamp(), checkpoint);
  ASSERT_GT(GetProgress().resume_timestamp(), checkpoint);
  if (has_promotion) {
    // Each attempt runs longer, until one has rolled back some rows.
    for (Duration duration = 1ms; ScanStandby().size() > half_count; duration += 5ms) {
      ASSERT_FALSE(sites_.RunPromotionFor({"events", /*is_source_lost=*/true}, duration));
    }
  }
  const int64_t row_count = CountSentRows();
  replicator().Start();
  ASSERT_THAT(sites_.Promote({.table_name = "events", .timeout = 5min}), IsOk());
  EXPECT_EQ(CountSentRows() - row_count < half_count, !has_promotion);
  EXPECT_EQ(ScanStandby(), expected);
}

// One batch has one timestamp, so no tablet's position advances before the end.
TEST_P(CatchUpTest, ResumesBeforeAnyTabletHasAdvanced) {
  constexpr int64_t kRowCount = 20'000;
  const bool has_promotion = GetParam();
  StartReplication(DefineHashTable(2), {});
  replicator().Crash(CrashKind::kKill);
  WriteSource(MakePairs(0, kRowCount, 1));
  sites_.world().RunFor(10s);
  replicator().Start();
  ASSERT_TRUE(sites_.world().RunUntil([&] { return CountSentRows() > kRowCount * 3 / 4; }, 5min));
  replicator().Crash(CrashKind::kKill);
  if (has_promotion) {
    for (Duration duration = 1ms; ScanStandby().size() > kRowCount / 2; duration += 5ms) {
      ASSERT_FALSE(sites_.RunPromotionFor({"events", /*is_source_lost=*/true}, duration));
    }
  }
  const int64_t row_count = CountSentRows();
  replicator().Start();
  ASSERT_THAT(sites_.Promote({.table_name = "events", .timeout = 5min}), IsOk());
  EXPECT_EQ(CountSentRows() - row_count < kRowCount / 2, !has_promotion);
  EXPECT_EQ(ScanStandby(), MakePairs(0, kRowCount, 1));
}

INSTANTIATE_TEST_SUITE_P(All, CatchUpTest, testing::Bool());

class StandbyRecoveryTest : public StandbyTest {
 protected:
  // Runs `change`, and then recovers the standby's masters from an image that precedes it. The
  // tablet servers of `lost_addresses` fail with the masters, and return if `is_quarantined`.
  template <typename Change>
  void RecoverMastersFromBefore(Change change, const std::vector<std::string>& lost_addresses = {},
                                bool is_quarantined = false) {
    const auto masters = std::span(sites_.standby().servers).first(3);
    sites_.world().RunFor(5s);
    const simulation::DiskImage image = masters[0]->disk().SaveImage();
    change();
    ScanStandby();  // The client caches the table.
    for (SimulatedNode* server : sites_.standby().servers) {
      if (std::ranges::count(lost_addresses, server->name() + ":7051") == 0) continue;
      server->Crash(CrashKind::kKill);
      if (!is_quarantined) continue;
      simulation::QuarantineManually(server->disk(), sites_.world().random());
      server->Start();
    }
    for (SimulatedNode* master : masters) {
      master->Crash(CrashKind::kKill);
      master->disk().RestoreImage(master == masters[0] ? image : simulation::DiskImage());
      master->Start();
    }
    sites_.world().RunFor(10s);
    ASSERT_THAT(sites_.Run<absl::StatusOr<MasterRecoveryResult>>([&](auto on_done) {
      sites_.standby().core->RecoverMasters(lost_addresses, /*is_dry_run=*/false, 2min, on_done);
    }),
                IsOk());
    sites_.world().RunFor(30s);
  }

  // No promotion succeeds or freezes the source, and the advice of the error works.
  void ExpectDamage(const std::string& command) {
    // The client has cached the table before the damage.
    EXPECT_THAT(sites_.Run<absl::StatusOr<GetResult>>([&](auto on_done) {
      sites_.standby().core->GetRows(*standby_, {PrimaryKey{int64_t{105}}}, 60s, on_done);
    }),
                HasError(StatusCode::kFailedPrecondition, "damaged"));
    EXPECT_THAT(ListFindings(), testing::ElementsAre(HasSubstr(command)));
    for (const bool is_source_lost : {false, true}) {
      EXPECT_THAT(sites_.Promote({"events", is_source_lost}),
                  HasError(StatusCode::kFailedPrecondition, command));
    }
    standby_ = sites_.OpenTable(sites_.standby(), "events");
    EXPECT_THAT(sites_.Scan(sites_.standby(), *standby_),
                HasError(StatusCode::kFailedPrecondition, "damaged"));
    WriteSource({{150, 1}});
    ASSERT_THAT(sites_.DropReplication("events"), IsOk());
    ASSERT_THAT(sites_.SetReadOnly(sites_.standby(), "events", false), IsOk());
    EXPECT_THAT(WriteStandby({{150, 2}}), IsOk());
  }
};

TEST_F(StandbyRecoveryTest, ForcedRecoveryOfATabletPreventsThePromotion) {
  StartReplication(DefineHashTable(1), MakePairs(0, 10));
  const auto tablets = sites_.Run<absl::StatusOr<std::vector<TabletLocation>>>(
      [&](auto on_done) { sites_.standby().core->ListTablets(*standby_, 60s, on_done); });
  const std::vector<std::string>& voters = tablets->at(0).voter_addresses;
  const auto find_server = [&](const std::string& address) -> SimulatedNode& {
    return **std::ranges::find_if(sites_.standby().servers, [&](const SimulatedNode* node) {
      return address.starts_with(node->name());
    });
  };
  // The survivor lacks rows of a checkpoint.
  find_server(voters[0]).Crash(CrashKind::kKill);
  WriteSource(MakePairs(10, 20));
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  const std::vector<std::string> lost_addresses(voters.begin() + 1, voters.end());
  for (const std::string& address : lost_addresses) find_server(address).Crash(CrashKind::kKill);
  find_server(voters[0]).Start();
  sites_.world().RunFor(20s);
  const auto results =
      sites_.Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
        sites_.standby().core->RecoverTablets(lost_addresses, /*is_dry_run=*/false, 60s, on_done);
      });
  ASSERT_EQ(results.value().at(0).refusal, "");
  for (const std::string& address : lost_addresses) find_server(address).Start();
  sites_.world().RunFor(30s);
  ExpectDamage("nyala cluster recover");
  Pairs expected = MakePairs(0, 10);
  expected.emplace_back(150, 2);  // From ExpectDamage().
  EXPECT_EQ(ScanStandby(), expected);
}

TEST_F(StandbyRecoveryTest, RecoveredCatalogPreventsThePromotionToAnOutdatedCheckpoint) {
  StartReplication(DefineRangeTable(), MakePairs(90, 110, 1));
  RecoverMastersFromBefore([&] {
    ASSERT_THAT(sites_.AlterTable(sites_.source(), *source_, {.drop_ranges = {MakeRange(0, 100)}}),
                IsOk());
    ASSERT_TRUE(sites_.WaitForCheckpoints());
  });
  ExpectDamage("nyala master recover");
}

class IncompleteStandbyTest : public StandbyRecoveryTest {
 protected:
  // The table's only tablet loses its majority together with the masters, and is then rebuilt.
  void RecoverMastersAndTablet(bool is_quarantined) {
    StartReplication(DefineHashTable(1), MakePairs(100, 110));
    const auto tablets = sites_.Run<absl::StatusOr<std::vector<TabletLocation>>>(
        [&](auto on_done) { sites_.standby().core->ListTablets(*standby_, 60s, on_done); });
    std::vector<std::string> lost_addresses = tablets->at(0).voter_addresses;
    lost_addresses.pop_back();
    RecoverMastersFromBefore([] {}, lost_addresses, is_quarantined);
    const auto results =
        sites_.Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
          sites_.standby().core->RecoverTablets(lost_addresses, /*is_dry_run=*/false, 60s, on_done);
        });
    ASSERT_EQ(results.value().at(0).refusal, "");
  }

  absl::Status GetRow() {
    return sites_
        .Run<absl::StatusOr<GetResult>>([&](auto on_done) {
          sites_.standby().core->GetRows(*standby_, {PrimaryKey{int64_t{105}}}, 60s, on_done);
        })
        .status();
  }
};

TEST_F(IncompleteStandbyTest, RunningClientReadsNoRebuiltTablet) {
  RecoverMastersAndTablet(/*is_quarantined=*/false);
  EXPECT_THAT(GetRow(), HasError(StatusCode::kFailedPrecondition, "damaged"));
}

TEST_F(IncompleteStandbyTest, RunningClientLearnsOfTheDamageDespiteQuarantinedReplicas) {
  RecoverMastersAndTablet(/*is_quarantined=*/true);
  // A known issue: the schema version stays, so the client needs its periodic refresh.
  const bool is_refused = !GetRow().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
  sites_.world().RunFor(5min);
  EXPECT_THAT(GetRow(), HasError(StatusCode::kFailedPrecondition, "damaged"));
}

TEST_F(StandbyRecoveryTest, RecoveredCatalogDoesNotMakeAPromotedTableAStandbyAgain) {
  StartReplication(DefineHashTable(), MakePairs(0, 10, 1));
  RecoverMastersFromBefore([&] {
    ASSERT_THAT(sites_.Promote({"events", /*is_source_lost=*/true}), IsOk());
    ASSERT_THAT(WriteStandby(MakePairs(0, 10, 2)), IsOk());
    WriteSource(MakePairs(0, 10, 3));
  });
  EXPECT_THAT(sites_.Promote({"events", /*is_source_lost=*/true}),
              HasError(StatusCode::kNotFound, "no standby table"));
  EXPECT_THAT(WriteStandby(MakePairs(10, 20, 2)), IsOk());
  EXPECT_EQ(ScanStandby(), MakePairs(0, 20, 2));
}

// The parameter is whether the replicator restarts.
class SourceRestoreTest : public StandbyTest, public testing::WithParamInterface<bool> {
 protected:
  // Runs `change`, and then starts all servers of the source from images that precede it.
  template <typename Change>
  void RestoreSourceFromBefore(Change change) {
    const std::vector<SimulatedNode*>& servers = sites_.source().servers;
    const std::vector<simulation::DiskImage> images = SaveDisks(servers);
    change();
    ASSERT_TRUE(sites_.WaitForCheckpoints());
    RestoreDisks(servers, images);
  }

  static std::vector<simulation::DiskImage> SaveDisks(std::span<SimulatedNode* const> servers) {
    std::vector<simulation::DiskImage> images;
    images.reserve(servers.size());
    for (SimulatedNode* server : servers) images.push_back(server->disk().SaveImage());
    return images;
  }

  void RestoreDisks(std::span<SimulatedNode* const> servers,
                    const std::vector<simulation::DiskImage>& images) {
    if (GetParam()) replicator().Crash(CrashKind::kKill);
    for (size_t index = 0; index < servers.size(); ++index) {
      servers[index]->Crash(CrashKind::kKill);
      servers[index]->disk().RestoreImage(images[index]);
    }
    for (SimulatedNode* server : servers) server->Start();
    if (GetParam()) replicator().Start();
  }

  void ExpectLastCheckpoint(const Pairs& expected) {
    sites_.world().RunFor(60s);
    EXPECT_THAT(GetProgress().error(), HasSubstr("the source has lost history"));
    ASSERT_THAT(sites_.Promote({"events", /*is_source_lost=*/true}), IsOk());
    EXPECT_EQ(ScanStandby(), expected);
  }
};

TEST_P(SourceRestoreTest, StandbyKeepsARangeThatTheSourceHasLost) {
  StartReplication(DefineRangeTable(), MakePairs(190, 200));
  RestoreSourceFromBefore([&] {
    ASSERT_THAT(sites_.AlterTable(sites_.source(), *source_, {.add_ranges = {MakeRange(200, 300)}}),
                IsOk());
    WriteSource(MakePairs(200, 210));
  });
  ExpectLastCheckpoint(MakePairs(190, 210));
}

TEST_P(SourceRestoreTest, StandbyDoesNotMixTheRowsOfTwoHistories) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  RestoreSourceFromBefore([&] { WriteSource(MakePairs(10, 20)); });
  WriteSource(MakePairs(0, 5, 1));
  ExpectLastCheckpoint(MakePairs(0, 20));
}

TEST_P(SourceRestoreTest, UndoneRowsOfAnOutageOfTheMastersStopTheStandby) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  const std::vector<SimulatedNode*>& servers = sites_.source().servers;
  for (SimulatedNode* master : std::span(servers).first(3)) master->Crash(CrashKind::kKill);
  const std::vector<simulation::DiskImage> images = SaveDisks(servers);
  WriteSource(MakePairs(10, 20));
  sites_.world().RunFor(3s);
  ASSERT_EQ(ScanStandby(), MakePairs(0, 20));
  RestoreDisks(servers, images);
  WriteSource(MakePairs(0, 10, 1));
  ExpectLastCheckpoint(MakePairs(0, 10));
}

INSTANTIATE_TEST_SUITE_P(All, SourceRestoreTest, testing::Bool());

TEST_F(StandbyTest, RecoveryOfTheSourcesMastersIsNoDropOfARange) {
  TableDefinition definition = DefineRangeTable();
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  definition.replication_factor = 1;
  StartReplication(definition, MakePairs(190, 200));
  const auto masters = std::span(sites_.source().servers).first(3);
  const simulation::DiskImage image = masters[0]->disk().SaveImage();
  ASSERT_THAT(sites_.AlterTable(sites_.source(), *source_, {.add_ranges = {MakeRange(200, 300)}}),
              IsOk());
  WriteSource(MakePairs(200, 210));
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  const auto open_stream = [&](ChangeStreamOptions options) {
    return sites_.Run<absl::StatusOr<std::shared_ptr<client::ChangeSource>>>(
        [&](auto on_done) { sites_.source().core->OpenChangeStream(*source_, options, on_done); });
  };
  const std::string cursor = open_stream({}).value()->GetStartCursor().Encode();
  const auto tablets = sites_.Run<absl::StatusOr<std::vector<TabletLocation>>>(
      [&](auto on_done) { sites_.source().core->ListTablets(*source_, 60s, on_done); });
  const std::string lost_address = tablets->back().leader_address;
  for (SimulatedNode* server : sites_.source().servers) {
    if (lost_address.starts_with(server->name())) server->Crash(CrashKind::kKill);
  }
  for (SimulatedNode* master : masters) {
    master->Crash(CrashKind::kKill);
    master->disk().RestoreImage(master == masters[0] ? image : simulation::DiskImage());
    master->Start();
  }
  sites_.world().RunFor(10s);
  ASSERT_THAT(sites_.Run<absl::StatusOr<MasterRecoveryResult>>([&](auto on_done) {
    sites_.source().core->RecoverMasters({lost_address}, /*is_dry_run=*/false, 2min, on_done);
  }),
              IsOk());
  sites_.world().RunFor(60s);

  EXPECT_THAT(open_stream({.cursor = cursor}),
              HasError(StatusCode::kOutOfRange, "may have lost a range"));
  EXPECT_THAT(open_stream({}), IsOk());
  EXPECT_THAT(GetProgress().error(), HasSubstr("the source has lost history"));
  ASSERT_THAT(sites_.Promote({"events", /*is_source_lost=*/true}), IsOk());
  EXPECT_EQ(ScanStandby(), MakePairs(190, 210));
}

TEST_F(StandbyTest, ReadsNeedTheFirstCheckpoint) {
  CreateReplication(DefineHashTable(), MakePairs(0, 10));
  const auto get_row = [&] {
    return sites_.Run<absl::StatusOr<GetResult>>([&](auto on_done) {
      sites_.standby().core->GetRows(*standby_, {{int64_t{1}}}, 60s, on_done);
    });
  };
  const auto is_refused = HasError(StatusCode::kFailedPrecondition, "no complete copy");
  EXPECT_THAT(sites_.Scan(sites_.standby(), *standby_), is_refused);
  EXPECT_THAT(get_row(), is_refused);
  const auto early_timestamp =
      static_cast<Timestamp>(sites_.standby().client_node->runtime().clock.GetWallTimeNanos());
  sites_.AddReplicator();
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  EXPECT_TRUE(get_row().value().rows.at(0));
  EXPECT_EQ(ScanStandby(), MakePairs(0, 10));
  EXPECT_THAT(sites_.Scan(sites_.standby(), *standby_, {.timestamp = early_timestamp}),
              HasError(StatusCode::kOutOfRange, "precedes"));
}

// The parameter is whether the source is lost.
class AbandonedPromotionTest : public StandbyTest, public testing::WithParamInterface<bool> {};

TEST_P(AbandonedPromotionTest, ReplicationResumesOnlyAfterAPlannedOne) {
  const bool is_source_lost = GetParam();
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  std::unique_ptr<Promotion> promotion =
      sites_.StartPromotion({"events", is_source_lost}, [](auto) {});
  // The table is visible in its new version before the promotion has its response.
  while (!sites_.ListStandbyTables().at(0).state().is_promoting()) {
  }
  promotion.reset();
  ASSERT_THAT(sites_.SetReadOnly(sites_.source(), "events", false), IsOk());
  WriteSource(MakePairs(10, 20));
  EXPECT_EQ(sites_.WaitForCheckpoints(60s), !is_source_lost);
  EXPECT_EQ(ScanStandby(), MakePairs(0, is_source_lost ? 10 : 20));
}

INSTANTIATE_TEST_SUITE_P(All, AbandonedPromotionTest, testing::Bool());

TEST_F(StandbyTest, RowsArriveWhileTheSourceLacksItsMasters) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  const auto masters = std::span(sites_.source().servers).first(2);
  for (SimulatedNode* master : masters) master->Crash(CrashKind::kKill);
  sites_.world().RunFor(1s);
  const auto get_checkpoint = [&] {
    return sites_.ListStandbyTables().at(0).state().progress().source_timestamp();
  };
  const Timestamp checkpoint = get_checkpoint();
  for (int row_count = 20; row_count <= 300; row_count += 10) {
    WriteSource(MakePairs(row_count - 10, row_count));
    sites_.world().RunFor(1s);
    ASSERT_EQ(ScanStandby(), MakePairs(0, row_count));
  }
  EXPECT_EQ(get_checkpoint(), checkpoint);

  for (SimulatedNode* master : masters) master->Start();
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  for (SimulatedNode* master : masters) master->Crash(CrashKind::kKill);
  WriteSource(MakePairs(300, 310));
  sites_.world().RunFor(5s);
  EXPECT_EQ(ScanStandby(), MakePairs(0, 310));
  ASSERT_THAT(sites_.Promote({.table_name = "events", .is_source_lost = true}), IsOk());
  EXPECT_EQ(ScanStandby(), MakePairs(0, 300));
}

// The parameter is whether a tablet is unavailable, or the masters.
class StalledStreamTest : public StandbyTest, public testing::WithParamInterface<bool> {};

TEST_P(StalledStreamTest, RowsArriveWhileTheResolvedTimestampStandsStill) {
  TableDefinition definition = DefineRangeTable();
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  definition.replication_factor = 1;
  StartReplication(definition, MakePairs(0, 10));
  const auto tablets = sites_.Run<absl::StatusOr<std::vector<TabletLocation>>>(
      [&](auto on_done) { sites_.source().core->ListTablets(*source_, 60s, on_done); });
  const std::string& address = tablets->back().leader_address;
  ASSERT_NE(address, tablets->front().leader_address);
  std::vector<SimulatedNode*> nodes = sites_.source().servers;
  if (GetParam()) {
    std::erase_if(nodes, [&](SimulatedNode* node) { return !address.starts_with(node->name()); });
  } else {
    nodes.resize(2);
  }
  for (SimulatedNode* node : nodes) node->Crash(CrashKind::kKill);
  sites_.world().RunFor(500ms);
  for (int row_count = 20; row_count <= 90; row_count += 10) {
    WriteSource(MakePairs(row_count - 10, row_count));
    sites_.world().RunFor(2s);
    ASSERT_EQ(ScanStandby(), MakePairs(0, row_count));
  }
  for (SimulatedNode* node : nodes) node->Start();
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  ASSERT_THAT(sites_.Promote({.table_name = "events", .is_source_lost = true}), IsOk());
  EXPECT_EQ(ScanStandby(), MakePairs(0, 90));
}

INSTANTIATE_TEST_SUITE_P(All, StalledStreamTest, testing::Bool());

// A known issue: a round that has yet to reach its target gets no later one.
TEST_F(StandbyTest, RowsArriveIfTheSourceLosesATabletDuringACatchUp) {
  TableDefinition definition = DefineRangeTable();
  definition.range_bounds = MakeRange(0, 20'000);
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  definition.replication_factor = 1;
  StartReplication(definition, MakePairs(0, 10));
  const auto tablets = sites_.Run<absl::StatusOr<std::vector<TabletLocation>>>(
      [&](auto on_done) { sites_.source().core->ListTablets(*source_, 60s, on_done); });
  const std::string& address = tablets->back().leader_address;
  ASSERT_NE(address, tablets->front().leader_address);
  SimulatedNode& server = **std::ranges::find_if(
      sites_.source().servers, [&](const auto* node) { return address.starts_with(node->name()); });
  replicator().Crash(CrashKind::kKill);
  WriteSource(MakePairs(10, 20));
  WriteSource(MakePairs(100, 20'000));  // The stream needs several responses for these.
  replicator().Start();
  PauseReplicatorBeforeItsWrite();
  server.Crash(CrashKind::kKill);
  replicator().Resume();
  sites_.world().RunFor(2s);
  WriteSource(MakePairs(20, 30));
  sites_.world().RunFor(20s);
  const Pairs rows = ScanStandby();
  ASSERT_THAT(rows, testing::IsSupersetOf(MakePairs(0, 20)));
  const bool has_later_rows = std::ranges::count(rows, client::Pair{29, 0}) == 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_later_rows), "has_later_rows");
  server.Start();
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  EXPECT_EQ(ScanStandby().size(), 30 + 19'900);
}

// A known issue: a new session needs the source's masters.
TEST_F(StandbyTest, RowsArriveAfterARestartWhileTheSourceLacksItsMasters) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  const auto masters = std::span(sites_.source().servers).first(2);
  for (SimulatedNode* master : masters) master->Crash(CrashKind::kKill);
  replicator().Crash(CrashKind::kKill);
  replicator().Start();
  WriteSource(MakePairs(10, 20));
  sites_.world().RunFor(60s);
  const bool has_later_rows = ScanStandby() == MakePairs(0, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_later_rows), "has_later_rows");
  EXPECT_GT(sites_.ListStandbyTables().at(0).lag_ms(), 50'000U);
  for (SimulatedNode* master : masters) master->Start();
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  EXPECT_EQ(ScanStandby(), MakePairs(0, 20));
}

// A tablet server of release 0.4.0 gives such a batch for every delete.
TEST_F(StandbyTest, ScanOfChangesRefusesADeleteWithoutAVersion) {
  TableDefinition definition = DefineHashTable();
  definition.columns[1].is_nullable = false;
  definition.version_column = "amount";
  StartReplication(definition, MakePairs(0, 10));
  for (SimulatedNode* master : std::span(sites_.source().servers).first(2)) {
    master->Crash(CrashKind::kKill);
  }
  sites_.world().RunFor(1s);
  WriteSource(MakePairs(10, 20));
  sites_.world().RunFor(2s);
  const Timestamp start = sites_.ListStandbyTables().at(0).state().progress().standby_timestamp();
  ASSERT_THAT(sites_.Promote({.table_name = "events", .is_source_lost = true}), IsOk());
  EXPECT_THAT(sites_.Scan(sites_.standby(), *standby_, {.change_start_timestamp = start}),
              HasError(StatusCode::kFailedPrecondition, "no value of the version column 'amount'"));
  const ScanOptions keys_only{.columns = {{"id"}}, .change_start_timestamp = start};
  EXPECT_EQ(sites_.Scan(sites_.standby(), *standby_, keys_only).value().size(), 10);
}

TEST_F(StandbyTest, StandbyLearnsTheMastersOfItsSource) {
  source_ = sites_.CreateTable(DefineHashTable());
  std::vector<std::string>& addresses = sites_.source().master_addresses;
  addresses.resize(1);
  ASSERT_THAT(sites_.CreateReplication("events"), IsOk());
  sites_.AddReplicator();
  ASSERT_TRUE(sites_.WaitForCheckpoints());
  sites_.source().servers[0]->Crash(CrashKind::kKill);
  replicator().Crash(CrashKind::kKill);
  replicator().Start();
  EXPECT_TRUE(sites_.WaitForCheckpoints(60s));
  EXPECT_THAT(sites_.Promote({"events"}), IsOk());
}

TEST_F(StandbyTest, RepeatedCreationReplacesTheAddressesOfTheSource) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  EXPECT_THAT(sites_.CreateReplication("events"), HasError(StatusCode::kAlreadyExists, "events"));
  std::vector<std::string>& addresses = sites_.source().master_addresses;
  std::ranges::reverse(addresses);
  ASSERT_THAT(sites_.CreateReplication("events"), IsOk());
  EXPECT_THAT(sites_.ListStandbyTables().at(0).state().source_masters(),
              testing::ElementsAreArray(addresses));
  WriteSource(MakePairs(10, 20));
  ASSERT_THAT(sites_.Promote({"events"}), IsOk());
  EXPECT_EQ(ScanStandby(), MakePairs(0, 20));
}

TEST_F(StandbyTest, RefusedCreationsDoNotEvictTheCounterOfAStandby) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  replicator().Crash(CrashKind::kKill);
  for (int index = 0; index < 70; ++index) {
    ASSERT_THAT(sites_.CreateReplication("events"), HasError(StatusCode::kAlreadyExists, "events"));
  }
  WriteSource(MakePairs(10, 20));
  replicator().Start();
  EXPECT_TRUE(sites_.WaitForCheckpoints(60s));
  EXPECT_EQ(ScanStandby(), MakePairs(0, 20));
}

TEST_F(StandbyTest, StandbyOutlivesTheDropOfItsSource) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  ASSERT_THAT(sites_.Run<absl::Status>(
                  [&](auto on_done) { sites_.source().core->DropTable("events", 60s, on_done); }),
              IsOk());
  sites_.CreateTable(DefineHashTable());
  sites_.world().RunFor(20s);
  EXPECT_THAT(GetProgress().error(), HasSubstr("dropped"));
  ASSERT_THAT(sites_.Promote({"events", /*is_source_lost=*/true}), IsOk());
  EXPECT_EQ(ScanStandby(), MakePairs(0, 10));
}

TEST_F(StandbyTest, DroppedReplicationLeavesAReadOnlyTable) {
  StartReplication(DefineHashTable(), MakePairs(0, 10));
  ASSERT_THAT(sites_.DropReplication("events"), IsOk());
  WriteSource(MakePairs(0, 20, 1));
  sites_.world().RunFor(10s);
  EXPECT_THAT(sites_.ListStandbyTables(), testing::IsEmpty());
  EXPECT_EQ(ScanStandby(), MakePairs(0, 10));
  EXPECT_THAT(WriteStandby({{1, 2}}), HasError(StatusCode::kInvalidArgument, "read-only"));
  EXPECT_THAT(sites_.Promote({"events"}), HasError(StatusCode::kNotFound, "no standby table"));
}

}  // namespace
}  // namespace nyala::standby
