// What the simulator's random change streams do not check: costs, and the failures of a stream.
#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;
using simulation::CrashKind;
using testing::ElementsAre;
using testing::UnorderedElementsAreArray;
using SourceRef = std::shared_ptr<ChangeSource>;

class ChangeStreamTest : public SimulatedClusterFixture {
 protected:
  static constexpr int kServerCount = 3;

  ChangeStreamTest() : SimulatedClusterFixture(kServerCount) {}

  static absl::StatusOr<SourceRef> OpenStream(TestClient& consumer,
                                              ChangeStreamOptions options = {}) {
    return consumer.Run<absl::StatusOr<SourceRef>>([&](auto on_done) {
      consumer.core().OpenChangeStream(consumer.table(), std::move(options), on_done);
    });
  }

  absl::StatusOr<ChangeBatch> ReadBatch(ChangeSource& source, Duration timeout = 60s) {
    return client().Run<absl::StatusOr<ChangeBatch>>(
        [&](auto on_done) { source.ReadBatch(timeout, on_done); });
  }

  Pairs ReadRows(ChangeSource& source, size_t row_count) {
    Pairs pairs;
    while (pairs.size() < row_count) AppendPairs(ReadBatch(source).value().rows, pairs);
    return pairs;
  }

  absl::StatusOr<Pairs> ReadUntilResolved(ChangeSource& source, Timestamp timestamp) {
    for (Pairs pairs;;) {
      NYALA_ASSIGN_OR_RETURN(const ChangeBatch batch, ReadBatch(source));
      AppendPairs(batch.rows, pairs);
      if (batch.cursor.GetResolvedTimestamp() >= timestamp) return pairs;
    }
  }

  int64_t SumServerCounter(std::string_view name) {
    int64_t sum = 0;
    for (int index = 0; index < kServerCount; ++index) {
      sum += GetNode(absl::StrCat("tserver", index)).metrics().GetMetric(name).value();
    }
    return sum;
  }
};

TEST_F(ChangeStreamTest, PollsOnlyTheTabletsThatHaveChanged) {
  CreateTable(DefineHashTable(300));
  const SourceRef source = OpenStream(client(), {.resolved_interval = 1h}).value();
  world().RunFor(5s);
  const int64_t read_count = SumServerCounter("change_tablet_reads_total");
  for (int64_t amount = 0; amount < 20; ++amount) {
    ASSERT_THAT(client().Write(Operation::kUpsert, {{7, amount}}), IsOk());
    const Duration write_time = world().now();
    EXPECT_THAT(ReadRows(*source, 1), ElementsAre(Pair(7, amount)));
    EXPECT_LT(world().now() - write_time, 50ms);
    world().RunFor(1s);
  }
  EXPECT_EQ(SumServerCounter("change_tablet_reads_total") - read_count, 20);
  EXPECT_EQ(SumServerCounter("change_tablet_fences_total"), 300);
}

TEST_F(ChangeStreamTest, ConsumerReadsOnlyItsOwnBuckets) {
  CreateTable(DefineHashTable(12));
  const SourceRef source =
      OpenStream(client(), {.consumer_index = 1, .consumer_count = 4, .resolved_interval = 1h})
          .value();
  world().RunFor(5s);
  EXPECT_LE(SumServerCounter("change_tablet_fences_total"), 3);
}

TEST_F(ChangeStreamTest, SlowConsumerStopsRequestingAndMissesNothing) {
  CreateTable(DefineHashTable(4));
  TestClient& consumer =
      OpenOtherClient({.scan_page_bytes = 4 * kKiB, .scan_buffer_bytes = 16 * kKiB});
  const SourceRef source = OpenStream(consumer).value();
  Pairs expected_pairs;
  Timestamp timestamp = 0;
  for (int64_t amount = 0; amount < 10; ++amount) {
    const Pairs pairs = MakePairs(0, 2000, amount);
    timestamp = client().Write(Operation::kUpsert, pairs).timestamp;
    expected_pairs.insert(expected_pairs.end(), pairs.begin(), pairs.end());
  }
  world().RunFor(1min);
  EXPECT_LT(SumServerCounter("change_rows_returned_total"), 2000);
  Pairs pairs = ReadUntilResolved(*source, timestamp).value();
  std::ranges::stable_sort(pairs, {}, &Pair::first);
  std::ranges::sort(expected_pairs);
  EXPECT_EQ(pairs, expected_pairs);
}

TEST_F(ChangeStreamTest, ResolvesWithoutMastersIfNoRangeCanBeAdded) {
  CreateTable(DefineHashTable());
  const SourceRef source = OpenStream(client()).value();
  CrashMasters();
  const Pairs pairs = MakePairs(0, 50);
  const Timestamp timestamp = client().Write(Operation::kInsert, pairs).timestamp;
  EXPECT_THAT(ReadUntilResolved(*source, timestamp).value(), UnorderedElementsAreArray(pairs));
}

TEST_F(ChangeStreamTest, ResolvedTimestampWaitsForARangeThatItHasYetToLearnOf) {
  CreateTable(DefineRangeTable());
  const SourceRef source = OpenStream(OpenOtherClient(), {.resolved_interval = 10s}).value();
  world().RunFor(1s);
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(200, 300)}}), IsOk());
  const Timestamp timestamp = client().Write(Operation::kInsert, {{250, 1}}).timestamp;
  EXPECT_THAT(ReadUntilResolved(*source, timestamp).value(), ElementsAre(Pair(250, 1)));
}

// The consumer looks up the dropped tablets, and gets those of the new range.
TEST_F(ChangeStreamTest, RowsOfAReplacedRangeFollowItsDrop) {
  CreateTable(DefineRangeTable());
  TestClient& consumer = OpenOtherClient();
  const SourceRef source = OpenStream(consumer, {.resolved_interval = 10s}).value();
  world().RunFor(1s);
  const auto set_masters_blocked = [&](bool is_blocked) {
    for (const char* name : {"master0", "master1", "master2"}) {
      world().network().SetLinkBlocked(consumer.name(), name, is_blocked);
    }
  };
  set_masters_blocked(true);
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100)}}), IsOk());
  ASSERT_THAT(client().AlterTable({.add_ranges = {MakeRange(0, 100)}}), IsOk());
  const Timestamp timestamp = client().Write(Operation::kInsert, MakePairs(0, 20)).timestamp;
  set_masters_blocked(false);
  Pairs pairs;
  size_t drop_count = 0;
  for (Timestamp resolved = 0; resolved < timestamp;) {
    const ChangeBatch batch = ReadBatch(*source).value();
    drop_count += batch.dropped_ranges.size();
    EXPECT_TRUE(drop_count == 1 || batch.rows.row_count() == 0);
    AppendPairs(batch.rows, pairs);
    resolved = batch.cursor.GetResolvedTimestamp();
  }
  EXPECT_THAT(pairs, UnorderedElementsAreArray(MakePairs(0, 20)));
}

// The masters do not reach the range from 0 to 100, so the drop of the next one is provisional.
class ProvisionalDropTest : public ChangeStreamTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ChangeStreamTest::SetUp());
    TableDefinition definition = DefineRangeTable();
    definition.hash_columns.clear();
    definition.hash_bucket_count = 0;
    definition.replication_factor = 1;
    CreateTable(definition);
    earlier_timestamp_ = client().Write(Operation::kInsert, {{100, 1}}).timestamp;
    stale_consumer_ = &OpenOtherClient();
    server_name_ = GetNode(LocateId(0).leader_address).name();
    SetServerCutOff(true);
    world().RunFor(8s);
    ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(100, 200)}}), IsOk());
    ASSERT_TRUE(client().table().GetDescription()->dropped_ranges.back().is_provisional);
  }

  void SetServerCutOff(bool is_cut_off) {
    for (const std::string& address : master_addresses()) {
      world().network().SetLinkBlocked(server_name_, GetNode(address).name(), is_cut_off);
      world().network().SetLinkBlocked(GetNode(address).name(), server_name_, is_cut_off);
    }
  }

  Timestamp WriteToNewRange(int64_t start_id) {
    EXPECT_THAT(client().AlterTable({.add_ranges = {MakeRange(start_id, 300)}}), IsOk());
    return client().Write(Operation::kInsert, {{250, 2}}).timestamp;
  }

  // Lets the masters confirm the drop, and reads past that.
  absl::StatusOr<Pairs> ConfirmAndRead(const absl::StatusOr<SourceRef>& source) {
    SetServerCutOff(false);
    world().RunFor(15s);
    NYALA_RETURN_IF_ERROR(source.status());
    return ReadUntilResolved(**source, client().Write(Operation::kInsert, {{1, 3}}).timestamp);
  }

  Timestamp earlier_timestamp_ = 0;
  TestClient* stale_consumer_ = nullptr;
  std::string server_name_;
};

// The drop would delete the row that the scan has returned, and the stream would not repeat it.
TEST_F(ProvisionalDropTest, StreamCannotContinueAScanOfTheReplacingRange) {
  const ChangeStreamOptions options{.start_timestamp = WriteToNewRange(150)};
  EXPECT_THAT(client().ScanSorted().value(), ElementsAre(Pair(250, 2)));
  const auto is_refused = HasError(StatusCode::kOutOfRange, "a range was replaced");
  EXPECT_THAT(ConfirmAndRead(OpenStream(*stale_consumer_, options)), is_refused);
  EXPECT_THAT(OpenStream(OpenOtherClient(), options), is_refused);
  EXPECT_THAT(OpenStream(client()), IsOk());
}

TEST_F(ProvisionalDropTest, StreamFromBeforeTheDropHasTheRowsOfTheReplacingRange) {
  WriteToNewRange(150);
  EXPECT_THAT(ConfirmAndRead(OpenStream(client(), {.start_timestamp = earlier_timestamp_})).value(),
              UnorderedElementsAreArray<Pair>({{250, 2}, {1, 3}}));
}

TEST_F(ProvisionalDropTest, StreamStartsDuringTheDropOfARangeThatIsNotReplaced) {
  const ChangeStreamOptions options{.start_timestamp = WriteToNewRange(200)};
  EXPECT_THAT(ConfirmAndRead(OpenStream(client(), options)).value(), ElementsAre(Pair(1, 3)));
}

TEST_F(ProvisionalDropTest, NewStreamHasTheRowsOfOtherRangesBeforeTheDropIsFinal) {
  WriteToNewRange(150);
  const SourceRef source = OpenStream(client(), {.start_timestamp = earlier_timestamp_}).value();
  ASSERT_THAT(client().Write(Operation::kInsert, {{2, 4}}), IsOk());
  Pairs pairs;
  for (absl::StatusOr<ChangeBatch> batch; (batch = ReadBatch(*source, 5s)).ok();) {
    EXPECT_THAT(batch->dropped_ranges, testing::IsEmpty());
    EXPECT_EQ(batch->cursor.GetResolvedTimestamp(), earlier_timestamp_);
    AppendPairs(batch->rows, pairs);
  }
  EXPECT_THAT(pairs, ElementsAre(Pair(2, 4)));

  SetServerCutOff(false);
  EXPECT_EQ(ReadBatch(*source).value().dropped_ranges.size(), 1U);
  EXPECT_THAT(ReadRows(*source, 1), ElementsAre(Pair(250, 2)));
}

TEST_F(ChangeStreamTest, TimeoutNamesTheTabletAndIsNotFinal) {
  CreateTable(DefineHashTable(1));
  const SourceRef source = OpenStream(client()).value();
  for (const char* name : {"tserver0", "tserver1"}) GetNode(name).Crash(CrashKind::kKill);
  absl::Status status;
  while (status.ok()) status = ReadBatch(*source, 5s).status();
  EXPECT_THAT(status, HasError(StatusCode::kUnavailable, "tablet "));
  for (const char* name : {"tserver0", "tserver1"}) GetNode(name).Start();
  ASSERT_THAT(client().Write(Operation::kInsert, {{1, 2}}), IsOk());
  EXPECT_THAT(ReadRows(*source, 1), ElementsAre(Pair(1, 2)));
}

TEST_F(ChangeStreamTest, UnavailableTabletsLeaveTheBufferToTheOthers) {
  TableDefinition definition = DefineHashTable(24);
  definition.replication_factor = 1;
  CreateTable(definition);
  const Timestamp start_timestamp = client().Write(Operation::kUpsert, {{-1, 0}}).timestamp;
  constexpr int64_t kRowCount = 48'000;
  ASSERT_THAT(client().Write(Operation::kUpsert, MakePairs(0, kRowCount)), IsOk());
  TestClient& consumer =
      OpenOtherClient({.scan_page_bytes = 4 * kKiB, .scan_buffer_bytes = 16 * kKiB});
  const SourceRef source = OpenStream(consumer, {.start_timestamp = start_timestamp}).value();
  ReadRows(*source, kRowCount / 4);
  GetNode("tserver0").Crash(CrashKind::kKill);
  int64_t id = kRowCount;
  while (!client().Write(Operation::kUpsert, {{id, 1}}, 2s).status.ok()) ++id;
  for (Pairs pairs; std::ranges::count(pairs, Pair(id, 1)) == 0;) {
    const absl::StatusOr<ChangeBatch> batch = ReadBatch(*source);
    ASSERT_THAT(batch, IsOk());
    AppendPairs(batch->rows, pairs);
  }
}

TEST_F(ChangeStreamTest, FailsAfterAForcedRecoveryAlsoInTheChildrenOfTheTablet) {
  CreateTable(DefineHashTable(1), {{1, 1}});
  const SourceRef source = OpenStream(client()).value();
  const std::string cursor = source->GetStartCursor().Encode();
  const std::vector<std::string> voters = client().ListTablets()[0].voter_addresses;
  const std::vector<std::string> lost_addresses(voters.begin() + 1, voters.end());
  for (const std::string& address : lost_addresses) GetNode(address).Crash(CrashKind::kKill);
  world().RunFor(20s);
  const auto results =
      client().Run<absl::StatusOr<std::vector<TabletRecoveryResult>>>([&](auto on_done) {
        client().core().RecoverTablets(lost_addresses, /*is_dry_run=*/false, 60s, on_done);
      });
  ASSERT_EQ(results.value().at(0).refusal, "");
  const Timestamp timestamp = client().Write(Operation::kUpsert, {{1, 2}}).timestamp;
  const auto is_refusal = HasError(StatusCode::kFailedPrecondition, "forced recovery");
  EXPECT_THAT(ReadUntilResolved(*source, timestamp), is_refusal);

  for (const std::string& address : lost_addresses) GetNode(address).Start();
  world().RunFor(2min);
  ASSERT_THAT(client().SplitTablets({5}), IsOk());
  EXPECT_THAT(ReadUntilResolved(*OpenStream(client(), {.cursor = cursor}).value(), timestamp),
              is_refusal);
  const SourceRef new_source = OpenStream(client(), {.start_timestamp = timestamp}).value();
  ASSERT_THAT(client().Write(Operation::kUpsert, {{9, 3}}), IsOk());
  EXPECT_THAT(ReadRows(*new_source, 1), ElementsAre(Pair(9, 3)));
}

// The record that replaces them also covers the range between them, which still exists.
TEST_F(ChangeStreamTest, FailsIfTheDropsAfterItsCursorHaveExpired) {
  TableDefinition definition = DefineRangeTable();
  definition.range_bounds = MakeRange(0, 400);
  definition.range_splits = {{int64_t{100}}, {int64_t{200}}, {int64_t{300}}};
  definition.history_retention = 10s;
  CreateTable(definition);
  const std::string cursor = OpenStream(client()).value()->GetStartCursor().Encode();
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(0, 100), MakeRange(200, 300)}}),
              IsOk());
  world().RunFor(20s);
  ASSERT_THAT(client().AlterTable({.drop_ranges = {MakeRange(300, 400)}}), IsOk());
  EXPECT_THAT(OpenStream(client(), {.cursor = cursor}),
              HasError(StatusCode::kOutOfRange, "expired"));
}

}  // namespace
}  // namespace nyala::client
